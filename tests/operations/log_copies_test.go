package operations

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// logCopyFixture is a shard that has lost two of its three nodes, and whose rebuild would take minutes.
type logCopyFixture struct {
	*testcluster.Cluster
	t             *testing.T
	survivor      *devcluster.Process
	failedNodes   []*devcluster.Process
	documentCount int
}

func startLogCopyFixture(t *testing.T, losesPrimary bool) *logCopyFixture {
	return startLogCopyFixtureWith(t, losesPrimary, func(f *logCopyFixture) { devcluster.KillAll(f.failedNodes...) })
}

func startLogCopyFixtureWith(t *testing.T, losesPrimary bool, killNodes func(*logCopyFixture)) *logCopyFixture {
	f := &logCopyFixture{t: t, Cluster: testcluster.Start(t, devcluster.Options{
		NodeCount: 5, RackCount: 5, ControllerCount: 1, NodeFlags: []string{"--recovery-rate=64KiB", "--log-segment-size=64KiB", "--log-retention-size=128KiB"},
	})}
	f.RequireIndex("scans", 1, 2)
	f.writeDocuments(200, 64<<10)
	f.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", "") // It erases the log, so a rebuild needs a snapshot.
	primary, replicas := f.RequireAllCopies("scans", 0)
	f.survivor, f.failedNodes = primary, replicas
	if losesPrimary {
		f.survivor, f.failedNodes = replicas[0], []*devcluster.Process{primary, replicas[1]}
	}
	killNodes(f)
	startTime := time.Now()
	f.writeDocuments(1, 10)
	t.Logf("writes resumed after %v", time.Since(startTime))
	f.writeDocuments(100, 32<<10)
	f.requireLogCopyNode()
	return f
}

func (f *logCopyFixture) writeDocuments(count, size int) {
	f.t.Helper()
	for range count {
		var padding strings.Builder
		for padding.Len() < size {
			padding.WriteString(rand.Text())
		}
		f.RequireStatus(http.StatusCreated, http.MethodPut, fmt.Sprintf("/scans/_create/%d", f.documentCount), fmt.Sprintf(`{"number":%d,"padding":%q}`, f.documentCount, &padding))
		f.documentCount++
	}
}

// requireLogCopyNode fails the test unless the shard has one started copy and one log copy.
func (f *logCopyFixture) requireLogCopyNode() *devcluster.Process {
	f.t.Helper()
	var name string
	testcluster.WaitUntil(f.t, func(context.Context) error {
		rows := f.RequireStatus(http.StatusOK, http.MethodGet, "/_cat/shards?format=json&h=node,state,log_copy", "")
		logCopies := gjson.GetBytes(rows, `#(log_copy=="true")#.node`).Array()
		if len(logCopies) != 1 || len(gjson.GetBytes(rows, `#(state=="STARTED")#`).Array()) != 1 {
			return fmt.Errorf("_cat/shards lists %s, expected one started copy and one log copy", rows)
		}
		name = logCopies[0].Str
		return nil
	})
	node, err := f.FindProcess(name)
	f.RequireNoError(err)
	return node
}

func (f *logCopyFixture) requireAllDocuments() {
	f.t.Helper()
	f.RequireNoError(f.WaitUntilReady(f.t.Context())) // A node refuses requests until it has registered.
	for number := range f.documentCount {
		if body := f.RequireStatus(http.StatusOK, http.MethodGet, fmt.Sprintf("/scans/_source/%d", number), ""); gjson.GetBytes(body, "number").Int() != int64(number) {
			f.t.Fatalf("document %d has number=%s", number, gjson.GetBytes(body, "number"))
		}
	}
}

// replaceSurvivor loses the survivor's disk, and starts the other two nodes.
func (f *logCopyFixture) replaceSurvivor() {
	f.survivor.Kill()
	f.RequireNoError(f.survivor.Wipe())
	// Otherwise the first copy to fetch can trim what the other needs. See journal/bugs/fetched-log-is-trimmed-before-promotion.md.
	for _, node := range f.failedNodes {
		node.Command = append(node.Command, "--log-retention-size=1GiB")
	}
	f.RequireNoError(devcluster.StartAll(f.failedNodes...))
	testcluster.WaitUntil(f.t, func(ctx context.Context) error {
		primary, replicas, err := f.FindCopies(ctx, "scans", 0)
		if err == nil && (!slices.Contains(f.failedNodes, primary) || len(replicas) == 0) {
			return fmt.Errorf("the primary is on %s with %d replicas, expected both nodes that have returned", primary.Name, len(replicas))
		}
		return err
	})
	f.requireAllDocuments()
	f.writeDocuments(1, 10)
	f.RequireEqualCopies()
}

func TestWritesOnALogCopySurviveTheLossOfTheLastCompleteMember(t *testing.T) {
	t.Parallel()
	for _, losesPrimary := range []bool{false, true} {
		t.Run(fmt.Sprintf("losesPrimary=%t", losesPrimary), func(t *testing.T) {
			t.Parallel()
			startLogCopyFixture(t, losesPrimary).replaceSurvivor()
		})
	}
}

