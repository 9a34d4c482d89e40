package load

import (
	"testing"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// With over 64 nodes, two concurrent shards per node exceed admission control's lowest limit. The low
// queue delay makes that limit take effect as it does at 1,000 nodes.
func TestVerifyCompletesAtTheShardLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 80 nodes")
	}
	const shardCount = 20_000
	// On a busy machine, one of 83 processes can wait longer for a core than the default timeout.
	const failureTimeoutFlag = "--failure-timeout=30s"
	c := testcluster.Start(t, devcluster.Options{
		NodeCount: 80, RackCount: 10, NodeFlags: []string{"--max-queue-delay=1ms", "--log-segment-size=1MiB", failureTimeoutFlag},
		ControllerFlags: []string{failureTimeoutFlag},
	})
	c.RequireIndex(indexName, shardCount, 2)
	verification, err := c.RequireClient().VerifyCopies(t.Context())
	c.RequireNoError(err)
	if verification.ShardCount != shardCount || verification.CopyCount != 3*shardCount {
		t.Fatalf("verified %d copies of %d shards, expected %d of %d", verification.CopyCount, verification.ShardCount, 3*shardCount, shardCount)
	}
}
