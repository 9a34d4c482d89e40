package operations

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kballard/go-shellquote"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

// Problem is something that needs an operator's attention.
type Problem struct {
	Description string `json:"description"`
	// Remedy names the action or command that helps. It is empty if Description does.
	Remedy string `json:"remedy"`
}

func (s *Status) findShardProblems(view *cluster.Observation, reports map[protocol.NodeID]*service.NodeReport) (problems []Problem) {
	problems = s.findUnavailableShards(view, reports)
	addProblem := func(count int, effect, remedy string) {
		if count > 0 {
			problems = append(problems, Problem{fmt.Sprintf("%d of %d shards %s.", count, s.Shards.Total, effect), remedy})
		}
	}
	addProblem(s.Shards.Unreadable, "refuse reads and writes, because an in-sync copy is down and no leader can remove it",
		"Start the missing controllers first, because a restarted node cannot join without a leader.")
	addProblem(s.Shards.ReadOnly-s.Shards.Unreadable, "refuse writes, for lack of working copies or disk space",
		"Writes resume once min_in_sync_copies copies work, none has a full disk, and a leader has removed the others. Start or add a node if none can take one.")
	addProblem(s.Shards.WithLogCopies, "accept writes with a log copy, which has the new writes but no earlier documents",
		"Start the nodes that are down, or wait until their copies are rebuilt. Keep their disks until then: they have the documents that the log copies lack.")
	addProblem(s.Shards.Degraded-s.Shards.ReadOnly-s.Shards.WithLogCopies, "lack a copy, but serve reads and writes",
		"Copies catch up when their node returns, or are rebuilt after --rebuild-delay in a rack that has no copy of their shard.")
	problems = append(problems, findRackProblems(view.State)...)
	if s.ClusterID == "" {
		problems = append(problems, Problem{"No registered node has answered, so it is unknown whether any shard serves.",
			"Use --url for a node that has not restarted since the control plane had a leader, if there is one."})
	}
	return problems
}

// formatCommand returns a syncset command between backticks, quoted so that it can be pasted into a shell.
func formatCommand(arguments ...string) string {
	return "`syncset " + shellquote.Join(arguments...) + "`"
}

// findSnapshotProblems reports the most often failed transfer to each node. One failure is normal when
// a node restarts.
func findSnapshotProblems(state *cluster.State, reports map[protocol.NodeID]*service.NodeReport) (problems []Problem) {
	highestCounts, descriptions := map[protocol.NodeID]int{}, map[protocol.NodeID]string{}
	for _, source := range slices.Sorted(maps.Keys(reports)) {
		for _, copyReport := range reports[source].Copies {
			for _, failure := range copyReport.SnapshotFailures {
				if target := failure.TargetNode; failure.FailureCount > max(1, highestCounts[target]) && state.IsNodeAlive(target) {
					highestCounts[target] = failure.FailureCount
					descriptions[target] = fmt.Sprintf("A snapshot from node %s to node %s has failed %d times: %s.",
						state.Nodes[source].GetName(), state.Nodes[target].Name, failure.FailureCount, failure.LastError)
				}
			}
		}
	}
	for _, description := range slices.Sorted(maps.Values(descriptions)) {
		problems = append(problems, Problem{description, "It is retried. Check the logs and disks of both nodes, and the network between them."})
	}
	return problems
}

// isDeferredAsSlow reports whether the copy on node stays out of in_sync even if it has caught up, so that its lag cannot decrease.
func isDeferredAsSlow(state *cluster.State, id protocol.ShardID, node protocol.NodeID) bool {
	shard := state.GetShard(id)
	return state.IsCopyExcluded(shard, node) || shard.UsesLogCopies() && state.Nodes[node].GetSlowness().GetExcludesCopies()
}

func findStalledRecoveries(state *cluster.State, reports map[protocol.NodeID]*service.NodeReport) (problems []Problem) {
	shardNames := map[string][]string{} // by the name of the recovering copy's node
	for _, report := range reports {
		for _, copyReport := range report.Copies {
			for _, target := range copyReport.StalledRecoveryNodes {
				if index := state.FindIndexByShard(copyReport.Shard); index != nil && state.IsNodeAlive(target) && !isDeferredAsSlow(state, copyReport.Shard, target) {
					nodeName := state.Nodes[target].Name
					shardNames[nodeName] = append(shardNames[nodeName], fmt.Sprintf("%s/%d", index.Name, copyReport.Shard-index.FirstShardId))
				}
			}
		}
	}
	for _, nodeName := range slices.Sorted(maps.Keys(shardNames)) {
		problems = append(problems, Problem{
			fmt.Sprintf("%d recovering copies on node %s, such as %s, have made no progress for over a minute.", len(shardNames[nodeName]), nodeName, slices.Min(shardNames[nodeName])),
			"Check that node's log, disk and network. " + formatCommand("drain", nodeName) + " sends the copies elsewhere.",
		})
	}
	return problems
}

func (s *Status) findLeaderProblems(hasSession bool) []Problem {
	switch {
	case s.Leader == "":
		description := "The control plane has no reachable leader"
		if names := s.listFailedControllers(); len(names) > 0 {
			description += ", and these controllers are unreachable: " + strings.Join(names, ", ")
		}
		return []Problem{{
			description + ". " + s.describeServiceWithoutLeader(),
			"Start the missing controllers. If a majority of their disks is lost: `syncset recover-cluster --help`.",
		}}
	case !hasSession:
		return []Problem{{
			fmt.Sprintf("The answering node is blocked or has no session with the leader %s, so its view can be outdated.", s.Leader),
			"Check that node's log, or ask another node.",
		}}
	}
	return nil
}

