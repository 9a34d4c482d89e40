package replication

import "syncset/internal/core/protocol"

// idleTailCapacity is the number of entries whose storage an empty tail keeps.
const idleTailCapacity = 1024

// tail is the in-memory end of a copy's log: at least all entries that are not applied.
type tail struct {
	// base precedes the first entry.
	base protocol.Position
	// storage[start:] holds the entries.
	storage []protocol.Entry
	start   int
	size    int
}

func (t *tail) getLast() protocol.Position {
	if t.start == len(t.storage) {
		return t.base
	}
	return t.storage[len(t.storage)-1].Position
}

// getEntry requires base.SeqNo < seqNo <= getLast().SeqNo.
func (t *tail) getEntry(seqNo uint64) *protocol.Entry {
	return &t.getRange(seqNo-1, seqNo)[0]
}

// getRange returns the entries in (after, through], valid until the tail changes.
func (t *tail) getRange(after, through uint64) []protocol.Entry {
	return t.storage[t.start:][after-t.base.SeqNo : through-t.base.SeqNo]
}

// getEntriesAfter returns the entries after seqNo, valid until the tail changes.
func (t *tail) getEntriesAfter(seqNo uint64) []protocol.Entry {
	return t.storage[t.start:][seqNo-t.base.SeqNo:]
}

func (t *tail) appendEntries(entries []protocol.Entry) {
	t.assertContinuation(entries)
	if len(t.storage)+len(entries) > cap(t.storage) && t.start > len(t.storage)/2 {
		t.storage, t.start = dropFirst(t.storage, t.start), 0
	}
	t.storage = append(t.storage, entries...)
	t.size += sumSizes(entries)
}

// attachToLast adds results to the last entry, which must not be logged yet.
func (t *tail) attachToLast(results []protocol.UnloggedResult) {
	last := &t.storage[len(t.storage)-1]
	t.size -= last.GetSize()
	last.UnloggedResults = append(last.UnloggedResults, results...)
	t.size += last.GetSize()
}

func (t *tail) truncateAfter(seqNo uint64) {
	removed := t.getEntriesAfter(seqNo)
	t.size -= sumSizes(removed)
	t.storage = t.storage[:len(t.storage)-len(removed)]
	clear(removed)
}

func (t *tail) trimThrough(seqNo uint64) {
	if seqNo <= t.base.SeqNo {
		return
	}
	removed := t.getRange(t.base.SeqNo, seqNo)
	t.base = removed[len(removed)-1].Position
	t.size -= sumSizes(removed)
	t.start += len(removed)
	clear(removed)
	if t.start == len(t.storage) {
		t.storage, t.start = t.storage[:0], 0
		if cap(t.storage) > idleTailCapacity {
			t.storage = nil
		}
	}
}

func sumSizes(entries []protocol.Entry) int {
	size := 0
	for i := range entries {
		size += entries[i].GetSize()
	}
	return size
}
