package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// The keys in use change after this many operations, which bounds the length of each key's history.
const operationsPerGeneration = 2000

// A node queues and paces the writes of a _bulk request with at least this many items.
const minPacedItemCount = 17

// workloadClient is one closed-loop client.
type workloadClient struct {
	*Recorder
	random    *rand.Rand
	loadStart time.Time
	// pendingScans are the creates without a durable outcome, which a scanner resends.
	pendingScans []documentKey
	// pendingGroup is the repetition of an atomic group with an unknown outcome.
	pendingGroup []*operation
}

func (r *Recorder) newWorkloadClient(number int) *workloadClient {
	return &workloadClient{Recorder: r, random: rand.New(rand.NewPCG(r.options.Seed, uint64(number))), loadStart: time.Now()}
}

func (r *Recorder) newAdditionalClient() *workloadClient {
	return r.newWorkloadClient(-int(r.lastValue.Add(1)))
}

// selectName returns one of nameCount names of a generation, with the lowest numbers the most frequent. One in ten is
// of an earlier generation, so data from before each fault is read and written again.
func (c *workloadClient) selectName(nameCount int) string {
	generation := c.operationCount.Load() / operationsPerGeneration
	if c.random.IntN(10) == 0 {
		generation = max(0, generation-c.random.Int64N(20))
	}
	uniform := c.random.Float64()
	return fmt.Sprintf("%d-%d", generation, int(uniform*uniform*float64(nameCount)))
}

func (c *workloadClient) selectKind(kinds ...string) string { return kinds[c.random.IntN(len(kinds))] }

// selectNode prefers nodes with less than their share of the clients waiting. Otherwise a paused node would soon block
// all clients, and the other nodes would get no load.
func (c *workloadClient) selectNode() int {
	nodes := c.random.Perm(len(c.client.URLs))
	for _, node := range nodes {
		if int(c.pendingCounts[node].Load()) <= c.options.ClientCount/len(nodes) {
			return node
		}
	}
	return nodes[0]
}

func (c *workloadClient) sendOperations(operations ...*operation) {
	c.executeRequest(c.selectNode(), c.selectTimeout(), operations...)
}

// selectTimeout mixes requests that expire during a failover with ones that outlast it.
func (c *workloadClient) selectTimeout() string {
	return c.selectKind("100ms", "400ms", "1s", "1s", "5s")
}

func (c *workloadClient) newRegisterWrite() *operation {
	o := &operation{Kind: c.selectKind(kindIndex, kindIndex, kindIndex, kindCreate, kindUpdate, kindDelete)}
	o.documentKey = documentKey{Index: c.GetRegisterIndex(), ID: "é/ " + c.selectName(24)}
	if last, ok := c.revisions.Load(o.documentKey); ok && (o.Kind == kindIndex || o.Kind == kindDelete) && c.random.IntN(2) == 0 {
		condition := last.(revision)
		o.Condition = &condition
	}
	o.RequiresDocument = o.Kind == kindUpdate && c.random.IntN(2) == 0
	return o
}

// newParcelWrite returns a write whose external version is often lower than or equal to an earlier one.
// A few versions are two hours ahead, and two keys of each generation also get forced versions.
func (c *workloadClient) newParcelWrite() *operation {
	o := &operation{
		Kind:            c.selectKind(kindIndex, kindIndex, kindDelete),
		documentKey:     documentKey{Index: c.getParcelIndex(), ID: c.selectName(16)},
		VersionType:     c.selectKind("external", "external", "external_gte"),
		ExternalVersion: 1 + c.operationCount.Load()/50 + c.random.Int64N(8),
	}
	if choice := c.random.IntN(20); choice == 0 && c.options.SingleIndex == "" {
		o.ExternalVersion, o.RefusalStatus = time.Now().Add(2*time.Hour).Unix(), http.StatusBadRequest
	} else if choice < 5 {
		o.ID, o.VersionType = "forced-"+c.selectName(2), c.selectKind(o.VersionType, versionTypeForce)
	}
	return o
}

