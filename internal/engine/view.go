package engine

import (
	"syncset/internal/core/protocol"
	"syncset/internal/core/timeline"
	"syncset/internal/engine/storage"
	"syncset/internal/engine/writebuffer"
)

// cancellationInterval is the number of records after which a scan checks that its copy is still
// usable, so that it neither delays Close nor pins a dropped copy's files.
const cancellationInterval = 1024

// view is the contents of a copy, or of one of its routing values, at one applied position. It
// pins write buffers and table files until it is closed.
type view struct {
	engine *Engine
	copyID protocol.CopyID
	// state.Closed and state.Timeline are empty in the view of a routing value.
	state         storage.CopyState
	routingPrefix protocol.Key
	// buffers are those with selected records, oldest first.
	buffers    []bufferedRun
	pinnedSize int64
	tables     *storage.View
	// The view of a page has the records of pageRange, and its buffers are sorted in that direction. It ends
	// with lastKey, unless that is empty.
	isPage    bool
	pageRange storage.Range
	lastKey   protocol.Key
}

// bufferedRun has a write buffer's records of the entries through lastSeqNo.
type bufferedRun struct {
	writebuffer.Records
	lastSeqNo uint64
}

// recordVisitor receives a document or tombstone and its encoded value, which are valid only during
// the call. It returns false to end the scan.
type recordVisitor func(document *protocol.Document, value []byte) bool

// sourceSelector reports whether the visitor needs the large source of a document. If not, the visited document
// has no Source, and its value is truncated.
type sourceSelector func(document *protocol.Document, sourceSize int) bool

func selectAllSources(*protocol.Document, int) bool {
	return true
}

// openView captures a copy's keys with routingPrefix, or all keys if that is empty.
func (e *Engine) openView(copyID protocol.CopyID, routingPrefix protocol.Key) (view, error) {
	c, err := e.lockReadableCopy(copyID)
	if err != nil {
		return view{}, err
	}
	defer c.mutex.RUnlock()
	return e.captureView(c, routingPrefix), nil
}

// captureView is openView for a usable copy whose mutex is locked. It does not access the disk.
func (e *Engine) captureView(c *shardCopy, routingPrefix protocol.Key) view {
	v := e.captureTables(c)
	if v.routingPrefix, v.pinnedSize = routingPrefix, c.getBufferedSize(); routingPrefix == "" {
		v.state = c.cloneState()
	}
	for _, buffer := range c.frozen {
		v.addBuffer(buffer.Buffer, buffer.state.Applied.SeqNo)
	}
	v.addBuffer(c.active, c.state.Applied.SeqNo)
	return v
}

func (v *view) addBuffer(buffer *writebuffer.Buffer, lastSeqNo uint64) {
	var records writebuffer.Records
	if v.routingPrefix == "" {
		records = buffer.SelectAll()
	} else {
		records = buffer.SelectRouting(v.routingPrefix)
	}
	if records.GetCount() > 0 {
		v.buffers = append(v.buffers, bufferedRun{Records: records, lastSeqNo: lastSeqNo})
	}
}

// captureTables returns a view without the write buffers.
func (e *Engine) captureTables(c *shardCopy) view {
	e.users.Add(1)
	v := view{engine: e, copyID: c.id, state: c.state, tables: e.store.OpenView(c.id)}
	v.state.Closed, v.state.Timeline = nil, timeline.Timeline{} // Apply modifies them.
	return v
}

func (v *view) closeView() {
	v.tables.Close()
	v.engine.users.Done()
}

func (v *view) countBufferedRecords() (count int) {
	for _, buffer := range v.buffers {
		count += buffer.GetCount()
	}
	return count
}

func (v *view) sortBuffers(after protocol.Key) {
	for i := range v.buffers {
		v.buffers[i].Records = v.buffers[i].SortAfter(after)
	}
}

// scanDocuments visits the visible documents and tombstones whose key exceeds after, in key order.
// after must be empty for a view of one routing value or page. A later scan of the same view must not use a
// lower bound.
func (v *view) scanDocuments(after protocol.Key, needsSource sourceSelector, visit recordVisitor) error {
	if v.isPage {
		return v.mergeRecords(v.tables, v.pageRange, needsSource, visit)
	}
	v.sortBuffers(after)
	return v.mergeRecords(v.tables, storage.Range{After: after}, needsSource, visit)
}

