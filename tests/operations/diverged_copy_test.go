package operations

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"syncset/internal/service"
	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// Two nodes return with old disks, which lack a write that no controller has heard of.
// The copy of the third is still listed, or was rebuilt elsewhere while that node was down.
func TestCopyWithLostWritesIsKeptForSalvage(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	t.Run("listed", func(t *testing.T) { salvageAfterTwoOldDisks(t, false) })
	t.Run("replaced", func(t *testing.T) { salvageAfterTwoOldDisks(t, true) })
}

func salvageAfterTwoOldDisks(t *testing.T, isReplaced bool) {
	f := startFixture(t, devcluster.Options{NodeCount: 3, ControllerCount: 1, ControllerFlags: []string{"--rebuild-delay=3s"}}, 1, 2)
	oldNodes, intact, controller := f.GetNodes()[:2], f.GetNodes()[2], f.GetControllers()[0]
	f.RequireEqualCopies()
	controller.Kill()
	images := []string{f.saveImage(t, oldNodes[0]), f.saveImage(t, oldNodes[1])}
	f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/lost", "{}")
	f.RequireEqualCopies()
	time.Sleep(time.Second) // A write from the last 250 ms has no commit mark, and would be quarantined instead.
	devcluster.KillAll(f.GetNodes()...)
	for index, node := range oldNodes {
		f.swapDirectory(node, images[index])
	}
	f.RequireNoError(devcluster.StartAll(controller, oldNodes[0], oldNodes[1]))
	if isReplaced {
		_, err := f.AddNode(intact.Rack)
		f.RequireNoError(err)
		f.RequireGreen()
	}
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		return errors.Join(f.RequireClient(oldNodes[0]).SendJSON(ctx, http.MethodPut, "/scans/_doc/later", map[string]int{}, nil),
			f.RequireClient(oldNodes[1]).SendJSON(ctx, http.MethodGet, "/scans/_doc/later", nil, nil))
	})
	f.RequireStatus(http.StatusNotFound, http.MethodGet, "/scans/_doc/lost", "")

	problem := "Shard scans/0 has lost acknowledged writes that copies on " + intact.Name + " still hold"
	f.RequireNoError(intact.Start())
	f.waitForReport(problem)
	testcluster.WaitUntil(t, func(context.Context) error {
		if log, err := os.ReadFile(intact.LogPath); err != nil || !strings.Contains(string(log), `level=ERROR msg="alarm`) {
			return errors.Join(err, fmt.Errorf("the log of %s has no alarm", intact.Name))
		}
		return nil
	})
	time.Sleep(7 * time.Second) // A node deletes any other unlisted copy after 5 s.
	f.RequireNoError(intact.Stop())
	outputPath := filepath.Join(t.TempDir(), "salvaged.jsonl")
	_, err := f.runCommand("salvage", "--shard-id", "1", "--data-dir", intact.DataDirectory, "--output", outputPath)
	f.RequireNoError(err)
	f.RequireNoError(intact.Start())
	f.requireSuccess("import", "--index", "scans", outputPath)
	f.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_doc/lost", "")

	f.waitForReport(problem)
	f.requireSuccess("discard-kept-copies", "--index", "scans", "--shard", "0")
	isOldCopy := func(stored service.CopyReport) bool { return stored.Copy <= 3 }
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		reports, err := f.RequireClient().GetProcessReports(ctx, false)
		if err != nil {
			return err
		}
		if report, isReported := reports.Nodes[intact.Name]; !isReported || slices.ContainsFunc(report.Copies, isOldCopy) {
			return fmt.Errorf("%s has isReported=%t and the copies %+v, expected no old one", intact.Name, isReported, report.Copies)
		}
		return nil
	})
	f.RequireGreen()
	f.RequireEqualCopies()
	f.requireDocuments()
}
