package engine

import (
	"slices"
	"sync"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
	"syncset/internal/engine/writebuffer"
	"syncset/internal/query/postings"
)

// bufferPostings indexes one write buffer. Queries extend it, so a buffer that none reads pays nothing, and the event
// loop parses no document. It is freed with its buffer.
type bufferPostings struct {
	// mutex is held from before a query captures the buffer until it has indexed that content. Each content is therefore
	// indexed before any later one, in which a record may have been replaced.
	mutex sync.Mutex
	indexedBuffer
	definitions postings.Definitions
	// countedSize is the memory of segments that counts as buffered. The copy's mutex guards it.
	countedSize int64
}

// indexedBuffer is immutable. Its segments have the postings of records, and of earlier versions of them.
type indexedBuffer struct {
	buffer *writebuffer.Buffer
	// records is the buffer's content as of lastSeqNo.
	records   writebuffer.Records
	lastSeqNo uint64
	// Each segment has at most half as many postings as the previous one.
	segments []*bufferSegment
	// size is the memory of segments, and sourceSize that of their documents.
	size, sourceSize int
	// visitedCount exceeds the number of records once a version that was indexed has been replaced.
	visitedCount int
}

type bufferSegment struct {
	*postings.List
	summaries postings.Summaries
}

const (
	// maxSegmentSize ends the merging of segments, which would otherwise delay a query by more than a few milliseconds.
	maxSegmentSize = 4 << 20
	// Arrays can make postings a hundred times as large as their documents. Once they exceed this size and those
	// documents', queries evaluate further documents with arrays directly.
	minArrayPostingsSize = 32 << 10
)

// getSizeWithPostings requires the mutex of the buffer's copy. buffer may be nil.
func getSizeWithPostings(buffer *writebuffer.Buffer) int64 {
	if buffer != nil {
		if p, isIndexed := buffer.Derived.Load().(*bufferPostings); isIndexed {
			return buffer.GetSize() + p.countedSize
		}
	}
	return buffer.GetSize()
}

// countPostings makes the postings of one of the copy's buffers count toward the flush limit. It requires p.mutex.
func (e *Engine) countPostings(c *shardCopy, p *bufferPostings) {
	if p.countedSize == int64(p.size) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousSize := c.getBufferedSize()
	if p.countedSize = int64(p.size); e.bufferedSize.Add(c.getBufferedSize()-previousSize) >= e.getLimits().flush {
		e.signalFlusher()
	}
}

func getBufferPostings(buffer *writebuffer.Buffer) *bufferPostings {
	if buffer.Derived.Load() == nil {
		buffer.Derived.CompareAndSwap(nil, &bufferPostings{})
	}
	return buffer.Derived.Load().(*bufferPostings)
}

// extendSegments indexes the buffer's content next. After an error of pace nothing has changed.
func (p *bufferPostings) extendSegments(next indexedBuffer, definitions postings.Definitions, pace func(size int) error) (err error) {
	previous := p.indexedBuffer
	if !slices.EqualFunc(p.definitions, definitions, func(left, right *postings.Definition) bool { return left.ID == right.ID }) {
		previous = indexedBuffer{}
	} else if next.lastSeqNo == previous.lastSeqNo {
		return nil
	}
	encoder, added := postings.NewEncoder(definitions), &postings.List{}
	next.segments, next.size, next.sourceSize, next.visitedCount = slices.Clone(previous.segments), previous.size, previous.sourceSize, previous.visitedCount
	next.records.VisitChanges(previous.records, func(key protocol.Key, value []byte) bool {
		next.visitedCount++
		var document protocol.Document
		if document, err = storage.DecodeValue(key, value); err == nil && document.IsLive {
			next.sourceSize += len(key) + len(value)
			encoder.OverflowsArrays = next.size+added.GetSize() > minArrayPostingsSize+next.sourceSize
			encoder.EncodeDocument(&document, added.Add)
			err = pace(len(value))
		}
		if added.GetSize() >= maxSegmentSize {
			next.addSegment(added, definitions)
			added = &postings.List{}
		}
		return err == nil
	})
	if err == nil {
		next.addSegment(added, definitions)
		p.indexedBuffer, p.definitions = next, definitions
	}
	return err
}

func (b *indexedBuffer) addSegment(added *postings.List, definitions postings.Definitions) {
	if added.GetCount() == 0 {
		return
	}
	added.Sort()
	b.size += added.GetSize()
	for ; len(b.segments) > 0; b.segments = b.segments[:len(b.segments)-1] {
		last := b.segments[len(b.segments)-1]
		if last.GetCount() >= 2*added.GetCount() || last.GetSize()+added.GetSize() > maxSegmentSize {
			break
		}
		added = postings.MergeLists(last.List, added)
	}
	segment := &bufferSegment{List: added, summaries: postings.NewSummaries(definitions)}
	for i := range added.GetCount() {
		key, value := added.GetPosting(i)
		segment.summaries.Find(postings.GetID(key)).AddPosting(key, value)
	}
	b.segments = append(b.segments, segment)
}

// listBuffers returns the copy's buffers, oldest first, without their records. It requires the copy's mutex.
func (c *shardCopy) listBuffers(buffers []indexedBuffer) []indexedBuffer {
	for _, frozen := range c.frozen {
		buffers = append(buffers, indexedBuffer{buffer: frozen.Buffer, lastSeqNo: frozen.state.Applied.SeqNo})
	}
	if c.active != nil {
		buffers = append(buffers, indexedBuffer{buffer: c.active, lastSeqNo: c.state.Applied.SeqNo})
	}
	return buffers
}

// openIndexedView captures a copy with the postings of its write buffers, and appends those to buffers. The view itself has none.
func (e *Engine) openIndexedView(c *shardCopy, definitions postings.Definitions, buffers []indexedBuffer, pace func(size int) error) (v view, _ []indexedBuffer, err error) {
	var locked []*bufferPostings
	unlockAll := func() {
		for _, p := range locked {
			p.mutex.Unlock()
		}
		locked = locked[:0]
	}
	defer unlockAll()
	// The buffers are locked from the oldest on, and never while the copy is, which would block the event loop.
	for c.mutex.RLock(); ; c.mutex.RLock() {
		buffers = c.listBuffers(buffers[:0])
		if slices.EqualFunc(buffers, locked, func(b indexedBuffer, p *bufferPostings) bool { return getBufferPostings(b.buffer) == p }) {
			break
		}
		c.mutex.RUnlock()
		unlockAll()
		for _, b := range buffers {
			locked = append(locked, getBufferPostings(b.buffer))
			locked[len(locked)-1].mutex.Lock()
		}
	}
	if err := c.checkUsable(); err != nil {
		c.mutex.RUnlock()
		return view{}, nil, err
	}
	v = e.captureTables(c)
	for i := range buffers {
		if buffers[i].records = locked[i].records; buffers[i].lastSeqNo != locked[i].lastSeqNo {
			buffers[i].records = buffers[i].buffer.SelectAll()
		}
	}
	c.mutex.RUnlock()
	for i, p := range locked {
		if err := p.extendSegments(buffers[i], definitions, pace); err != nil {
			v.closeView()
			return view{}, nil, err
		}
		e.countPostings(c, p)
		buffers[i] = p.indexedBuffer
	}
	// A flush makes its run visible before it releases the buffer.
	return v, slices.DeleteFunc(buffers, func(b indexedBuffer) bool { return b.lastSeqNo <= v.tables.GetFlushedSeqNo() }), nil
}