func TestLogCopyIsReportedRestartedAndReplaced(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	f := startLogCopyFixture(t, false)
	for path, expected := range map[string]string{
		"GET /metrics":            "syncset_cluster_shards_with_log_copies 1",
		"GET /_cluster/health":    `"status":"yellow"`,
		"GET /_syncset/status":    "accept writes with a log copy",
		"POST /scans/_forcemerge": "depends on a log copy",
	} {
		method, path, _ := strings.Cut(path, " ")
		if body := f.RequireStatus(http.StatusOK, method, path, ""); !strings.Contains(string(body), expected) {
			t.Errorf("%s %s returned %s, expected %q in it", method, path, body, expected)
		}
	}
	f.RequireEqualCopies()

	first := f.requireLogCopyNode()
	first.Kill()
	f.writeDocuments(10, 10)
	second := f.requireLogCopyNode()
	if second == first || slices.Contains(f.failedNodes, second) {
		t.Fatalf("the log copy is on %s, expected the fifth node", second.Name)
	}
	// No node is left for another log copy, so this one must return with its entries.
	second.Kill()
	f.RequireNoError(second.Start())
	f.RequireNoError(f.WaitUntilReady(t.Context()))
	f.writeDocuments(10, 10)
	testcluster.WaitUntil(t, func(context.Context) error {
		if body := f.RequireStatus(http.StatusOK, http.MethodGet, "/_syncset/status", ""); gjson.GetBytes(body, "shards.with_log_copies").Int() != 1 {
			return fmt.Errorf("the log copy is not verified again: %s", body)
		}
		return nil
	})
	f.replaceSurvivor()
}

// waitForStatusText waits until the status contains expected.
func (f *logCopyFixture) waitForStatusText(expected string) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func(context.Context) error {
		if body := f.RequireStatus(http.StatusOK, http.MethodGet, "/_syncset/status", ""); !strings.Contains(string(body), expected) {
			return fmt.Errorf("the status is %s, expected %q in it", body, expected)
		}
		return nil
	})
}

func TestCopyRemovedBeforeTheLogStartContinuesFromALogCopy(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	f := startLogCopyFixtureWith(t, false, func(f *logCopyFixture) {
		f.failedNodes[0].Kill()
		testcluster.WaitUntil(t, func(context.Context) error {
			rows := f.RequireStatus(http.StatusOK, http.MethodGet, "/_cat/shards?format=json&h=in_sync", "")
			if memberCount := len(gjson.GetBytes(rows, `#(in_sync=="true")#`).Array()); memberCount != 2 {
				return fmt.Errorf("memberCount=%d, expected 2", memberCount)
			}
			return nil
		})
		f.failedNodes[1].Kill()
	})
	f.survivor.Kill()
	f.RequireNoError(f.failedNodes[0].Start())
	f.requireAllDocuments()
	f.writeDocuments(1, 10)
}

func TestAcceptDataLossContinuesFromARestartedLogCopy(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	f := startLogCopyFixture(t, false)
	logCopyNode, baseNode := f.requireLogCopyNode(), f.failedNodes[1]
	f.survivor.Kill()
	logCopyNode.Kill()
	f.RequireNoError(devcluster.StartAll(logCopyNode, baseNode))
	f.RequireNoError(f.WaitUntilReady(t.Context()))
	f.waitForStatusText("--shard 0 --node " + baseNode.Name)
	f.waitForStatusText(logCopyNode.Name + " restarted")
	f.RequireStatus(http.StatusOK, http.MethodPost, "/_syncset/shards/scans/0/promote?accept_data_loss=true&node="+baseNode.Name, "")
	f.requireAllDocuments()
	f.writeDocuments(1, 10)
}

func TestLogCopyIsReplacedAfterARestartOfThePrimary(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	f := startLogCopyFixture(t, false)
	logCopyNode := f.requireLogCopyNode()
	f.RequireNoError(f.survivor.Stop())
	f.RequireNoError(f.survivor.Start())
	f.RequireNoError(f.WaitUntilReady(t.Context()))
	f.writeDocuments(1, 10)
	logCopyNode.Kill()
	f.writeDocuments(1, 10)
	f.requireLogCopyNode()
	f.replaceSurvivor()
}

func TestSalvageAndRecoverClusterReadALogCopy(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	f := startLogCopyFixture(t, false)
	devcluster.KillAll(f.GetProcesses()...)
	f.RequireNoError(f.survivor.Wipe())
	remaining := slices.DeleteFunc(f.GetNodes(), func(node *devcluster.Process) bool { return node == f.survivor })

	outputPath := filepath.Join(t.TempDir(), "salvaged.ndjson")
	arguments := []string{"salvage", "--shard-id", "1", "--output", outputPath}
	for _, node := range remaining {
		arguments = append(arguments, "--data-dir", node.DataDirectory)
	}
	_, err := testcluster.RunCommand(t, arguments...)
	f.RequireNoError(err)
	salvaged, err := os.ReadFile(outputPath)
	f.RequireNoError(err)
	if lineCount := strings.Count(string(salvaged), "\n"); lineCount != f.documentCount {
		t.Errorf("salvage has exported %d documents, expected %d", lineCount, f.documentCount)
	}

	eraseControllers(f.Cluster)
	f.RequireNoError(devcluster.StartAll(remaining...))
	testcluster.WaitUntil(t, func(context.Context) error {
		_, err := testcluster.RunCommand(t, "recover-cluster", "--controllers", joinAddresses(f.GetControllers()), "--timeout", "5s", "--accept-data-loss")
		return err
	})
	f.requireAllDocuments()
	f.writeDocuments(1, 10)
}
