package faults

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
	"syncset/internal/tools/chaos"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// observationPeriod is how long a test watches for something that must not happen. It is several
// failure timeouts.
const observationPeriod = 3 * time.Second

const scanSource = `{"status":"delivered"}`

// getDocumentPath returns the path of a document in one shard, with a timeout parameter.
func getDocumentPath(shard int, id string, timeout time.Duration) string {
	settings := &protocol.IndexSettings{ShardCount: shardCount, RoutingShardCount: document.GetDefaultRoutingShardCount(shardCount)}
	for number := 0; ; number++ {
		if routing := fmt.Sprint("routing-", number); int(document.GetShardNumber(settings, routing)) == shard {
			return fmt.Sprintf("/%s/_doc/%s?routing=%s&timeout=%dms", workloadIndex, id, routing, timeout.Milliseconds())
		}
	}
}

func TestReplyWaitsForRemovalAndStaleCopyIsNotPromoted(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{})
	f.requireConvergence()
	primary, replicas := f.RequireAllCopies(workloadIndex, 0)
	stale, current := replicas[0], replicas[1]
	path := getDocumentPath(0, "scan", 50*time.Second)

	for _, controller := range f.GetControllers() {
		f.RequireNoError(controller.Pause())
	}
	healStale := f.network.BlockBothWays(processes{stale}, f.GetProcesses())
	primaryClient, replies := f.RequireClient(primary), make(chan error, 1)
	go func() {
		response, err := primaryClient.Send(t.Context(), http.MethodPut, path, []byte(scanSource))
		if err == nil {
			err = response.CheckStatus()
		}
		replies <- err
	}()
	select {
	case err := <-replies:
		t.Fatalf("the write returned (error: %v) before the removal of %s could commit", err, stale.Name)
	case <-time.After(observationPeriod):
	}
	for _, controller := range f.GetControllers() {
		f.RequireNoError(controller.Resume())
	}
	f.RequireNoError(<-replies)

	devcluster.KillAll(primary, current)
	healStale()
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		return f.RequireClient(stale).WaitForHealth(ctx, func(health client.Health) bool {
			return health.HasLeader && health.Status == "red" && health.NodeCount == 1
		})
	})
	for deadline := time.Now().Add(observationPeriod); time.Now().Before(deadline); {
		shortPath := getDocumentPath(0, "scan", 200*time.Millisecond)
		f.requireNodeStatus(stale, http.MethodGet, shortPath, "", http.StatusServiceUnavailable)
		f.requireNodeStatus(stale, http.MethodPut, shortPath, `{}`, http.StatusServiceUnavailable)
		if promoted, _, err := f.FindCopies(t.Context(), workloadIndex, 0); err == nil {
			t.Fatalf("%s is primary, although only the stale copy is up", promoted.Name)
		}
	}

	f.RequireNoError(devcluster.StartAll(primary, current))
	f.requireConvergence()
	for _, node := range f.GetNodes() {
		if body := f.requireNodeStatus(node, http.MethodGet, path, "", http.StatusOK).Body; !bytes.Contains(body, []byte(scanSource)) {
			t.Fatalf("%s returned %s, expected the source %s", node.Name, body, scanSource)
		}
	}
}

func TestDeposedPrimaryServesNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{})
	path := getDocumentPath(0, "scan", 50*time.Second)
	f.RequireStatus(http.StatusCreated, http.MethodPut, path, `{"status":"in transit"}`)
	deposed, replicas := f.RequireAllCopies(workloadIndex, 0)
	heal := f.network.BlockBothWays(processes{deposed}, f.GetProcesses())
	f.requireNodeStatus(replicas[0], http.MethodPut, path, scanSource, http.StatusOK)

	shortPath := getDocumentPath(0, "scan", 500*time.Millisecond)
	f.requireNodeStatus(deposed, http.MethodGet, shortPath, "", http.StatusServiceUnavailable)
	f.requireNodeStatus(deposed, http.MethodPut, shortPath, `{"status":"lost"}`, http.StatusServiceUnavailable, http.StatusInternalServerError)
	heal()
	f.requireConvergence()
	if body := f.requireNodeStatus(deposed, http.MethodGet, path, "", http.StatusOK).Body; !bytes.Contains(body, []byte(scanSource)) {
		t.Fatalf("%s returned %s, expected the source %s", deposed.Name, body, scanSource)
	}
}

