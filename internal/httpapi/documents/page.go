package documents

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"syncset/internal/core/feed"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

const (
	// maxPageSize is the size in bytes at which a page of the feed, a scroll or an export ends.
	maxPageSize = 8 << 20
	// A primary that ignores Read.MaxSize has returned its shard's last document if its result is below both
	// Read.Limit and completeResultSize.
	completeResultSize = protocol.MaxReadResultSize - protocol.MaxSourceSize - 4096
)

var errPageFull = rest.NewOverloadedError("the results of other shards fill the page")

// pageBudget implements protocol.ResultBudget for a page. It reserves each result twice, so that a result
// which it has accepted leaves memory for the response.
type pageBudget struct {
	call *rest.Call
	// Only the first result may take resultSize beyond maxSize.
	maxSize, resultSize int
	// allowsLargestDocument is set once a feed's result in key order has exceeded the memory of a request.
	allowsLargestDocument bool
	// err is the latest refusal.
	err error
}

// newPageBudget leaves half of the call's memory for the documents' metadata, and for a last document that is large.
func newPageBudget(call *rest.Call) pageBudget {
	return pageBudget{call: call, maxSize: max(1, min(maxPageSize, call.GetAvailableMemory()/4))}
}

// IsDisconnected implements protocol.ResultBudget.
func (b *pageBudget) IsDisconnected() bool {
	return b.call.IsDisconnected()
}

// ReserveResult implements protocol.ResultBudget.
func (b *pageBudget) ReserveResult(size int) bool {
	err := error(errPageFull)
	if b.resultSize == 0 || b.resultSize+size <= b.maxSize {
		err = b.call.ReserveMemory(2 * size)
	}
	if err != nil {
		b.err = err
		return false
	}
	b.resultSize += size
	return true
}

// isRefusalPermanent reports whether the latest refusal would occur on an idle server too.
func (b *pageBudget) isRefusalPermanent() bool {
	return b.err != nil && rest.ToError(b.err).Status == http.StatusRequestEntityTooLarge
}

// releaseResults ends the use of all results so far.
func (b *pageBudget) releaseResults() {
	b.call.ReleaseMemory(2 * b.resultSize)
	b.resultSize, b.err = 0, nil
}

// releaseOutputShare precedes reserveOutput.
func (b *pageBudget) releaseOutputShare() {
	b.call.ReleaseMemory(b.resultSize)
}

// executePageReads charges the results of requests to budget. A failed read keeps its outcome.
func (h *handlers) executePageReads(budget *pageBudget, requests []protocol.Request, deadline time.Time) error {
	for i := range requests {
		requests[i].ResultBudget = budget
	}
	budget.err = nil
	return h.catalog.ExecuteRequests(requests, deadline, false)
}

// newKeyOrderRequest reads up to documentCount documents after afterKey, and one more, which shows whether
// the last routing value continues.
func (h *handlers) newKeyOrderRequest(budget *pageBudget, shard protocol.ShardID, afterKey protocol.Key, documentCount int) protocol.Request {
	read := &protocol.Read{Kind: protocol.ReadExport, After: string(afterKey), Limit: uint32(documentCount + 1), MaxSize: uint32(budget.maxSize)}
	return protocol.Request{Shard: shard, Read: read}
}

// executeFirstRead executes the only request of an empty page. It lowers the limit until the result fits the
// budget, because other requests hold memory too.
// If other requests would make the page end inside its first routing value, it returns their 429 instead.
func (h *handlers) executeFirstRead(budget *pageBudget, requests []protocol.Request) error {
	var overloadError error
	for read := requests[0].Read; ; read.Limit = max(1, read.Limit/4) {
		budget.releaseResults()
		if read.Limit == 1 {
			allowLargestDocument(budget.call)
		}
		err := h.executePageReads(budget, requests, budget.call.GetDeadline())
		switch documents := requests[0].ReadResult.Documents; {
		case err != nil || budget.err != nil && read.Limit == 1:
			return cmp.Or(err, budget.err)
		case budget.err == nil && len(documents) == int(read.Limit) && feed.FindLastRoutingStart(documents) == 0:
			return overloadError
		case budget.err == nil:
			return nil
		case !budget.isRefusalPermanent():
			overloadError = budget.err
		}
	}
}

// pageSpace is what a page can still take.
type pageSpace struct {
	documentCount, size int
	isUsed              bool
	// maxSurplusCount is how far the page may exceed documentCount to complete its last routing value.
	maxSurplusCount int
}

func (p *pageSpace) addDocuments(documents []protocol.Document) {
	p.documentCount, p.size, p.isUsed = p.documentCount-len(documents), p.size-sumResultSizes(documents), p.isUsed || len(documents) > 0
}

// takeInKeyOrder returns the documents of a ReadExport that belong to the page, and whether they end their
// shard. Otherwise they end the page: between two routing values, unless the first one exceeds an empty page.
func (p *pageSpace) takeInKeyOrder(request *protocol.Request) (taken []protocol.Document, endsShard bool) {
	documents, size := request.ReadResult.Documents, 0
	count := slices.IndexFunc(documents, func(document protocol.Document) bool {
		size += document.GetResultSize()
		return size > p.size
	})
	if count < 0 {
		count = len(documents)
	}
	count = min(count, p.findCountLimit(documents))
	endsShard = count == len(documents) && count < int(request.Read.Limit) && request.ReadResult.Cursor == nil && size < completeResultSize
	if !endsShard {
		routingStart := feed.FindLastRoutingStart(documents[:min(count+1, len(documents))])
		if p.maxSurplusCount > 0 && count == p.documentCount+p.maxSurplusCount {
			count = max(routingStart, p.documentCount) // Only a routing value that exceeds a page is split.
		} else if routingStart > 0 || p.isUsed {
			count = routingStart
		} else {
			count = max(count, 1)
		}
	}
	p.addDocuments(documents[:count])
	return documents[:count], endsShard
}

// findCountLimit returns documentCount, extended by up to maxSurplusCount to the end of a routing value.
func (p *pageSpace) findCountLimit(documents []protocol.Document) int {
	limit := p.documentCount
	for limit < min(len(documents), p.documentCount+p.maxSurplusCount) && documents[limit].Key.GetRoutingPrefix() == documents[limit-1].Key.GetRoutingPrefix() {
		limit++
	}
	return limit
}

func sumResultSizes(documents []protocol.Document) (size int) {
	for i := range documents {
		size += documents[i].GetResultSize()
	}
	return size
}
