package operations

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"syncset/internal/quarantine"
	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const unprovenWarning = "The quarantine holds unproven writes"

// startWithQuarantinedWrite returns a cluster whose node holder has quarantined the document "unproven". Only holder
// logged it, after the two others had crashed. It then crashed too or, with isOrderly, was stopped, and restarted last.
func startWithQuarantinedWrite(t *testing.T, isOrderly bool) (f *fixture, holder *devcluster.Process) {
	f = startFixture(t, devcluster.Options{NodeCount: 3, ControllerCount: 1}, 1, 2)
	f.RequireEqualCopies()
	holder, replicas := f.RequireAllCopies("scans", 0)
	controller := f.GetControllers()[0]
	controller.Kill()
	devcluster.KillAll(replicas...) // An idle primary notices that only after it has logged its next write.
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		if err := f.RequireClient(holder).SendJSON(ctx, http.MethodPut, "/scans/_doc/unproven?timeout=200ms", map[string]int{"n": 1}, nil); err == nil {
			t.Fatal("a write was acknowledged without any replica")
		}
		return findInFiles(filepath.Join(holder.DataDirectory, "log"), "unproven")
	})
	if isOrderly {
		f.RequireNoError(holder.Stop())
	}
	holder.Kill()
	f.RequireNoError(devcluster.StartAll(controller, replicas[0], replicas[1]))
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		return f.RequireClient(replicas[0]).SendJSON(ctx, http.MethodGet, "/scans/_doc/0", nil, nil)
	})
	f.RequireNoError(holder.Start())
	f.RequireGreen()
	f.RequireStatus(http.StatusNotFound, http.MethodGet, "/scans/_doc/unproven", "")
	f.RequireNoError(findInFiles(filepath.Join(holder.DataDirectory, quarantine.DirectoryName), "unproven"))
	return f, holder
}

func startWithUnprovenWrite(t *testing.T) (f *fixture, holder *devcluster.Process) {
	f, holder = startWithQuarantinedWrite(t, false)
	f.waitForReport(unprovenWarning, "shard ids: 1 on "+holder.Name, "No problems")
	return f, holder
}

// findInFiles returns nil if a file in directory contains text.
func findInFiles(directory, text string) error {
	paths, _ := filepath.Glob(filepath.Join(directory, "*")) // The pattern is valid.
	for _, path := range paths {
		if content, err := os.ReadFile(path); err == nil && strings.Contains(string(content), text) {
			return nil
		}
	}
	return fmt.Errorf("no file in %s contains %q", directory, text)
}

func (f *fixture) checkQuarantineIsEmpty(holder *devcluster.Process) error {
	paths, _ := filepath.Glob(filepath.Join(holder.DataDirectory, quarantine.DirectoryName, "*")) // The pattern is valid.
	if writeCount := f.countUnprovenWrites(); len(paths) > 0 || writeCount > 0 {
		return fmt.Errorf("the quarantine has the files %q and %d unproven writes, expected none", paths, writeCount)
	}
	return nil
}

func TestUnprovenWriteIsReportedSalvagedAndDiscarded(t *testing.T) {
	f, holder := startWithUnprovenWrite(t)
	testcluster.WaitUntil(t, func(context.Context) error {
		return findInFiles(filepath.Dir(holder.LogPath), "the quarantine holds writes")
	})
	response, err := http.Get(holder.URL + "/metrics")
	f.RequireNoError(err)
	defer response.Body.Close()
	if metrics, _ := io.ReadAll(response.Body); !regexp.MustCompile(`quarantine_unproven_writes\S* [1-9]`).Match(metrics) {
		t.Errorf("the metrics of %s lack its unproven writes:\n%s", holder.Name, metrics)
	}

	f.requireRefusal("holds unproven writes", "remove-node", holder.Name)

	f.RequireNoError(holder.Stop())
	f.requireRefusal("node ["+holder.Name+"]", "discard-quarantine", "--timeout", "5s")
	outputPath := filepath.Join(t.TempDir(), "salvaged.jsonl")
	_, err = f.runCommand("salvage", "--shard-id", "1", "--data-dir", holder.DataDirectory, "--output", outputPath)
	f.RequireNoError(errors.Join(err, holder.Start()))
	f.RequireGreen()
	f.waitForReport(unprovenWarning)
	f.requireRefusal("rejected", "import", "--index", "scans", outputPath)
	f.RequireStatus(http.StatusNotFound, http.MethodGet, "/scans/_doc/unproven", "")
	f.requireSuccess("import", "--index", "scans", "--include-unconfirmed", outputPath)
	f.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_doc/unproven", "")

	f.requireSuccess("discard-quarantine", "--shard-id", "2")
	f.waitForReport(unprovenWarning)
	f.requireSuccess("discard-quarantine")
	f.RequireNoError(f.checkQuarantineIsEmpty(holder))
	f.requireDocuments()
}

func TestForceMergeKeepsUnprovenWrites(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f, holder := startWithUnprovenWrite(t)
	if body := f.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", ""); !strings.Contains(string(body), "discard-quarantine") {
		t.Errorf("_forcemerge returned %s, expected a failure that names discard-quarantine", body)
	}
	if err := findInFiles(filepath.Join(holder.DataDirectory, quarantine.DirectoryName), "unproven"); err != nil {
		t.Fatalf("quarantine violated: %v", err)
	}
}

func TestForceMergeErasesTheQuarantine(t *testing.T) {
	f, holder := startWithQuarantinedWrite(t, true)
	if body := f.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", ""); !strings.Contains(string(body), `"failed":0`) {
		t.Fatalf("_forcemerge returned %s, expected no failure", body)
	}
	if err := f.checkQuarantineIsEmpty(holder); err != nil {
		t.Fatalf("quarantine violated: %v", err)
	}
}

func TestIndexDeletionRemovesTheQuarantine(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f, holder := startWithUnprovenWrite(t)
	f.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	testcluster.WaitUntil(t, func(context.Context) error { return f.checkQuarantineIsEmpty(holder) })
}

func TestWriteThatAStoppedPrimaryNeverAcknowledgedGivesNoWarning(t *testing.T) {
	f, _ := startWithQuarantinedWrite(t, true)
	if writeCount := f.countUnprovenWrites(); writeCount > 0 {
		t.Errorf("the nodes report %d unproven writes, expected none", writeCount)
	}
}