func (s *Status) describeServiceWithoutLeader() string {
	const effect = "No failed copy can be removed or promoted, and a node that has restarted refuses every request."
	if servingCount := s.Shards.Total - s.Shards.Unavailable - s.Shards.ReadOnly; servingCount > 0 {
		return fmt.Sprintf("%d of %d shards still serve reads and writes. %s", servingCount, s.Shards.Total, effect)
	}
	return effect
}

func findDeletionProblems(state *cluster.State) (problems []Problem) {
	for _, name := range slices.Sorted(maps.Keys(state.Indices)) {
		if deletion := state.Indices[name].Deletion; deletion != nil {
			problems = append(problems, Problem{
				fmt.Sprintf("The deletion of index %s waits for %d shards. Its name cannot be used until then.", name, len(deletion.UnfencedShards)),
				"Start or reconnect the nodes that they wait for. If those are stopped permanently: `syncset remove-node NODE`.",
			})
		}
	}
	return problems
}

func (s *Status) findControllerProblems() (problems []Problem) {
	for _, controller := range s.Controllers {
		if controller.Problem == "" {
			continue
		}
		problem := Problem{Description: fmt.Sprintf("Controller %s at %s %s.", cmp.Or(controller.Name, "(name unknown)"), controller.Address, controller.Problem)}
		if s.Leader != "" && strings.HasPrefix(controller.Problem, wire.ProblemUnreachable) {
			problem.Remedy = fmt.Sprintf("Start it, with an empty data directory if its disk is lost, or run %s.", formatCommand("remove-controller", cmp.Or(controller.Name, "NAME")))
		}
		problems = append(problems, problem)
	}
	return problems
}

func describeSlowNode(node NodeStatus) Problem {
	effect := "No write waits for it."
	if node.CopyCount > 0 {
		effect = fmt.Sprintf("It slows the writes of the %d shards that keep its copy in sync.", node.CopyCount)
	}
	remedy := "Check its network, disk and CPU. It returns by itself once it keeps up, or run " + formatCommand("drain", node.Name) + "."
	if node.IsDraining {
		effect, remedy = effect+" "+describeDrain(node), "Each copy stays until its shard has all copies in sync on other nodes."
	}
	return Problem{fmt.Sprintf("Node %s is slow: %s. %s", node.Name, node.SlownessEvidence, effect), remedy}
}

func (s *Status) findNodeProblems() (problems []Problem) {
	nodeCounts, downNames := map[string]int{}, map[string][]string{} // by rack
	var cutOffNames []string
	for _, node := range s.Nodes {
		nodeCounts[node.Rack]++
		switch {
		case node.IsCutOff && node.Problem == "" && !node.IsDiskFull && !node.IsDiskStalled:
			cutOffNames = append(cutOffNames, node.Name)
		case !node.IsAlive && node.Problem == "":
			downNames[node.Rack] = append(downNames[node.Rack], node.Name)
		case node.IsDiskFull:
			problems = append(problems, Problem{fmt.Sprintf("The disk of node %s is full, so its shards can refuse writes.", node.Name),
				"Free space or delete an index, and writes resume by themselves. Or run " + formatCommand("drain", node.Name) + "."})
		case node.SlownessEvidence != "" && (!node.IsDraining || node.CountCopiesToDrain() > 0):
			problems = append(problems, describeSlowNode(node))
		case node.IsDiskStalled && node.IrreplaceableData != "":
			problems = append(problems, Problem{fmt.Sprintf("The disk of node %s is slow or hung.", node.Name),
				"Check the disk, and keep its data: the node " + node.IrreplaceableData + "."})
		case node.IsDiskStalled:
			problems = append(problems, Problem{fmt.Sprintf("The disk of node %s is slow or hung.", node.Name),
				"Check the disk. If it has failed, restart the node with an empty data directory."})
		case node.Problem != "":
			problems = append(problems, Problem{Description: fmt.Sprintf("Node %s %s.", node.Name, node.Problem)})
		case node.IsSilent:
			problems = append(problems, Problem{fmt.Sprintf("Node %s does not answer the reporting node.", node.Name), "Check its load, and the network between them."})
		case node.IsDraining && node.CountCopiesToDrain() > 0:
			if s.Shards.Moving == 0 {
				problems = append(problems, Problem{describeDrain(node), "No copy is moving. Add a node that can take them, or cancel with " + formatCommand("undrain", node.Name) + "."})
			}
		case node.IsDraining && node.IrreplaceableData != "":
			problems = append(problems, Problem{fmt.Sprintf("Node %s is drained, but cannot be removed yet.", node.Name), "It " + node.IrreplaceableData + "."})
		case node.IsDraining:
			problems = append(problems, Problem{fmt.Sprintf("Node %s is drained.", node.Name), "Run " + formatCommand("remove-node", node.Name) + ", or " + formatCommand("undrain", node.Name) + "."})
		}
	}
	if cutOffNames != nil {
		problems = slices.Insert(problems, 0, Problem{
			"These nodes count as down, but run and serve their copies: " + strings.Join(cutOffNames, ", ") + ".",
			"Repair their network to the controllers and to this node. Do not restart them first, because they could not register again.",
		})
	}
	var downDescriptions []string
	for _, rack := range slices.Sorted(maps.Keys(downNames)) {
		names := downNames[rack]
		downDescriptions = append(downDescriptions, fmt.Sprintf("%d of %d nodes in rack %s are down: %s.", len(names), nodeCounts[rack], rack, strings.Join(names, ", ")))
	}
	if downDescriptions == nil {
		return problems
	}
	return slices.Insert(problems, 0, Problem{
		strings.Join(downDescriptions, " "),
		"Start them. For a node that will not return, run `syncset remove-node NODE` once its copies are rebuilt, or to start a rebuild that waits for its rack.",
	})
}
