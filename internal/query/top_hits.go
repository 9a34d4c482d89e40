package query

import (
	"bytes"
	"fmt"
	"slices"

	"syncset/internal/core/protocol"
)

var errSortKeysTooLarge = fmt.Errorf("the sort values and ids of all hits exceed %d bytes; request fewer hits, or sort by shorter fields", maxSortKeysSize)

// Hit is a match and its position in the order of hits.
type Hit struct {
	SortKey  []byte
	Document protocol.Document
	// CopyIndex is set by Collector.
	CopyIndex int
	// Index is set by Merger.
	Index *protocol.Index
}

// A surplus of 1/surplusDivisor of the limit spreads the cost of a sort, and still keeps worstKey close to its final value.
const surplusDivisor = 4

// topHits keeps the limit hits with the lowest sort keys.
type topHits struct {
	hits  []Hit
	limit int
	// worstKey, once set, is the last of limit known hits.
	worstKey []byte
	keysSize int
	// addedCount includes the hits that have been dropped.
	addedCount int
}

func (t *topHits) isCandidate(sortKey []byte) bool {
	return t.limit > 0 && (t.worstKey == nil || bytes.Compare(sortKey, t.worstKey) < 0)
}

func (t *topHits) addHit(hit Hit) error {
	t.hits, t.keysSize, t.addedCount = append(t.hits, hit), t.keysSize+len(hit.SortKey), t.addedCount+1
	if len(t.hits) > t.limit+t.limit/surplusDivisor || t.keysSize > 2*maxSortKeysSize {
		return t.truncateHits()
	}
	return nil
}

// truncateHits sorts the hits, and drops the surplus.
func (t *topHits) truncateHits() error {
	slices.SortFunc(t.hits, func(left, right Hit) int { return bytes.Compare(left.SortKey, right.SortKey) })
	if len(t.hits) > t.limit {
		for i := t.limit; i < len(t.hits); i++ {
			t.keysSize -= len(t.hits[i].SortKey)
		}
		t.hits = slices.Delete(t.hits, t.limit, len(t.hits))
		t.worstKey = t.hits[t.limit-1].SortKey
	}
	if t.keysSize > maxSortKeysSize {
		return errSortKeysTooLarge
	}
	return nil
}
