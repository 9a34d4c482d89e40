package operations

import (
	"net/http"
	"strings"
	"testing"

	"syncset/internal/tools/chaos"
	"syncset/internal/tools/devcluster"
)

func TestStatusFollowsNodesThatLoseOnlyTheControllers(t *testing.T) {
	network := chaos.NewNetwork()
	t.Cleanup(network.Close)
	f := startFixture(t, devcluster.Options{ControllerCount: 1, Configure: network.AddProcess}, 6, 2)
	f.RequireIndex("single", 3, 0) // One to three of its primaries stay on nodes that are listed as down.
	nodes := f.GetNodes()
	network.BlockBothWays(nodes[1:], f.GetControllers())
	waitForReport(t, f.Cluster, nodes[0], `(?s)^Health: +yellow\. Reads and writes work.*Nodes: +1 of 3 up.*count as down, but run and serve their copies: node1, node2\.`)
	nodeClient := f.RequireClient(nodes[0])
	waitForResponse(t, nodeClient, http.MethodGet, "/metrics", "", "syncset_cluster_shards_below_min_in_sync 0\n")
	waitForResponse(t, nodeClient, http.MethodGet, "/_cluster/health", "", `"status":"yellow"`)
	for _, path := range []string{"/scans/_bulk", "/single/_bulk"} {
		waitForResponse(t, nodeClient, http.MethodPost, path, strings.Repeat("{\"create\":{}}\n{}\n", 100), `"errors":false`)
	}

	// No write follows, so only the status can make the primaries notice the second failure.
	f.RequireNoError(nodes[1].Pause())
	f.RequireNoError(nodes[2].Pause())
	waitForReport(t, f.Cluster, nodes[0], `(?s)^Health: +red\. Writes are refused on [7-9] of 9 shards, and reads on .*are down: node1`)
	devcluster.KillAll(nodes[1:]...)
}
