package operations

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// Two nodes return with old disks, and the copy of the third is rebuilt elsewhere while that node is down.
func TestReplacedCopyWithLostWritesIsKeptForSalvage(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := startFixture(t, devcluster.Options{NodeCount: 3, ControllerCount: 1, ControllerFlags: []string{"--rebuild-delay=3s"}}, 1, 2)
	oldNodes, intact, images := f.GetNodes()[:2], f.GetNodes()[2], t.TempDir()
	f.RequireEqualCopies()
	for _, node := range oldNodes {
		f.RequireNoError(node.Pause())
		f.RequireNoError(os.CopyFS(filepath.Join(images, node.Name), os.DirFS(node.DataDirectory)))
		f.RequireNoError(node.Resume())
		f.RequireGreen()
	}
	f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/lost", "{}")
	f.RequireEqualCopies()
	controller := f.GetControllers()[0]
	devcluster.KillAll(f.GetProcesses()...)
	for _, node := range oldNodes {
		f.RequireNoError(node.Wipe())
		f.RequireNoError(os.CopyFS(node.DataDirectory, os.DirFS(filepath.Join(images, node.Name))))
	}
	f.RequireNoError(devcluster.StartAll(controller, oldNodes[0], oldNodes[1]))
	_, err := f.AddNode(intact.Rack)
	f.RequireNoError(err)
	f.RequireGreen()
	f.RequireStatus(http.StatusNotFound, http.MethodGet, "/scans/_doc/lost", "")

	problem := "Shard scans/0 has lost acknowledged writes that copies on " + intact.Name + " still hold"
	f.RequireNoError(intact.Start())
	f.waitForReport(problem)
	time.Sleep(7 * time.Second) // A node deletes any other unlisted copy after 5 s.
	f.RequireNoError(intact.Stop())
	outputPath := filepath.Join(t.TempDir(), "salvaged.jsonl")
	_, err = f.runCommand("salvage", "--shard-id", "1", "--data-dir", intact.DataDirectory, "--output", outputPath)
	f.RequireNoError(err)
	f.RequireNoError(intact.Start())
	f.requireSuccess("import", "--index", "scans", outputPath)
	f.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_doc/lost", "")

	f.waitForReport(problem)
	f.requireSuccess("discard-kept-copies", "--index", "scans", "--shard", "0")
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		reports, err := f.RequireClient().GetProcessReports(ctx, false)
		if err != nil {
			return err
		}
		if report, isReported := reports.Nodes[intact.Name]; !isReported || len(report.Copies) > 0 {
			return fmt.Errorf("%s has isReported=%t and the copies %+v, expected none", intact.Name, isReported, report.Copies)
		}
		return nil
	})
	f.requireDocuments()
}
