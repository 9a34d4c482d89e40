package simulation

import (
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
)

const (
	// Every barrierReadSeedInterval-th seed has reads of several shards, as searches in secondary indexes make them.
	barrierReadSeedInterval = 29
	maxBarrierReadInterval  = 40 * time.Millisecond
	// A read checks its barrier up to maxBarrierPollCount times. A pause can make that take any time.
	maxBarrierPollCount, maxBarrierPollInterval = 10, 10 * time.Millisecond
)

// barrierRead is the part of a search that one node answers for the shards other than the addressed one. It starts on any
// node, because the sender's state can be outdated, and nothing but its barrier confirms it.
type barrierRead struct {
	barrierID uint64
	pollCount int
	shardIDs  []protocol.ShardID
	// starts has the read of each shard, without a result.
	starts map[protocol.ShardID]*operation
}

func (w *world) runBarrierReads() {
	if !w.isInjectingFaults {
		return
	}
	if p := drawElement(w.scheduler, w.nodes...).running; p != nil && p.state != nil {
		read := &barrierRead{starts: map[protocol.ShardID]*operation{}}
		for shard := range p.state.IterateShards {
			w.operationCount++
			started := &operation{
				number: w.operationCount, request: protocol.Request{Shard: shard.Id, Read: &protocol.Read{Kind: protocol.ReadKeys, Keys: keys[:]}},
				epoch: w.checker.getEpoch(p, shard.Id), promises: w.checker.getIndexPromises(shard.Id),
			}
			w.checker.recordStart(started)
			read.shardIDs, read.starts[shard.Id] = append(read.shardIDs, shard.Id), started
		}
		p.scheduleEvent(0, func() { p.pollBarrier(read) })
	}
	w.scheduleEvent(w.drawDuration(maxBarrierReadInterval), nil, w.runBarrierReads)
}

func (p *nodeProcess) pollBarrier(read *barrierRead) {
	var readable []replication.ReadableCopy
	var isConfirmed bool
	p.handleInput(func() {
		if read.barrierID == 0 {
			read.barrierID = p.plane.Copies.GetNextBarrierID()
		}
		readable, isConfirmed = p.plane.Copies.ListReadableCopies(read.barrierID, read.shardIDs)
	})
	if read.pollCount++; !isConfirmed && read.pollCount < maxBarrierPollCount {
		p.scheduleEvent(p.world.drawDuration(maxBarrierPollInterval), func() { p.pollBarrier(read) })
	}
	for _, confirmed := range readable {
		p.scheduleEvent(drawElement(p.scheduler, 0, p.drawDiskDelay()), func() { p.checkBarrierRead(read.starts[confirmed.Shard], confirmed.Copy) })
	}
}

// checkBarrierRead applies the checks of a client's read to the copy's engine.
func (p *nodeProcess) checkBarrierRead(completed *operation, copyID protocol.CopyID) {
	stored := p.disk.findCopy(copyID)
	if stored == nil || stored.isCorrupt {
		return
	}
	p.world.countEvent("shard read after a barrier")
	p.world.writeTrace("%s reads copy %d after a barrier, as operation %d", p.node.name, copyID, completed.number)
	completed.request.ReadResult = protocol.ReadResult{Outcome: protocol.OutcomeOK, Documents: stored.engine.documents[:]}
	p.world.checker.checkResults(completed)
	p.world.checker.checkIndexPromises(completed)
}
