package engine

import (
	"errors"
	"sync/atomic"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/query"
)

// boundedQueryWorkPerByte converts the size limit of a bounded search to that of a bounded query.
const boundedQueryWorkPerByte = 2

// ErrQueryExpired reports a query that was abandoned at its deadline.
var ErrQueryExpired = errors.New("the query's deadline has passed")

// executeUntil runs a query that must end soon after isExpired is set, which happens at deadline unless that is zero.
// It discards the result of such a query, which may be incomplete.
func executeUntil(deadline time.Time, execute func(isExpired *atomic.Bool) (protocol.ReadResult, error)) (protocol.ReadResult, error) {
	var isExpired atomic.Bool
	if !deadline.IsZero() {
		timeout := time.Until(deadline)
		if timeout <= 0 {
			return protocol.ReadResult{}, ErrQueryExpired
		}
		defer time.AfterFunc(timeout, func() { isExpired.Store(true) }).Stop()
	}
	result, err := execute(&isExpired)
	if isExpired.Load() {
		return protocol.ReadResult{}, ErrQueryExpired
	}
	return result, err
}

// ReadUntil is Read, or with isBounded ReadBounded. A search ends with ErrQueryExpired at deadline, unless that is zero.
func (e *Engine) ReadUntil(copyID protocol.CopyID, read *protocol.Read, isBounded bool, deadline time.Time) (protocol.ReadResult, error) {
	return executeUntil(deadline, func(isExpired *atomic.Bool) (protocol.ReadResult, error) {
		return e.executeRead(copyID, read, readMode{isBounded: isBounded, isExpired: isExpired})
	})
}

// executeQuery evaluates read.Query on the documents of read.Routing at one applied position.
func (e *Engine) executeQuery(copyID protocol.CopyID, read *protocol.Read, mode readMode) (protocol.ReadResult, error) {
	memory, copiedSize, maxWork := e.newResultArena(), 0, query.MaxWork
	if mode.isBounded {
		maxWork = boundedQueryWorkPerByte * e.options.maxBoundedSearchSize
	}
	collector := query.NewCollector(read.Query.Encoded, int(read.Limit), maxWork, func(document *protocol.Document) protocol.Document {
		if copiedSize += getDocumentSize(document); !read.OmitsSource && copiedSize <= e.options.maxCandidateSourceSize {
			return memory.cloneDocument(document)
		}
		candidate := *document
		candidate.Key, candidate.Source = protocol.ViewKey([]byte(document.Key)), nil
		return candidate
	})
	collector.SetCancellation(mode.isExpired)
	if read.Routing == "" || len(read.Routing) > protocol.MaxRoutingLength { // No document has such a routing value.
		_, err := e.getDocumentCount(copyID)
		return collector.BuildResult(), err
	}
	v, err := e.openView(copyID, protocol.NewRoutingPrefix(read.Routing))
	if err != nil {
		return protocol.ReadResult{}, err
	}
	defer v.closeView()
	if mode.isBounded && v.countBufferedRecords()*documentOverheadSize > e.options.maxBoundedSearchSize {
		return protocol.ReadResult{}, ErrNeedsScan
	}
	v.tables.IsMemoryOnly, v.tables.IsBounded = mode.isMemoryOnly, mode.isBounded
	err = v.scanDocuments("", selectAllSources, func(document *protocol.Document, _ []byte) bool {
		return !collector.IsCanceled() && (document.IsLive && !document.HasRouting || collector.AddDocument(document))
	})
	if err != nil {
		return protocol.ReadResult{}, err
	} else if mode.isBounded && collector.IsWorkExhausted() {
		return protocol.ReadResult{}, ErrNeedsScan
	}
	result := collector.BuildResult()
	hits := hitCollector{hits: result.Documents, memory: *memory, keySize: result.Query.GetSize(), lacksSources: !read.OmitsSource && copiedSize > e.options.maxCandidateSourceSize}
	for i := range result.Documents {
		hits.keySize += documentOverheadSize + len(result.Documents[i].Key)
	}
	return result, hits.loadSources(&v)
}
