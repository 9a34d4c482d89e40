package simulation

import (
	"slices"
	"strconv"
	"time"

	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
)

// keyCount is small, so that operations conflict.
const keyCount = 4

var keys = [keyCount]protocol.Key{
	protocol.NewKey("r0", "k0"), protocol.NewKey("r0", "k1"), protocol.NewKey("r1", "k2"), protocol.NewKey("r1", "k3"),
}

func getKeyIndex(key protocol.Key) int {
	return int(key[len(key)-1] - '0')
}

func listCoveredKeys(read *protocol.Read) []protocol.Key {
	if read.Kind == protocol.ReadKeys {
		return read.Keys
	}
	return slices.DeleteFunc(slices.Clone(keys[:]), func(key protocol.Key) bool {
		return read.Routing != "" && key.GetRouting() != read.Routing
	})
}

// operation is one client request.
type operation struct {
	number  int
	request protocol.Request
	// startSeqNo is the shard's last committed seq_no when the operation started.
	startSeqNo uint64
	writes     []writeRecord
	promises   indexPromises
	isComplete bool
	// epoch is from checker.getEpoch.
	epoch int
	// periodIndex is the last of checker.retentionPeriods when an ActionAwaitState started.
	periodIndex int
	// precedingFence was in force at the start. requestedFence is what an ActionAwaitState confirms, if anything.
	precedingFence, requestedFence fence
}

// startOperation submits request to a registered process.
func (w *world) startOperation(p *nodeProcess, request protocol.Request, timeout time.Duration) *operation {
	if w.operationCount++; p.isGateway() {
		w.countEvent("operation through a gateway")
	}
	started := &operation{number: w.operationCount, request: request, promises: w.checker.getIndexPromises(request.Shard), epoch: w.checker.getEpoch(p, request.Shard)}
	started.precedingFence = w.getFence(request.Shard)
	w.checker.recordStart(started)
	if w.trace != nil {
		w.writeTrace("operation %d starts on %s: %s", started.number, p.node.name, describeRequest(request.Shard, request.Writes, request.Read))
	}
	p.submitRequest(&dataplane.Request{Parts: []protocol.Request{request}, Timeout: timeout, Owner: started})
	return started
}

func (w *world) completeOperation(completed *operation, request *dataplane.Request) {
	completed.isComplete, completed.request = true, request.Parts[0]
	if request.Status != dataplane.StatusCompleted {
		w.countEvent("request refused")
		completed.request.ReadResult.Outcome = protocol.OutcomeOverloaded
		completed.request.WriteResults = slices.Repeat([]protocol.WriteResult{{Outcome: protocol.OutcomeOverloaded}}, len(completed.writes))
	}
	if w.trace != nil {
		w.writeTrace("operation %d ends: %s", completed.number, describeResults(&completed.request))
	}
	w.checker.checkResults(completed)
	w.checker.checkIndexPromises(completed)
	w.checkFencedResults(completed)
	if completed.request.Read != nil {
		w.readCounts[completed.request.ReadResult.Outcome]++
	}
	for i := range completed.request.WriteResults {
		w.writeCounts[completed.request.WriteResults[i].Outcome]++
	}
}

// runWorkload starts bursts of random operations until the faults stop.
func (w *world) runWorkload() {
	if !w.isInjectingFaults {
		return
	}
	for range 1 + w.random.IntN(w.options.maxBurstLength) {
		w.scheduleEvent(w.drawSkewedDuration(10*time.Millisecond), nil, func() {
			w.startRandomOperation(drawElement(w.scheduler, slices.Concat(w.listForwarders(), w.gateways)...))
		})
	}
	w.scheduleEvent(w.drawDuration(2*w.options.burstInterval), nil, w.runWorkload)
}

func (w *world) startRandomOperation(n *node) {
	p := n.running
	if p != nil && p.state != nil && w.drawBool(catalogCheckRate) {
		w.startCatalogCheck(p, time.Second)
	}
	if p == nil || p.state == nil || p.state.Indices[indexName] == nil {
		return
	}
	index := p.state.Indices[indexName]
	request := protocol.Request{Shard: index.FirstShardId + w.random.Uint64N(uint64(index.Settings.ShardCount))}
	switch {
	case index.ExpiryWatermarkNs != nil && p.state.CommandID == w.checker.state.CommandID && p.state.Version == w.checker.state.Version && w.drawBool(0.2):
		w.startExpiryWait(p, request.Shard, time.Second)
		return
	case w.drawBool(w.options.readRate):
		request.Read = w.drawRead()
	case w.drawBool(0.02):
		request.Writes = []protocol.Write{{Action: protocol.ActionChecksum}}
	default:
		request.Writes = make([]protocol.Write, drawElement(w.scheduler, 1, 1, 1, 2, 4))
		for i := range request.Writes {
			request.Writes[i] = w.drawWrite(request.Shard)
		}
		if w.drawBool(0.5) {
			protocol.MarkGroup(request.Writes)
		}
	}
	if isFenceStarted := w.applyAliasOrFence(p, index, &request); !isFenceStarted {
		w.startOperation(p, request, drawElement(w.scheduler, 100*time.Millisecond, time.Second, 3*time.Second))
	}
}

func (w *world) drawRead() *protocol.Read {
	index := w.random.IntN(keyCount)
	switch w.random.IntN(6) {
	case 0:
		return &protocol.Read{Kind: protocol.ReadExport}
	case 1:
		return &protocol.Read{Kind: protocol.ReadSearch, Routing: keys[index].GetRouting()}
	default:
		return &protocol.Read{Keys: keys[index : index+1]}
	}
}

func buildSource(value uint64) []byte {
	return append(strconv.AppendUint([]byte(`{"v":`), value, 10), '}')
}

// drawWrite aims conditions at the key's latest committed state, so that they succeed and fail often.
func (w *world) drawWrite(shard protocol.ShardID) protocol.Write {
	index := w.random.IntN(keyCount)
	write := protocol.Write{Key: keys[index], Source: buildSource(w.allocateID())}
	var latest protocol.Document
	if versions := w.checker.getHistory(shard).versions[index]; len(versions) > 0 {
		latest = versions[len(versions)-1]
	}
	switch w.random.IntN(10) {
	case 0, 1:
		write.Action = protocol.ActionCreate
	case 2:
		write.Action, write.Source = protocol.ActionDelete, nil
	case 3:
		write.Action, write.Source = protocol.ActionUpdate, buildSource(w.random.Uint64N(2))
		write.Flags = drawElement(w.scheduler, protocol.FlagDetectNoop, protocol.FlagDocAsUpsert)
	case 4, 5:
		write.Condition, write.IfPosition = protocol.ConditionPosition, latest.Position
	case 6:
		write.Condition = drawElement(w.scheduler, protocol.ConditionExternal, protocol.ConditionExternalGTE)
		write.Version = latest.Version + w.random.Uint64N(3)
	}
	return write
}
