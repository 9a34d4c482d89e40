package storage

import (
	"github.com/cockroachdb/pebble/v2"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/keyfilter"
)

// databaseReader reads a copy's part of the database, as of the reader's creation. It implements cursor.
type databaseReader struct {
	copyID   protocol.CopyID
	iterator *pebble.Iterator
	// blockFilter belongs to the iterator, and the bounds are buffers for setting its bounds.
	blockFilter            blockFilter
	lowerBound, upperBound []byte
	// filters have every key and routing prefix of the reader.
	filters    [filterKindCount]*keyfilter.Filter
	missCounts [filterKindCount]uint64
}

func (s *Store) openDatabaseReader(copyID protocol.CopyID) *databaseReader {
	r, keyRange := &databaseReader{copyID: copyID}, getKeyRange(copyID)
	// NewIter fails only for invalid options.
	r.iterator, _ = s.database.NewIter(&pebble.IterOptions{
		LowerBound: keyRange.Start, UpperBound: keyRange.End,
		// Pebble needs one element of spare capacity to open a table without an allocation.
		PointKeyFilters: append(make([]pebble.BlockPropertyFilter, 0, 2), &r.blockFilter),
	})
	return r
}

func (r *databaseReader) closeIterator() {
	_ = r.iterator.Close() // Each read has returned its error.
}

func (r *databaseReader) mayContain(kind filterKind, key protocol.Key) bool {
	return r.filters[kind].MayContain(keyfilter.ComputeHash(key))
}

// seekFiltered limits the iterator to key or, for routingFilter, to the keys with that prefix. It
// positions the iterator at the first of them, and returns false if there is none.
func (r *databaseReader) seekFiltered(kind filterKind, key protocol.Key) bool {
	if r.lowerBound = appendKey(r.lowerBound[:0], r.copyID, key); kind == routingFilter {
		r.upperBound = appendPrefixEnd(r.upperBound[:0], r.lowerBound)
	} else {
		r.upperBound = append(append(r.upperBound[:0], r.lowerBound...), 0)
	}
	r.blockFilter = newBlockFilter(r.lowerBound)
	r.iterator.SetBounds(r.lowerBound, r.upperBound)
	isFound := r.iterator.SeekPrefixGE(r.lowerBound)
	if !isFound {
		r.missCounts[kind]++
	}
	return isFound
}

// seekRange is seekFiltered for the keys from start to before end, which may be in the reserved ranges.
func (r *databaseReader) seekRange(start, end protocol.Key) bool {
	r.lowerBound, r.upperBound = appendKey(r.lowerBound[:0], r.copyID, min(start, end)), appendKey(r.upperBound[:0], r.copyID, end)
	r.blockFilter = blockFilter{}
	r.iterator.SetBounds(r.lowerBound, r.upperBound)
	return r.iterator.First()
}

func (r *databaseReader) scanRange(start, end protocol.Key, visit func(protocol.Key, []byte) bool) error {
	for isValid := r.seekRange(start, end); isValid && visit(r.GetRecord()); {
		isValid = r.Next()
	}
	return ClassifyReadError(r.Close())
}

// GetRecord cannot fail, because the database stores no value apart from its key.
func (r *databaseReader) GetRecord() (protocol.Key, []byte) {
	return protocol.ViewKey(r.iterator.Key()[copyPrefixSize:]), r.iterator.Value()
}

func (r *databaseReader) Next() bool {
	return r.iterator.Next()
}

// Close ends one read. The reader stays usable.
func (r *databaseReader) Close() error {
	return r.iterator.Error()
}
