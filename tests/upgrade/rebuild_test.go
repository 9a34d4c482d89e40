package upgrade

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestReleasesSendEachOtherSnapshots(t *testing.T) {
	t.Parallel()
	previous, latest := buildRelease(t, previousRelease), testcluster.GetExecutable(t)
	cluster := testcluster.Start(t, devcluster.Options{Executable: previous, NodeCount: 2, RackCount: 2, ControllerCount: 1})
	cluster.RequireIndex("scans", 1, 1)
	upgraded := cluster.GetNodes()[0]
	cluster.RequireNoError(upgraded.Stop())
	upgraded.Command[0] = latest
	cluster.RequireNoError(upgraded.Start())
	for i, target := range cluster.GetNodes() {
		cluster.RequireGreen()
		cluster.RequireStatus(http.StatusCreated, http.MethodPut, fmt.Sprint("/scans/_doc/", i, "?timeout=60s"), "{}")
		cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", "") // It writes a table, and discards the logs.
		cluster.RequireNoError(errors.Join(target.Stop(), target.Wipe(), target.Start()))
		source := cluster.GetNodes()[1-i]
		testcluster.WaitUntil(t, func(ctx context.Context) error {
			reports, err := cluster.RequireClient(source).GetProcessReports(ctx, true)
			if err == nil && reports.CountSnapshots() == 0 {
				return fmt.Errorf("%s has sent no snapshot", source.Name)
			}
			return err
		})
		cluster.RequireGreen()
		cluster.RequireEqualCopies()
	}
}
