package operations

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"syncset/internal/engine/storage"
	"syncset/internal/service"
	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// rebuildFixture has a shard on two nodes, whose transfer to target takes a few seconds.
type rebuildFixture struct {
	*testcluster.Cluster
	t               *testing.T
	primary, target *devcluster.Process
	copySize        uint64
	// lostSize was sent, but the target was killed before it could read it.
	lostSize uint64
}

// startFilledShard returns a shard with copies of 12 MB, whose closed partitions are merged.
func startFilledShard(t *testing.T, replicaCount int) *rebuildFixture {
	t.Parallel()
	f := &rebuildFixture{t: t, Cluster: testcluster.Start(t, devcluster.Options{ControllerCount: 1, NodeFlags: []string{
		"--min-partition-size=1MiB", "--recovery-rate=4MiB", "--log-segment-size=128KiB", "--log-retention-size=256KiB",
	}})}
	f.RequireIndex("scans", 1, replicaCount)
	f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/deleted?timeout=60s", fmt.Sprintf(`{"signature": %q}`, erasedText))
	f.writeBatches(0, 40)
	f.RequireGreen()
	f.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", "") // It flushes, and discards the log.
	primary, replicas := f.RequireAllCopies("scans", 0)
	for _, node := range append(replicas, primary) {
		f.waitForSealedPartitions(node)
	}
	f.primary, f.copySize = primary, f.getReport(primary).Copies[0].SizeBytes
	return f
}

func (f *rebuildFixture) writeBatches(firstBatch, endBatch int) {
	random, padding := rand.NewChaCha8([32]byte{byte(firstBatch)}), make([]byte, 3000)
	for batch := firstBatch; batch < endBatch; batch++ {
		var body strings.Builder
		for i := range 100 {
			_, _ = random.Read(padding)
			fmt.Fprintf(&body, "{\"create\":{\"_id\":\"%d-%d\"}}\n{\"padding\":%q}\n", batch, i, base64.StdEncoding.EncodeToString(padding))
		}
		f.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk?timeout=60s", body.String())
	}
}

// startRebuild returns once 70% of the copy have been sent to a third node.
func startRebuild(t *testing.T) *rebuildFixture {
	f := startFilledShard(t, 1)
	primary, replicas := f.RequireAllCopies("scans", 0)
	isTarget := func(node *devcluster.Process) bool { return node != primary && node != replicas[0] }
	f.target = f.GetNodes()[slices.IndexFunc(f.GetNodes(), isTarget)]
	f.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"index.number_of_replicas":2}`)
	testcluster.WaitUntil(t, func(context.Context) error {
		if sentSize := f.getReport(primary).SnapshotBytes; sentSize < f.copySize*7/10 {
			return fmt.Errorf("%d of %d bytes are sent", sentSize, f.copySize)
		}
		return nil
	})
	return f
}

// waitForSealedPartitions waits until node has merged each closed partition into the files that all copies share.
func (f *rebuildFixture) waitForSealedPartitions(node *devcluster.Process) {
	path := filepath.Join(node.DataDirectory, "engine", fmt.Sprintf("copy%d.manifest", f.getReport(node).Copies[0].Copy))
	testcluster.WaitUntil(f.t, func(context.Context) error {
		encoded, _ := os.ReadFile(path)
		manifest, err := storage.ReadManifest(bytes.NewReader(encoded))
		if err == nil && slices.ContainsFunc(manifest.Runs, func(run storage.Run) bool {
			return !run.IsFullyCompacted && run.LastSeqNo <= manifest.Summary.GetLastCloseSeqNo()
		}) {
			return fmt.Errorf("%s has a closed partition that is not sealed", path)
		}
		return err
	})
}

func (f *rebuildFixture) getReport(node *devcluster.Process) (report service.NodeReport) {
	testcluster.WaitUntil(f.t, func(ctx context.Context) error {
		reports, err := f.RequireClient(node).GetProcessReports(ctx, true)
		report = reports.Nodes[node.Name]
		return err
	})
	return report
}

func (f *rebuildFixture) listStagedFiles() []string {
	paths, _ := filepath.Glob(filepath.Join(f.target.DataDirectory, "engine", "*staged*"))
	return paths
}

func (f *rebuildFixture) waitUntilNothingIsStaged() {
	testcluster.WaitUntil(f.t, func(context.Context) error {
		if paths := f.listStagedFiles(); len(paths) > 0 {
			return fmt.Errorf("%q remain", paths)
		}
		return nil
	})
}

func (f *rebuildFixture) sumSentSizes() (sentSize uint64) {
	for _, node := range f.GetNodes() {
		sentSize += f.getReport(node).SnapshotBytes
	}
	return sentSize
}

// requireResumption counts earlierSize for a sender that has been restarted.
func (f *rebuildFixture) requireResumption(earlierSize uint64) {
	f.RequireGreen()
	f.RequireEqualCopies()
	if sentSize := earlierSize + f.sumSentSizes() - f.lostSize; sentSize > f.copySize*11/10 {
		f.t.Errorf("%d bytes were sent for a copy of %d, expected at most 10%% more", sentSize, f.copySize)
	}
	f.waitUntilNothingIsStaged()
}

func TestRebuildResumesAfterTheTargetIsKilled(t *testing.T) {
	f := startRebuild(t)
	f.target.Kill()
	// The bytes in the socket's buffers are lost. They are many if the target has just waited for CPU time.
	sentSize, stagedSize := f.getReport(f.primary).SnapshotBytes, uint64(0)
	for _, path := range f.listStagedFiles() {
		info, err := os.Stat(path)
		f.RequireNoError(err)
		stagedSize += uint64(info.Size())
	}
	t.Logf("sentSize=%d stagedSize=%d copySize=%d", sentSize, stagedSize, f.copySize)
	f.lostSize = min(sentSize-min(sentSize, stagedSize), f.copySize/3)
	f.RequireNoError(f.target.Start())
	f.requireResumption(0)
}

func TestRebuildResumesFromANewPrimary(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := startRebuild(t)
	earlierSize := f.getReport(f.primary).SnapshotBytes
	f.primary.Kill()
	f.RequireCopies("scans", 0)
	f.RequireNoError(f.primary.Start())
	f.requireResumption(earlierSize)
}

func TestStagedTablesOfAnAbandonedRebuildAreDeleted(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := startRebuild(t)
	f.target.Kill()
	f.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"index.number_of_replicas":1}`)
	f.RequireNoError(f.target.Start())
	f.waitUntilNothingIsStaged()
}

func TestForceMergeErasesStagedTables(t *testing.T) {
	f := startRebuild(t)
	f.target.Kill()
	if paths := listFilesWith([]*devcluster.Process{f.target}, erasedText); len(paths) == 0 {
		t.Fatal("the target has not received the document")
	}
	erasure := erasureFixture{Cluster: f.Cluster, t: t}
	erasure.deleteDocument()
	f.RequireNoError(f.target.Start())
	erasure.requireErasure()
	f.RequireGreen()
	f.RequireEqualCopies()
}

func TestIndexDeletionErasesStagedTables(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := startRebuild(t)
	f.target.Kill()
	f.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	f.RequireNoError(f.target.Start())
	f.waitUntilNothingIsStaged()
}
