package documents

import (
	"cmp"
	"strconv"
	"sync"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

const (
	// itemMemorySize is charged to the memory budget for each item of a _bulk or an _mget.
	itemMemorySize = 1024
	// itemsPerReservation is the number of items for which memory is reserved at once.
	itemsPerReservation = 32
	// maxPooledItemCount bounds the buffers that a pooled batch retains.
	maxPooledItemCount = 4096
	// maxAttemptCount bounds the attempts at an index that is deleted, and perhaps created again,
	// while a request is in flight.
	maxAttemptCount = 3
)

// item is one read or write of one document. Its strings may share the request body's memory.
type item struct {
	indexName, id, routing string
	// aliasName is the name in the request if that is an alias. indexName is then the index that it resolves to.
	aliasName     string
	requiresAlias bool
	selection     *fieldSelection
	// write is unused by a read, except for its Key.
	write protocol.Write
	// actionName is the item's name in a _bulk response.
	actionName string

	// target is the position of indexName in batch.targets.
	target int
	index  *protocol.Index
	shard  protocol.ShardID
	// isRefusedByState marks an err that follows from the alias, the name or the settings of an index in this process's state.
	isRefusedByState bool
	isDone           bool
	err              *rest.Error
	writeResult      protocol.WriteResult
	document         protocol.Document
}

// batch executes the items of one call. It is pooled with its buffers.
type batch struct {
	items []item
	// pending holds the items of the current attempt, by shard and then in request order.
	pending []pendingItem
	// refusedItems has the positions of the other unfinished items.
	refusedItems []int
	// confirmationError is set if the attempt sends b.pending although the state that refused those items is unconfirmed.
	confirmationError error
	// targets has one element per index name of the current attempt, and targetPositions finds it.
	targets         []target
	targetPositions map[string]int
	requests        []protocol.Request
	writes          []protocol.Write
	reads           []protocol.Read
	keys            []protocol.Key
	keyBytes        []byte
	budget          resultBudget
	// aliasVersion is the lowest of the targets that have one. Every item of the attempt carries it, so that a shard
	// cannot refuse a write through an alias and apply a later one that names the index.
	aliasVersion uint64
	// isAliasOutdated is set if a shard has refused that version.
	isAliasOutdated bool
}

type pendingItem struct {
	shard     protocol.ShardID
	itemIndex int
}

var batchPool = sync.Pool{New: func() any { return &batch{targetPositions: map[string]int{}} }}

func acquireBatch() *batch {
	return batchPool.Get().(*batch)
}

func releaseBatch(b *batch) {
	if cap(b.items) > maxPooledItemCount || cap(b.requests) > maxPooledItemCount {
		return
	}
	b.resetRequests()
	b.items, b.keyBytes, b.budget = clearSlice(b.items), b.keyBytes[:0], resultBudget{}
	batchPool.Put(b)
}

func clearSlice[Element any](slice []Element) []Element {
	clear(slice)
	return slice[:0]
}

func (b *batch) resetRequests() {
	b.pending, b.refusedItems, b.requests = b.pending[:0], b.refusedItems[:0], clearSlice(b.requests)
	b.targets, b.aliasVersion, b.isAliasOutdated, b.confirmationError = clearSlice(b.targets), 0, false, nil
	clear(b.targetPositions)
	b.writes, b.reads, b.keys = clearSlice(b.writes), clearSlice(b.reads), clearSlice(b.keys)
}

// addItem returns a pointer that is valid until the next call.
func (b *batch) addItem(indexName, id, routing string) *item {
	b.items = append(b.items, item{indexName: indexName, id: id, routing: routing})
	return &b.items[len(b.items)-1]
}

func (i *item) getRequestedName() string {
	return cmp.Or(i.aliasName, i.indexName)
}

// refusesIndexName is false for a deletion, which in OpenSearch may name an existing index despite require_alias.
func (i *item) refusesIndexName() bool {
	return i.requiresAlias && i.write.Action != protocol.ActionDelete
}

func (i *item) isBulkItem() bool {
	return i.actionName != ""
}

func (i *item) validateKey() error {
	if len(i.id) > protocol.MaxIDLength {
		return rest.NewValidationError("id is too long, must be no longer than %d bytes but was: %d", protocol.MaxIDLength, len(i.id))
	}
	if i.indexName == "" {
		return rest.NewValidationError("index is missing")
	}
	if len(i.routing) > protocol.MaxRoutingLength {
		return rest.NewValidationError("routing is too long, must be no longer than %d bytes but was: %d", protocol.MaxRoutingLength, len(i.routing))
	}
	return nil
}

func (i *item) setError(err error) {
	i.isDone, i.err = true, rest.ToError(err)
}

// newShardError returns an error with the details that identify the item's shard.
func (i *item) newShardError(status int, errorType, format string, arguments ...any) *rest.Error {
	return rest.NewError(status, errorType, format, arguments...).AddDetail("index", i.indexName).
		AddDetail("shard", strconv.FormatUint(i.shard-i.index.FirstShardId, 10)).AddDetail("index_uuid", i.index.Uuid)
}

// operation is the part of executeItems that differs between reads and writes.
type operation interface {
	// createsIndex reports whether the item may create its index.
	createsIndex(item *item) bool
	// requiresAllItems reports whether a refused item can keep the others from being sent.
	requiresAllItems() bool
	// checkItems follows routeItems. It may fail items and remove them from b.pending, or refuse the whole request.
	checkItems(b *batch) error
	// executePending sends b.pending, and sets isDone except on items whose shard was deleted or whose alias has changed.
	executePending(indexCatalog *catalog.IndexResolver, call *rest.Call, b *batch, deadline time.Time) error
}

// executeItems gives every item a result or an error. If it returns an error, nothing was applied.
func (h *handlers) executeItems(call *rest.Call, b *batch, kind operation) error {
	defer b.countItems(call)
	deadline, hasShardResult := call.GetDeadline(), false
	for attempt, deletionCount := 0, 0; ; attempt++ {
		h.routeItems(call, b, kind, deadline)
		if err := kind.checkItems(b); err != nil || len(b.pending) == 0 {
			b.failUnconfirmedRefusals()
			return err
		}
		err := kind.executePending(h.catalog, call, b, deadline)
		b.failUnconfirmedRefusals()
		if err != nil && attempt == 0 {
			return err
		}
		if err == nil && b.isAliasOutdated {
			err = h.catalog.WaitForAliasChange(b.aliasVersion, deadline)
		} else {
			deletionCount++
		}
		isRetryNeeded := false
		for _, pending := range b.pending {
			switch item := &b.items[pending.itemIndex]; {
			case item.isDone:
				hasShardResult = true
			case err != nil:
				item.setError(err)
			case deletionCount == maxAttemptCount:
				item.setError(catalog.NewIndexNotFoundError(item.indexName, ""))
			default:
				isRetryNeeded = true
			}
		}
		if !isRetryNeeded {
			return nil
		}
		if !hasShardResult {
			b.reopenRefusedItems()
		}
	}
}

// reopenRefusedItems lets the index that replaces a deleted one, or takes over an alias, decide about all items of an atomic group.
func (b *batch) reopenRefusedItems() {
	for i := range b.items {
		if item := &b.items[i]; item.isRefusedByState {
			item.isRefusedByState, item.isDone, item.err = false, false, nil
		}
	}
}

// errItemUnfinished stands for the error of a whole request in countItems.
var errItemUnfinished = rest.NewValidationError("the item was not executed")

func (b *batch) countItems(call *rest.Call) {
	for i := range b.items {
		if item := &b.items[i]; item.isDone {
			call.CountItem(item.err)
		} else {
			call.CountItem(errItemUnfinished)
		}
	}
}

// iterateShardRanges yields the bounds of each run of b.pending that has one shard.
func (b *batch) iterateShardRanges(yield func(start, end int) bool) {
	start := 0
	for end := 1; end <= len(b.pending); end++ {
		if end == len(b.pending) || b.pending[end].shard != b.pending[start].shard {
			if !yield(start, end) {
				return
			}
			start = end
		}
	}
}

// reserveItemMemory precedes each addItem of a request with many items.
func (b *batch) reserveItemMemory(call *rest.Call) error {
	if len(b.items)%itemsPerReservation != 0 {
		return nil
	}
	// Every item can repeat the URL's routing value in its key, and its index name in an error.
	inheritedSize := len(call.GetParameter("routing")) + 6*len(call.GetVariable("index"))
	return call.ReserveMemory(itemsPerReservation * (itemMemorySize + inheritedSize))
}
