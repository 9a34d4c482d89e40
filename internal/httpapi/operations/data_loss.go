package operations

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

func findShardID(call *rest.Call, state *cluster.State) (protocol.ShardID, error) {
	index := state.Indices[call.GetVariable("index")]
	if index == nil {
		return 0, catalog.NewIndexNotFoundError(call.GetVariable("index"), "")
	}
	number, err := strconv.ParseUint(call.GetVariable("shard"), 10, 32)
	if err != nil || number >= uint64(index.Settings.ShardCount) {
		return 0, rest.NewArgumentError("shard is [%s], expected a number from 0 to %d", call.GetVariable("shard"), index.Settings.ShardCount-1)
	}
	return index.FirstShardId + number, nil
}

func (h *handlers) buildDataLossRequest(call *rest.Call, state *cluster.State) (*protocol.AdminRequest, error) {
	if !call.GetBool("accept_data_loss", false) {
		return nil, rest.NewArgumentError("this promotion can lose acknowledged writes, and needs accept_data_loss=true")
	}
	shardID, err := findShardID(call, state)
	if err != nil {
		return nil, err
	}
	nodeID, err := findNodeID(state, call.GetParameter("node"))
	if err != nil {
		return nil, err
	}
	if refusal := state.CheckDataLossTarget(shardID, nodeID); refusal != nil {
		return nil, &catalog.AdminRefusal{Code: refusal.Error, Reason: refusal.ErrorReason}
	}
	shard, reports := state.GetShard(shardID).ResolveHandoff(), catalog.QueryNodes(state.ListLiveNodeIDs(), h.catalog.GetNodeReport)
	if reports[nodeID] == nil {
		reports[nodeID] = h.waitForReport(call, nodeID)
	}
	return state.BuildDataLossRequest(shardID, rankLiveCopies(state, shard, reports), nodeID), checkPromotedCopy(state, shard, reports, nodeID, call.GetBool("allow_empty_primary", false))
}

// checkPromotedCopy returns the reason why accept-data-loss refuses nodeID, or nil. The status advises only what passes it.
// It needs reports, because the state cannot tell whether a rebuild has received anything, and learns of a copy's
// damage only after the node's registration.
func checkPromotedCopy(state *cluster.State, shard *protocol.Shard, reports map[protocol.NodeID]*service.NodeReport, nodeID protocol.NodeID, allowsEmpty bool) error {
	name, report := state.Nodes[nodeID].Name, reports[nodeID]
	if report == nil {
		return rest.NewArgumentError("node [%s] did not say whether it has a copy of the shard; repeat the command", name)
	}
	hasEntries := cluster.FindDataLossCandidate(rankLiveCopies(state, shard, reports), nodeID).OwnPosition.SeqNo > 0
	if allowsEmpty {
		if _, isDamaged := findReportedPosition(report, cluster.FindPromotableCopy(shard, nodeID).GetId()); isDamaged && !hasEntries {
			return rest.NewArgumentError("the copy on node [%s] is damaged, and the control plane has not recorded that yet; repeat the command", name)
		}
		// An import of salvaged documents needs an empty primary. It deletes nothing, so a stale copy would keep deleted documents.
		// Only an intact member is a better choice then.
		if !hasEntries && slices.ContainsFunc(shard.InSync, (*protocol.Copy).GetIsDamaged) {
			shard = &protocol.Shard{InSync: shard.InSync}
		}
		return checkForLaterCopy(state, shard, reports, nodeID)
	}
	if hasEntries {
		return checkForLaterCopy(state, shard, reports, nodeID)
	}
	return rest.NewArgumentError("node [%s] has no intact copy of the shard, which would start with no documents; that needs --allow-empty-primary "+
		"(allow_empty_primary=true). The old copies stay on their disks for `syncset salvage --shard-id %d`", name, shard.GetId())
}

// checkForLaterCopy refuses to promote the copy on nodeID while another live copy would lose fewer writes.
func checkForLaterCopy(state *cluster.State, shard *protocol.Shard, reports map[protocol.NodeID]*service.NodeReport, nodeID protocol.NodeID) error {
	for _, listed := range state.ListLiveCopies(shard) {
		if reports[listed.NodeId] == nil {
			return rest.NewArgumentError("node [%s] did not report the position of its copy; repeat the command, or stop that node first", state.Nodes[listed.NodeId].Name)
		}
	}
	candidates := rankLiveCopies(state, shard, reports)
	position := cluster.FindDataLossCandidate(candidates, nodeID).ReachedPosition // It is zero for an empty primary.
	if len(candidates) == 0 || candidates[0].ReachedPosition.SeqNo == 0 || position == candidates[0].ReachedPosition {
		return nil
	}
	return rest.NewArgumentError("the copy on node [%s] ends at %s, but that on node [%s] at %s; promote that one, or stop its node first",
		state.Nodes[nodeID].Name, position, state.Nodes[candidates[0].Copy.NodeId].Name, candidates[0].ReachedPosition)
}

// findReportedPosition returns zero if report, which may be nil, lacks the copy.
func findReportedPosition(report *service.NodeReport, id protocol.CopyID) (position protocol.Position, isDamaged bool) {
	for _, c := range cmp.Or(report, &service.NodeReport{}).Copies {
		if c.Copy == id {
			return protocol.Position{Term: c.LastTerm, SeqNo: c.LastSeqNo}, c.IsDamaged
		}
	}
	return position, false
}

// rankLiveCopies gives a copy the position zero if its node has not reported it.
func rankLiveCopies(state *cluster.State, shard *protocol.Shard, reports map[protocol.NodeID]*service.NodeReport) []cluster.DataLossCandidate {
	return state.RankDataLossCandidates(shard, func(listed *protocol.Copy) (protocol.Position, bool) {
		return findReportedPosition(reports[listed.NodeId], listed.Id)
	})
}

