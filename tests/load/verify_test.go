package load

import (
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// With over 64 nodes, two concurrent shards per node exceed admission control's lowest limit. The low
// queue delay makes that limit take effect as it does at 1,000 nodes. The failure timeout is the default.
func TestTimedVerifyCompletesAtTheShardLimit(t *testing.T) {
	testutil.SkipUnlessTimed(t)
	const shardCount = 20_000
	c := testcluster.Start(t, devcluster.Options{NodeCount: 80, RackCount: 10, NodeFlags: []string{"--max-queue-delay=1ms", "--log-segment-size=1MiB"}})
	c.RequireIndex(indexName, shardCount, 2)
	verification, err := c.RequireClient().VerifyCopies(t.Context())
	c.RequireNoError(err)
	if verification.ShardCount != shardCount || verification.CopyCount != 3*shardCount {
		t.Fatalf("verified %d copies of %d shards, expected %d of %d", verification.CopyCount, verification.ShardCount, 3*shardCount, shardCount)
	}
}
