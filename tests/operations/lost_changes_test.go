package operations

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"testing"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// No version number of a shard reveals this loss to the restarted node.
func TestRestartedNodeRefusesLostChange(t *testing.T) {
	f := startFixture(t, devcluster.Options{ControllerCount: 1, NodeCount: 1}, 1, 0)
	controller, node, image := f.GetControllers()[0], f.GetNodes()[0], t.TempDir()
	f.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"index.retention":"1h"}`)
	controller.Kill()
	f.RequireNoError(os.CopyFS(image, os.DirFS(controller.DataDirectory)))
	f.RequireNoError(controller.Start())
	f.RequireLeader()
	f.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"index.retention":null}`)
	controller.Kill()
	f.RequireNoError(controller.Wipe())
	f.RequireNoError(os.CopyFS(controller.DataDirectory, os.DirFS(image)))
	requireExit := func(expectedParts ...string) {
		testcluster.WaitUntil(t, func(context.Context) error {
			if node.GetPID() != 0 {
				return fmt.Errorf("%s runs, although the control plane has the earlier retention", node.Name)
			}
			return nil
		})
		requireErrorContains(t, node.TakeExitError(), expectedParts...)
	}
	f.RequireNoError(controller.Start())
	requireExit("has lost committed changes")
	f.RequireNoError(node.Start())
	requireExit("shorter retention", "syncset recover-cluster")

	eraseControllers(f.Cluster)
	f.RequireNoError(node.Start())
	_, err := f.runCommand("recover-cluster", "--controllers", controller.ListenAddress, "--timeout", testcluster.WaitTimeout.String())
	f.RequireNoError(err)
	f.RequireGreen()
	f.requireDocuments()
}
