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

// maxNamedShardCount keeps the problem on the first screen. The waits name the other shards.
const maxNamedShardCount = 3

// findUnavailableShards names the first shards without a primary and the nodes that they wait for, and fills in the
// command that gives up the first one's missing copies.
func (s *Status) findUnavailableShards(view *cluster.Observation, reports map[protocol.NodeID]*service.NodeReport) (problems []Problem) {
	var shardNames []string
	var lastResort string
	downNames := map[string]bool{}
	for shard := range view.IterateShards {
		if view.GetShardHealth(shard) != cluster.HealthRed || shard.IsRestoring {
			continue
		}
		index := view.FindIndexByShard(shard.Id)
		number := fmt.Sprint(shard.Id - index.FirstShardId)
		if view.HasLeader && view.NeedsRepeatedAcceptance(shard) && len(problems) < maxNamedShardCount {
			name := view.Nodes[shard.GetPrimary().NodeId].Name
			problems = append(problems, Problem{
				fmt.Sprintf("Shard %s/%s has no primary, because %s restarted after accept-data-loss, before another copy caught up.", index.Name, number, name),
				"Repeat " + formatCommand("accept-data-loss", "--index", index.Name, "--shard", number, "--node", name) + ".",
			})
			continue
		}
		shardNames = append(shardNames, index.Name+"/"+number)
		for _, member := range shard.InSync {
			if node := view.Nodes[member.NodeId]; !node.IsAlive && !node.IsReplaced {
				downNames[node.Name] = true
			}
		}
		if lastResort == "" && shard.PrimaryCopyId != 0 && view.HasLeader {
			lastResort = describeLastResort(view, reports, shard, index.Name, number)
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
	return append(problems, Problem{description, remedy + lastResort})
}

// describeLastResort prefers the live node that has the most recent copy of shard. It returns "" if no node is alive.
func describeLastResort(view *cluster.Observation, reports map[protocol.NodeID]*service.NodeReport, shard *protocol.Shard, indexName, number string) string {
	arguments := []string{"accept-data-loss", "--index", indexName, "--shard", number, "--node"}
	if copies := rankLiveCopies(view.State, shard, reports); len(copies) > 0 {
		return " Only if the disks with the other copies are lost: " + formatCommand(append(arguments, view.Nodes[copies[0].nodeID].Name)...) + "."
	}
	for _, id := range slices.Sorted(maps.Keys(view.Nodes)) {
		if node := view.Nodes[id]; node.IsAlive && !node.IsDraining {
			return " Only if all disks with its data are lost, restore a snapshot, or start the shard empty: " +
				formatCommand(append(arguments, node.Name, "--allow-empty-primary")...) + "."
		}
	}
	return ""
}

func joinFirstNames(names []string, maxCount int) string {
	if len(names) > maxCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxCount], ", "), len(names)-maxCount)
	}
	return strings.Join(names, ", ")
}
