package engine

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"syncset/internal/background"
	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
	"syncset/internal/engine/table"
	"syncset/internal/query"
	"syncset/internal/query/postings"
)

// A bounded query on secondary indexes may do the work of boundedIndexedQueryFactor bounded searches, and
// boundedCopyWork more for each copy.
const (
	boundedIndexedQueryFactor = 16
	boundedCopyWork           = 32 << 10
)

// IndexedQuery is a read with a Query and without a Routing.
type IndexedQuery struct {
	Read *protocol.Read
	// Copies are of distinct shards of one index.
	Copies []protocol.CopyID
	// OmittedShardNumbers becomes part of the result.
	OmittedShardNumbers []uint32
	// IsBounded makes it end with ErrNeedsScan instead of taking long.
	IsBounded bool
	// Deadline, unless zero, makes it end with ErrQueryExpired.
	Deadline time.Time
}

// indexedSearch executes an IndexedQuery. It is the query.PostingSource of one run or segment after another.
type indexedSearch struct {
	*IndexedQuery
	engine    *Engine
	collector *query.IndexCollector
	cursor    table.Cursor
	job       *background.Job
	isExpired *atomic.Bool
	// definitions and scans are those of the first copy.
	definitions postings.Definitions
	scans       []*query.IndexScan
	// indexedSize counts the bytes of buffered documents that the search has indexed itself.
	indexedSize int

	openedCopy
	// candidates has, by their index in Copies, the open copies that have had a hit. Most hits are displaced by those
	// of later copies, so the sources are read last.
	candidates map[int]openedCopy
	summary    *postings.Summary
	// segment is nil while the source is the run at runIndex.
	segment  *bufferSegment
	runIndex int
	// hasOnlyLatest is set if no version in segment has been replaced.
	hasOnlyLatest bool
}

type openedCopy struct {
	copy    *shardCopy
	view    view
	buffers []indexedBuffer
}

// SignalDefinitions must follow a change of the results of Options.GetDefinitions.
func (e *Engine) SignalDefinitions() {
	e.store.SignalDefinitions()
}

// GetUnindexedSize returns the bytes that the copy's secondary indexes cover once they are built, and those that they still lack.
func (e *Engine) GetUnindexedSize(copyID protocol.CopyID) (totalSize, unindexedSize uint64) {
	return e.store.GetUnindexedSize(copyID)
}

// GetMalformedCount returns the number of values in flushed documents that secondary indexes treat as missing because of their type.
func (e *Engine) GetMalformedCount() uint64 {
	return e.store.GetMalformedCount()
}

// GetShard returns zero for a copy that is unknown or refuses reads.
func (e *Engine) GetShard(copyID protocol.CopyID) protocol.ShardID {
	c, err := e.lockReadableCopy(copyID)
	if err != nil {
		return 0
	}
	defer c.mutex.RUnlock()
	return c.state.Shard
}

// ExecuteIndexedQuery reads each copy at one applied position, and merges their results. It yields like background work.
func (e *Engine) ExecuteIndexedQuery(q *IndexedQuery) (protocol.ReadResult, error) {
	return executeUntil(q.Deadline, func(isExpired *atomic.Bool) (protocol.ReadResult, error) { return e.executeIndexedQuery(q, isExpired) })
}

func (e *Engine) executeIndexedQuery(q *IndexedQuery, isExpired *atomic.Bool) (protocol.ReadResult, error) {
	job := background.StartJob(e.lifetime, background.PriorityNormal, nil)
	defer job.Finish()
	s := e.newIndexedSearch(q, job, isExpired)
	var isFilled bool
	var err error
	if scrollName := s.getScrollName(); scrollName != "" {
		if isFilled, err = s.readScrollPage(scrollName); !isFilled {
			s = e.newIndexedSearch(q, job, isExpired)
		}
	}
	if !isFilled && err == nil {
		err = s.searchCopies()
	}
	switch {
	case errors.Is(err, errResultTooLarge):
		return protocol.ReadResult{Outcome: protocol.OutcomeTooLarge}, nil
	case err != nil:
		return protocol.ReadResult{}, err
	case q.IsBounded && s.collector.IsWorkExhausted():
		return protocol.ReadResult{}, ErrNeedsScan
	}
	return s.collector.BuildResult(), nil
}

