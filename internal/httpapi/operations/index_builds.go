package operations

import (
	"fmt"
	"maps"
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

// describeIndexBuilds has one sentence for each index whose copies are building secondary indexes.
func describeIndexBuilds(state *cluster.State, reports map[protocol.NodeID]*service.NodeReport) (activities []string) {
	type progress struct{ totalSize, unindexedSize, copyCount uint64 }
	progressByName := map[string]progress{}
	for _, report := range reports {
		for i := 0; report != nil && i < len(report.Copies); i++ {
			copyReport := &report.Copies[i]
			if copyReport.IndexableBytes == 0 {
				continue
			}
			name := state.FindIndexByShard(copyReport.Shard).GetName()
			sum := progressByName[name]
			progressByName[name] = progress{sum.totalSize + copyReport.IndexableBytes, sum.unindexedSize + copyReport.UnindexedBytes, sum.copyCount + min(copyReport.UnindexedBytes, 1)}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(progressByName)) {
		if sum := progressByName[name]; name != "" && sum.unindexedSize > 0 {
			activities = append(activities, fmt.Sprintf("Index %s is building secondary indexes: %d%% done. Copies that remain: %d.",
				name, 100*(sum.totalSize-sum.unindexedSize)/sum.totalSize, sum.copyCount))
		}
	}
	return activities
}
