package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/service"
	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/internal/tools/diskfault"
	"syncset/tests/testcluster"
)

const storedDocumentCount = 5000

// storageFixture has three nodes and the index "scans", whose one shard is in table files and no longer in the logs.
type storageFixture struct {
	*fixture
	disks *devcluster.Disks
}

// startClusterWithDisks creates no index.
func startClusterWithDisks(t *testing.T, options devcluster.Options) *storageFixture {
	if err := diskfault.CheckSupport(); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	options.DataDirectory = t.TempDir()
	f := &storageFixture{disks: devcluster.AttachDisks(&options)}
	t.Cleanup(f.disks.Close)
	f.fixture = &fixture{t: t, Cluster: testcluster.Start(t, options)}
	return f
}

func startStorageFixture(t *testing.T, nodeFlags ...string) *storageFixture {
	f := startClusterWithDisks(t, devcluster.Options{
		ControllerCount: 1, NodeFlags: append([]string{"--log-segment-size=64KiB", "--log-retention-size=1"}, nodeFlags...),
	})
	f.RequireIndex("scans", 1, 2)
	var body strings.Builder
	random := rand.New(rand.NewPCG(1, 2))
	for id := range storedDocumentCount {
		fmt.Fprintf(&body, "{\"create\":{\"_id\":\"%d\"}}\n{\"scan\":\"%x%x%x\"}\n", id, random.Uint64(), random.Uint64(), random.Uint64())
	}
	if response := f.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk?timeout=60s", body.String()); gjson.GetBytes(response, "errors").Bool() {
		t.Fatalf("_bulk failed: %.500s", response)
	}
	f.RequireEqualCopies()
	return f
}

// restartNodes flushes and empties all caches. modify runs while the nodes are stopped.
func (f *storageFixture) restartNodes(modify func()) {
	f.RequireNoError(devcluster.StopAll(f.GetNodes()...))
	modify()
	f.RequireNoError(devcluster.StartAll(f.GetNodes()...))
}

// corruptTable flips a bit at the given tenth of the node's largest table, and returns its path.
func (f *storageFixture) corruptTable(node *devcluster.Process, tenth int) (largestPath string) {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "engine", "*.sst"))
	f.RequireNoError(err)
	var largest []byte
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if f.RequireNoError(err); len(data) > len(largest) {
			largest, largestPath = data, path
		}
	}
	largest[len(largest)*tenth/10] ^= 1
	f.RequireNoError(os.WriteFile(largestPath, largest, 0o600))
	return largestPath
}

// waitForResponse repeats a request to node, or to any if that is nil, until its body contains expected.
func (f *storageFixture) waitForResponse(node *devcluster.Process, method, path, body, expected string) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func(ctx context.Context) error {
		response, err := f.RequireClient(cmp.Or(node, f.GetNodes()[0])).Send(ctx, method, path, []byte(body))
		if err == nil && !strings.Contains(string(response.Body), expected) {
			err = fmt.Errorf("%s %s returned %.1000s, expected %q", method, path, response.Body, expected)
		}
		return err
	})
}

func (f *storageFixture) requireDocumentCount(expected int64) {
	f.t.Helper()
	f.RequireGreen()
	if count := gjson.GetBytes(f.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_count?timeout=60s", ""), "count").Int(); count != expected {
		f.t.Fatalf("the index has %d documents, expected %d", count, expected)
	}
	f.RequireEqualCopies()
}

// waitForDamage returns once every node has a damaged copy.
func (f *storageFixture) waitForDamage() {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func(ctx context.Context) error {
		_, _ = f.RequireClient().Send(ctx, http.MethodGet, "/scans/_doc/1?timeout=500ms", nil) // Its error is expected.
		reports, err := f.getNodeReports(ctx)
		for _, node := range f.GetNodes() {
			if !slices.ContainsFunc(reports[node.Name].Copies, func(c service.CopyReport) bool { return c.IsDamaged }) {
				err = errors.Join(err, fmt.Errorf("%s has no damaged copy", node.Name))
			}
		}
		return err
	})
}

func (f *storageFixture) waitForDeletion(paths ...string) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func(context.Context) error {
		if slices.ContainsFunc(paths, func(path string) bool { _, err := os.Stat(path); return err == nil }) {
			return fmt.Errorf("one of %v still exists", paths)
		}
		return nil
	})
}

func (f *storageFixture) runCommand(arguments ...string) (string, error) {
	return testcluster.RunCommand(f.t, append(arguments, "--url", f.GetNodes()[0].URL)...)
}

