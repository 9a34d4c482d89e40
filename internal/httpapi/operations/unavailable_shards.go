package operations

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

const (
	// maxNamedShardCount keeps the problem on the first screen. The waits name the other shards.
	maxNamedShardCount = 3
	// maxAdvisedCommandCount bounds the accept-data-loss commands of one remedy. Each covers any number of shards.
	maxAdvisedCommandCount = 8
)

// findUnavailableShards names the first shards without a primary and the nodes that they wait for, and fills in the
// commands that give up their missing copies.
func (s *Status) findUnavailableShards(view *cluster.Observation, reports map[protocol.NodeID]*service.NodeReport) (problems []Problem) {
	var shardNames, unlistedCopies []string
	advice, downNames, oldDiskNames := dataLossAdvice{}, map[string]bool{}, map[string]bool{}
	for shard := range view.IterateShards {
		if view.GetShardHealth(shard) != cluster.HealthRed || shard.IsRestoring {
			continue
		}
		index := view.FindIndexByShard(shard.Id)
		number := fmt.Sprint(shard.Id - index.FirstShardId)
		target, isAccepted := chooseDataLossTarget(view, reports, shard, index.Name)
		if restarted := view.FindRestartedAcceptedCopy(shard); isAccepted && restarted != nil && len(problems) < maxNamedShardCount {
			problems = append(problems, Problem{
				fmt.Sprintf("Shard %s/%s has no primary, because %s restarted after accept-data-loss, before another copy caught up.",
					index.Name, number, view.Nodes[restarted.NodeId].Name),
				describeRepetition(target.formatCommand([]string{number}), listStoppedCandidates(view.State, shard)),
			})
			continue
		}
		shardNames = append(shardNames, index.Name+"/"+number)
		for _, name := range listStoppedCandidates(view.State, shard) {
			downNames[name] = true
		}
		for _, member := range slices.Concat(shard.InSync, shard.BaseCopies) {
			if node := view.Nodes[member.NodeId]; !node.IsAlive && !node.IsReplaced {
				downNames[node.Name] = true
			}
			if view.IsMemberOnOldDisk(shard, member) {
				oldDiskNames[view.Nodes[member.NodeId].Name] = true
			}
		}
		if isAccepted {
			advice[target] = append(advice[target], number)
		}
		if names := listNodesWithLaterUnlistedCopies(view.State, reports, shard); len(names) > 0 {
			unlistedCopies = append(unlistedCopies, fmt.Sprintf("%s on %s", formatCommand("salvage", "--shard-id", fmt.Sprint(shard.Id)), strings.Join(names, " and ")))
		}
	}
	if shardNames == nil {
		return problems
	}
	remedy := "Start or add the nodes that they wait for."
	if len(downNames) > 0 {
		remedy = "Start " + joinFirstNames(slices.Sorted(maps.Keys(downNames)), 3*maxNamedShardCount) + "."
	}
	description := fmt.Sprintf("%d of %d shards have no primary, and serve neither reads nor writes: %s.", len(shardNames), s.Shards.Total, joinFirstNames(shardNames, maxNamedShardCount))
	if len(oldDiskNames) > 0 {
		names := joinFirstNames(slices.Sorted(maps.Keys(oldDiskNames)), 3*maxNamedShardCount)
		description += " The copies on " + names + " are on old disks, and may lack acknowledged writes."
		remedy = describeOldDiskRemedy(remedy, names, len(downNames) > 0)
	}
	if len(unlistedCopies) > 0 {
		remedy += " Running nodes have outdated copies that no shard can continue from. Before you delete the index, restore it or accept a loss, export them: " +
			joinFirstNames(unlistedCopies, maxAdvisedCommandCount) + "."
	}
	remedy += advice.formatCommands(false, " Only if the disks with the other copies are lost: ") +
		advice.formatCommands(true, " Only if all disks with their data are lost, restore a snapshot, or start the shards empty: ")
	return append(problems, Problem{description, remedy})
}

// listNodesWithLaterUnlistedCopies names the nodes with a copy that shard no longer lists, as during its rebuild, and that has more
// entries than accept-data-loss could continue from.
func listNodesWithLaterUnlistedCopies(state *cluster.State, reports map[protocol.NodeID]*service.NodeReport, shard *protocol.Shard) (names []string) {
	var bestPosition protocol.Position
	if candidates := rankLiveCopies(state, shard, reports); len(candidates) > 0 {
		bestPosition = candidates[0].ReachedPosition
	}
	for id, report := range reports {
		if slices.ContainsFunc(report.Copies, func(stored service.CopyReport) bool {
			return stored.Shard == shard.Id && !shard.IsCopyListed(stored.Copy, id) && (protocol.Position{Term: stored.LastTerm, SeqNo: stored.LastSeqNo}).Compare(bestPosition) > 0
		}) {
			names = append(names, state.Nodes[id].GetName())
		}
	}
	slices.Sort(names)
	return names
}

