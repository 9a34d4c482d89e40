package operations

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

// maxListedShardCount bounds the shards that the warning about unproven writes names.
const maxListedShardCount = 10

// findQuarantineWarnings returns one warning for all unproven writes of the cluster, or none.
func findQuarantineWarnings(state *cluster.State, reports map[protocol.NodeID]*service.NodeReport) []Problem {
	var writeCount uint64
	nodeNames := map[protocol.ShardID][]string{}
	for nodeID, report := range reports {
		writeCount += report.Quarantine.UnprovenWriteCount
		for _, shardID := range report.Quarantine.UnprovenShardIDs {
			nodeNames[shardID] = append(nodeNames[shardID], state.Nodes[nodeID].GetName())
		}
	}
	if len(nodeNames) == 0 {
		return nil
	}
	var shards []string
	for _, id := range slices.Sorted(maps.Keys(nodeNames)) {
		if len(shards) == maxListedShardCount {
			shards = append(shards, fmt.Sprintf("and %d more", len(nodeNames)-maxListedShardCount))
			break
		}
		shards = append(shards, fmt.Sprintf("%d on %s", id, strings.Join(slices.Sorted(slices.Values(nodeNames[id])), " and ")))
	}
	return []Problem{{
		fmt.Sprintf("The quarantine holds unproven writes, which shards continued without after their nodes restarted (writes: %d; shard ids: %s).", writeCount, strings.Join(shards, ", ")),
		"They were never acknowledged, unless two nodes of a shard started with old disks. In that case, export them with `syncset salvage --shard-id ID`. " +
			"Then, or otherwise, run `syncset discard-quarantine`.",
	}}
}

// findQuarantineProblems reports the nodes whose latest attempt to save a suffix has failed.
func findQuarantineProblems(state *cluster.State, reports map[protocol.NodeID]*service.NodeReport) (problems []Problem) {
	for _, nodeID := range slices.Sorted(maps.Keys(reports)) {
		if report := reports[nodeID].Quarantine; report.LastError != "" {
			problems = append(problems, Problem{
				fmt.Sprintf("Node %s cannot save discarded log entries, so some of its copies cannot catch up: %s.", state.Nodes[nodeID].GetName(), report.LastError),
				"Free space on its disk, or repair the directory `quarantine` in its data directory. The node tries again every second.",
			})
		}
	}
	return problems
}

// handleDiscardQuarantine deletes the quarantined entries of the shard with the parameter shard_id, or of every shard that
// has unproven ones. It fails if a node could not be asked, after it has asked all others.
func (h *handlers) handleDiscardQuarantine(call *rest.Call) error {
	var selectedIDs []protocol.ShardID
	if text := call.GetParameter("shard_id"); text != "" {
		id, err := strconv.ParseUint(text, 10, 64)
		if err != nil || id == 0 {
			return rest.NewArgumentError("shard_id=[%s] is not a positive integer", text)
		}
		selectedIDs = []protocol.ShardID{id}
	}
	state := h.catalog.GetState()
	ctx, cancel := context.WithDeadline(context.Background(), call.GetDeadline())
	defer cancel()
	nodeIDs := slices.Sorted(maps.Keys(state.Nodes))
	failures := make([]error, len(nodeIDs))
	var queries sync.WaitGroup
	for i, id := range nodeIDs {
		queries.Go(func() {
			if err := h.discardOnNode(ctx, state.Nodes[id], selectedIDs); err != nil {
				failures[i] = fmt.Errorf("node [%s]: %w", state.Nodes[id].Name, err)
			}
		})
	}
	queries.Wait()
	if err := errors.Join(failures...); err != nil {
		return rest.NewError(http.StatusServiceUnavailable, "node_not_connected_exception", "all other nodes have discarded their entries, but not %v", err)
	}
	return call.WriteAcknowledged()
}

func (h *handlers) discardOnNode(ctx context.Context, node *protocol.Node, shardIDs []protocol.ShardID) error {
	switch {
	case node.IsReplaced:
		return nil
	case !node.IsAlive:
		return errors.New("it is down")
	case shardIDs == nil:
		report, err := h.catalog.GetNodeReport(ctx, node.Id)
		if err != nil {
			return err
		}
		shardIDs = report.Quarantine.UnprovenShardIDs
	}
	return h.catalog.DiscardQuarantine(ctx, node.Id, shardIDs, false)
}
