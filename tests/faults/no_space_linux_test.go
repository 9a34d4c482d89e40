package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/internal/tools/diskfault"
	"syncset/tests/testcluster"
)

func (f *fixture) restartAndRead(node *devcluster.Process, id int) {
	f.t.Helper()
	node.Kill()
	f.RequireNoError(node.Start())
	testcluster.WaitUntil(f.t, func(ctx context.Context) error {
		return f.RequireClient().SendJSON(ctx, http.MethodGet, fmt.Sprint("/scans/_doc/", id), nil, nil)
	})
}

func TestNodeRestartsRepeatedlyWithoutAFreeInode(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	f, node := startNodeWithSmallDisk(t)
	testcluster.WaitUntil(t, func(context.Context) error {
		_, err := os.Stat(filepath.Join(node.DataDirectory, "inode-reserve", "63"))
		return err
	})
	f.RequireNoError(syscall.Mount("tmpfs", node.DataDirectory, "tmpfs", syscall.MS_REMOUNT, "nr_inodes=1000"))
	fillerDirectory := filepath.Join(node.DataDirectory, "filler")
	err := os.Mkdir(fillerDirectory, 0o700)
	for number := 0; err == nil; number++ {
		err = os.WriteFile(filepath.Join(fillerDirectory, fmt.Sprint(number)), nil, 0o600)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("error=%v, expected ENOSPC", err)
	}
	f.waitUntilDiskIsFull(node)
	for range 5 {
		f.restartAndRead(node, 0)
	}
	f.RequireNoError(os.RemoveAll(fillerDirectory))
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		return f.RequireClient().SendJSON(ctx, http.MethodPut, "/scans/_doc/new", map[string]int{}, nil)
	})
}

// As at a quota, statfs reports free space throughout.
func TestNodeSurvivesTheRefusalOfEachFileOperation(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	for name, errno := range map[string]syscall.Errno{"ENOSPC": syscall.ENOSPC, "EDQUOT": syscall.EDQUOT} {
		t.Run(name, func(t *testing.T) {
			f := startClusterWithDisks(t, devcluster.Options{
				NodeCount: 1, ControllerCount: 1, NodeFlags: []string{"--log-segment-size=64KiB", "--log-retention-size=1"},
			})
			f.RequireIndex("scans", 1, 0)
			for _, action := range []diskfault.Action{diskfault.ActionWrite, diskfault.ActionOpen, diskfault.ActionRemove} {
				f.checkRefusal(f.GetNodes()[0], action, errno)
			}
		})
	}
}

func (f *storageFixture) checkRefusal(node *devcluster.Process, action diskfault.Action, errno syscall.Errno) {
	var paths []string
	writeDocument := func(ctx context.Context) error {
		path := fmt.Sprintf("/scans/_doc/%d-%d", action, len(paths))
		err := f.RequireClient().SendJSON(ctx, http.MethodPut, path+"?timeout=200ms", map[string][]byte{"text": make([]byte, 16<<10)}, nil)
		if err == nil {
			paths = append(paths, path)
		}
		return err
	}
	requireDocuments := func() {
		for _, path := range paths {
			f.RequireStatus(http.StatusOK, http.MethodGet, path+"?timeout=30s", "")
		}
	}
	testcluster.WaitUntil(f.t, writeDocument)
	injection := f.disks.Inject(node, diskfault.Fault{
		Effect: diskfault.Refusal, Errno: errno, IsAffected: func(operation diskfault.Operation) bool { return operation.Action == action },
	})
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	for writeDocument(ctx) == nil { //nolint:revive // It writes until the node needs the refused operation.
	}
	f.waitUntilDiskIsFull(node)
	f.waitForResponse(node, http.MethodPut, "/scans/_doc/refused?timeout=200ms", "{}", `"status":429`)
	requireDocuments()

	node.Kill()
	refusalCount := injection.CountAffectedOperations()
	f.RequireNoError(node.Start())
	testcluster.WaitUntil(f.t, func(context.Context) error {
		if count := injection.CountAffectedOperations() - refusalCount; count < 2 {
			return fmt.Errorf("action=%d: %d operations of the start were refused, expected at least 2", action, count)
		}
		return nil
	})
	injection.End()
	testcluster.WaitUntil(f.t, writeDocument)
	requireDocuments()
}
