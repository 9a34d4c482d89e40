package cluster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

// incarnationBeforeRecovery is no node's current one. It marks a member as once verified, and so as a witness in a promotion.
const incarnationBeforeRecovery = 1

// Recovery is a control-plane state that was rebuilt from the nodes.
type Recovery struct {
	State *State
	// MissingNodes names the nodes that have not reported.
	MissingNodes []string
	// Risks describes each copy that may hold acknowledged writes that State does not use.
	Risks []string
}

// RecoverState rebuilds the state after all controllers' disks are lost. base is the newest state that a node
// knows, and each report comes from a node that has stopped serving. Everything but the nodes' liveness, the
// shards' configurations and the counters is taken from base unchanged.
func RecoverState(base *State, reports map[protocol.NodeID]*protocol.RecoveryReport, unixSeconds uint64) Recovery {
	return recoverHistory(base, reports, nil, unixSeconds)
}

// recoverHistory is RecoverState if the nodes in divergedIDs have followed another history than base.
func recoverHistory(base *State, reports map[protocol.NodeID]*protocol.RecoveryReport, divergedIDs map[protocol.NodeID]bool, unixSeconds uint64) Recovery {
	var recovery Recovery
	e := newEditor(base)
	e.convertToVersion(PreviousVersion) // The nodes have been started with --convert-data if base is older.
	copies := map[protocol.ShardID][]reportedCopy{}
	var reportedNodes []*protocol.Node
	for _, report := range listRecords(reports) {
		if base.IsNodeRemoved(report.Node.Id) || base.isSupersededByReplacement(report.Node, reports) || base.CheckDirectory(report.Node) != nil {
			continue
		}
		reportedNodes = append(reportedNodes, report.Node)
		for _, stored := range report.Copies {
			if base.mayHoldLatestWrites(stored, report.Node.Id) {
				copies[stored.ShardId] = append(copies[stored.ShardId], newReportedCopy(stored, report.Node))
				e.lastCopyID = max(e.lastCopyID, stored.CopyId)
			} else if stored.ShardId > base.lastShardID {
				recovery.Risks = append(recovery.Risks, fmt.Sprintf("copy %d on node %s belongs to an unknown index; it is kept, but not served", stored.CopyId, report.Node.Name))
			}
		}
	}
	e.adoptPeerStamps(reports)
	e.skipIdentifiers(unixSeconds)
	recovery.MissingNodes = e.recoverNodes(reportedNodes)
	e.gaps[len(e.gaps)-1].ConsideredNodeIds = slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(e.Nodes)), maps.Keys(reports)))))
	for _, index := range listRecords(base.Indices) {
		if index.Deletion != nil {
			e.indices.deleteRecords(index.Name)
			continue
		}
		for number := range uint64(index.Settings.ShardCount) {
			id := index.FirstShardId + number
			if len(divergedIDs) > 0 {
				e.editShard(e.GetShard(id)).LastKeptCopyId = e.lastCopyID
				copies[id] = excludeDivergedCopies(e.GetShard(id), copies[id], divergedIDs)
			}
			risks := e.recoverShard(base.GetShard(id), e.GetShard(id), copies[id], len(recovery.MissingNodes)+len(divergedIDs) == 0)
			if len(risks)+len(recovery.MissingNodes)+len(divergedIDs) > 0 {
				e.startHistory(e.editShard(e.GetShard(id)))
			}
			for _, risk := range risks {
				recovery.Risks = append(recovery.Risks, fmt.Sprintf("%s/%d: %s", index.Name, number, risk))
			}
		}
	}
	recovery.State = e.State
	return recovery
}

// isSupersededByReplacement reports whether node was replaced, and must stay so. It returns if it has taken the address of
// a replacement without a verified member, as after a start without its mount. Any other replacement may hold acknowledged writes.
func (s *State) isSupersededByReplacement(node *protocol.Node, reports map[protocol.NodeID]*protocol.RecoveryReport) bool {
	if !s.Nodes[node.Id].GetIsReplaced() {
		return false
	}
	owner := s.FindNodeByName(node.Name)
	return owner == nil || owner.TransportAddress != node.TransportAddress || reports[owner.Id] != nil || s.hasMemberVerifiedAfter(owner.Id, 0)
}

// mayHoldLatestWrites is false for a copy of a deleted or unknown shard, for a damaged copy that has been replaced,
// and for a copy in an identifier gap, whose history is not comparable with the shard's.
func (s *State) mayHoldLatestWrites(stored *protocol.CopyReport, node protocol.NodeID) bool {
	shard := s.GetShard(stored.ShardId)
	return shard != nil && (stored.CopyId > s.lastCopyID || shard.IsCopyListed(stored.CopyId, node) ||
		!stored.IsDamaged && s.HasIssuedCopy(stored.ShardId, stored.CopyId))
}

// recoverNodes registers reportedNodes, declares all others down, and returns the names of those.
func (e *editor) recoverNodes(reportedNodes []*protocol.Node) (missingNames []string) {
	for _, id := range slices.Sorted(maps.Keys(e.Nodes)) {
		e.editNode(id).IsAlive = false
	}
	// Known nodes go first, so that no other takes their names. A node that is refused stays down, and its copies are not used.
	for _, isKnown := range []bool{true, false} {
		for _, node := range reportedNodes {
			if (e.Nodes[node.Id] != nil) == isKnown {
				node = proto.CloneOf(node) // A report is current, because its node has stopped serving.
				node.ExpectedIncarnation = e.Nodes[node.Id].GetIncarnation()
				e.registerNode(node)
			}
		}
	}
	for _, node := range listRecords(e.Nodes) {
		if !node.IsAlive && !node.IsReplaced {
			missingNames = append(missingNames, node.Name)
		}
	}
	return missingNames
}

