package faults

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// waitForLogText waits until the end of the process's log has text at least count times, and returns that end.
func waitForLogText(t *testing.T, process *devcluster.Process, text string, count int) (log string) {
	t.Helper()
	testcluster.WaitUntil(t, func(context.Context) error {
		if log = process.ReadLogTail(); strings.Count(log, text) < count {
			return fmt.Errorf("the log of %s has %q fewer than %d times", process.Name, text, count)
		}
		return nil
	})
	return log
}

func TestLostNewestLogSegmentsDamageAnOnlyCopy(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 1, ControllerCount: 1})
	cluster.RequireIndex("scans", 1, 0)
	for number := range 30 { // They fill the first two segments.
		cluster.RequireStatus(http.StatusCreated, http.MethodPut, fmt.Sprintf("/scans/_doc/%d?timeout=60s", number), fmt.Sprintf(`{"text": "%60000d"}`, number))
	}
	node := cluster.GetNodes()[0]
	node.Kill()
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "log", "*.log"))
	cluster.RequireNoError(err)
	for _, path := range paths[len(paths)-2:] {
		cluster.RequireNoError(os.Remove(path))
		cluster.RequireNoError(os.RemoveAll(strings.TrimSuffix(path, ".log") + ".index"))
	}
	cluster.RequireNoError(node.Start())
	waitForLogText(t, node, "connected to the control-plane leader", 2)
	cluster.RequireStatus(http.StatusServiceUnavailable, http.MethodGet, "/scans/_count?timeout=2s", "")
	waitForLogText(t, node, "copy is damaged", 1)
}

func TestRemainderOfADroppedCopyIsNoDamage(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 1, ControllerCount: 1})
	cluster.RequireIndex("scans", 1, 0)
	cluster.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/trimmed?timeout=60s", "{}")
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", "")
	cluster.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/logged?timeout=60s", "{}")

	// The image stands for a crash after the engine has dropped the copy, and before the log has.
	node, image := cluster.GetNodes()[0], filepath.Join(t.TempDir(), "image")
	cluster.RequireNoError(node.Pause())
	cluster.RequireNoError(os.CopyFS(image, os.DirFS(node.DataDirectory)))
	cluster.RequireNoError(node.Resume())
	cluster.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	cluster.RequireNoError(node.Stop())
	paths, err := filepath.Glob(filepath.Join(image, "log*"))
	cluster.RequireNoError(err)
	for _, path := range paths {
		restoredPath := filepath.Join(node.DataDirectory, filepath.Base(path))
		cluster.RequireNoError(os.RemoveAll(restoredPath))
		cluster.RequireNoError(os.Rename(path, restoredPath))
	}

	// Without a controller, the node does not learn that it may drop the remainder.
	cluster.GetControllers()[0].Kill()
	for startCount := 1; startCount <= 2; startCount++ {
		cluster.RequireNoError(node.Start())
		if log := waitForLogText(t, node, "shard=1 copy=1", startCount); strings.Contains(log, "copy is damaged") {
			t.Fatalf("start %d reports damage:\n%s", startCount, log)
		}
		nodeClient := cluster.RequireClient(node)
		testcluster.WaitUntil(t, func(ctx context.Context) error { // A node that answers also stops gracefully.
			_, err := nodeClient.Send(ctx, http.MethodOptions, "/", nil)
			return err
		})
		cluster.RequireNoError(node.Stop())
	}
}
