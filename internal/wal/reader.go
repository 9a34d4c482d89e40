package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"syncset/internal/core/protocol"
	"syncset/internal/resources"
)

const (
	// maxSkippedSize is the largest gap between two records that are read with one system call.
	maxSkippedSize = 4 << 10
	maxReadSize    = 256 << 10
)

// extentView is a snapshot of an extent that can be used without Log.mutex.
type extentView struct {
	extent
	generation uint64
	// limit is the lowest seq_no that newer segments discard.
	limit uint64
}

// span is the part of a record that was not discarded: firstSeqNo through lastSeqNo.
type span struct {
	recordLocation
	lastSeqNo uint64
}

// Read returns consecutive synced entries of the copy from fromSeqNo on: at least one, and more
// while their total size is below maxBytes or an atomic group is incomplete. It returns ErrTrimmed if that
// entry is absent or corrupt.
//
// The log can have a gap: a corrupt record, or trimmed entries after those that retainExtent repeated.
// Once a read has met a gap, the entries before it count as trimmed too. Otherwise every new copy would
// replay the log up to the gap and then be replaced, instead of receiving a snapshot.
func (l *Log) Read(copyID protocol.CopyID, fromSeqNo uint64, maxBytes int) ([]protocol.Entry, error) {
	var entries []protocol.Entry
	var err error
	var views []extentView
	// If a segment is trimmed during one attempt, the next finds the entries that retainExtent has repeated.
	// A failure is final only at the second attempt, because an I/O error can be transient.
	for attemptCount := 0; (len(entries) == 0 && attemptCount < 2) || l.hasTrimmedSegment(views); attemptCount++ {
		l.mutex.Lock()
		state := l.copies[copyID]
		if state == nil || fromSeqNo <= state.unreadableSeqNo {
			l.mutex.Unlock()
			return nil, ErrTrimmed
		}
		views = collectExtents(l.segments, copyID, fromSeqNo)
		l.mutex.Unlock()
		var found []protocol.Entry
		if found, err = l.directory.readEntries(views, fromSeqNo, max(maxBytes, 1)); len(found) > 0 {
			entries = found
		}
	}
	if len(entries) > 0 {
		return entries, nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if state := l.copies[copyID]; state != nil && (len(views) > 0 || fromSeqNo <= state.flushedSeqNo) {
		state.unreadableSeqNo = max(state.unreadableSeqNo, fromSeqNo)
	}
	if err != nil {
		return nil, fmt.Errorf("read log of copy %d from seq_no %d: %w", copyID, fromSeqNo, err)
	}
	return nil, ErrTrimmed
}

// hasTrimmedSegment reports whether the oldest segment of the result of collectExtents has left the log.
func (l *Log) hasTrimmedSegment(views []extentView) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(views) > 0 && (len(l.segments) == 0 || views[len(views)-1].generation < l.segments[0].generation)
}

// collectExtents returns the copy's extents that hold entries at or after fromSeqNo, newest first.
// Their lastSeqNo accounts for later truncations.
func collectExtents(segments []*segment, copyID protocol.CopyID, fromSeqNo uint64) []extentView {
	var views []extentView
	limit := uint64(noTruncation)
	for index := len(segments) - 1; index >= 0 && limit > fromSeqNo; index-- {
		found := segments[index].extents[copyID]
		if found == nil {
			continue
		}
		view := extentView{extent: *found, generation: segments[index].generation, limit: limit}
		view.lastSeqNo = limitSeqNo(view.lastSeqNo, limit)
		if view.lastSeqNo >= max(view.firstSeqNo, fromSeqNo) {
			views = append(views, view)
		}
		limit = min(limit, found.truncationSeqNo)
	}
	return views
}

// readEntries returns consecutive entries from fromSeqNo on, until one is absent or corrupt or
// their size reaches maxBytes. Its errors are I/O errors.
func (d directory) readEntries(views []extentView, fromSeqNo uint64, maxBytes int) ([]protocol.Entry, error) {
	var entries []protocol.Entry
	for index := 0; index < len(views) && maxBytes > 0; index++ {
		view, nextSeqNo := &views[index], fromSeqNo+uint64(len(entries))
		if nextSeqNo < view.firstSeqNo || nextSeqNo > view.lastSeqNo {
			continue
		}
		previousCount := len(entries)
		spans, err := d.readSpans(view)
		if err == nil {
			entries, err = d.appendSpanEntries(entries, view.generation, selectSpans(spans, nextSeqNo, maxBytes), nextSeqNo)
		}
		if err != nil && !errors.Is(err, errCorrupt) {
			return entries, err
		}
		for count := previousCount; count < len(entries); count++ {
			index = -1 // Any extent can hold the next entry.
			if maxBytes -= entries[count].GetSize(); maxBytes <= 0 && !entries[count].ContinuesGroup {
				return entries[:count+1], nil
			}
		}
	}
	return entries, nil
}

