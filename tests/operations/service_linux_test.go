package operations

import (
	"net/http"
	"strings"
	"testing"

	"syncset/internal/tools/chaos"
	"syncset/internal/tools/devcluster"
	"syncset/internal/tools/diskfault"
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

// The link between the two nodes is broken, so their requests take the third as a relay.
func TestStatusWithoutALeaderFollowsARelay(t *testing.T) {
	network := chaos.NewNetwork()
	t.Cleanup(network.Close)
	f := startFixture(t, devcluster.Options{ControllerCount: 1, Configure: network.AddProcess}, 6, 2)
	f.RequireGreen()
	nodes := f.GetNodes()
	f.GetControllers()[0].Kill()
	network.BlockBothWays(nodes[:1], nodes[1:2])
	nodeClient := f.RequireClient(nodes[0])
	waitForResponse(t, nodeClient, http.MethodPost, "/scans/_bulk", strings.Repeat("{\"create\":{}}\n{}\n", 100), `"errors":false`)
	waitForReport(t, f.Cluster, nodes[0], `(?s)6 of 6 shards still serve reads and writes.*run and serve their copies: node1\.`)
	waitForResponse(t, nodeClient, http.MethodGet, "/metrics", "", "syncset_cluster_shards_below_min_in_sync 0\n")
}

// Without a leader nothing removes a hung copy. A leader declares at most a third of the nodes down for their disks.
func TestStatusReportsWritesThatWaitForAHungDisk(t *testing.T) {
	if err := diskfault.CheckSupport(); err != nil {
		t.Skip(err)
	}
	for name, test := range map[string]struct{ hasLeader, hasBrokenLink bool }{
		"one disk without a leader": {}, "one disk and a broken link": {hasBrokenLink: true}, "all disks with a leader": {hasLeader: true},
	} {
		t.Run(name, func(t *testing.T) {
			network := chaos.NewNetwork()
			t.Cleanup(network.Close)
			options := devcluster.Options{ControllerCount: 1, Configure: network.AddProcess, DataDirectory: t.TempDir(), NodeFlags: []string{"--failure-timeout=600ms"}}
			disks := devcluster.AttachDisks(&options)
			t.Cleanup(disks.Close)
			f := startFixture(t, options, 3, 2)
			f.RequireGreen()
			hungNodes, nodeClient := f.GetNodes(), f.RequireClient(f.GetNodes()[0])
			headlineEnd := `(, and reads on . of those)?` // The leader cannot replace the primaries of the node that it declares down.
			if !test.hasLeader {
				hungNodes, headlineEnd = hungNodes[2:], ""
				f.GetControllers()[0].Kill()
			}
			if test.hasBrokenLink {
				network.BlockBothWays(f.GetNodes()[:1], f.GetNodes()[1:2])
			}
			var injections []*diskfault.Injection
			for _, node := range hungNodes {
				injections = append(injections, disks.Inject(node, diskfault.Fault{Effect: diskfault.Hang, IsAffected: func(operation diskfault.Operation) bool {
					return operation.IsWriteOrSync() && strings.HasPrefix(operation.Path, "log")
				}}))
			}
			bulkBody := strings.Repeat("{\"create\":{}}\n{}\n", 100)
			waitForResponse(t, nodeClient, http.MethodPost, "/scans/_bulk?timeout=1s", bulkBody, `"errors":true`)
			waitForReport(t, f.Cluster, f.GetNodes()[0], `(?s)^Health: +red\..* Writes are refused on 3 of 3 shards`+headlineEnd+`\..*The disk of node node2 is slow or hung`)
			waitForResponse(t, nodeClient, http.MethodGet, "/metrics", "", "syncset_cluster_shards_below_min_in_sync 3\n")

			for _, injection := range injections {
				injection.End()
			}
			waitForResponse(t, nodeClient, http.MethodPost, "/scans/_bulk", bulkBody, `"errors":false`)
			waitForResponse(t, nodeClient, http.MethodGet, "/metrics", "", "syncset_cluster_shards_below_min_in_sync 0\n")
		})
	}
}
