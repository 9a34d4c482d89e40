package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/keyfilter"
	"syncset/internal/engine/rowcache"
)

// maxIdleViewCount bounds the iterators that are kept for reuse, each with a few blocks per level.
const maxIdleViewCount = 256

// View is an immutable version of one copy's records, for one goroutine at a time.
type View struct {
	// IsMemoryOnly makes the reads of keys and routing values fail with ErrNotCached, unless the key
	// filter or the row cache answers them.
	IsMemoryOnly bool

	store      *Store
	copyID     protocol.CopyID
	generation uint64
	iterator   *pebble.Iterator
	// blockFilter belongs to the iterator, and the bounds are buffers for setting its bounds.
	blockFilter            blockFilter
	lowerBound, upperBound []byte
	// filters have every key and routing prefix of the view.
	filters    [filterKindCount]*keyfilter.Filter
	missCounts [filterKindCount]uint64
	// rows and filters are nil if the copy was not stored. rowVersion precedes the iterator's creation.
	rows        *rowcache.Partition
	rowVersion  uint64
	rowBuffer   rowcache.Row
	isImmutable bool
}

// OpenView returns the copy's current records without accessing the disk.
func (s *Store) OpenView(copyID protocol.CopyID) *View {
	s.mutex.Lock()
	c := s.copies[copyID]
	var v *View
	if c != nil && len(c.idleViews) > 0 {
		last := len(c.idleViews) - 1
		v, c.idleViews[last], c.idleViews = c.idleViews[last], nil, c.idleViews[:last]
		s.idleViewCount--
	} else {
		v = &View{store: s, copyID: copyID, generation: s.generation}
		if c != nil {
			v.rows, v.rowVersion = c.rows, c.rows.GetVersion()
		}
	}
	if v.IsMemoryOnly = false; c != nil {
		v.filters = c.filters
	}
	s.mutex.Unlock()
	if v.iterator == nil {
		keyRange := getKeyRange(copyID)
		// NewIter fails only for invalid options.
		v.iterator, _ = s.database.NewIter(&pebble.IterOptions{
			LowerBound: keyRange.Start, UpperBound: keyRange.End,
			// Pebble needs one element of spare capacity to open a table without an allocation.
			PointKeyFilters: append(make([]pebble.BlockPropertyFilter, 0, 2), &v.blockFilter),
		})
	}
	return v
}

// TryDuplicate returns a view for another goroutine, or nil if a commit has begun or ended since v
// was opened. Its records can differ from v's only by the commit that was in progress then.
func (v *View) TryDuplicate() *View {
	duplicate := v.store.OpenView(v.copyID)
	if v.rows == nil || duplicate.rowVersion != v.rowVersion || v.rows.GetVersion() != v.rowVersion || duplicate.rows != v.rows {
		duplicate.Close()
		return nil
	}
	return duplicate
}

// Close releases the view without accessing the disk.
func (v *View) Close() {
	s := v.store
	s.mutex.Lock()
	c := s.copies[v.copyID]
	if c != nil {
		s.recordMisses(v.copyID, c, v.missCounts)
	}
	clear(v.missCounts[:])
	isReusable := c != nil && v.rows == c.rows && v.generation == s.generation && s.idleViewCount < maxIdleViewCount && v.iterator.Error() == nil
	if isReusable {
		c.idleViews = append(c.idleViews, v)
		s.idleViewCount++
	}
	s.mutex.Unlock()
	if !isReusable {
		closeIterators([]*View{v})
	}
}

// invalidateViews closes the idle views, which would miss new tables and pin obsolete ones.
func (s *Store) invalidateViews() {
	var views []*View
	s.mutex.Lock()
	s.generation++
	for _, c := range s.copies {
		views = append(views, s.takeIdleViews(c)...)
	}
	s.mutex.Unlock()
	closeIterators(views)
}

func (s *Store) takeIdleViews(c *storedCopy) []*View {
	views := c.idleViews
	c.idleViews = nil
	s.idleViewCount -= len(views)
	return views
}

func closeIterators(views []*View) {
	for _, v := range views {
		_ = v.iterator.Close() // Get and Scan have returned any error.
	}
}

// seekFiltered limits the iterator to key or, for routingFilter, to the keys with that prefix. It
// positions the iterator at the first of them, and returns false if there is none.
func (v *View) seekFiltered(kind filterKind, key protocol.Key) (bool, error) {
	if !IsStorableKey(key) || v.rows == nil || !v.filters[kind].MayContain(keyfilter.ComputeHash(key)) {
		return false, nil
	} else if v.IsMemoryOnly {
		return false, ErrNotCached
	}
	if v.lowerBound = appendKey(v.lowerBound[:0], v.copyID, key); kind == routingFilter {
		v.upperBound = appendPrefixEnd(v.upperBound[:0], v.lowerBound)
	} else {
		v.upperBound = append(append(v.upperBound[:0], v.lowerBound...), 0)
	}
	if v.limitIterator(newBlockFilter(v.lowerBound)); !v.iterator.SeekPrefixGE(v.lowerBound) {
		v.missCounts[kind]++
		return false, classifyReadError(v.iterator.Error())
	}
	return true, nil
}

func (v *View) limitIterator(filter blockFilter) {
	v.blockFilter, v.isImmutable = filter, false
	v.iterator.SetBounds(v.lowerBound, v.upperBound)
}

func (v *View) getKey() protocol.Key {
	return protocol.ViewKey(v.iterator.Key()[copyPrefixSize:])
}

// Get returns the value of key, or nil. The value is valid until the next call on the view.
func (v *View) Get(key protocol.Key) ([]byte, error) {
	if isFound, err := v.seekFiltered(wholeKeyFilter, key); !isFound {
		return nil, err
	}
	value, err := v.iterator.ValueAndErr()
	return value, classifyReadError(err)
}

// Scan visits records in key order until visit returns false: those with routingPrefix or, if that
// is empty, those whose key exceeds after. The arguments of visit are valid only during the call.
func (v *View) Scan(routingPrefix, after protocol.Key, visit func(protocol.Key, []byte) bool) error {
	if routingPrefix == "" {
		return v.scanRange(after+"\x00", stateTag, visit)
	}
	return v.scanRouting(routingPrefix, visit)
}

// scanRange visits the keys from start to before end, which may be in the reserved ranges.
func (v *View) scanRange(start, end protocol.Key, visit func(protocol.Key, []byte) bool) error {
	v.lowerBound, v.upperBound = appendKey(v.lowerBound[:0], v.copyID, min(start, end)), appendKey(v.upperBound[:0], v.copyID, end)
	v.limitIterator(blockFilter{})
	v.store.scanCount.Add(1)
	defer v.store.scanCount.Add(-1)
	v.iterator.First()
	return v.visitRecords(visit)
}

func (v *View) visitRecords(visit func(protocol.Key, []byte) bool) error {
	for isValid := v.iterator.Valid(); isValid; isValid = v.iterator.Next() {
		if value, err := v.iterator.ValueAndErr(); err != nil || !visit(v.getKey(), value) {
			return classifyReadError(err)
		}
	}
	return classifyReadError(v.iterator.Error())
}

// classifyReadError separates a failed system call, which says nothing about the stored bytes, from
// bytes that were read and are invalid. A missing file counts as the latter.
func classifyReadError(err error) error {
	switch {
	case err == nil || errors.Is(err, context.Canceled):
		return err
	case isSystemCallError(err):
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return fmt.Errorf("%w: %w", ErrCorrupted, err)
}

func isSystemCallError(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && !errors.Is(errno, fs.ErrNotExist)
}