func (e *Engine) newIndexedSearch(q *IndexedQuery, job *background.Job, isExpired *atomic.Bool) *indexedSearch {
	maxWork := query.MaxWork
	if q.IsBounded {
		maxWork = min(boundedIndexedQueryFactor*e.options.maxBoundedSearchSize+boundedCopyWork*len(q.Copies), maxWork-1)
	}
	s := &indexedSearch{IndexedQuery: q, engine: e, job: job, isExpired: isExpired, collector: query.NewIndexCollector(q.Read.Query.Encoded, int(q.Read.Limit), maxWork)}
	s.collector.OmittedShardNumbers, s.collector.Pace = q.OmittedShardNumbers, job.AddRecord
	s.collector.SetCancellation(isExpired)
	if e.options.GetDefinitions != nil {
		s.definitions, _ = e.options.GetDefinitions(e.GetShard(q.Copies[0]))
	}
	s.scans = s.collector.PlanScans(s.definitions)
	return s
}

func (s *indexedSearch) getScrollName() string {
	if len(s.scans) == 0 {
		return ""
	}
	return s.collector.GetScrollName(s.scans[0])
}

func (s *indexedSearch) searchCopies() error {
	s.candidates = map[int]openedCopy{}
	defer func() {
		for _, opened := range s.candidates {
			opened.view.closeView()
		}
	}()
	var stopIndexers func()
	for i := 0; i < len(s.Copies) && !s.collector.HasFailed(); i++ {
		if stopIndexers == nil && s.indexedSize >= s.engine.options.maxSerialIndexingSize {
			stopIndexers = s.engine.startBufferIndexers(s.Copies[i:], s.definitions)
			defer stopIndexers()
		}
		if err := s.searchCopy(i); err != nil {
			return s.engine.handleReadError(s.Copies[i], err)
		}
	}
	if s.IsBounded && s.collector.IsWorkExhausted() {
		return ErrNeedsScan
	} else if s.Read.OmitsSource || s.collector.HasFailed() {
		return nil
	}
	return s.loadSources()
}

func (s *indexedSearch) searchCopy(copyIndex int) (err error) {
	copyID := s.Copies[copyIndex]
	if s.copy = s.engine.findCopy(copyID); s.copy == nil {
		return newCopyError(copyID, ErrUnknownCopy)
	} else if len(s.scans) == 0 { // This node's state lacks the definition that the sender's has.
		s.collector.Refuse(query.ErrLacksPostings)
		return nil
	}
	if s.view, s.buffers, err = s.engine.openIndexedView(s.copy, s.definitions, s.buffers, s.countIndexedDocument); err != nil {
		return err
	}
	s.collector.CopyIndex = copyIndex
	defer s.releaseCopy(copyIndex, s.collector.GetAddedHitCount())
	tables := s.view.tables
	index := slices.IndexFunc(s.scans, func(scan *query.IndexScan) bool { return tables.HasPostings(scan.Definition.ID) })
	if tables.IsBounded = s.IsBounded; index < 0 {
		s.collector.Refuse(query.ErrLacksPostings)
		return nil
	}
	// The newest postings come first, because most sorts want those.
	scan, id := s.scans[index], s.scans[index].Definition.ID
	for bufferIndex, buffer := range slices.Backward(s.buffers) {
		s.hasOnlyLatest = bufferIndex == len(s.buffers)-1 && buffer.visitedCount == buffer.records.GetCount()
		for i := len(buffer.segments) - 1; i >= 0 && err == nil; i-- {
			s.segment, s.summary = buffer.segments[i], buffer.segments[i].summaries.Find(id)
			err = s.collector.AddSource(scan, s)
		}
	}
	for s.segment, s.runIndex = nil, tables.GetRunCount()-1; s.runIndex >= 0 && err == nil; s.runIndex-- {
		if s.summary = tables.GetPostingSummary(s.runIndex, id, s.view.state.ExpiryHorizon); s.summary != nil {
			err = s.collector.AddSource(scan, s)
		}
	}
	if errors.Is(err, postings.ErrMalformed) {
		return storage.ClassifyReadError(err)
	}
	return err
}

func (s *indexedSearch) countIndexedDocument(size int) error {
	s.indexedSize += size
	return s.job.AddRecord(size)
}

