package documents

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
	"syncset/internal/resources"
)

// maxResultSize bounds the sources of one _mget or _search response.
const maxResultSize = 2 * protocol.MaxReadResultSize

var errResultTooLarge = rest.NewArgumentError("result exceeds the limit of %d bytes per shard or %d bytes in total; request fewer documents",
	protocol.MaxReadResultSize, maxResultSize)

// resultBudget implements protocol.ResultBudget. The node uses it while the handler waits in Execute.
type resultBudget struct {
	call *rest.Call
	// refusedSize is the sum of the refused results.
	reservedSize, refusedSize int
	// err is the latest refusal.
	err error
}

// ReserveResult implements protocol.ResultBudget.
func (r *resultBudget) ReserveResult(size int) bool {
	if err := r.call.ReserveMemory(size); err != nil {
		r.err, r.refusedSize = err, r.refusedSize+size
		return false
	}
	r.reservedSize += size
	return true
}

// IsDisconnected implements protocol.ResultBudget.
func (r *resultBudget) IsDisconnected() bool {
	return r.call.IsDisconnected()
}

// shrinkTo releases all but size reserved bytes.
func (r *resultBudget) shrinkTo(size int) {
	r.call.ReleaseMemory(r.reservedSize - size)
	r.reservedSize = size
}

type readOperation struct{}

func (readOperation) createsIndex(*item) bool {
	return false
}

func (readOperation) executePending(indexCatalog *catalog.IndexResolver, call *rest.Call, b *batch, deadline time.Time) error {
	// The requests point into these slices, so they must not be reallocated.
	b.keys, b.reads = slices.Grow(b.keys, len(b.pending)), slices.Grow(b.reads, len(b.pending))
	b.budget.call = call
	for start, end := range b.iterateShardRanges {
		needsSource := false
		for _, pending := range b.pending[start:end] {
			item := &b.items[pending.itemIndex]
			b.keys, needsSource = append(b.keys, item.write.Key), needsSource || item.selection.needsSource()
		}
		b.reads = append(b.reads, protocol.Read{Kind: protocol.ReadKeys, Keys: b.keys[start:end:end], OmitsSource: !needsSource, AliasVersion: b.aliasVersion})
		read := &b.reads[len(b.reads)-1]
		// The result repeats the keys, so it would be refused too. A larger read might not fit one frame.
		if size := read.GetSize(); size > protocol.MaxReadResultSize {
			return rest.NewArgumentError("the ids and routing values for one shard have %d bytes, which exceeds the limit of %d; request fewer documents",
				size, protocol.MaxReadResultSize)
		}
		b.requests = append(b.requests, protocol.Request{Shard: b.pending[start].shard, Read: read, ResultBudget: &b.budget})
	}
	err := indexCatalog.ExecuteRequests(b.requests, deadline, false)
	if err = cmp.Or(err, b.budget.err); err != nil {
		return err
	}
	pending := b.pending
	for i := range b.requests {
		request := &b.requests[i]
		for j := range request.Read.Keys {
			switch item := &b.items[pending[j].itemIndex]; request.ReadResult.Outcome {
			case protocol.OutcomeIndexDeleted:
			case protocol.OutcomeAliasChanged:
				b.isAliasOutdated = true
			case protocol.OutcomeOK:
				item.isDone, item.document = true, request.ReadResult.Documents[j]
				if item.write.Condition != protocol.ConditionNone && item.document.IsLive && item.document.Version != item.write.Version {
					item.err = item.newVersionConflictError("current version [%d] differs from the provided version [%d]", item.document.Version, item.write.Version)
				}
			default:
				item.setError(newReadError(request, item.index))
			}
		}
		pending = pending[len(request.Read.Keys):]
	}
	return nil
}

// newReadError describes a read whose outcome is not OutcomeOK.
func newReadError(request *protocol.Request, index *protocol.Index) error {
	shardNumber := request.Shard - index.FirstShardId
	switch request.ReadResult.Outcome {
	case protocol.OutcomeIndexDeleted:
		return catalog.NewDeletionPendingError(index.Name)
	case protocol.OutcomeAliasChanged:
		return catalog.ErrAliasChanged
	case protocol.OutcomeTooLarge:
		return errResultTooLarge
	case protocol.OutcomeOverloaded:
		return rest.NewOverloadedError("shard [%s][%d] is overloaded", index.Name, shardNumber)
	default:
		return rest.NewError(http.StatusServiceUnavailable, "no_shard_available_action_exception",
			"shard [%s][%d] did not become readable within the timeout", index.Name, shardNumber)
	}
}

// allowLargestDocument lets a read of one document return it whatever the memory budget is. Updates, or a node with a
// larger budget, can store a document that exceeds the limit of one request.
func allowLargestDocument(call *rest.Call) {
	call.AllowOverdraft(2 * protocol.MaxSourceSize)
}

// reserveOutput charges a response with sourceSize bytes of documents to the memory budget, and allocates it.
func reserveOutput(call *rest.Call, sourceSize, documentCount int) error {
	const metadataSizeEstimate = 256
	if sourceSize > maxResultSize {
		return errResultTooLarge
	}
	size := sourceSize + documentCount*metadataSizeEstimate
	err := call.ReserveMemory(size)
	if err == nil {
		call.Output = resources.GrowBuffer(call.Output, size)
	}
	return err
}