// newScanWrite returns a create whose id other clients and other parcels also use, or a write without an id.
func (c *workloadClient) newScanWrite() *operation {
	if len(c.pendingScans) > 0 {
		key := c.pendingScans[0]
		c.pendingScans = c.pendingScans[1:]
		return &operation{Kind: kindCreate, documentKey: key}
	}
	number := c.random.IntN(12)
	o := &operation{Kind: c.selectKind(kindCreate, kindCreate, kindAppend)}
	o.documentKey = documentKey{Index: c.getScanIndex(number % scanIndexCount), Routing: "p" + c.selectName(48)}
	if o.Kind == kindCreate {
		o.ID = fmt.Sprint("scan-", number)
	}
	return o
}

// newIndirectRead returns a paged history, a no-op update, or a search for several ids.
func (c *workloadClient) newIndirectRead() []*operation {
	via := c.selectKind(viaPages, viaNoopUpdate, viaNoopUpdate, viaSearch)
	newRead := func() *operation {
		return &operation{Kind: kindGet, Via: via, documentKey: c.newRegisterWrite().documentKey}
	}
	switch via {
	case viaNoopUpdate:
		return []*operation{newRead()}
	case viaSearch:
		return []*operation{newRead(), newRead(), newRead()}
	}
	history := c.newHistoryRead("p" + c.selectName(48))
	history.Via = via
	return []*operation{history}
}

// newItemSequence returns the items of a _bulk request for one key. The result of an item that writes nothing, a
// conflict or an empty update, differs before and after the later items.
func (c *workloadClient) newItemSequence() []*operation {
	key := documentKey{Index: c.GetRegisterIndex(), ID: "sequence-" + c.selectName(24)}
	items := make([]*operation, 2+c.random.IntN(3))
	for i := range items {
		items[i] = &operation{Kind: c.selectKind(kindIndex, kindCreate, kindUpdate, kindDelete, kindDelete), documentKey: key}
		if c.random.IntN(5) < 2 {
			items[i].Kind, items[i].Via = kindGet, viaNoopItem
		}
	}
	return items
}

// newRequest returns the operations of one request.
func (c *workloadClient) newRequest() []*operation {
	if group := c.pendingGroup; group != nil {
		c.pendingGroup = nil
		return group
	}
	if c.random.IntN(50) == 0 && c.revokedClient.Load() != nil {
		return []*operation{c.newRevokedRequest()}
	}
	if choice := c.random.IntN(10); choice < 2 {
		return c.newGroupRequest()
	} else if choice < 4 && c.options.SingleIndex == "" {
		return c.newExpiringRequest()
	} else if choice == 4 {
		return c.newItemSequence()
	}
	if c.random.IntN(12) == 0 {
		return []*operation{c.newHistoryRead("p" + c.selectName(48))}
	}
	if c.random.IntN(12) == 0 {
		return c.newIndirectRead()
	}
	itemCount := 1
	if c.random.IntN(8) == 0 {
		itemCount = 2 + c.random.IntN(10)
	} else if c.random.IntN(200) == 0 {
		itemCount = minPacedItemCount + c.random.IntN(32)
	}
	isRead := c.random.IntN(5) < 2
	var operations []*operation
	for len(operations) < itemCount {
		var o *operation
		switch choice := c.random.IntN(10); {
		case choice < 5:
			o = c.newRegisterWrite()
		case choice < 7:
			o = c.newParcelWrite()
		default:
			o = c.newScanWrite()
		}
		if !isRead {
			operations = append(operations, o)
		} else if o.ID != "" {
			operations = append(operations, &operation{Kind: kindGet, documentKey: o.documentKey})
		}
	}
	return operations
}