// releaseCopy closes the current copy, unless it has added hits that need their sources.
func (s *indexedSearch) releaseCopy(copyIndex, previousHitCount int) {
	if s.Read.OmitsSource || s.collector.GetAddedHitCount() == previousHitCount {
		s.view.closeView()
		return
	}
	s.candidates[copyIndex], s.buffers = s.openedCopy, nil
}

// loadSources completes the hits, each from the view that it was found in.
func (s *indexedSearch) loadSources() error {
	hits, size := s.collector.ListHits(), hitSizes{}
	for i := range hits {
		hit := &hits[i]
		s.openedCopy = s.candidates[hit.CopyIndex]
		if err := s.UseDocument(hit.Document.Key, func(loaded *protocol.Document) { hit.Document.Source = bytes.Clone(loaded.Source) }); err != nil {
			return s.engine.handleReadError(s.Copies[hit.CopyIndex], err)
		} else if err := cmp.Or(s.addHitSize(&size, hit), s.job.AddRecord(len(hit.Document.Source))); err != nil {
			return err
		}
	}
	return nil
}

type hitSizes struct{ keySize, sourceSize int }

// addHitSize fails once the hits are too large for a result, or for a bounded query.
func (s *indexedSearch) addHitSize(sum *hitSizes, hit *query.Hit) error {
	sum.keySize, sum.sourceSize = sum.keySize+documentOverheadSize+len(hit.Document.Key)+len(hit.SortKey), sum.sourceSize+len(hit.Document.Source)
	if isResultTooLarge(sum.keySize, sum.sourceSize) {
		return errResultTooLarge
	} else if s.IsBounded && sum.sourceSize > s.engine.options.maxCandidateSourceSize {
		return ErrNeedsScan
	}
	return nil
}

// GetSummary implements query.PostingSource.
func (s *indexedSearch) GetSummary() *postings.Summary {
	return s.summary
}

// MayHavePrefix implements query.PostingSource.
func (s *indexedSearch) MayHavePrefix(filterKey []byte) (bool, error) {
	if s.segment != nil {
		return s.segment.HasPrefix(filterKey), nil
	}
	return s.view.tables.MayHavePostings(s.runIndex, filterKey)
}

// ScanRange implements query.PostingSource.
func (s *indexedSearch) ScanRange(start, end []byte, isReverse bool, visit postings.Visitor) error {
	if s.segment != nil {
		s.segment.ScanRange(start, end, isReverse, visit)
		return nil
	}
	return s.view.tables.ScanPostings(s.runIndex, &s.cursor, start, end, isReverse, visit)
}

// findBufferedValue returns the value that key had in the write buffers when the view was opened, or nil.
func (s *indexedSearch) findBufferedValue(key protocol.Key) []byte {
	if len(s.buffers) == 0 {
		return nil
	}
	s.copy.mutex.RLock()
	defer s.copy.mutex.RUnlock()
	for i := len(s.buffers) - 1; i >= 0; i-- {
		if index := s.buffers[i].buffer.FindIndex(key); index >= 0 && index < s.buffers[i].records.GetCount() {
			_, value := s.buffers[i].records.GetRecord(index)
			return value
		}
	}
	return nil
}

// IsCurrent implements query.PostingSource.
func (s *indexedSearch) IsCurrent(document *protocol.Document) (bool, error) {
	if !s.view.state.IsVisible(document.SeqNo, true) {
		return false, nil
	} else if s.segment != nil && s.hasOnlyLatest {
		return true, nil
	} else if value := s.findBufferedValue(document.Key); value != nil || s.segment != nil {
		seqNo, _ := storage.PeekValue(value)
		return seqNo == document.SeqNo, nil
	}
	isReplaced, err := s.view.tables.IsReplacedAfter(s.runIndex, document.Key)
	return !isReplaced, err
}

// UseDocument implements query.PostingSource.
func (s *indexedSearch) UseDocument(key protocol.Key, use func(*protocol.Document)) (err error) {
	value, large := s.findBufferedValue(key), (*storage.LargeValue)(nil)
	if value == nil {
		if value, large, err = s.view.tables.Get(key); err != nil {
			return err
		} else if value == nil {
			return fmt.Errorf("%w: key %q has a posting but no record", storage.ErrCorrupted, key)
		}
	}
	document, err := storage.DecodeValue(key, value)
	if err != nil {
		return err
	} else if large != nil {
		return useLargeSource(s.view.tables, &document, value, large, func([]byte) { use(&document) })
	}
	use(&document)
	return nil
}
