package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// startNodeWithSmallDisk returns a cluster of one node, whose index "scans" has 12 MiB of tables and no log.
func startNodeWithSmallDisk(t *testing.T) (*fixture, *devcluster.Process) {
	directory := t.TempDir()
	mountSmallDisk(t, filepath.Join(directory, "node0"))
	f := &fixture{t: t, Cluster: testcluster.Start(t, devcluster.Options{
		DataDirectory: directory, NodeCount: 1, ControllerCount: 1, NodeFlags: []string{"--log-segment-size=1MiB"},
	})}
	f.RequireIndex("scans", 1, 0)
	f.writeHalfMiBDocuments(0, 24)
	f.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", "")
	node := f.GetNodes()[0]
	testcluster.WaitUntil(t, func(context.Context) error {
		if _, err := os.Stat(filepath.Join(node.DataDirectory, "flush-reserve")); err == nil {
			return errors.New("the node has not freed the space of its flushed buffers")
		}
		return nil
	})
	return f, node
}

// writeHalfMiBDocuments stores documents of 512 KiB in "scans", with the ids from firstID on.
func (f *fixture) writeHalfMiBDocuments(firstID, documentCount int) {
	for number := firstID; number < firstID+documentCount; number++ {
		content := make([]byte, 256<<10)
		_, _ = rand.Read(content)
		f.RequireStatus(http.StatusCreated, http.MethodPut, fmt.Sprintf("/scans/_doc/%d?timeout=60s", number), fmt.Sprintf(`{"text": "%x"}`, content))
	}
}

func (f *fixture) waitUntilTablesAreDeleted(node *devcluster.Process) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func(context.Context) error {
		if paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "engine", "*.sst")); err != nil || len(paths) > 0 {
			return errors.Join(err, fmt.Errorf("the tables %v remain", paths))
		}
		return nil
	})
}

func TestIndexIsDeletedAfterTheStateHasGrownOnAFullDisk(t *testing.T) {
	t.Parallel()
	f, node := startNodeWithSmallDisk(t)
	f.fillDisk(node)
	var fields []string
	for number := range 4000 { // The state outgrows its files.
		fields = append(fields, fmt.Sprintf(`"field_%d": {"type": "keyword"}`, number))
	}
	f.RequireStatus(http.StatusOK, http.MethodPut, "/_index_template/large",
		`{"index_patterns": ["large-*"], "template": {"mappings": {"properties": {`+strings.Join(fields, ",")+`}}}}`)
	f.RequireStatus(http.StatusOK, http.MethodDelete, "/scans?timeout=60s", "")
	f.waitUntilTablesAreDeleted(node)
}

func TestRepeatedStartsOnAFullDiskKeepTheReserve(t *testing.T) {
	t.Parallel()
	f, node := startNodeWithSmallDisk(t)
	for startNumber := range 3 {
		if err := os.WriteFile(filepath.Join(node.DataDirectory, fmt.Sprint("filler", startNumber)), make([]byte, 64<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("error=%v, expected ENOSPC", err)
		}
		node.Kill()
		f.RequireNoError(node.Start())
		testcluster.WaitUntil(t, func(ctx context.Context) error {
			if err := f.RequireClient().SendJSON(ctx, http.MethodGet, "/scans/_doc/0", nil, nil); err != nil {
				return err
			}
			var status syscall.Stat_t
			if err := syscall.Stat(filepath.Join(node.DataDirectory, "startup-reserve"), &status); err != nil || status.Blocks*512 < 5<<19 {
				return errors.Join(err, fmt.Errorf("startNumber=%d: the reserve has %d KiB, expected at least 2560", startNumber, status.Blocks/2))
			}
			return nil
		})
	}
	f.RequireStatus(http.StatusOK, http.MethodDelete, "/scans?timeout=60s", "")
	f.waitUntilTablesAreDeleted(node)
}

func TestExpiryFreesADiskWithoutAFreeBlock(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	f, node := startNodeWithSmallDisk(t)
	f.fillDisk(node)
	f.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"index.retention": "10s"}`)
	f.waitUntilTablesAreDeleted(node)
}

// removeFreeSpace shrinks the node's small disk. Unlike a growing file, that takes all free space at once, so no early flush begins.
func (f *fixture) removeFreeSpace(node *devcluster.Process) {
	var usage syscall.Statfs_t
	f.RequireNoError(syscall.Statfs(node.DataDirectory, &usage))
	usedSize := (usage.Blocks - usage.Bfree) * uint64(usage.Bsize)
	f.RequireNoError(syscall.Mount("tmpfs", node.DataDirectory, "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("size=", usedSize)))
}

func TestStartsWithBuffersThatDoNotFitKeepTheReserve(t *testing.T) {
	t.Parallel()
	f, node := startNodeWithSmallDisk(t)
	f.RequireNoError(syscall.Mount("tmpfs", node.DataDirectory, "tmpfs", syscall.MS_REMOUNT, "size=400m"))
	f.writeHalfMiBDocuments(24, 24)
	for range 3 {
		node.Kill()
		// Another program takes the space of the flush reserve too.
		f.RequireNoError(os.RemoveAll(filepath.Join(node.DataDirectory, "flush-reserve")))
		f.removeFreeSpace(node)
		f.RequireNoError(node.Start())
		testcluster.WaitUntil(t, func(ctx context.Context) error {
			if err := f.RequireClient().SendJSON(ctx, http.MethodGet, "/scans/_doc/47", nil, nil); err != nil {
				return err
			}
			if info, err := os.Stat(filepath.Join(node.DataDirectory, "startup-reserve")); err != nil || info.Size() < 3<<20 {
				return errors.Join(err, errors.New("the startup reserve has less than 3 MiB"))
			}
			return nil
		})
	}
}

func TestExpiryFreesAFullDiskWithSmallOutdatedCopies(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	directory := t.TempDir()
	mountSmallDisk(t, filepath.Join(directory, "node0"))
	f := &fixture{t: t, Cluster: testcluster.Start(t, devcluster.Options{
		DataDirectory: directory, NodeCount: 3, ControllerCount: 1, NodeFlags: []string{"--log-segment-size=1MiB"},
	})}
	f.RequireIndex("scans", 1, 2)
	f.writeHalfMiBDocuments(0, 1)
	f.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", "")
	node := f.GetNodes()[0]
	f.fillDisk(node)
	node.Kill()
	f.writeHalfMiBDocuments(1, 1) // This removes the node's copy from the in-sync set.
	f.RequireNoError(node.Start())
	f.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"index.retention": "10s"}`)
	f.waitUntilTablesAreDeleted(node)
}