// listStoppedCandidates names the nodes that are down, and whose copies could continue from the log copy that an operator's command has attached.
func listStoppedCandidates(state *cluster.State, shard *protocol.Shard) (names []string) {
	if !cluster.AwaitsAttachedLogCopy(shard) {
		return nil
	}
	for listed := range shard.IterateCopies {
		isPlaceholder := shard.FindMember(listed.Id) != nil && listed.Id > shard.LastKeptCopyId // The command has created it.
		if node := state.Nodes[listed.NodeId]; !node.IsAlive && !node.IsReplaced && !isPlaceholder {
			names = append(names, node.Name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func describeRepetition(command string, stoppedNames []string) string {
	if len(stoppedNames) == 0 {
		return "Repeat " + command + "."
	}
	return "Start " + strings.Join(stoppedNames, ", ") + " if you can, because their copies may have more writes. The status then gives the command to repeat. Otherwise run " + command + "."
}

// describeOldDiskRemedy extends startRemedy, which names the members' nodes that are down if hasDownNode is set.
func describeOldDiskRemedy(startRemedy, oldDiskNames string, hasDownNode bool) string {
	if hasDownNode {
		return startRemedy + " If that is impossible, restart " + oldDiskNames + " on the current data directories."
	}
	return "Restart " + oldDiskNames + " on the current data directories."
}

// dataLossTarget holds the arguments of accept-data-loss, except for the shard numbers.
type dataLossTarget struct {
	indexName, nodeName string
	allowsEmpty         bool
}

func (t dataLossTarget) formatCommand(shardNumbers []string) string {
	arguments := []string{"accept-data-loss", "--index", t.indexName, "--shard", strings.Join(shardNumbers, ","), "--node", t.nodeName}
	if t.allowsEmpty {
		arguments = append(arguments, "--allow-empty-primary")
	}
	return formatCommand(arguments...)
}

// chooseDataLossTarget prefers the live node that has the most recent copy of shard. isAccepted is false if
// accept-data-loss would refuse every node, as while one with a copy is silent but not yet declared down.
func chooseDataLossTarget(view *cluster.Observation, reports map[protocol.NodeID]*service.NodeReport, shard *protocol.Shard, indexName string) (target dataLossTarget, isAccepted bool) {
	shard = shard.ResolveHandoff()
	if !view.HasLeader || shard.PrimaryCopyId == 0 || view.IsPrimaryAvailable(shard) {
		return target, false
	}
	var candidates []protocol.NodeID
	if copies := rankLiveCopies(view.State, shard, reports); len(copies) > 0 {
		candidates = append(candidates, copies[0].Copy.NodeId)
	} else {
		candidates = slices.DeleteFunc(slices.Sorted(maps.Keys(reports)), func(id protocol.NodeID) bool { return !view.IsNodeAlive(id) || view.Nodes[id].IsDraining })
	}
	for _, id := range candidates {
		for _, allowsEmpty := range []bool{false, true} {
			if checkPromotedCopy(view.State, shard, reports, id, allowsEmpty) == nil {
				return dataLossTarget{indexName, view.Nodes[id].Name, allowsEmpty}, true
			}
		}
	}
	return target, false
}

// dataLossAdvice holds the shard numbers of each command.
type dataLossAdvice map[dataLossTarget][]string

// formatCommands returns a sentence that starts with prefix, or "" if no command matches allowsEmpty.
func (a dataLossAdvice) formatCommands(allowsEmpty bool, prefix string) string {
	var commands []string
	for target, shardNumbers := range a {
		if target.allowsEmpty == allowsEmpty {
			commands = append(commands, target.formatCommand(shardNumbers))
		}
	}
	if commands == nil {
		return ""
	}
	slices.Sort(commands)
	if len(commands) > maxAdvisedCommandCount {
		return fmt.Sprintf("%s%s. The status then gives the %d remaining commands.", prefix, strings.Join(commands[:maxAdvisedCommandCount], ", "), len(commands)-maxAdvisedCommandCount)
	}
	return prefix + strings.Join(commands, ", ") + "."
}

func joinFirstNames(names []string, maxCount int) string {
	if len(names) > maxCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxCount], ", "), len(names)-maxCount)
	}
	return strings.Join(names, ", ")
}
