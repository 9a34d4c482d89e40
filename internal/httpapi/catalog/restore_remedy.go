package catalog

import (
	"fmt"
	"strings"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// maxListedRangeCount keeps the remedy of an index with thousands of shards readable.
const maxListedRangeCount = 16

// DescribeRestoreRemedy says what to do about an index whose restore keeps failing. Its restored shards acknowledge writes, which
// a deletion would lose.
func DescribeRestoreRemedy(state *cluster.State, index *protocol.Index) string {
	var ranges []string
	var first uint32
	for number, shard := range IterateShards(state, index) {
		if shard.IsRestoring {
			first = number + 1
		} else if number+1 == index.Settings.ShardCount || state.GetShard(shard.Id+1).GetIsRestoring() {
			ranges = append(ranges, fmt.Sprintf("%d-%d", first, number))
		}
	}
	if len(ranges) == 0 || cluster.IsStandby(index) {
		return "Remove the cause, or delete the index and restore another snapshot."
	}
	if len(ranges) > maxListedRangeCount {
		ranges = append(ranges[:maxListedRangeCount], "and further ones")
	}
	return fmt.Sprintf("Remove the cause. Otherwise follow \"A restore fails\" in the backup guide, which saves the writes that the shards %s have acknowledged since their restore.",
		strings.Join(ranges, ", "))
}
