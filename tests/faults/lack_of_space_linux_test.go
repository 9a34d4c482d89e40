package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// startWithDiskSizes returns a cluster of three racks, whose index "scans" has 12 shards.
func startWithDiskSizes(t *testing.T, sizesInMiB ...int) *fixture {
	directory := t.TempDir()
	for index, size := range sizesInMiB {
		path := filepath.Join(directory, fmt.Sprint("node", index))
		mountSmallDisk(t, path)
		if err := syscall.Mount("tmpfs", path, "tmpfs", syscall.MS_REMOUNT, fmt.Sprintf("size=%dm", size)); err != nil {
			t.Fatal(err)
		}
	}
	f := &fixture{t: t, Cluster: testcluster.Start(t, devcluster.Options{
		DataDirectory: directory, NodeCount: len(sizesInMiB), ControllerCount: 1, ControllerFlags: []string{"--rebuild-delay=1s"},
		NodeFlags: []string{"--log-segment-size=1MiB", "--log-retention-size=4MiB"},
	})}
	f.RequireIndex("scans", 12, 2)
	return f
}

// writeThroughRefusals stores documents of 50,000 bytes, and fails if one is refused for 20 s.
func (f *fixture) writeThroughRefusals(firstID, endID int) {
	f.t.Helper()
	content := make([]byte, 25_000)
	for id := firstID; id < endID; id++ {
		_, _ = rand.Read(content)
		path, source := fmt.Sprintf("/scans/_doc/%d?timeout=1s", id), map[string]string{"padding": fmt.Sprintf("%x", content)}
		for startTime := time.Now(); ; time.Sleep(100 * time.Millisecond) {
			if err := f.RequireClient(f.GetNodes()[1]).SendJSON(f.t.Context(), http.MethodPut, path, source, nil); err == nil {
				break
			} else if time.Since(startTime) > 20*time.Second {
				f.t.Fatalf("document %d was refused for 20 s: %v", id, err)
			}
		}
	}
}

func (f *fixture) waitUntilStatusReportsLackOfSpace() {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func(ctx context.Context) error {
		response, err := f.RequireClient(f.GetNodes()[1]).Send(ctx, http.MethodGet, "/_syncset/status", nil)
		if err != nil || !strings.Contains(string(response.Body), "no suitable node has the disk space for a copy") {
			return errors.Join(err, errors.New("the status does not say that a copy lacks disk space"))
		}
		return nil
	})
}

// countStartedCopies returns the number of node's in-sync copies.
func (f *fixture) countStartedCopies(node *devcluster.Process) (copyCount int) {
	var rows []struct{ Node, State string }
	f.RequireNoError(f.RequireClient(f.GetNodes()[1]).SendJSON(f.t.Context(), http.MethodGet, "/_cat/shards?format=json", nil, &rows))
	for _, row := range rows {
		if row.Node == node.Name && row.State == "STARTED" {
			copyCount++
		}
	}
	return copyCount
}

// The copies of a lost node would just fit on the other node of its rack.
func TestRebuildThatFillsARackDoesNotStopWrites(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := startWithDiskSizes(t, 210, 210, 210, 210, 210, 210)
	f.writeThroughRefusals(0, 3000)
	f.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", "")
	f.GetNodes()[5].Kill()
	testcluster.WaitUntil(t, func(context.Context) error {
		if copyCount := f.countStartedCopies(f.GetNodes()[2]); copyCount < 10 {
			return fmt.Errorf("node2 has %d copies, expected at least 10", copyCount)
		}
		return nil
	})
	time.Sleep(3 * time.Second) // The remaining rebuilds end.
	f.writeThroughRefusals(3000, 4200)
	f.waitUntilStatusReportsLackOfSpace()
}

func TestGrowingDataTakesOnlySomeCopiesOffTheOnlyDiskOfARack(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := startWithDiskSizes(t, 160, 400, 400)
	small := f.GetNodes()[0]
	f.writeThroughRefusals(0, 3400)
	f.waitUntilStatusReportsLackOfSpace()
	copyCount := f.countStartedCopies(small)
	time.Sleep(5 * time.Second)
	if laterCount := f.countStartedCopies(small); copyCount < 6 || copyCount == 12 || laterCount > copyCount {
		t.Fatalf("the small disk has %d copies and then %d, expected 6 to 11 and no return", copyCount, laterCount)
	}
	f.RequireNoError(syscall.Mount("tmpfs", small.DataDirectory, "tmpfs", syscall.MS_REMOUNT, "size=400m"))
	f.RequireGreen()
	f.RequireEqualCopies()
}

// The available space suffices for one more copy, but not for the headroom that a repair must leave.
func TestUnlistedCopiesAreDeletedIfTheirReplacementsLackHeadroom(t *testing.T) {
	testutil.SkipUnlessLong(t)
	const availableSize = 13 << 20
	f := startWithDiskSizes(t, 400, 400, 400)
	small := f.GetNodes()[0]
	f.writeThroughRefusals(0, 2000)
	f.RequireGreen()
	f.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", "")
	small.Kill()
	setReplicaCount := func(replicaCount int) {
		f.RequireNoError(f.RequireClient(f.GetNodes()[1]).SendJSON(t.Context(), http.MethodPut, "/scans/_settings", map[string]int{"number_of_replicas": replicaCount}, nil))
	}
	f.writeThroughRefusals(2000, 2100)
	// The drain unlists the node's copies. It keeps them, because their shards lack a third copy when it returns.
	setReplicaCount(1)
	_, err := testcluster.RunCommand(t, "drain", small.Name, "--url", f.GetNodes()[1].URL)
	f.RequireNoError(err)
	setReplicaCount(2)
	f.RequireNoError(small.Start())
	time.Sleep(3 * time.Second) // The node's reserve files reach their sizes.
	var usage syscall.Statfs_t
	f.RequireNoError(syscall.Statfs(small.DataDirectory, &usage))
	// Copies must leave 15% of the disk free.
	diskSize := ((usage.Blocks-usage.Bfree)*uint64(usage.Bsize) + availableSize) * 100 / 85
	f.RequireNoError(syscall.Mount("tmpfs", small.DataDirectory, "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("size=", diskSize)))
	time.Sleep(3 * time.Second) // The leader gets a report of the smaller disk.
	_, err = testcluster.RunCommand(t, "undrain", small.Name, "--url", f.GetNodes()[1].URL)
	f.RequireNoError(err)
	testcluster.WaitUntil(t, func(context.Context) error {
		if copyCount := f.countStartedCopies(small); copyCount < 6 {
			return fmt.Errorf("copyCount=%d on the small disk, expected at least 6", copyCount)
		}
		return nil
	})
}
