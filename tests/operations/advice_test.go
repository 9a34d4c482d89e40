package operations

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kballard/go-shellquote"

	"syncset/internal/tools/admin"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// waitForReport waits until node's text report matches pattern, and returns the submatches.
func waitForReport(t *testing.T, cluster *testcluster.Cluster, node *devcluster.Process, pattern string) (match []string) {
	t.Helper()
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		status, err := admin.Operator{Client: cluster.RequireClient(node)}.GetStatus(ctx)
		if err != nil {
			return err
		}
		report := admin.FormatStatus(status)
		if match = regexp.MustCompile(pattern).FindStringSubmatch(report); match == nil {
			return fmt.Errorf("expected %q in the report:\n%s", pattern, report)
		}
		return nil
	})
	return match
}

func TestNodeThatRestartsWithoutALeaderIsNotUp(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ControllerFlags: []string{"--failure-timeout=1m"}})
	cluster.RequireIndex("scans", 6, 2)
	nodes := cluster.GetNodes()
	devcluster.KillAll(cluster.GetControllers()[:2]...)
	waitForReport(t, cluster, nodes[0], "leader: none")
	nodes[1].Kill()
	cluster.RequireNoError(nodes[1].Start())
	waitForReport(t, cluster, nodes[0], `(?s)^Health: +red\. 2 of 3 controllers are unreachable.*Nodes: +2 of 3 up.*`+
		`\n\n\* The control plane has no reachable leader, and these controllers are unreachable: controller0, controller1\..*Node node1 has restarted`)
}

func TestDownNodeWithARackMateWaitsForItsRebuild(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 4, RackCount: 3, ControllerCount: 1, ControllerFlags: []string{"--rebuild-delay=1h"}})
	cluster.RequireIndex("scans", 4, 2)
	cluster.GetNodes()[0].Kill()
	waitForReport(t, cluster, cluster.GetNodes()[1], `a rebuild on another node starts in (1h|59m|58m)`)
}

func TestAdviceForALostShardCanBePasted(t *testing.T) {
	t.Parallel()
	const indexName = "scans;$x"
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 2, ControllerCount: 1})
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/"+indexName, `{"settings":{"number_of_shards":2,"number_of_replicas":0}}`)
	cluster.RequireGreen()
	survivor := cluster.GetNodes()[1]
	cluster.GetNodes()[0].Kill()
	match := waitForReport(t, cluster, survivor, "have no primary, and serve neither reads nor writes: scans;\\$x/[01]\\.\n +Start node0\\..*`syncset (accept-data-loss .*)`")
	arguments, err := shellquote.Split(match[1])
	cluster.RequireNoError(err)
	if !slices.Contains(arguments, indexName) {
		t.Fatalf("the command has the arguments %q, expected the index's name", arguments)
	}
	_, err = testcluster.RunCommand(t, append(arguments, "--url", survivor.URL)...)
	cluster.RequireNoError(err)
	waitForReport(t, cluster, survivor, `Shards: +2, 0 unavailable`)
}

func TestOneAdvisedCommandCoversAllLostShards(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 2, ControllerCount: 1})
	cluster.RequireIndex("scans", 6, 0)
	survivor := cluster.GetNodes()[1]
	cluster.GetNodes()[0].Kill()
	match := waitForReport(t, cluster, survivor, "`syncset (accept-data-loss --index scans --shard \\d,[\\d,]+ .*)`")
	_, err := testcluster.RunCommand(t, append(strings.Fields(match[1]), "--url", survivor.URL)...)
	cluster.RequireNoError(err)
	waitForReport(t, cluster, survivor, `Shards: +6, 0 unavailable`)
	waitForResponse(t, cluster.RequireClient(survivor), http.MethodGet, "/_syncset/status", "", `"kind":"data_loss"`)
}
