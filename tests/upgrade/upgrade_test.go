// Package upgrade tests the rolling upgrade from release 0.5.0 and the conversion of older clusters. It builds those releases from Git.
package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/admin"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const (
	enablingVariable = "SYNCSET_UPGRADE_TESTS"
	// The commits of the releases 0.1.0 to 0.5.0.
	version1Release = "c95852f"
	version2Release = "4e7be89"
	version3Release = "99148f8"
	version4Release = "537b0e6"
	previousRelease = "a0859184"
)

// buildMutex lets concurrent builds of a release find its packages in the build cache.
var buildMutex sync.Mutex

func buildRelease(t *testing.T, commit string) string {
	if os.Getenv(enablingVariable) == "" {
		t.Skipf("set %s=1 to build commit %s and upgrade from it", enablingVariable, commit)
	}
	buildMutex.Lock()
	defer buildMutex.Unlock()
	return testcluster.BuildRelease(t, commit)
}

// buildReleases makes the test parallel, and returns the executables of a rolling upgrade.
func buildReleases(t *testing.T) (previous, latest string) {
	t.Parallel()
	return buildRelease(t, previousRelease), testcluster.GetExecutable(t)
}

// finalizeUpgrade repeats the command, which is refused while a controller is too slow to answer.
func finalizeUpgrade(t *testing.T, executable string, node *devcluster.Process, flags ...string) {
	t.Helper()
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		if output, err := exec.CommandContext(ctx, executable, append([]string{"finalize-upgrade", "--url", node.URL}, flags...)...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
}

// requireRefusal runs executable until it exits, and expects expectedError in its output.
func requireRefusal(t *testing.T, expectedError, executable string, arguments ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	if output, err := exec.CommandContext(ctx, executable, arguments...).CombinedOutput(); err == nil || ctx.Err() != nil || !strings.Contains(string(output), expectedError) {
		t.Fatalf("%s %v returned %v and printed %q, expected an exit with %q", filepath.Base(executable), arguments, err, output, expectedError)
	}
}

type fixture struct {
	*testcluster.LoadedCluster
	t           *testing.T
	clientFlags []string
	// stepCount is the number of replaced processes. Each step adds a template and a user.
	stepCount int
}

func (f *fixture) runCommand(node *devcluster.Process, name string) (string, error) {
	return testcluster.RunCommand(f.t, slices.Concat([]string{name, "--url", node.URL}, f.clientFlags)...)
}

// waitUntilHealthy waits as an operator does between two restarts.
func (f *fixture) waitUntilHealthy() {
	f.t.Helper()
	f.RequireGreen()
	testcluster.WaitUntil(f.t, func(ctx context.Context) error {
		status, err := admin.Operator{Client: f.RequireClient()}.GetStatus(ctx)
		if err == nil && len(status.Problems) > 0 {
			return fmt.Errorf("status has problems: %v", status.Problems)
		}
		return err
	})
}

// commitChange sends an idempotent change until it is acknowledged, since a restart can change the leader.
func (f *fixture) commitChange(node *devcluster.Process, path, body string) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func(ctx context.Context) error {
		return f.RequireClient(node).SendJSON(ctx, http.MethodPut, path, json.RawMessage(body), nil)
	})
}

// replaceProcesses restarts one process at a time with executable.
func (f *fixture) replaceProcesses(executable string, processes ...*devcluster.Process) {
	f.t.Helper()
	for _, process := range processes {
		f.t.Logf("restarting %s with %s", process.Name, filepath.Base(executable))
		f.RequireNoError(process.Stop())
		process.Command[0] = executable
		f.RequireNoError(process.Start())
		f.waitUntilHealthy()
		f.stepCount++
		node := f.GetNodes()[f.stepCount%len(f.GetNodes())]
		f.commitChange(node, fmt.Sprint("/_index_template/step", f.stepCount), fmt.Sprintf(`{"index_patterns":["step%d-*"]}`, f.stepCount))
		f.commitChange(node, fmt.Sprint("/_syncset/users/step", f.stepCount), `{"password":"a long test password","grants":["read:scans"]}`)
		f.RequireProgress()
	}
}

// rebuildNode makes the other nodes send all of their data to node.
func (f *fixture) rebuildNode(node *devcluster.Process) {
	f.t.Helper()
	f.RequireNoError(errors.Join(node.Stop(), node.Wipe(), node.Start()))
	f.waitUntilHealthy()
}

func (f *fixture) requireRefusedFinalization(node *devcluster.Process, outdated *devcluster.Process) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func(context.Context) error {
		_, err := f.runCommand(node, "finalize-upgrade")
		if err == nil {
			f.t.Fatalf("finalize-upgrade succeeded while %s runs the previous release", outdated.Name)
		}
		// A paused gateway cannot replace a session that an election has ended. The nodes then report only its host.
		isKnownByHost := outdated.Role == devcluster.RoleGateway && !outdated.IsActive() && strings.Contains(err.Error(), "a gateway at 127.")
		if !isKnownByHost && !strings.Contains(err.Error(), string(outdated.Role)+" "+outdated.Name) {
			return fmt.Errorf("expected a refusal that names %s: %w", outdated.Name, err)
		}
		return nil
	})
}

// waitForGateways waits until the leader knows every gateway.
func (f *fixture) waitForGateways() {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func(ctx context.Context) error {
		status, err := admin.Operator{Client: f.RequireClient(f.GetNodes()[0])}.GetStatus(ctx)
		if err == nil && len(status.Gateways) < len(f.GetGateways()) {
			return fmt.Errorf("status lists the gateways %v", status.Gateways)
		}
		return err
	})
}

