package transfer

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// takeNodeImage copies the disk of the only node. restoreImage returns the node to it, and accepts the loss of the later writes.
func takeNodeImage(t *testing.T, cluster *testcluster.Cluster) (restoreImage func()) {
	node, imagePath := cluster.GetNodes()[0], filepath.Join(t.TempDir(), "image")
	node.Kill()
	cluster.RequireNoError(errors.Join(os.CopyFS(imagePath, os.DirFS(node.DataDirectory)), node.Start()))
	cluster.RequireGreen()
	return func() {
		devcluster.KillAll(node)
		cluster.RequireNoError(errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(imagePath, node.DataDirectory), node.Start()))
		testcluster.WaitUntil(t, func(context.Context) error {
			_, err := testcluster.RunCommand(t, "accept-data-loss", "--url", node.URL, "--index=scans", "--shard=0", "--node", node.Name)
			return err
		})
		cluster.RequireGreen()
	}
}

func TestStandbyStopsAfterTheSourceAcceptsTheLossOfAnOldDisk(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1`)
	writeIDs(f.source, "a")
	restoreImage := takeNodeImage(t, f.source)
	writeIDs(f.source, "b")
	f.replicateUntilEqual()
	restoreImage()
	writeIDs(f.source, "-a c d")
	requireCommandError(t, "cause: restored", f.getReplicateArguments()...)
	requireIDs(t, f.target, "", "a b")

	f.requireOutput("is promoted", f.getPromoteArguments())
	requireCommandError(t, "the recovery is incomplete", f.getReplicateArguments("--recover-tail", "--conflict-file", filepath.Join(t.TempDir(), "conflicts.jsonl"))...)
	for _, id := range []string{"b", "c", "d"} {
		f.target.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_doc/"+id, "")
	}
}

func TestRunningReplicatorRepairsAStandbyWithAnOldDisk(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1`)
	writeIDs(f.source, "a")
	f.replicateUntilEqual()
	restoreImage := takeNodeImage(t, f.target)
	readFound := func() string {
		return f.getTargetValue("/scans/_doc/a", "found") + " " + f.getTargetValue("/scans/_doc/b", "found")
	}
	f.startReplicator()
	writeIDs(f.source, "-a b")
	waitForText(t, "false true", readFound)
	restoreImage()
	waitForText(t, "false true", readFound)
}
