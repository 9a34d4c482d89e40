package operations

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"syncset/internal/controller/wire"
	"syncset/internal/datadir"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// overrideFloor waits until controller lacks the floor of a node, and then lets it lead nevertheless.
func (f *fixture) overrideFloor(controller *devcluster.Process) {
	testcluster.WaitUntil(f.t, func(context.Context) error {
		if output, _ := f.runCommand("status", "--controllers", controller.ListenAddress); !strings.Contains(output, "lacks committed changes") {
			return fmt.Errorf("%s does not wait for the floor: %s", controller.Name, output)
		}
		return nil
	})
	f.waitForSuccess("override-recovery", "--controllers", controller.ListenAddress, "--accept-data-loss")
}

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
	f.waitForReport("leader: none", "lacks committed changes", "start it with its current data directory", "syncset recover-cluster")
	f.requireDocuments()
	// The floor is on the node's disk.
	devcluster.KillAll(controller, node)
	f.RequireNoError(devcluster.StartAll(controller, node))
	f.overrideFloor(controller)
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

func TestRestartedNodeReportsVotersToOldDiskOfSoleVoter(t *testing.T) {
	f := startFixture(t, devcluster.Options{ControllerCount: 3, NodeCount: 1}, 1, 0)
	first, peers, node, image := f.GetControllers()[0], f.GetControllers()[1:], f.GetNodes()[0], t.TempDir()
	for index, peer := range peers {
		f.waitForReport(fmt.Sprintf("%[1]d of %[1]d healthy", 3-index))
		f.requireSuccess("remove-controller", peer.Name)
		f.RequireNoError(peer.Wipe())
	}
	first.Kill()
	f.RequireNoError(os.CopyFS(image, os.DirFS(first.DataDirectory)))
	f.RequireNoError(devcluster.StartAll(f.GetControllers()...))
	f.waitForReport("1 of 1 healthy")
	for _, peer := range peers {
		f.RequireNoError(devcluster.WaitForListener(t.Context(), peer.ListenAddress))
		f.requireSuccess("add-controller", peer.ListenAddress)
	}
	f.waitForReport("3 of 3 healthy")
	f.RequireStatus(http.StatusOK, http.MethodPut, "/_index_template/daily", `{"index_patterns":["daily-*"]}`)
	// Without the earlier record, the wait below can end only on the current voters.
	node.Kill()
	for _, name := range []string{"controller-voters.0", "controller-voters.1"} {
		f.RequireNoError(os.RemoveAll(filepath.Join(node.DataDirectory, name)))
	}
	f.RequireNoError(node.Start())
	testcluster.WaitUntil(t, func(context.Context) error {
		encoded, err := datadir.ReadRecord(node.DataDirectory, "controller-voters")
		var report wire.RecoveryReport
		if err = errors.Join(err, proto.Unmarshal(encoded, &report)); err == nil && len(report.Voters) != 3 {
			return fmt.Errorf("%s has saved %d voters, expected 3", node.Name, len(report.Voters))
		}
		return err
	})

	devcluster.KillAll(f.GetProcesses()...)
	f.RequireNoError(first.Wipe())
	f.RequireNoError(os.CopyFS(first.DataDirectory, os.DirFS(image)))
	f.RequireNoError(devcluster.StartAll(first, node))
	testcluster.WaitUntil(t, func(context.Context) error {
		output, _ := f.runCommand("status", "--controllers", first.ListenAddress) // It exits with 1 without a leader.
		if !strings.Contains(output, "waits for 2 of the controllers") {
			return fmt.Errorf("%s does not wait for its peers: %s", first.Name, output)
		}
		return nil
	})
	f.RequireNoError(devcluster.StartAll(peers...))
	f.RequireGreen()
	f.RequireStatus(http.StatusOK, http.MethodGet, "/_index_template/daily", "")
}

// Until the clone's nodes register, its state has the addresses of the original's nodes.
func TestGatewayOfACloneDoesNotDialTheOriginal(t *testing.T) {
	f := startFixture(t, devcluster.Options{ControllerCount: 1, NodeCount: 1}, 1, 0)
	clone := testcluster.Start(t, devcluster.Options{ControllerCount: 1, NodeCount: 1, GatewayCount: 1})
	original, controller, gateway := f.GetControllers()[0], clone.GetControllers()[0], clone.GetGateways()[0]
	f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/original", "{}")
	devcluster.KillAll(append(clone.GetProcesses(), original)...)
	f.RequireNoError(controller.Wipe())
	f.RequireNoError(os.CopyFS(controller.DataDirectory, os.DirFS(original.DataDirectory)))
	f.RequireNoError(controller.Start())
	for _, command := range [][]string{{"relocate-controllers"}, {"override-recovery", "--accept-data-loss"}} {
		testcluster.WaitUntil(t, func(context.Context) error {
			_, err := testcluster.RunCommand(t, append(command, "--controllers", controller.ListenAddress)...)
			return err
		})
	}
	f.RequireNoError(devcluster.StartAll(original, gateway))
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		response, err := clone.RequireClient(gateway).Send(ctx, http.MethodGet, "/scans/_settings?local=true", nil)
		if err == nil && response.StatusCode != http.StatusOK {
			return fmt.Errorf("the gateway has no state with the index: %s", response.Body)
		}
		return err
	})
	response, err := clone.RequireClient(gateway).Send(t.Context(), http.MethodDelete, "/scans/_doc/original?timeout=2s", nil)
	f.RequireNoError(err)
	if response.StatusCode < http.StatusInternalServerError {
		t.Errorf("the clone's gateway answers %d, expected 500 or 503: %s", response.StatusCode, response.Body)
	}
	response, err = clone.RequireClient(gateway).Send(t.Context(), http.MethodGet, "/_syncset/ready", nil)
	f.RequireNoError(err)
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the readiness of a gateway that may dial no node is %d, expected 503", response.StatusCode)
	}
	f.RequireGreen()
	f.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_doc/original", "")
}