// runDocumentLoad sends requests until ctx ends, at this client's share of Options.Rate.
func (c *workloadClient) runDocumentLoad(ctx context.Context) {
	interval := c.getRequestInterval()
	for nextTime := c.loadStart; SleepFor(ctx, time.Until(nextTime)); {
		operations := c.newRequest()
		isGroup := operations[0].Via == viaGroup && operations[0].isWrite() && operations[0].RefusalStatus == 0
		if isGroup {
			var keys []documentKey
			for _, o := range operations {
				keys = append(keys, o.documentKey)
			}
			c.latestGroup.Store(&keys)
		}
		c.sendOperations(operations...)
		if isGroup && !operations[0].isAnswered() && !operations[0].isRefused() && c.random.IntN(2) == 0 {
			c.pendingGroup = repeatGroup(operations)
		}
		for _, o := range operations {
			if o.Kind == kindCreate && o.Routing != "" && o.Via != viaGroup && !o.isAnswered() && len(c.pendingScans) < 4 {
				c.pendingScans = append(c.pendingScans, o.documentKey)
			}
		}
		// After a stall a client catches up by at most one second, so bursts are short.
		if earliest := time.Now().Add(-time.Second); nextTime.Before(earliest) {
			nextTime = earliest
		}
		delay := time.Duration(c.random.ExpFloat64() * float64(interval))
		if !c.options.IsRatePerRequest {
			delay *= time.Duration(len(operations))
		}
		nextTime = nextTime.Add(delay)
	}
}

func (r *Recorder) getRequestInterval() time.Duration {
	return time.Duration(float64(r.options.ClientCount) / r.options.Rate * float64(time.Second))
}

// AddShardLoad sends one more node's share of requests to node, until stop is called. They read and write those
// current keys of the register index that isInShard accepts.
func (r *Recorder) AddShardLoad(node int, isInShard func(id string) bool) (stop func()) {
	const maxAttemptCount = 100
	ctx, cancel := context.WithCancel(r.loadContext)
	for range max(1, r.options.ClientCount/len(r.client.URLs)) {
		c := r.newAdditionalClient()
		r.loads.Go(func() {
			for SleepFor(ctx, time.Duration(c.random.ExpFloat64()*float64(r.getRequestInterval()))) {
				o := c.newRegisterWrite()
				for i := 0; i < maxAttemptCount && !isInShard(o.ID); i++ {
					o = c.newRegisterWrite()
				}
				for suffix := 0; !isInShard(o.ID); suffix++ {
					o = &operation{Kind: o.Kind, documentKey: documentKey{Index: o.Index, ID: fmt.Sprint(c.selectName(1), "-", suffix)}}
				}
				if c.random.IntN(2) == 0 {
					o = &operation{Kind: kindGet, documentKey: o.documentKey}
				}
				r.executeRequest(node, c.selectTimeout(), o)
			}
		})
	}
	return cancel
}

// RunUnpacedLoad adds clientCount clients that send as fast as they are answered, until ctx ends or the record has operationCount more operations.
func (r *Recorder) RunUnpacedLoad(ctx context.Context, clientCount, operationCount int) {
	finalCount := r.operationCount.Load() + int64(operationCount)
	var group sync.WaitGroup
	for range clientCount {
		c := r.newAdditionalClient()
		group.Go(func() {
			for ctx.Err() == nil && r.operationCount.Load() < finalCount {
				c.sendOperations(c.newRequest()...)
			}
		})
	}
	group.Wait()
}

