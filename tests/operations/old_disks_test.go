package operations

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"syncset/internal/core/detector"
	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// oldDiskBound is how far behind a disk must be to be detected, according to docs/guarantees.md.
const oldDiskBound = 10 * time.Second

// saveImage copies the data directory of a running node, and returns the copy's path.
func (f *fixture) saveImage(t *testing.T, node *devcluster.Process) string {
	image := filepath.Join(t.TempDir(), node.Name)
	f.RequireNoError(node.Pause())
	f.RequireNoError(os.CopyFS(image, os.DirFS(node.DataDirectory)))
	f.RequireNoError(node.Resume())
	return image
}

// swapDirectory exchanges the data directory of a stopped node with the one at path.
func (f *fixture) swapDirectory(node *devcluster.Process, path string) {
	f.RequireNoError(os.Rename(node.DataDirectory, path+".displaced"))
	f.RequireNoError(os.Rename(path, node.DataDirectory))
	f.RequireNoError(os.Rename(path+".displaced", path))
}

// Every process is killed, and oldCount of a shard's three nodes return with images that lack an acknowledged write.
func TestOldDisksWaitForAnIntactCopy(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	start := func(t *testing.T, oldCount int) (f *fixture, nodes []*devcluster.Process, images []string) {
		f = startFixture(t, devcluster.Options{NodeCount: 3, ControllerCount: 1}, 1, 2)
		nodes = f.GetNodes()
		f.RequireEqualCopies()
		for _, node := range nodes[:oldCount] {
			images = append(images, f.saveImage(t, node))
			f.RequireGreen()
		}
		f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/recent", "{}")
		f.RequireEqualCopies()
		time.Sleep(oldDiskBound)
		devcluster.KillAll(f.GetProcesses()...)
		for index, image := range images {
			f.swapDirectory(nodes[index], image)
		}
		f.RequireNoError(devcluster.StartAll(append(f.GetControllers(), nodes[:max(2, oldCount)]...)...))
		return f, nodes, images
	}
	requireNoService := func(f *fixture, names string) {
		f.waitForReport("The copies on " + names + " are on old disks")
		f.RequireStatus(http.StatusServiceUnavailable, http.MethodGet, "/scans/_doc/recent?timeout=2s", "")
	}
	requireEveryWrite := func(f *fixture) {
		f.RequireGreen()
		f.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_doc/recent", "")
		f.RequireEqualCopies()
		f.requireDocuments()
	}

	t.Run("one old disk needs no third copy", func(t *testing.T) {
		f, nodes, _ := start(t, 1)
		testcluster.WaitUntil(t, func(ctx context.Context) error {
			return f.RequireClient(nodes[0]).SendJSON(ctx, http.MethodGet, "/scans/_doc/recent", nil, nil)
		})
		f.RequireNoError(nodes[2].Start())
		requireEveryWrite(f)
	})
	t.Run("the third node returns", func(t *testing.T) {
		f, nodes, _ := start(t, 2)
		requireNoService(f, nodes[0].Name+", "+nodes[1].Name)
		devcluster.KillAll(nodes[:2]...)
		f.RequireNoError(devcluster.StartAll(nodes[:2]...))
		requireNoService(f, nodes[0].Name+", "+nodes[1].Name)
		f.RequireNoError(nodes[2].Start())
		requireEveryWrite(f)
	})
	t.Run("a displaced directory returns", func(t *testing.T) {
		f, nodes, displaced := start(t, 3)
		requireNoService(f, nodes[0].Name+", "+nodes[1].Name+", "+nodes[2].Name)
		devcluster.KillAll(nodes[1])
		f.swapDirectory(nodes[1], displaced[1])
		f.RequireNoError(nodes[1].Start())
		requireEveryWrite(f)
	})
	t.Run("the operator accepts the loss", func(t *testing.T) {
		f, nodes, _ := start(t, 3)
		requireNoService(f, nodes[0].Name+", "+nodes[1].Name+", "+nodes[2].Name)
		f.waitForReport("syncset accept-data-loss --index scans --shard 0")
		f.requireSuccess("accept-data-loss", "--index", "scans", "--shard", "0", "--node", nodes[2].Name)
		f.RequireGreen()
		f.RequireStatus(http.StatusNotFound, http.MethodGet, "/scans/_doc/recent", "")
		f.requireDocuments()
	})
}

// The images are usually too recent for their stamps to reveal them. If the shard continued from them, a feed consumer would take
// the snapshot for a prefix of what it has read, and skip its documents after a restore.
func TestOldDisksDoNotServeWithoutTheWritesOfASnapshot(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 3, ControllerCount: 1, NodeFlags: []string{"--repository-path", t.TempDir()}}, 1, 2)
	f.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type": "fs", "settings": {"location": "backups"}}`)
	oldNodes := f.GetNodes()[:2]
	images := []string{f.saveImage(t, oldNodes[0]), f.saveImage(t, oldNodes[1])}
	f.RequireGreen()
	f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/recent", "{}")
	f.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/first?wait_for_completion=true", "")
	devcluster.KillAll(f.GetProcesses()...)
	for index, image := range images {
		f.swapDirectory(oldNodes[index], image)
	}
	f.RequireNoError(devcluster.StartAll(append(f.GetControllers(), oldNodes...)...))
	f.waitForReport("are on old disks")
	f.RequireStatus(http.StatusServiceUnavailable, http.MethodGet, "/scans/_doc/recent?timeout=3s", "")

	f.RequireNoError(f.GetNodes()[2].Start())
	f.RequireGreen()
	f.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_doc/recent", "")
	f.requireDocuments()
}

// Without replicas, one wrong mark would leave a shard unavailable.
func TestCrashesAndACopiedDirectoryGiveNoMark(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1, RackCount: 1, ControllerCount: 1}, 1, 0)
	node := f.GetNodes()[0]
	for round, stopped := range [][]*devcluster.Process{{node}, f.GetProcesses(), {node}} {
		f.RequireStatus(http.StatusCreated, http.MethodPut, fmt.Sprint("/scans/_doc/round", round), "{}")
		time.Sleep(3 * detector.HeartbeatInterval)
		devcluster.KillAll(stopped...)
		moved := filepath.Join(t.TempDir(), "moved")
		f.RequireNoError(os.CopyFS(moved, os.DirFS(node.DataDirectory)))
		f.swapDirectory(node, moved)
		f.RequireNoError(devcluster.StartAll(stopped...))
		f.RequireGreen()
		f.requireDocuments()
	}
}