func buildDiscardRequest(call *rest.Call, state *cluster.State) (*protocol.AdminRequest, error) {
	id, err := findShardID(call, state)
	request := &protocol.AdminRequest{Operation: &protocol.AdminRequest_DiscardKeptCopies{DiscardKeptCopies: id}}
	state.ExpectShard(request, id) // A delayed request must not discard the copies that a later accept-data-loss has kept.
	return request, err
}

// findCopiesOfLostIndices reports the copies whose index the control plane lacks, because a recovery did not reach their nodes.
func findCopiesOfLostIndices(state *cluster.State, reports map[protocol.NodeID]*service.NodeReport) []Problem {
	shardIDs, nodeNames := map[protocol.ShardID]bool{}, map[string]bool{}
	for nodeID, report := range reports {
		for _, stored := range report.Copies {
			if state.IsShardLost(stored.Shard) && (stored.LastSeqNo > 0 || stored.IsDamaged) {
				shardIDs[stored.Shard], nodeNames[state.Nodes[nodeID].GetName()] = true, true
			}
		}
	}
	if len(shardIDs) == 0 {
		return nil
	}
	var texts []string
	for _, id := range slices.Sorted(maps.Keys(shardIDs)) {
		texts = append(texts, fmt.Sprint(id))
	}
	return []Problem{{
		fmt.Sprintf("There are copies on %s whose indices were lost in `recover-cluster` (shard ids: %s).",
			joinFirstNames(slices.Sorted(maps.Keys(nodeNames)), maxListedShardCount), joinFirstNames(texts, maxListedShardCount)),
		"Export them with `syncset salvage --shard-id ID`, and import the files into new indices. To delete the copies, drain each node and replace its disk.",
	}}
}

// findSalvageableCopies reports the damaged members of unavailable shards, the copies that an acceptance of data loss has kept,
// and those with writes that their primary lacks.
func findSalvageableCopies(state *cluster.State, reports map[protocol.NodeID]*service.NodeReport) (problems []Problem) {
	const maxProblemCount = 10
	nodeNames, nonMemberNodeNames := map[protocol.ShardID][]string{}, map[protocol.ShardID][]string{}
	hasDamagedMember, hasDivergedCopy := map[protocol.ShardID]bool{}, map[protocol.ShardID]bool{}
	for nodeID, report := range reports {
		for _, c := range report.Copies {
			shard := state.GetShard(c.Shard)
			isDamagedMember := shard.FindMemberOnNode(c.Copy, nodeID).GetIsDamaged() && !state.IsPrimaryAvailable(shard)
			if shard.IsCopyKept(c.Copy, nodeID) && (c.LastSeqNo > 0 || c.IsDamaged) || isDamagedMember || c.HasDiverged && shard != nil {
				hasDivergedCopy[c.Shard] = hasDivergedCopy[c.Shard] || c.HasDiverged
				hasDamagedMember[c.Shard] = hasDamagedMember[c.Shard] || isDamagedMember
				nodeNames[c.Shard] = append(nodeNames[c.Shard], state.Nodes[nodeID].GetName())
			} else if shard.FindMemberOnNode(c.Copy, nodeID) == nil && (c.LastSeqNo > 0 || c.IsDamaged) {
				// The first damaged copy of a shard leaves in_sync, and its node keeps it until the shard has all its copies.
				nonMemberNodeNames[c.Shard] = append(nonMemberNodeNames[c.Shard], state.Nodes[nodeID].GetName())
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(nodeNames)) {
		if len(problems) == maxProblemCount {
			return append(problems, Problem{Description: fmt.Sprintf("%d more shards have damaged or kept copies.", len(nodeNames)-maxProblemCount)})
		}
		index, names := state.FindIndexByShard(id), strings.Join(slices.Compact(slices.Sorted(slices.Values(nodeNames[id]))), ", ")
		problem := Problem{
			fmt.Sprintf("Shard %s/%d has damaged copies on %s.", index.Name, id-index.FirstShardId, names),
			fmt.Sprintf("A copy returns by itself if its files pass a validation. Otherwise `syncset salvage --shard-id %d` exports what is readable.", id),
		}
		if otherNames := slices.DeleteFunc(nonMemberNodeNames[id], func(name string) bool { return slices.Contains(nodeNames[id], name) }); len(otherNames) > 0 {
			problem.Description += fmt.Sprintf(" It also has copies on %s, which are not in sync, but may have documents that those have lost.",
				strings.Join(slices.Compact(slices.Sorted(slices.Values(otherNames))), ", "))
			problem.Remedy += " Give it the data directories of all these nodes."
		}
		if !hasDamagedMember[id] {
			problem = Problem{
				fmt.Sprintf("Shard %s/%d keeps copies from before accept-data-loss on %s.", index.Name, id-index.FirstShardId, names),
				fmt.Sprintf("Export them with `syncset salvage --shard-id %d`, then run `syncset discard-kept-copies --index %s --shard %d`.", id, index.Name, id-index.FirstShardId),
			}
		}
		if hasDivergedCopy[id] {
			problem = Problem{
				fmt.Sprintf("Shard %s/%d has lost acknowledged writes that copies on %s still hold, as after a start with old disks.", index.Name, id-index.FirstShardId, names),
				fmt.Sprintf("Export them with `syncset salvage --shard-id %d`, and import the file. The runbook's section \"A copy has diverged\" has the other steps.", id),
			}
		}
		problems = append(problems, problem)
	}
	return problems
}