// ProbeAllShards returns once every node and gateway, except faultyNodes, has written to and read from every shard of the permanent indices.
func (r *Recorder) ProbeAllShards(faultyNodes ...int) error {
	const probeKeyCount = 48
	for node := range r.client.URLs {
		if slices.Contains(faultyNodes, node) {
			continue
		}
		err := r.RetryUntilSettled(func(int) error {
			var writes []*operation
			for _, index := range r.GetPermanentIndices() {
				for i := range probeKeyCount {
					writes = append(writes, &operation{Kind: kindIndex, documentKey: documentKey{Index: index, ID: fmt.Sprint("probe-", i)}})
				}
			}
			r.executeRequest(node, "5s", writes...)
			if i := slices.IndexFunc(writes, func(o *operation) bool { return !o.isAcknowledged() }); i >= 0 {
				return fmt.Errorf("a write is not acknowledged: %v", writes[i])
			}
			_, err := r.client.getCount(node, strings.Join(r.GetPermanentIndices(), ","))
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// runLifecycleLoad writes a document, which creates its index, and deletes the index, with reads after each step.
func (c *workloadClient) runLifecycleLoad(ctx context.Context) {
	for cycle := 0; SleepFor(ctx, 500*time.Millisecond); cycle++ {
		key := documentKey{Index: fmt.Sprint(c.prefix, lifecycleIndexPart, cycle/4), ID: "document"}
		for _, kind := range []string{kindIndex, kindGet, kindGet, kindDeleteIndex, kindGet, kindGet} {
			o := &operation{Kind: kind, documentKey: key}
			if kind == kindDeleteIndex {
				o.ID = ""
			}
			c.sendOperations(o)
		}
	}
}

// runRolloverLoad writes a scan that creates an index, and deletes an older index. After each step it reads the
// parcel's history over their pattern.
func (c *workloadClient) runRolloverLoad(ctx context.Context) {
	const retainedIndexCount, scansPerParcel, readsPerStep = 2, 8, 3
	for cycle := 0; SleepFor(ctx, 500*time.Millisecond); cycle++ {
		routing := fmt.Sprint(rolloverPrefix, cycle/scansPerParcel)
		for _, o := range []*operation{
			{Kind: kindCreate, documentKey: documentKey{Index: c.getRolloverIndex(strconv.Itoa(cycle)), Routing: routing, ID: "scan"}},
			{Kind: kindDeleteIndex, documentKey: documentKey{Index: c.getRolloverIndex(strconv.Itoa(cycle - retainedIndexCount))}},
		} {
			c.sendOperations(o)
			for range readsPerStep {
				c.sendOperations(c.newHistoryRead(routing))
			}
		}
	}
}

// runMinimumLoad creates an index, raises its min_in_sync_copies, writes to it for a few seconds, and deletes it.
func (c *workloadClient) runMinimumLoad(ctx context.Context) {
	const writesPerIndex = 12
	for cycle := 0; ctx.Err() == nil; cycle++ {
		index := documentKey{Index: fmt.Sprint(c.prefix, lifecycleIndexPart, "minimum-", cycle)}
		isRaised := false
		for i := 0; i < writesPerIndex && SleepFor(ctx, 300*time.Millisecond); i++ {
			c.sendOperations(&operation{Kind: kindIndex, documentKey: documentKey{Index: index.Index, ID: "document"}})
			if !isRaised {
				change := &operation{Kind: kindRaiseMinimum, documentKey: index}
				c.sendOperations(change)
				isRaised = change.CopyCount > 0
			}
		}
		c.sendOperations(&operation{Kind: kindDeleteIndex, documentKey: index})
	}
}

// runTemplateLoad uses a template's version as a register in the control plane.
func (c *workloadClient) runTemplateLoad(ctx context.Context) {
	for SleepFor(ctx, 200*time.Millisecond) {
		for _, kind := range []string{kindPutTemplate, kindGetTemplate, kindGetTemplate} {
			c.sendOperations(&operation{Kind: kind, documentKey: documentKey{Index: c.prefix + "-template"}})
		}
	}
}

// RunLargeUpdates runs three clients of runLargeUpdateLoad beside injectFaults.
func (r *Recorder) RunLargeUpdates(injectFaults func() error) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for range 3 {
		group.Go(func() { r.newAdditionalClient().runLargeUpdateLoad(ctx) })
	}
	return injectFaults()
}

// runLargeUpdateLoad sends _bulk requests whose updates produce more than a primary evaluates at once, so that a fault can
// interrupt a partly logged batch.
func (c *workloadClient) runLargeUpdateLoad(ctx context.Context) {
	const updateCount = 12
	for SleepFor(ctx, 50*time.Millisecond) {
		key := documentKey{Index: c.GetRegisterIndex(), ID: fmt.Sprint("large-", c.lastValue.Add(1))}
		c.sendOperations(&operation{Kind: kindIndex, documentKey: key, Written: largeValueOffset})
		var updates []*operation
		for range updateCount {
			updates = append(updates, &operation{Kind: kindUpdate, documentKey: key})
		}
		c.sendOperations(updates...)
		c.sendOperations(&operation{Kind: kindGet, documentKey: key})
		c.sendOperations(&operation{Kind: kindDelete, documentKey: key})
	}
}