func TestWithoutControllerMajority(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{NodeCount: 6})
	f.startWorkload()
	f.requireConvergence()
	majority := f.GetControllers()[:2]
	devcluster.KillAll(majority...)
	time.Sleep(observationPeriod)
	f.waitForWrites(200)

	primary, replicas := f.RequireCopies(workloadIndex, 0)
	failed := replicas[0]
	var healthyShards []int
	for shard := range shardCount {
		if otherPrimary, otherReplicas := f.RequireCopies(workloadIndex, shard); otherPrimary != failed && !slices.Contains(otherReplicas, failed) {
			healthyShards = append(healthyShards, shard)
		}
	}
	if len(healthyShards) == 0 {
		t.Fatalf("every shard has a copy on %s", failed.Name)
	}
	failed.Kill()
	f.requireNodeStatus(primary, http.MethodPut, getDocumentPath(0, "scan", observationPeriod), scanSource,
		http.StatusServiceUnavailable, http.StatusTooManyRequests, http.StatusInternalServerError)
	for _, shard := range healthyShards {
		path := getDocumentPath(shard, "scan", 50*time.Second)
		f.requireNodeStatus(primary, http.MethodPut, path, scanSource, http.StatusCreated)
		f.requireNodeStatus(replicas[1], http.MethodGet, path, "", http.StatusOK)
	}

	f.RequireNoError(devcluster.StartAll(slices.Concat(majority, processes{failed})...))
	f.requirePromises()
}

// The node is cut off from the controllers only, so it learns of its failover from the other nodes.
func TestCutOffNodeServesEveryShard(t *testing.T) {
	t.Parallel()
	for _, stopsControllers := range []bool{false, true} {
		t.Run(fmt.Sprint("stopsControllers=", stopsControllers), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, devcluster.Options{})
			f.RequireIndex("single", 1, 0)
			members, others := f.splitNodes("single")
			cutOff := members[0]
			failedOverShard := -1
			for shard := range shardCount {
				if primary, _ := f.RequireCopies(workloadIndex, shard); primary == cutOff {
					failedOverShard = shard
				}
			}
			if failedOverShard < 0 {
				t.Fatalf("%s has no primary of %s", cutOff.Name, workloadIndex)
			}
			defer f.network.BlockBothWays(members, f.GetControllers())()
			f.requireNodeStatus(others[0], http.MethodGet, "/_cluster/health/"+workloadIndex+"?wait_for_nodes=2&wait_for_status=yellow", "", http.StatusOK)
			if stopsControllers {
				devcluster.KillAll(f.GetControllers()...)
			}

			f.requireNodeStatus(cutOff, http.MethodPut, "/single/_doc/first?timeout=3s", scanSource, http.StatusCreated)
			// The first of these writes fetches a state in which the node is down.
			for offset := range shardCount {
				path := getDocumentPath((failedOverShard+offset)%shardCount, "scan", 20*time.Second)
				f.requireNodeStatus(cutOff, http.MethodPut, path, scanSource, http.StatusCreated)
				f.requireNodeStatus(cutOff, http.MethodGet, path, "", http.StatusOK)
			}
			f.requireNodeStatus(cutOff, http.MethodPut, "/single/_doc/second?timeout=3s", scanSource, http.StatusCreated)
		})
	}
}

// writeLargeDocuments writes about size bytes to each shard.
func (f *fixture) writeLargeDocuments(size int) {
	f.t.Helper()
	const documentSize = 32 << 10
	source := fmt.Sprintf(`{"padding":%q}`, strings.Repeat("x", documentSize))
	for number := range shardCount * size / documentSize {
		f.RequireStatus(http.StatusCreated, http.MethodPut, getDocumentPath(number%shardCount, fmt.Sprint("large-", number), 50*time.Second), source)
	}
}

func TestRebuildUnderLoad(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	const retentionSize = 256 << 10
	for name, removeNode := range map[string]func(*devcluster.Process) error{
		"wiped disk":                     (*devcluster.Process).Wipe,
		"away for longer than retention": func(node *devcluster.Process) error { node.Kill(); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, devcluster.Options{NodeFlags: []string{"--log-segment-size=64KiB", fmt.Sprint("--log-retention-size=", retentionSize)}})
			f.startWorkload()
			node, _ := f.RequireCopies(workloadIndex, 0)
			f.RequireNoError(removeNode(node))
			f.writeLargeDocuments(4 * retentionSize)
			f.waitForWrites(500)
			f.RequireNoError(node.Start())
			f.requirePromises()
			if snapshotCount := f.countSnapshots(); snapshotCount < shardCount {
				t.Fatalf("%d snapshots were sent, expected at least %d", snapshotCount, shardCount)
			}
		})
	}
}

func TestShortChaosRun(t *testing.T) {
	t.Parallel()
	result, err := chaos.Run(t.Context(), chaos.Options{
		Cluster:  testcluster.Prepare(t, devcluster.Options{NodeCount: 4}),
		Duration: 15 * time.Second, Seed: 1, ShardCount: shardCount, Rate: requestRate, Faults: chaos.GetFaultNames(), Progress: t.Output(),
	})
	if err != nil || result.FaultCount == 0 {
		t.Fatalf("result %+v: %v", result, err)
	}
}
