package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/internal/tools/diskfault"
	"syncset/tests/testcluster"
)

// Two histories of the only controller both fail over to term 2. Of the first one, only a node that has not saved the failover returns.
func TestUnsavedTermOfAnotherHistoryIsDetected(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := startClusterWithDisks(t, devcluster.Options{NodeCount: 5, RackCount: 5, ControllerCount: 1})
	f.RequireIndex("scans", 1, 4)
	f.waitForResponse(nil, http.MethodPut, "/scans/_doc/common", "{}", `"result"`)
	controller, image := f.GetControllers()[0], t.TempDir()
	primary, replicas := f.RequireAllCopies("scans", 0)
	unsaved, lost, forked := replicas[0], replicas[1], replicas[2:]
	devcluster.KillAll(controller, primary, forked[0], forked[1])
	f.RequireNoError(os.CopyFS(image, os.DirFS(controller.DataDirectory)))
	injection := f.disks.Inject(unsaved, diskfault.Fault{Effect: diskfault.Hang, IsAffected: func(operation diskfault.Operation) bool {
		// A saved floor of the first history could be higher than the second one's log, and would then stop its elections.
		return strings.Contains(operation.Path, "cluster-state") || strings.Contains(operation.Path, "controller-voters")
	}})
	f.RequireNoError(controller.Start())
	f.waitForResponse(lost, http.MethodPut, "/scans/_doc/original?timeout=1s", "{}", `"result"`)
	time.Sleep(time.Second) // A write from the last 250 ms has no commit mark, and would be quarantined instead.
	devcluster.KillAll(controller, unsaved, lost)
	injection.End()

	f.RequireNoError(controller.Wipe())
	f.RequireNoError(os.CopyFS(controller.DataDirectory, os.DirFS(image)))
	f.RequireNoError(devcluster.StartAll(controller, forked[0], forked[1]))
	for id := range 10 {
		f.waitForResponse(forked[0], http.MethodPut, fmt.Sprintf("/scans/_doc/%d?timeout=1s", id), "{}", `"result"`)
	}
	f.RequireNoError(lost.Wipe())
	f.RequireNoError(lost.Start())
	f.waitForResponse(lost, http.MethodGet, "/scans/_doc/0?timeout=1s", "", `"found":true`)
	f.RequireNoError(unsaved.Start())
	// The node accepts the cluster state, but its copy refuses the other term 2.
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		reports, err := f.getNodeReports(ctx)
		if copies := reports[unsaved.Name].Copies; len(copies) != 1 || !copies[0].HasDiverged {
			return errors.Join(fmt.Errorf("%s reports the copies %+v, expected one that has diverged", unsaved.Name, copies), err)
		}
		return nil
	})
	unsaved.Kill()

	controller.Kill()
	f.RequireNoError(controller.Wipe())
	f.RequireNoError(devcluster.StartAll(controller, primary, unsaved))
	arguments := []string{"recover-cluster", "--controllers", controller.ListenAddress, "--timeout", testcluster.WaitTimeout.String()}
	if _, err := testcluster.RunCommand(t, arguments...); !strings.Contains(fmt.Sprint(err), "on node "+unsaved.Name+" has diverged") {
		t.Fatalf("recover-cluster returned %v, expected the divergence of %s", err, unsaved.Name)
	}
	_, err := testcluster.RunCommand(t, append(arguments, "--accept-data-loss")...)
	f.RequireNoError(err)
	f.requireDocumentCount(11)
}