// mergeRecords is scanDocuments for sorted buffers. It does not modify the view, and reads tables
// instead of v.tables.
func (v *view) mergeRecords(tables *storage.View, selected storage.Range, needsSource sourceSelector, visit recordVisitor) error {
	var (
		document    protocol.Document
		visitError  error
		visitCount  int
		skippedSize int
		isStopped   bool
		visitRecord = func(key protocol.Key, value []byte, large *storage.LargeValue) {
			if v.lastKey != "" && selected.IsBefore(v.lastKey, key) {
				isStopped = true
				return
			}
			if visitCount++; visitCount%cancellationInterval == 0 {
				_, visitError = v.engine.getDocumentCount(v.copyID)
			}
			if visitError == nil {
				document, visitError = storage.DecodeValue(key, value)
			}
			switch {
			case visitError != nil:
			case !v.state.IsVisible(document.SeqNo, document.IsLive):
				if skippedSize += getDocumentSize(&document); tables.IsBounded && skippedSize > v.engine.options.maxBoundedSearchSize {
					visitError = ErrNeedsScan
				}
			case large == nil:
				isStopped = !visit(&document, value)
			case !needsSource(&document, getSourceSize(&document, value, large)):
				document.Source = nil
				isStopped = !visit(&document, value)
			default:
				visitError = useLargeSource(tables, &document, value, large, func(whole []byte) { isStopped = !visit(&document, whole) })
			}
			isStopped = isStopped || visitError != nil
		}
	)
	buffered := v.newBufferCursor(selected)
	visitStored := func(key protocol.Key, value []byte, large *storage.LargeValue) bool {
		isShadowed := false
		for ; !isStopped && buffered.key != "" && !selected.IsBefore(key, buffered.key); buffered.advanceCursor() {
			isShadowed = buffered.key == key
			visitRecord(buffered.key, buffered.value, nil)
		}
		if !isStopped && !isShadowed {
			visitRecord(key, value, large)
		}
		return !isStopped
	}
	var err error
	if v.routingPrefix == "" {
		err = tables.Scan(selected, visitStored)
	} else {
		err = tables.ScanRouting(v.routingPrefix, selected, visitStored)
	}
	if err == nil {
		for ; !isStopped && buffered.key != ""; buffered.advanceCursor() {
			visitRecord(buffered.key, buffered.value, nil)
		}
		err = visitError
	}
	return v.engine.handleReadError(v.copyID, err)
}

// getSourceSize returns the size of the whole source of a document that was decoded from value.
func getSourceSize(document *protocol.Document, value []byte, large *storage.LargeValue) int {
	return len(document.Source) + storage.GetValueSize(value, large) - len(value)
}

// useLargeSource completes the Source of a document that was decoded from value, and calls use with the whole value.
func useLargeSource(tables *storage.View, document *protocol.Document, value []byte, large *storage.LargeValue, use func(whole []byte)) error {
	if tables.IsMemoryOnly {
		return ErrNotCached
	}
	return storage.ClassifyReadError(large.Use(tables.IsBounded, func(whole []byte) {
		document.Source = whole[len(value)-len(document.Source):]
		use(whole)
	}))
}

// bufferCursor merges sorted buffers. For equal keys the last buffer takes precedence.
type bufferCursor struct {
	buffers  []bufferPosition
	selected storage.Range
	// key is empty after the last record.
	key   protocol.Key
	value []byte
}

type bufferPosition struct {
	records writebuffer.Records
	index   int
}

func (v *view) newBufferCursor(selected storage.Range) bufferCursor {
	c := bufferCursor{buffers: make([]bufferPosition, len(v.buffers)), selected: selected}
	for i, buffer := range v.buffers {
		if c.buffers[i].records = buffer.Records; selected.After != "" && !v.isPage {
			c.buffers[i].records = buffer.SkipThrough(selected.After)
		}
	}
	c.advanceCursor()
	return c
}

func (c *bufferCursor) advanceCursor() {
	previousKey := c.key
	c.key = ""
	for i := range c.buffers {
		for buffer := &c.buffers[i]; buffer.index < buffer.records.GetCount(); buffer.index++ {
			if key, value := buffer.records.GetRecord(buffer.index); key != previousKey {
				if c.key == "" || !c.selected.IsBefore(c.key, key) {
					c.key, c.value = key, value
				}
				break
			}
		}
	}
}
