package operations

import (
	"fmt"
	"maps"
	"slices"

	"syncset/internal/config"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

// findTableProblems reports the nodes whose memory budget or descriptor limit is too small for their tables. Each
// remedy is enough for all of them, and allows for a quarter more data.
func findTableProblems(state *cluster.State, reports map[protocol.NodeID]*service.NodeReport) (problems []Problem) {
	var memoryNames, descriptorNames []string
	var neededBudget, neededLimit int64
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		name, tables := state.Nodes[id].GetName(), reports[id].Tables
		if tables.RoutingFilterBytes > tables.MaxRoutingFilterBytes {
			memoryNames, neededBudget = append(memoryNames, name), max(neededBudget, tables.NeededMemoryBudget)
		}
		if tables.Count > tables.MaxOpenCount {
			descriptorNames, neededLimit = append(descriptorNames, name), max(neededLimit, int64(tables.NeededDescriptorLimit))
		}
	}
	if len(memoryNames) > 0 {
		problems = append(problems, Problem{
			fmt.Sprintf("The routing filters of %s do not fit into memory, so writes and reads wait for the disk.", describeNodes(memoryNames)),
			fmt.Sprintf("Restart with --memory-budget=%s, or add nodes.", (config.ByteSize(neededBudget+neededBudget/4)/config.MiB+1)*config.MiB),
		})
	}
	if len(descriptorNames) > 0 {
		problems = append(problems, Problem{
			fmt.Sprintf("The tables of %s cannot all stay open, so reads are slower.", describeNodes(descriptorNames)),
			fmt.Sprintf("Restart with a limit of %d file descriptors (LimitNOFILE), or add nodes.", neededLimit+neededLimit/4),
		})
	}
	return problems
}

func describeNodes(names []string) string {
	if len(names) == 1 {
		return "node " + names[0]
	}
	return fmt.Sprintf("node %s and %d more", names[0], len(names)-1)
}
