package cluster

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"syncset/internal/core/protocol"
)

// Controllers that return with old disks continue from an earlier state, with the nodes that know no later one. The
// versions and terms of the two histories are then not comparable.

// RecoverFromSavedStates is RecoverState from the states that the nodes know, of which there must be at least one. If
// they have diverged, it reports a risk, follows the history with more log entries, and keeps the other's copies.
func RecoverFromSavedStates(states map[protocol.NodeID]*State, reports map[protocol.NodeID]*protocol.RecoveryReport, unixSeconds uint64) Recovery {
	base, divergedIDs, commonStates := selectHistory(states, reports)
	for id, report := range reports {
		if saved := states[id]; saved != nil && slices.ContainsFunc(report.Copies, func(stored *protocol.CopyReport) bool { return base.lacksUnsavedTerm(saved, stored) }) {
			divergedIDs[id] = true
			delete(commonStates, id)
		}
	}
	if len(divergedIDs) == 0 {
		return RecoverState(base, reports, unixSeconds)
	}
	var names []string
	for id := range divergedIDs {
		names = append(names, states[id].Nodes[id].GetName())
	}
	slices.Sort(names)
	recovery := recoverHistory(base, reports, divergedIDs, commonStates, unixSeconds)
	recovery.Risks = slices.Insert(recovery.Risks, 0, fmt.Sprintf("the cluster state on %s has diverged from that on the other nodes, as after a start of controllers "+
		"with old disks; the changes and writes that only those nodes have are not recovered, and their copies are kept for `syncset salvage`", strings.Join(names, ", ")))
	return recovery
}

// selectHistory returns the newest state of the history to follow, and the nodes whose states are from another one.
// If there are any, commonStates holds the states that precede both histories.
func selectHistory(states map[protocol.NodeID]*State, reports map[protocol.NodeID]*protocol.RecoveryReport) (
	base *State, divergedIDs map[protocol.NodeID]bool, commonStates map[protocol.NodeID]*State,
) {
	base = findNewestState(states)
	if divergedIDs = findDivergedNodes(base, states); len(divergedIDs) == 0 {
		return base, divergedIDs, nil
	}
	otherStates := maps.Clone(states)
	maps.DeleteFunc(otherStates, func(id protocol.NodeID, _ *State) bool { return !divergedIDs[id] })
	other := findNewestState(otherStates)
	otherIDs, commonStates := findDivergedNodes(other, states), maps.Clone(states)
	maps.DeleteFunc(commonStates, func(id protocol.NodeID, _ *State) bool { return divergedIDs[id] || otherIDs[id] })
	if countLogEntries(reports, divergedIDs, otherIDs, base, other) > countLogEntries(reports, otherIDs, divergedIDs, base, other) {
		return other, otherIDs, commonStates
	}
	return base, divergedIDs, commonStates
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
	divergedIDs, results := map[protocol.NodeID]bool{}, map[*State]bool{base: true}
	for id, state := range states {
		if _, isCompared := results[state]; !isCompared {
			results[state] = base.mayDescendFrom(state)
		}
		if !results[state] {
			divergedIDs[id] = true
		}
	}
	return divergedIDs
}

// mayDescendFrom is false if no sequence of changes leads from previous to s.
func (s *State) mayDescendFrom(previous *State) bool {
	switch {
	case s.GetRecoveryID() > previous.Version:
		return true // That recovery has accepted any loss.
	case s.Version <= previous.Version:
		return s.Version == previous.Version && s.CommandID == previous.CommandID
	case s.LacksAncestor(previous), s.findLostChange(previous, nil) != "":
		return false
	}
	for id, old := range previous.Nodes {
		if node := s.Nodes[id]; node != nil && node.Incarnation <= old.Incarnation && node.RegistrationId != old.RegistrationId {
			return false
		}
	}
	for old := range previous.IterateShards {
		if shard := s.GetShard(old.Id); shard != nil && !mayShardDescendFrom(shard, old) {
			return false
		}
	}
	return true
}

func mayShardDescendFrom(shard, previous *protocol.Shard) bool {
	for old := range previous.IterateCopies {
		if listed := shard.FindCopy(old.Id); listed != nil && listed.NodeId != old.NodeId {
			return false
		}
	}
	if shard.ConfigVersion == previous.ConfigVersion {
		return shard.PrimaryCopyId == previous.PrimaryCopyId && slices.EqualFunc(shard.InSync, previous.InSync, func(a, b *protocol.Copy) bool { return a.Id == b.Id })
	}
	return shard.PrimaryTerm >= previous.PrimaryTerm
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
	if slices.ContainsFunc(remaining, func(stored reportedCopy) bool { return !stored.IsDamaged && shard.FindMember(stored.CopyId) != nil }) {
		return remaining
	}
	return copies
}

// excludeUnsavedTerms omits each copy on a node in commonStates that ends in a later term than that state has, if a node
// of the followed history has an intact member. Both histories can have used that term, for different entries.
func excludeUnsavedTerms(shard *protocol.Shard, copies []reportedCopy, divergedIDs map[protocol.NodeID]bool, commonStates map[protocol.NodeID]*State) []reportedCopy {
	if !slices.ContainsFunc(copies, func(stored reportedCopy) bool {
		return !divergedIDs[stored.node.Id] && commonStates[stored.node.Id] == nil && !stored.IsDamaged && shard.FindMember(stored.CopyId) != nil
	}) {
		return copies
	}
	return slices.DeleteFunc(copies, func(stored reportedCopy) bool {
		saved := commonStates[stored.node.Id]
		return saved != nil && stored.LastTerm > saved.GetShard(shard.Id).GetPrimaryTerm()
	})
}