func (f *fixture) waitForSuggestion(isExpected bool) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func(context.Context) error {
		report, err := f.runCommand(f.GetNodes()[0], "status")
		if err == nil && strings.Contains(report, "Run `syncset finalize-upgrade`") != isExpected {
			return fmt.Errorf("expected suggestion=%t in the report:\n%s", isExpected, report)
		}
		return err
	})
}

// requireRefusedRollback checks that executable exits with expectedError, then restarts the process as it was.
func (f *fixture) requireRefusedRollback(executable string, process *devcluster.Process, expectedError string) {
	f.t.Helper()
	f.RequireNoError(process.Stop())
	requireRefusal(f.t, expectedError, executable, process.Command[1:]...)
	f.RequireNoError(process.Start())
	f.waitUntilHealthy()
}

func TestUpgradeRollBackAndFinalizeUnderLoad(t *testing.T) {
	previous, latest := buildReleases(t)
	options := testcluster.Prepare(t, devcluster.Options{Executable: previous, GatewayCount: 2})
	testutil.RequireNoError(t, options.EnableSecurity())
	cluster := testcluster.Start(t, options)
	controllers, nodes, gateways := cluster.GetControllers(), cluster.GetNodes(), cluster.GetGateways()
	f := &fixture{LoadedCluster: cluster.StartLoad(300, slices.Concat(nodes, gateways)...), t: t,
		clientFlags: []string{"--user", options.Client.Username, "--password", options.Client.Password, "--ca-file", options.Client.CAFile}}

	// The first upgrade starts with the nodes, and the second with the controllers.
	f.replaceProcesses(latest, nodes[0])
	f.rebuildNode(nodes[0])
	f.replaceProcesses(latest, nodes[1:]...)
	f.requireRefusedFinalization(nodes[0], controllers[0])
	f.replaceProcesses(latest, slices.Concat(controllers, gateways[:1])...)
	f.waitForGateways()
	f.requireRefusedFinalization(nodes[0], gateways[1])
	f.RequireNoError(gateways[1].Pause())
	f.waitForSuggestion(true) // The status omits a silent gateway.
	f.requireRefusedFinalization(nodes[0], gateways[1])
	f.RequireNoError(gateways[1].Resume())
	f.replaceProcesses(latest, gateways[1])
	f.waitForSuggestion(true)

	f.replaceProcesses(previous, nodes[0])
	f.requireRefusedFinalization(nodes[1], nodes[0])
	f.rebuildNode(nodes[0])
	f.replaceProcesses(previous, slices.Concat(controllers, nodes[1:], gateways[1:])...)

	f.replaceProcesses(latest, slices.Concat(controllers, gateways[1:], nodes)...)
	f.waitForSuggestion(true)
	finalizeUpgrade(t, latest, nodes[0], f.clientFlags...)
	f.waitForSuggestion(false)
	f.RequireProgress()

	f.requireRefusedRollback(previous, nodes[0], "format_version 6, expected 1 to 5")
	f.requireRefusedRollback(previous, controllers[0], "format version is 6, expected 1 to 5")
	f.requireRefusedRollback(previous, gateways[0], "no common wire version")
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		// Without credentials for the node, status asks the controller.
		arguments := []string{"status", "--url", nodes[0].URL, "--controllers", controllers[1].ListenAddress, options.InitFlags[0], options.InitFlags[1]}
		if output, _ := exec.CommandContext(ctx, previous, arguments...).CombinedOutput(); !strings.Contains(string(output), "no common wire version") {
			return fmt.Errorf("the previous release printed %q, expected a refusal of its wire version", output)
		}
		return nil
	})
	f.RequireProgress()
	f.RequireCorrectResult()
	for step := 1; step <= f.stepCount; step++ {
		f.RequireStatus(http.StatusOK, http.MethodGet, fmt.Sprint("/_index_template/step", step), "")
		f.RequireStatus(http.StatusOK, http.MethodDelete, fmt.Sprint("/_syncset/users/step", step), "")
	}
}

// The paused gateway keeps its connections to the nodes, but opens no session with the restarted controller.
func TestFinalizationIsRefusedForAGatewayThatOnlyNodesKnow(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{Executable: buildRelease(t, previousRelease), NodeCount: 3, ControllerCount: 1, GatewayCount: 1})
	f := &fixture{LoadedCluster: &testcluster.LoadedCluster{Cluster: cluster}, t: t}
	node, gateway, controller := cluster.GetNodes()[0], cluster.GetGateways()[0], cluster.GetControllers()[0]
	cluster.RequireIndex("scans", 3, 1)
	for _, process := range cluster.GetNodes() {
		f.RequireNoError(process.Stop())
		process.Command[0] = testcluster.GetExecutable(t)
		f.RequireNoError(process.Start())
		f.RequireGreen()
	}
	f.commitChange(gateway, "/scans/_doc/1", "{}")
	f.RequireNoError(errors.Join(gateway.Pause(), controller.Stop()))
	controller.Command[0] = testcluster.GetExecutable(t)
	f.RequireNoError(controller.Start())
	testcluster.WaitUntil(t, func(context.Context) error {
		_, err := f.runCommand(node, "finalize-upgrade")
		if err == nil {
			t.Fatal("finalize-upgrade succeeded while the gateway runs the previous release")
		}
		if !strings.Contains(err.Error(), "a gateway at 127.") {
			return fmt.Errorf("expected a refusal with the gateway's host: %w", err)
		}
		return nil
	})
	gateway.Kill()
	testcluster.WaitUntil(t, func(context.Context) error {
		_, err := f.runCommand(node, "finalize-upgrade")
		return err
	})
}
