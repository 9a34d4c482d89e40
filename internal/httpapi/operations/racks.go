package operations

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	"syncset/internal/core/cluster"
)

func findRackProblems(state *cluster.State) []Problem {
	shardCount, rackCount := 0, state.CountRacks()
	for shard := range state.IterateShards {
		if state.SharesRackNeedlessly(shard, rackCount) {
			shardCount++
		}
	}
	if shardCount == 0 {
		return nil
	}
	return []Problem{{
		fmt.Sprintf("%d shards have two in-sync copies in one rack, so the loss of that rack can stop them.", shardCount),
		"The copies move by themselves once another rack has a live node with disk space. Stop no further rack until then.",
	}}
}

// maxLoadRatio admits the racks of 2, 1 and 1 nodes that a cluster has while it grows.
const maxLoadRatio = 2

// findRackLayoutProblems returns what no placement on the nodes that are not draining can avoid.
func findRackLayoutProblems(state *cluster.State) (problems []Problem) {
	sizes := state.GetRackSizes()
	var indexNames []string
	neededRackCount, loadRatio := 0, 1.0
	for _, name := range slices.Sorted(maps.Keys(state.Indices)) {
		if index := state.Indices[name]; index.Deletion == nil {
			copyCount := int(index.Settings.ReplicaCount) + 1
			if !sizes.SurvivesRackLoss(copyCount, int(index.Settings.MinInSyncCopies)) {
				indexNames, neededRackCount = append(indexNames, name), max(neededRackCount, copyCount)
			}
			loadRatio = max(loadRatio, sizes.GetLoadRatio(copyCount))
		}
	}
	if indexNames != nil {
		problems = append(problems, Problem{
			fmt.Sprintf("The cluster cannot survive the loss of a rack: with the nodes that are not draining in %s, that stops the writes to %s.",
				english.Plural(len(sizes), "rack", ""), joinFirstNames(indexNames, maxNamedShardCount)),
			fmt.Sprintf("Use nodes in %d racks, and check each node's --rack. Until then, restart one node at a time.", neededRackCount),
		})
	}
	if loadRatio > maxLoadRatio {
		problems = append(problems, Problem{
			fmt.Sprintf("The racks cannot share the load: they have between %d and %d nodes that are not draining, so some nodes get %.1f times as many copies as others.",
				slices.Min(sizes), sizes[0], loadRatio),
			"Add nodes to the smallest racks.",
		})
	}
	return problems
}