// recoverShard gives the shard to the first of rankCopies. A shard without an intact copy keeps its members, so that they can still return.
// saved is the shard before the recovery raised its term.
func (e *editor) recoverShard(saved, shard *protocol.Shard, copies []reportedCopy, hasAllNodes bool) (risks []string) {
	copies = slices.DeleteFunc(copies, func(stored reportedCopy) bool { return !e.IsNodeAlive(stored.node.Id) })
	for _, member := range shard.InSync {
		isReported := slices.ContainsFunc(copies, func(stored reportedCopy) bool { return stored.findMember(shard) == member })
		if !isReported && member.VerifiedIncarnation != 0 {
			risks = append(risks, "the in-sync copy on node "+e.Nodes[member.NodeId].Name+" is missing")
		}
	}
	risks = append(risks, e.describeOldDiskRisks(shard, copies)...)
	intact := rankCopies(shard, e.appendExtendedCopy(copies))
	for _, stored := range copies {
		if risk := cmp.Or(stored.describeRisk(shard, intact), e.describeUnmarkedWrites(saved, stored, intact)); risk != "" {
			risks = append(risks, risk)
		}
	}
	if risk := describeSnapshotRisk(shard, intact); risk != "" {
		risks = append(risks, risk)
	}
	// An empty copy is the shard's data only if nothing indicates that there was more.
	if len(intact) > 0 && (intact[0].LastSeqNo > 0 || len(risks) == 0) {
		shard = proto.CloneOf(shard)
		if len(risks) > 0 {
			shard.LastKeptCopyId = e.lastCopyID
		}
		// An entry that was committed with a log copy is on fewer complete copies than min_in_sync_copies.
		hasAllNodes = hasAllNodes && !shard.UsesLogCopies() && !slices.ContainsFunc(copies, reportedCopy.isLogCopy)
		shard.LogStart, shard.BaseCopies = nil, nil
		if source := intact[0].source; source != nil {
			e.assignCopies(shard, intact[:1], false)
			e.attachLogCopy(shard, &protocol.Copy{Id: source.CopyId, NodeId: source.node.Id}, source.LogStart, source.GetPosition(), listPrefixCopies(intact))
		} else {
			e.assignCopies(shard, intact, hasAllNodes && len(risks) == 0)
		}
		e.recordUnverifiedTerm(shard, saved.ResolveHandoff().GetPrimaryTerm())
	} else if slices.ContainsFunc(copies, reportedCopy.isLogCopy) {
		e.editShard(shard).LastKeptCopyId = e.lastCopyID
	}
	return risks
}

// assignCopies makes intact[0] the primary, and lists the copies that can catch up from it.
func (e *editor) assignCopies(shard *protocol.Shard, intact []reportedCopy, hasAllCopies bool) {
	saved := &protocol.Shard{InSync: shard.InSync, IsRestoring: shard.IsRestoring}
	shard.InSync, shard.Recovering = nil, nil
	isUnused := func(node protocol.NodeID) bool {
		return findIndexByNode(shard.InSync, node) < 0 && findIndexByNode(shard.Recovering, node) < 0
	}
	var previousPosition protocol.Position
	for _, stored := range intact {
		switch listed := (&protocol.Copy{Id: stored.CopyId, NodeId: stored.node.Id}); {
		case !isUnused(listed.NodeId):
		case shard.FindCopy(listed.Id) != nil || !stored.canCatchUpFrom(intact[0], saved, hasAllCopies):
			hasAllCopies = false // The remaining copies are not among the highest.
		case len(shard.InSync) < int(shard.MinInSyncCopies):
			// Every committed entry is on min_in_sync_copies copies, so each of that many highest copies has them all.
			if hasAllCopies || stored.LastSeqNo == intact[0].LastSeqNo {
				listed.VerifiedIncarnation = incarnationBeforeRecovery
			}
			if len(shard.InSync)+1 == int(shard.MinInSyncCopies) && stored.GetPosition().Compare(previousPosition) < 0 {
				restrictWitness(listed, previousPosition)
			}
			e.resolveMark(listed, stored.findMember(saved), stored, intact[0].GetPosition())
			shard.InSync, previousPosition = append(shard.InSync, listed), stored.GetPosition()
		case len(shard.InSync)+len(shard.Recovering) < int(shard.TargetCopyCount):
			shard.Recovering = append(shard.Recovering, listed)
		}
	}
	// Empty failed members keep in_sync at its minimum, so writes wait until one is rebuilt or replaced.
	for _, node := range listRecords(e.Nodes) {
		if len(shard.InSync) < int(shard.MinInSyncCopies) && isUnused(node.Id) {
			member := e.allocateCopy(node.Id)
			member.IsFailed = true
			shard.InSync = append(shard.InSync, member)
		}
	}
	// A member that was never verified is still required for every later commit, and the primary's position covers the earlier ones.
	for _, member := range shard.InSync[1:] {
		if member.VerifiedIncarnation == 0 && !shard.IsRestoring {
			restrictWitness(member, intact[0].GetPosition())
		}
	}
	primary := shard.InSync[0]
	e.startTerm(shard, primary)
	e.deferSoleVerification(shard, intact[0].node.SavedIncarnation)
	e.setShard(shard.Id, shard)
}

// restrictWitness applies to a member that may lack committed entries up to position, as the lowest one does if one disk was
// old. The member must not justify the promotion of a shorter log, also once that disk has caught up.
func restrictWitness(member *protocol.Copy, position protocol.Position) {
	member.MinCandidateTerm, member.MinCandidateSeqNo = position.Term, position.SeqNo
}