func TestExpiryFreesAFullDiskAfterBufferedWrites(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	f, node := startNodeWithSmallDisk(t)
	f.RequireNoError(syscall.Mount("tmpfs", node.DataDirectory, "tmpfs", syscall.MS_REMOUNT, "size=128m"))
	f.writeHalfMiBDocuments(24, 16)
	time.Sleep(observationPeriod) // The node measures its buffers four times a second.
	f.removeFreeSpace(node)
	f.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"index.retention": "10s"}`)
	f.waitUntilTablesAreDeleted(node)
}

// This follows each remedy under "Full disk" in docs/runbook.md. The index "parcels" has the writes that must remain.
func TestFullDiskProceduresKeepLaterWrites(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	for name, freeSpace := range map[string]func(*fixture, *devcluster.Process){
		"grow the volume": func(f *fixture, node *devcluster.Process) {
			f.RequireNoError(syscall.Mount("tmpfs", node.DataDirectory, "tmpfs", syscall.MS_REMOUNT, "size=128m"))
		},
		"shorten the retention": func(f *fixture, _ *devcluster.Process) {
			f.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"index.retention": "10s"}`)
		},
		"delete an index": func(f *fixture, _ *devcluster.Process) {
			f.RequireStatus(http.StatusOK, http.MethodDelete, "/scans?timeout=60s", "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, node := startNodeWithSmallDisk(t)
			f.RequireIndex("parcels", 1, 0)
			f.RequireStatus(http.StatusCreated, http.MethodPut, "/parcels/_doc/earlier", "{}")
			f.fillDisk(node)
			f.RequireStatus(http.StatusTooManyRequests, http.MethodPut, "/parcels/_doc/refused?timeout=1s", "{}")
			freeSpace(f, node)
			testcluster.WaitUntil(t, func(ctx context.Context) error {
				return f.RequireClient().SendJSON(ctx, http.MethodPut, "/parcels/_doc/later", map[string]int{}, nil)
			})
			node.Kill()
			f.RequireNoError(node.Start())
			f.RequireGreen()
			for _, id := range []string{"earlier", "later"} {
				f.RequireStatus(http.StatusOK, http.MethodGet, "/parcels/_doc/"+id, "")
			}
		})
	}
}

func TestDiskWithoutFreeInodesRefusesWrites(t *testing.T) {
	t.Parallel()
	f, node := startNodeWithSmallDisk(t)
	f.RequireNoError(syscall.Mount("tmpfs", node.DataDirectory, "tmpfs", syscall.MS_REMOUNT, "nr_inodes=500"))
	for number := 0; os.WriteFile(filepath.Join(node.DataDirectory, fmt.Sprint("filler", number)), nil, 0o600) == nil; {
		number++
	}
	f.waitUntilDiskIsFull(node)
	f.RequireStatus(http.StatusTooManyRequests, http.MethodPut, "/scans/_doc/refused?timeout=3s", "{}")
}