func isTableRead(operation diskfault.Operation) bool {
	return operation.Action == diskfault.ActionRead && strings.HasSuffix(operation.Path, ".sst")
}

func TestShardReturnsAfterReadErrorsOnAllCopies(t *testing.T) {
	f := startStorageFixture(t, "--scrub-interval=1s")
	f.restartNodes(func() {})
	f.RequireGreen()
	var injections []*diskfault.Injection
	for _, node := range f.GetNodes() {
		injections = append(injections, f.disks.Inject(node, diskfault.Fault{Effect: diskfault.ReadError, IsAffected: isTableRead}))
	}
	f.waitForDamage()
	for _, injection := range injections {
		injection.End()
	}
	f.waitForResponse(nil, http.MethodGet, "/scans/_doc/1?timeout=1s", "", `"found":true`)
	f.requireDocumentCount(storedDocumentCount)
}

func TestScrubRepairsABadBlockThatNoRequestReads(t *testing.T) {
	f := startStorageFixture(t, "--scrub-interval=1s")
	var path string
	f.restartNodes(func() { path = f.corruptTable(f.GetNodes()[1], 5) })
	f.waitForDeletion(path)
	f.requireDocumentCount(storedDocumentCount)
}

func TestDamagedLastCopiesAreKeptAndSalvaged(t *testing.T) {
	f := startStorageFixture(t, "--scrub-interval=1s")
	var paths []string
	outputPath := filepath.Join(t.TempDir(), "salvaged.jsonl")
	salvageArguments := []string{"salvage", "--shard-id", "1", "--output", outputPath}
	f.restartNodes(func() {
		for index, node := range f.GetNodes() {
			paths, salvageArguments = append(paths, f.corruptTable(node, 2+2*index)), append(salvageArguments, "--data-dir", node.DataDirectory)
		}
	})
	f.waitForDamage()
	f.waitForResponse(nil, http.MethodGet, "/_syncset/status", "", "syncset salvage --shard-id 1")

	acceptance := []string{"accept-data-loss", "--index", "scans", "--shard", "0", "--node", f.GetNodes()[0].Name}
	if output, err := f.runCommand(acceptance...); err == nil || !strings.Contains(output+err.Error(), "--allow-empty-primary") {
		t.Fatalf("accept-data-loss printed %q and returned %v, expected a refusal that names the flag", output, err)
	}
	_, err := f.runCommand(append(acceptance, "--allow-empty-primary")...)
	f.RequireNoError(err)
	f.requireDocumentCount(0)
	f.waitForResponse(nil, http.MethodGet, "/_syncset/status", "", "syncset discard-kept-copies --index scans --shard 0")

	f.restartNodes(func() {
		_, err := testcluster.RunCommand(t, salvageArguments...)
		f.RequireNoError(err)
	})
	f.RequireGreen()
	_, err = f.runCommand("import", "--index", "scans", outputPath)
	f.RequireNoError(err)
	f.requireDocumentCount(storedDocumentCount)

	_, err = f.runCommand("discard-kept-copies", "--index", "scans", "--shard", "0")
	f.RequireNoError(err)
	f.waitForDeletion(paths...)
}

func TestWritesResumeWhenTheSourceDiskHangsDuringASnapshot(t *testing.T) {
	f := startStorageFixture(t)
	f.restartNodes(func() {})
	f.RequireGreen()
	primary, replicas := f.RequireAllCopies("scans", 0)
	f.RequireNoError(replicas[1].Wipe())
	injection := f.disks.Inject(primary, diskfault.Fault{Effect: diskfault.Hang, IsTrigger: isTableRead})
	defer injection.End()
	f.RequireNoError(replicas[1].Start())
	testcluster.WaitUntil(t, func(context.Context) error {
		if injection.CountAffectedOperations() == 0 {
			return fmt.Errorf("%s has read no table", primary.Name)
		}
		return nil
	})
	// Only the rebuilt copy can be the second one in sync, once the hung node has none.
	f.waitForResponse(replicas[0], http.MethodPut, "/scans/_doc/0?timeout=1s", "{}", `"updated"`)
	injection.End()
	f.requireDocumentCount(storedDocumentCount)
}

