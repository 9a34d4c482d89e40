package storage

import (
	"errors"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/table"
)

// keyFinder looks up ascending keys in runs, and so reads each chunk at most once.
type keyFinder struct {
	locator   *table.Locator
	locations []table.Location
	cursors   []table.Cursor
	// isSparse is set for so few keys that a filter's page costs less than a chunk.
	isSparse bool
}

func newKeyFinder(runs []*run) keyFinder {
	f := keyFinder{locator: newLocator(runs), cursors: make([]table.Cursor, len(runs))}
	for i, r := range runs {
		f.cursors[i].Open(r.tables, table.Selection{})
	}
	return f
}

// mayHaveKey is exact unless closeCursors returns an error.
func (f *keyFinder) mayHaveKey(key protocol.Key) bool {
	if len(f.cursors) == 0 {
		return false
	}
	probe := table.NewKeyProbe(key)
	f.locations = f.locator.Locate(&probe, f.locations)
	for i := range f.locations {
		mayMatch, err := probe.MayMatch(&f.locations[i], f.allowFilterRead)
		if (mayMatch || err != nil) && f.cursors[i].Seek(key) {
			if foundKey, _, _ := f.cursors[i].GetRecord(); foundKey == key {
				return true
			}
		}
	}
	return false
}

// allowFilterRead prefers the cursor for dense keys. A filter that is not loaded costs a read per key, and the
// cursor at most one per chunk.
func (f *keyFinder) allowFilterRead(table.FilterKind) table.PageAccess {
	if f.isSparse {
		return table.ReadPage
	}
	return table.SkipPage
}

func (f *keyFinder) closeCursors() (err error) {
	for i := range f.cursors {
		err = errors.Join(err, f.cursors[i].Close())
	}
	return ClassifyReadError(err)
}
