package operations

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
)

// Problem is something that needs an operator's attention.
type Problem struct {
	Description string `json:"description"`
	// Remedy names the action or command that helps. It is empty if Description does.
	Remedy string `json:"remedy"`
}

func (s *Status) findShardProblems() (problems []Problem) {
	addProblem := func(count int, effect, remedy string) {
		if count > 0 {
			problems = append(problems, Problem{fmt.Sprintf("%d of %d shards %s.", count, s.Shards.Total, effect), remedy})
		}
	}
	addProblem(s.Shards.Unavailable, "have no primary, and serve neither reads nor writes",
		"Start the nodes that they wait for. Only if those disks are lost: `syncset accept-data-loss --index INDEX --shard N --node NODE`.")
	addProblem(s.Shards.ReadOnly, "refuse writes, because fewer than min_in_sync_copies copies work",
		"Writes resume when another copy has caught up. Start or add a node if none can take one.")
	addProblem(s.Shards.Degraded-s.Shards.ReadOnly, "lack a copy, but serve reads and writes",
		"Copies catch up when their node returns, or are rebuilt on other nodes after --rebuild-delay.")
	return problems
}

func findDeletionProblems(state *cluster.State) (problems []Problem) {
	for _, name := range slices.Sorted(maps.Keys(state.Indices)) {
		if deletion := state.Indices[name].Deletion; deletion != nil {
			problems = append(problems, Problem{
				fmt.Sprintf("The deletion of index %s waits for %d shards. Its name cannot be used until then.", name, len(deletion.UnfencedShards)),
				"Start or reconnect the nodes that they wait for. If those are stopped for good: `syncset remove-node NODE`.",
			})
		}
	}
	return problems
}

func (s *Status) findControllerProblems() (problems []Problem) {
	if s.Leader == "" {
		problems = append(problems, Problem{
			"The control plane has no reachable leader. Healthy shards still serve reads and writes, but no failed copy can be removed or promoted.",
			"Start the missing controllers. If a majority of their disks is lost: `syncset reset-controllers --help`.",
		})
	}
	for _, controller := range s.Controllers {
		if controller.Problem == "" {
			continue
		}
		problem := Problem{Description: fmt.Sprintf("Controller %s at %s %s.", cmp.Or(controller.Name, "?"), controller.Address, controller.Problem)}
		if s.Leader != "" && strings.HasPrefix(controller.Problem, wire.ProblemUnreachable) {
			problem.Remedy = fmt.Sprintf("Start it, with an empty data directory if its disk is lost, or run `syncset remove-controller %s`.", controller.Name)
		}
		problems = append(problems, problem)
	}
	return problems
}

func (s *Status) findNodeProblems() (problems []Problem) {
	nodeCounts, downNames := map[string]int{}, map[string][]string{} // by rack
	for _, node := range s.Nodes {
		nodeCounts[node.Rack]++
		switch {
		case !node.IsAlive:
			downNames[node.Rack] = append(downNames[node.Rack], node.Name)
		case node.IsDiskFull:
			problems = append(problems, Problem{fmt.Sprintf("The disk of node %s is full, so its shards can refuse writes.", node.Name),
				"Free space or delete an index, and writes resume by themselves. Or run `syncset drain NODE`."})
		case node.IsDiskStalled:
			problems = append(problems, Problem{fmt.Sprintf("The disk of node %s is slow or hung.", node.Name),
				"Check the disk. If it has failed, restart the node with an empty data directory."})
		case node.IsDraining && node.CopyCount > 0:
			problems = append(problems, Problem{fmt.Sprintf("Node %s is draining, and still has %d copies.", node.Name, node.CopyCount),
				"Wait until they have moved, or cancel with `syncset undrain NODE`."})
		case node.IsDraining:
			problems = append(problems, Problem{fmt.Sprintf("Node %s is drained.", node.Name), "Run `syncset remove-node NODE`, or `syncset undrain NODE`."})
		}
	}
	for _, rack := range slices.Sorted(maps.Keys(downNames)) {
		names := downNames[rack]
		problems = append(problems, Problem{
			fmt.Sprintf("%d of %d nodes in rack %s are down: %s.", len(names), nodeCounts[rack], rack, strings.Join(names, ", ")),
			"Start them. For a node that will not return, run `syncset remove-node NODE` once its copies are rebuilt.",
		})
	}
	return problems
}
