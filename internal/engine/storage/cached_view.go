package storage

import (
	"errors"
	"slices"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/keyfilter"
	"syncset/internal/engine/rowcache"
)

// maxRowSize keeps large documents and long histories out of the row cache.
const maxRowSize = 32 << 10

// ErrNotCached reports that a view with IsMemoryOnly would have to read a table.
var ErrNotCached = errors.New("the read needs a table")

// GetCached is Get through the row cache.
func (v *View) GetCached(key protocol.Key) (value []byte, err error) {
	if v.rows == nil || !IsStorableKey(key) || key == key.GetRoutingPrefix() { // A prefix names another row.
		return v.Get(key)
	}
	hash := keyfilter.ComputeHash(key)
	row := v.rows.GetRow(v.rowVersion, hash, key)
	if row == nil {
		if value, err = v.Get(key); err != nil || value == nil || len(value) > maxRowSize {
			return value, err
		}
		v.rowBuffer = rowcache.NewRow(v.rowBuffer, key).AppendRecord(key, value)
		row = v.cacheRowBuffer(hash)
	}
	v.visitRow(row, func(_ protocol.Key, cached []byte) bool {
		value = cached
		return false
	})
	return value, nil
}

// scanRouting visits the records with prefix through the row cache.
func (v *View) scanRouting(prefix protocol.Key, visit func(protocol.Key, []byte) bool) error {
	if v.rows == nil {
		return nil // The copy has no tables yet.
	}
	hash := keyfilter.ComputeHash(prefix)
	if row := v.rows.GetRow(v.rowVersion, hash, prefix); row != nil {
		v.visitRow(row, visit)
		return nil
	}
	if isFound, err := v.seekFiltered(routingFilter, prefix); !isFound {
		return err
	}
	v.rowBuffer = rowcache.NewRow(v.rowBuffer, prefix)
	isComplete := true
	err := v.visitRecords(func(key protocol.Key, value []byte) bool {
		if isComplete = len(v.rowBuffer)+len(key)+len(value) <= maxRowSize; isComplete {
			v.rowBuffer = v.rowBuffer.AppendRecord(key, value)
		}
		return isComplete
	})
	switch {
	case err != nil:
		return err
	case isComplete:
		v.visitRow(v.cacheRowBuffer(hash), visit)
	case v.rowBuffer.VisitRecords(visit):
		return v.visitRecords(visit) // The iterator is at the first record that did not fit.
	}
	return nil
}

func (v *View) cacheRowBuffer(hash uint64) rowcache.Row {
	row := slices.Clone(v.rowBuffer)
	v.rows.AddRow(v.rowVersion, hash, row)
	return row
}

func (v *View) visitRow(row rowcache.Row, visit func(protocol.Key, []byte) bool) {
	v.isImmutable = true
	row.VisitRecords(visit)
}

// IsImmutable reports whether the records of the current or latest read are in the row cache, and
// therefore remain valid.
func (v *View) IsImmutable() bool {
	return v.isImmutable
}
