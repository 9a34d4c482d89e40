package simulation

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

const (
	// A seed changes aliases and write blocks if it is a multiple of fenceSeedInterval.
	fenceSeedInterval = 17
	aliasName         = "parcels"
)

// fence is an index's record in a state that one of its shards has confirmed, as an acknowledged change requires.
type fence struct {
	index        *protocol.Index
	stateVersion uint64
	// epoch is from checker.getEpoch, and recoveryID is that of the state. An accepted loss ends the promise.
	epoch      int
	recoveryID uint64
}

// fenceHistory is what the checker knows about aliases and write blocks.
type fenceHistory struct {
	isEnabled bool
	fences    map[protocol.ShardID]fence
	// The last committed state versions with and without a write block.
	blockedVersion, unblockedVersion uint64
}

// runFenceChanges adds and removes an alias and a write block. The index without the alias stands for a swap to another index.
// After the faults it only removes the block, which a late commit or a recovery can bring back.
func (w *world) runFenceChanges() {
	w.fenceHistory.isEnabled = true
	state := w.checker.state
	if index := state.GetOpenIndex(indexName); index != nil && w.findLeader() != nil {
		switch {
		case index.Settings.BlocksWrites && (!w.isInjectingFaults || w.drawBool(0.3)), w.isInjectingFaults && w.drawBool(0.15):
			settings := proto.CloneOf(index.Settings)
			settings.BlocksWrites = !settings.BlocksWrites
			w.submitAdmin(&protocol.AdminRequest{
				Operation: &protocol.AdminRequest_UpdateIndex{UpdateIndex: &protocol.Index{Uuid: index.Uuid, Settings: settings}}, ExpectedSettings: index.Settings,
			})
		case w.isInjectingFaults && (len(index.Aliases) == 0 || w.drawBool(0.3)):
			change := &protocol.AliasChange{Indices: []*protocol.Index{{Uuid: index.Uuid}}, BaseStateVersion: state.Version}
			if len(index.Aliases) == 0 {
				change.Indices[0].Aliases = []*protocol.Alias{{Name: aliasName}}
			}
			w.submitAdmin(&protocol.AdminRequest{Operation: &protocol.AdminRequest_ChangeAliases{ChangeAliases: change}})
		}
	}
	w.scheduleEvent(w.drawDuration(200*time.Millisecond), nil, w.runFenceChanges)
}

func (w *world) isIndexBlocked() bool {
	return w.checker.state.GetOpenIndex(indexName).GetSettings().GetBlocksWrites()
}

// applyAliasOrFence may send request through the alias. It reports whether it has started a fence of the shard instead.
func (w *world) applyAliasOrFence(p *nodeProcess, index *protocol.Index, request *protocol.Request) (isFenceStarted bool) {
	switch {
	case !w.fenceHistory.isEnabled || index.Deletion != nil:
	case w.drawBool(0.25):
		confirmed := fence{index, p.state.Version, w.checker.getEpoch(p, request.Shard), p.state.GetRecoveryID()}
		if slices.Contains(p.state.ListServingShards(index), request.Shard) {
			writes := []protocol.Write{{Action: protocol.ActionAwaitState, Version: p.state.Version}}
			w.startOperation(p, protocol.Request{Shard: request.Shard, Writes: writes}, 3*time.Second).requestedFence = confirmed
		} else {
			w.recordFence(request.Shard, confirmed)
		}
		return true
	case index.FindAlias(aliasName) != nil && w.drawBool(0.7):
		if request.Read != nil {
			request.Read.AliasVersion = p.state.Version
		}
		for i := range request.Writes {
			request.Writes[i].AliasVersion = p.state.Version
		}
	}
	return false
}

func (w *world) recordFence(shard protocol.ShardID, confirmed fence) {
	if h := &w.fenceHistory; confirmed.stateVersion > h.fences[shard].stateVersion {
		if h.fences == nil {
			h.fences = map[protocol.ShardID]fence{}
		}
		h.fences[shard] = confirmed
		w.countEvent("fence confirmed")
	}
}

// getFence returns the zero value unless the shard has a fence in force.
func (w *world) getFence(shard protocol.ShardID) fence {
	latest := w.fenceHistory.fences[shard]
	if latest.index == nil || !w.checker.isRequestChecked(shard, latest.epoch) || latest.recoveryID != w.checker.state.GetRecoveryID() {
		return fence{}
	}
	return latest
}

// recordBlock follows each commit of the control plane.
func (w *world) recordBlock() {
	if w.isIndexBlocked() {
		w.fenceHistory.blockedVersion = w.checker.state.Version
	} else {
		w.fenceHistory.unblockedVersion = w.checker.state.Version
	}
}

// checkFencedCommit verifies that a write which commits after a fence is allowed by it, whenever the write was sent.
func (w *world) checkFencedCommit(shard protocol.ShardID, write *protocol.Write, entry *protocol.Entry) {
	switch latest := w.getFence(shard); {
	case !entry.Operation.HasKey():
	case write.AliasVersion != 0 && write.AliasVersion < latest.index.GetAliasVersion():
		reportViolation("P1", "entry %s commits through an alias of state version %d, after the fence of version %d", entry.Position, write.AliasVersion, latest.index.AliasVersion)
	case latest.index.GetSettings().GetBlocksWrites() && w.fenceHistory.unblockedVersion < latest.stateVersion:
		reportViolation("P1", "entry %s commits after the fence of the write block in state version %d", entry.Position, latest.stateVersion)
	}
}

// checkFencedResults verifies the answers of an operation against the fence that preceded its start.
func (w *world) checkFencedResults(completed *operation) {
	request, earlier := &completed.request, completed.precedingFence
	if completed.requestedFence.index != nil && request.WriteResults[0].Outcome == protocol.OutcomeOK {
		w.recordFence(request.Shard, completed.requestedFence)
	}
	if earlier.index == nil || w.getFence(request.Shard).index == nil || !w.checker.isRequestChecked(request.Shard, completed.epoch) {
		return
	}
	if read := request.Read; read != nil && request.ReadResult.Outcome == protocol.OutcomeOK && read.AliasVersion != 0 && read.AliasVersion < earlier.index.AliasVersion {
		reportViolation("P3", "operation %d reads through an alias of state version %d, after the fence of version %d", completed.number, read.AliasVersion, earlier.index.AliasVersion)
	}
	for _, result := range request.WriteResults {
		if result.Outcome == protocol.OutcomeBlocked && w.fenceHistory.blockedVersion < earlier.stateVersion {
			reportViolation("P3", "operation %d is blocked after the fence of state version %d, which has no write block", completed.number, earlier.stateVersion)
		}
	}
}