func TestFullDiskIsNamedAndItsLogIsTrimmed(t *testing.T) {
	f := startStorageFixture(t, "--log-retention-size=1GiB")
	primary, replicas := f.RequireAllCopies("scans", 0)
	countSegments := func() int {
		paths, err := filepath.Glob(filepath.Join(primary.DataDirectory, "log", "*.log"))
		f.RequireNoError(err)
		return len(paths)
	}
	if segmentCount := countSegments(); segmentCount <= 3 {
		t.Fatalf("the log has %d segments, expected more than 3", segmentCount)
	}
	// Writes succeed, as they do at the watermark.
	isStatistics := func(operation diskfault.Operation) bool { return operation.Action == diskfault.ActionGetFreeSpace }
	injection := f.disks.Inject(primary, diskfault.Fault{Effect: diskfault.Full, IsAffected: isStatistics})
	f.waitForResponse(replicas[0], http.MethodPut, "/scans/_doc/0?timeout=200ms", "{}", "the disk of node ["+primary.Name+"] is full")
	testcluster.WaitUntil(t, func(context.Context) error {
		if segmentCount := countSegments(); segmentCount > 2 {
			return fmt.Errorf("the log has %d segments, expected only the active one and the spare", segmentCount)
		}
		return nil
	})
	injection.End()
	f.waitForResponse(replicas[0], http.MethodPut, "/scans/_doc/0", "{}", `"updated"`)
	f.requireDocumentCount(storedDocumentCount)
}

// A worker runs a lookup of this many keys, and the writes that wait for it request no fsync.
func TestPrimaryWhoseReadsHangIsReplaced(t *testing.T) {
	f := startStorageFixture(t)
	f.restartNodes(func() {})
	f.RequireGreen()
	primary, replicas := f.RequireAllCopies("scans", 0)
	injection := f.disks.Inject(primary, diskfault.Fault{Effect: diskfault.Hang, IsAffected: isTableRead})
	defer injection.End()
	var body strings.Builder
	for id := range 100 {
		fmt.Fprintf(&body, "{\"index\":{\"_id\":\"%d\"}}\n{}\n", id)
	}
	f.waitForResponse(replicas[0], http.MethodPost, "/scans/_bulk?timeout=1s", body.String(), `"errors":false`)
	injection.End()
	f.requireDocumentCount(storedDocumentCount)
}

// This follows "Damaged copies" in docs/runbook.md, with writes between its steps.
func TestSalvageProcedureKeepsLaterWrites(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := startStorageFixture(t, "--scrub-interval=1s")
	for _, id := range []string{"1", "2", "3"} {
		f.waitForResponse(nil, http.MethodPut, "/scans/_doc/"+id+"?version_type=external_gte&version=100", `{"state":"in transit"}`, `"result"`)
	}
	f.waitForResponse(nil, http.MethodDelete, "/scans/_doc/deleted?version_type=external_gte&version=100", "", `"result"`)
	outputPath := filepath.Join(t.TempDir(), "salvaged.jsonl")
	salvageArguments := []string{"salvage", "--shard-id", "1", "--output", outputPath}
	f.restartNodes(func() {
		for index, node := range f.GetNodes() {
			f.corruptTable(node, 2+2*index)
			salvageArguments = append(salvageArguments, "--data-dir", node.DataDirectory)
		}
	})
	f.waitForDamage()
	f.restartNodes(func() {
		_, err := testcluster.RunCommand(t, salvageArguments...)
		f.RequireNoError(err)
	})
	testcluster.WaitUntil(t, func(context.Context) error {
		_, err := f.runCommand("accept-data-loss", "--index", "scans", "--shard", "0", "--node", f.GetNodes()[0].Name, "--allow-empty-primary")
		return err
	})
	f.requireDocumentCount(0)
	f.waitForResponse(nil, http.MethodPut, "/scans/_doc/1", `{"state":"delivered"}`, `"result"`)
	f.waitForResponse(nil, http.MethodPut, "/scans/_doc/2", `{"state":"delivered"}`, `"result"`)
	f.waitForResponse(nil, http.MethodDelete, "/scans/_doc/2", "", `"result"`)
	if output, err := f.runCommand("import", "--index", "scans", outputPath); !strings.Contains(fmt.Sprint(output, err), " 2 rejected") {
		t.Fatalf("import printed %q and returned %v, expected it to reject the lines of the 2 later writes", output, err)
	}
	_, err := f.runCommand("discard-kept-copies", "--index", "scans", "--shard", "0")
	f.RequireNoError(err)
	f.requireDocumentCount(storedDocumentCount - 1)
	f.waitForResponse(nil, http.MethodGet, "/scans/_doc/1", "", "delivered")
	f.waitForResponse(nil, http.MethodGet, "/scans/_doc/3", "", `"_version":100`)
	f.RequireStatus(http.StatusConflict, http.MethodPut, "/scans/_doc/deleted?version_type=external&version=99", "{}")
}
