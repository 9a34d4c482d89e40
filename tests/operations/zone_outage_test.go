package operations

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// waitForPlacement waits until isExpected accepts the numbers of copies and of primaries on each of nodes.
// A copy counts in any state, so one that is being rebuilt does too.
func (f *fixture) waitForPlacement(nodes []*devcluster.Process, expectedCopyCount int, isExpected func(copyCount, primaryCount int) bool) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func(context.Context) error {
		var rows []struct{ Node, Prirep, State string }
		f.RequireNoError(json.Unmarshal(f.RequireStatus(http.StatusOK, http.MethodGet, "/_cat/shards?format=json", ""), &rows))
		copyCounts, primaryCounts, startedCount, listedCount := map[string]int{}, map[string]int{}, 0, 0
		for _, row := range rows {
			copyCounts[row.Node]++
			if row.Prirep == "p" {
				primaryCounts[row.Node]++
			}
			if row.State == "STARTED" {
				startedCount++
			}
		}
		isAccepted := true
		for _, node := range nodes {
			listedCount += copyCounts[node.Name]
			isAccepted = isAccepted && isExpected(copyCounts[node.Name], primaryCounts[node.Name])
		}
		if !isAccepted || startedCount != expectedCopyCount || listedCount != expectedCopyCount {
			return fmt.Errorf("copyCounts=%v primaryCounts=%v startedCount=%d, expected %d copies", copyCounts, primaryCounts, startedCount, expectedCopyCount)
		}
		return nil
	})
}

func TestLostZoneIsNotRebuiltUntilItsNodesAreRemoved(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	const rebuildDelay, shardCount = 3 * time.Second, 12
	f := &fixture{t: t, Cluster: testcluster.Start(t, devcluster.Options{
		NodeCount: 6, ControllerCount: 3, ControllerFlags: []string{"--rebuild-delay", rebuildDelay.String()},
	})}
	load := f.StartLoad(200)
	nodes := f.GetActiveNodes()
	lost := slices.DeleteFunc(slices.Clone(nodes), func(node *devcluster.Process) bool { return node.Rack != "rack2" })
	survivors := slices.DeleteFunc(slices.Clone(nodes), func(node *devcluster.Process) bool { return node.Rack == "rack2" })
	acceptAnyCounts := func(int, int) bool { return true }

	devcluster.KillAll(lost...)
	time.Sleep(2 * rebuildDelay)
	f.waitForReport("all nodes of rack rack2 are down", "syncset remove-node")
	for _, node := range survivors {
		f.waitForPlacement(survivors, 2*shardCount, acceptAnyCounts)
		node.Kill()
		time.Sleep(2 * time.Second)
		f.RequireNoError(node.Start())
		f.waitForReport("4 of 6 up", "Reads and writes work")
		load.RequireProgress()
	}
	f.waitForPlacement(survivors, 2*shardCount, acceptAnyCounts)

	f.RequireNoError(devcluster.StartAll(lost...))
	f.waitForPlacement(nodes, 3*shardCount, func(copyCount, primaryCount int) bool {
		return copyCount == 6 && primaryCount >= 1 && primaryCount <= 3
	})

	devcluster.KillAll(lost...)
	f.waitForReport("all nodes of rack rack2 are down")
	for _, node := range lost {
		f.requireSuccess("remove-node", node.Name)
	}
	f.waitForPlacement(survivors, 3*shardCount, acceptAnyCounts)
	load.RequireCorrectResult()
}
