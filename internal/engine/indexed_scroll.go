package engine

import (
	"bytes"
	"fmt"
	"math"
	"sort"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"syncset/internal/core/protocol"
	"syncset/internal/query"
)

// A scroll in id order returns each document exactly once, even if its values change. Postings are in the order of
// those values, so finding the next ids takes a scan of all matches. One such scan therefore finds the keys for many
// pages. They are only a cache: each page reads and evaluates the current documents, and any node can scan again.

// lookaheadCounts are the numbers of matches that a scan keeps. The second one fits the limit of sort keys with any ids.
var lookaheadCounts = []int{32 << 10, 2 << 10}

// The lookaheads of all scrolls take at most 1/lookaheadBudgetDivisor of the memory budget.
const lookaheadBudgetDivisor = 16

type scrollMatch struct {
	sortKey   []byte
	key       protocol.Key
	copyIndex int
}

// lookahead is immutable. It has the first matches after afterKey, as of a time after the start of its scroll.
type lookahead struct {
	afterKey []byte
	matches  []scrollMatch
	// isComplete is set if there were no further matches.
	isComplete bool
	size       int64
}

// lookaheadCache has the lookaheads that were used last. Its zero value is empty.
type lookaheadCache struct {
	mutex   sync.Mutex
	entries *simplelru.LRU[string, *lookahead]
	size    int64
}

func (c *lookaheadCache) findLookahead(name string) (found *lookahead) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries != nil {
		found, _ = c.entries.Get(name)
	}
	return found
}

// replaceLookahead only removes the previous one if added is nil.
func (c *lookaheadCache) replaceLookahead(name string, added *lookahead, maxSize int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil { // NewLRU fails only for a size below 1.
		c.entries, _ = simplelru.NewLRU(math.MaxInt, func(name string, removed *lookahead) { c.size -= int64(len(name)) + removed.size })
	}
	if c.entries.Remove(name); added != nil {
		c.entries.Add(name, added)
		c.size += int64(len(name)) + added.size
	}
	for c.size > maxSize {
		c.entries.RemoveOldest()
	}
}

// readScrollPage fills the collector from the scroll's lookahead. If isFilled is false, the collector must be discarded.
func (s *indexedSearch) readScrollPage(scrollName string) (isFilled bool, err error) {
	cache, maxSize := &s.engine.lookaheads, s.engine.options.MemoryBudget/lookaheadBudgetDivisor
	name := fmt.Sprint(scrollName, s.Copies)
	cached := cache.findLookahead(name)
	if cached == nil || bytes.Compare(s.collector.GetAfterKey(), cached.afterKey) < 0 || !cached.isComplete && len(s.listRemainingMatches(cached)) < 2*int(s.Read.Limit) {
		if cached, err = s.scanAhead(); cached == nil {
			return false, err
		}
		cache.replaceLookahead(name, cached, maxSize)
	}
	if isFilled, err = s.evaluateMatches(s.listRemainingMatches(cached)); err == nil && !isFilled && !cached.isComplete {
		cache.replaceLookahead(name, nil, maxSize)
	}
	return isFilled || cached.isComplete, err
}

func (s *indexedSearch) listRemainingMatches(cached *lookahead) []scrollMatch {
	return cached.matches[sort.Search(len(cached.matches), func(i int) bool { return s.collector.IsAfterCursor(cached.matches[i].sortKey) }):]
}

// scanAhead returns nil if the scan is refused.
func (s *indexedSearch) scanAhead() (*lookahead, error) {
	const matchOverheadSize, lookaheadOverheadSize = 64, 256
	for _, count := range lookaheadCounts {
		read, wide := *s.Read, *s.IndexedQuery
		read.Limit, read.OmitsSource, wide.Read = uint32(count), true, &read
		scan := s.engine.newIndexedSearch(&wide, s.job, s.isExpired)
		if err := scan.searchCopies(); err != nil {
			return nil, err
		}
		hits := scan.collector.ListHits()
		if scan.collector.HasTooLargeSortKeys() {
			continue
		} else if scan.collector.HasFailed() {
			break
		}
		found := &lookahead{afterKey: s.collector.GetAfterKey(), matches: make([]scrollMatch, len(hits)), isComplete: len(hits) < count}
		found.size = int64(lookaheadOverheadSize + len(found.afterKey))
		for i, hit := range hits {
			found.matches[i] = scrollMatch{sortKey: hit.SortKey, key: hit.Document.Key, copyIndex: hit.CopyIndex}
			found.size += int64(matchOverheadSize + len(hit.SortKey) + len(hit.Document.Key))
		}
		return found, nil
	}
	return nil, nil
}

// evaluateMatches adds the current documents of matches to the collector, and reports whether its result is final.
func (s *indexedSearch) evaluateMatches(matches []scrollMatch) (isFinal bool, err error) {
	var size hitSizes
	for _, match := range matches {
		copyID := s.Copies[match.copyIndex]
		documents, err := s.engine.readKeys(copyID, &protocol.Read{Kind: protocol.ReadKeys, Keys: []protocol.Key{match.key}}, readMode{isBounded: s.IsBounded})
		if err != nil {
			return false, err
		}
		var hit *query.Hit
		if hit, err = s.collector.AddNextDocument(&documents[0]); hit != nil && err == nil && !s.Read.OmitsSource {
			hit.Document.Source = bytes.Clone(documents[0].Source)
			err = s.addHitSize(&size, hit)
		}
		if err != nil || s.collector.HasFailed() || s.collector.IsFull() {
			return true, err
		}
	}
	return false, nil
}
