package operations_test

import (
	"slices"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

func TestStatusReportsTheProgressOfSecondaryIndexes(t *testing.T) {
	backend, client := startServer(t)
	client.RequireStatus(200, "PUT /built", "")
	shard := backend.GetState().Indices["built"].FirstShardId
	const expected = "Index built is building secondary indexes: 75% done. Copies that remain: 1."
	for unindexedBytes, isBuilding := range map[uint64]bool{50: true, 0: false} {
		reports := map[protocol.NodeID]*service.NodeReport{
			1: {Copies: []service.CopyReport{{Shard: shard, IndexableBytes: 100}}},
			2: {Copies: []service.CopyReport{{Shard: shard, IndexableBytes: 100, UnindexedBytes: unindexedBytes}}},
		}
		if activities := collectStatus(backend, nil, reports).Activities; slices.Contains(activities, expected) != isBuilding || !isBuilding && len(activities) > 0 {
			t.Errorf("with UnindexedBytes=%d, the activities are %q", unindexedBytes, activities)
		}
	}
}