// readSpans returns the extent's spans in seq_no order. They overlap where entries were repeated.
func (d directory) readSpans(view *extentView) ([]span, error) {
	encoded, err := d.readLocations(view.generation, &view.extent)
	if err != nil {
		return nil, err
	}
	locations, err := decodeLocations(encoded)
	spans, limit := make([]span, 0, len(locations)), view.limit
	for _, location := range slices.Backward(locations) {
		if location.entryCount > 0 && location.firstSeqNo < limit {
			spans = append(spans, span{location, limitSeqNo(location.firstSeqNo+location.entryCount-1, limit)})
		}
		if location.kind != kindRetain {
			limit = min(limit, location.firstSeqNo)
		}
	}
	slices.Reverse(spans)
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.firstSeqNo, b.firstSeqNo) })
	return spans, err
}

// selectSpans returns spans of about maxBytes that cover consecutive entries from nextSeqNo on.
func selectSpans(spans []span, nextSeqNo uint64, maxBytes int) []span {
	var selected []span
	for _, candidate := range spans {
		if candidate.firstSeqNo > nextSeqNo || maxBytes <= 0 {
			break
		}
		if candidate.lastSeqNo >= nextSeqNo {
			selected = append(selected, candidate)
			nextSeqNo, maxBytes = candidate.lastSeqNo+1, maxBytes-int(candidate.size)
		}
	}
	return selected
}

// appendSpanEntries reads the output of selectSpans and appends its entries from nextSeqNo on. The
// entries keep only their own records in memory.
func (d directory) appendSpanEntries(entries []protocol.Entry, generation uint64, spans []span, nextSeqNo uint64) ([]protocol.Entry, error) {
	if len(spans) == 0 {
		return entries, nil
	}
	file, err := d.fileSystem.Open(d.getPath(generation, segmentSuffix))
	if err != nil {
		return entries, classifyReadError(err)
	}
	defer file.Close()
	first, last := spans[0], spans[len(spans)-1]
	// The disk then reads all windows in parallel. Linux would cut one prefetch of the whole range to the device's read-ahead size.
	for index, end := 1, first.offset+uint64(getWindowSize(spans)); index < len(spans); index++ {
		if current := spans[index]; current.offset >= end {
			size := getWindowSize(spans[index:])
			_, end = file.Prefetch(int64(current.offset), int64(size)), current.offset+uint64(size)
		}
	}
	var totalSize uint64
	for _, current := range spans {
		totalSize += current.size
	}
	records := resources.AllocateBuffer(int(totalSize))[:0]
	entries = slices.Grow(entries, int(last.lastSeqNo-first.firstSeqNo+1))
	var window []byte
	var windowOffset uint64
	for index, current := range spans {
		if current.offset < windowOffset || current.offset+current.size > windowOffset+uint64(len(window)) {
			size := getWindowSize(spans[index:])
			window, windowOffset = resources.GrowBuffer(window[:0], size)[:size], current.offset
			if err := readFull(file, window, windowOffset); err != nil {
				return entries, err
			}
		}
		records = append(records[len(records):], window[current.offset-windowOffset:][:current.size]...)
		count := len(entries)
		if entries, err = decodeRecord(entries, records, generation, current.recordLocation); err != nil {
			return entries, err
		}
		entries = append(entries[:count], entries[count:][nextSeqNo-current.firstSeqNo:current.lastSeqNo-current.firstSeqNo+1]...)
		nextSeqNo = current.lastSeqNo + 1
	}
	return entries, nil
}

// getWindowSize returns the size of one read that covers spans[0] and the spans close behind it.
func getWindowSize(spans []span) int {
	start, end := spans[0].offset, spans[0].offset+spans[0].size
	for _, next := range spans[1:] {
		if next.offset < end || next.offset > end+maxSkippedSize || end-start >= maxReadSize {
			break
		}
		end = next.offset + next.size
	}
	return int(end - start)
}
