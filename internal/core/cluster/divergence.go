package cluster

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

// Controllers that return with old disks continue from an earlier state, with the nodes that know no later one. The
// leaderships in the states show that. Which copies share their entries is decided by their lineages, in copy_selection.go.

// RecoverFromSavedStates is RecoverState from the states that the nodes know, of which there must be at least one. If
// they have diverged, it reports a risk, follows the history with more log entries, and keeps the other's copies.
func RecoverFromSavedStates(states map[protocol.NodeID]*State, reports map[protocol.NodeID]*protocol.RecoveryReport, unixSeconds uint64) Recovery {
	base, divergedIDs := selectHistory(states, reports)
	if len(divergedIDs) == 0 {
		return RecoverState(base, reports, unixSeconds)
	}
	var names []string
	for id := range divergedIDs {
		names = append(names, states[id].Nodes[id].GetName())
	}
	slices.Sort(names)
	recovery := recoverHistory(base, reports, divergedIDs, unixSeconds)
	recovery.State = recovery.State.adoptDivergedClocks(states, divergedIDs)
	recovery.Risks = slices.Insert(recovery.Risks, 0, fmt.Sprintf("the cluster state on %s has diverged from that on the other nodes, as after a start of controllers "+
		"with old disks; the changes and writes that only those nodes have are not recovered, and their copies are kept for `syncset salvage`", strings.Join(names, ", ")))
	return recovery
}

// adoptDivergedClocks returns s with a retention clock and watermarks that are not ahead of those of any history from which a
// shard continues. Such a shard has that history's stamps, so its documents and tombstones would be removed early by the difference.
func (s *State) adoptDivergedClocks(states map[protocol.NodeID]*State, divergedIDs map[protocol.NodeID]bool) *State {
	e := newEditor(s)
	for shard := range s.IterateShards {
		if node := shard.GetPrimary().GetNodeId(); divergedIDs[node] {
			e.RetentionClock = min(e.RetentionClock, states[node].RetentionClock)
			index, other := e.FindIndexByShard(shard.Id), states[node].FindIndexByShard(shard.Id)
			if other != nil && GetExpiryWatermark(other) < GetExpiryWatermark(index) {
				index = proto.CloneOf(index)
				index.ExpiryWatermarkNs = other.ExpiryWatermarkNs
				e.indices.putRecord(index.Name, index)
			}
		}
	}
	for _, index := range listRecords(e.Indices) {
		// A pause that ended before its start would add to the ages.
		if pause := index.AgePause; pause != nil && !pause.HasEnded && e.RetentionClock < s.RetentionClock {
			index = proto.CloneOf(index)
			index.AgePause.StartNs = min(pause.StartNs, int64(e.RetentionClock))
			e.indices.putRecord(index.Name, index)
		}
	}
	return e.State
}

// selectHistory returns the newest state of the history to follow, and the nodes whose states are from another one.
func selectHistory(states map[protocol.NodeID]*State, reports map[protocol.NodeID]*protocol.RecoveryReport) (base *State, divergedIDs map[protocol.NodeID]bool) {
	base = findNewestState(states)
	if divergedIDs = findDivergedNodes(base, states); len(divergedIDs) == 0 {
		return base, divergedIDs
	}
	otherStates := maps.Clone(states)
	maps.DeleteFunc(otherStates, func(id protocol.NodeID, _ *State) bool { return !divergedIDs[id] })
	other := findNewestState(otherStates)
	otherIDs := findDivergedNodes(other, states)
	if countLogEntries(reports, divergedIDs, otherIDs, base, other) > countLogEntries(reports, otherIDs, divergedIDs, base, other) {
		return other, otherIDs
	}
	return base, divergedIDs
}

func findNewestState(states map[protocol.NodeID]*State) (newest *State) {
	for _, id := range slices.Sorted(maps.Keys(states)) {
		if newest == nil || states[id].Version > newest.Version {
			newest = states[id]
		}
	}
	return newest
}

// findDivergedNodes returns the nodes whose states are no predecessors of base.
func findDivergedNodes(base *State, states map[protocol.NodeID]*State) map[protocol.NodeID]bool {
	divergedIDs := map[protocol.NodeID]bool{}
	for id, state := range states {
		if !base.hasAcceptedLoss(state, id) && (base.LacksAncestor(state) || base.findChangeMissedByRecovery(state, id) != "") {
			divergedIDs[id] = true
		}
	}
	return divergedIDs
}

// countLogEntries sums each shard's highest seq_no in one history, omitting the nodes in excludedIDs. The nodes in
// followerIDs have a state of that history alone. Any other node can have followed either history without saving its
// state, so it counts only for a shard that no follower has. The shards that either state has deleted are omitted,
// because their common entries would count for only one history.
func countLogEntries(reports map[protocol.NodeID]*protocol.RecoveryReport, followerIDs, excludedIDs map[protocol.NodeID]bool, base, other *State) (entryCount uint64) {
	lastSeqNos, followerSeqNos := map[protocol.ShardID]uint64{}, map[protocol.ShardID]uint64{}
	for id, report := range reports {
		seqNos := lastSeqNos
		if followerIDs[id] {
			seqNos = followerSeqNos
		}
		for _, stored := range report.Copies {
			if !excludedIDs[id] && !base.hasDeletedShard(stored.ShardId) && !other.hasDeletedShard(stored.ShardId) {
				seqNos[stored.ShardId] = max(seqNos[stored.ShardId], stored.LastSeqNo)
			}
		}
	}
	maps.Copy(lastSeqNos, followerSeqNos)
	for _, seqNo := range lastSeqNos {
		entryCount += seqNo
	}
	return entryCount
}

func (s *State) hasDeletedShard(id protocol.ShardID) bool {
	index := s.FindIndexByShard(id)
	return index.GetDeletion() != nil || index == nil && s.HasIssuedCopy(id, 0)
}

// excludeDivergedCopies omits the copies on divergedIDs, unless no other node has an intact member.
func excludeDivergedCopies(shard *protocol.Shard, copies []reportedCopy, divergedIDs map[protocol.NodeID]bool) []reportedCopy {
	remaining := slices.DeleteFunc(slices.Clone(copies), func(stored reportedCopy) bool { return divergedIDs[stored.node.Id] })
	if slices.ContainsFunc(remaining, func(stored reportedCopy) bool { return !stored.IsDamaged && stored.findMember(shard) != nil }) {
		return remaining
	}
	return copies
}
