package operations

import (
	"fmt"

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
