package operations

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// writeLaterDocuments adds one batch of documents to "scans". requireDocuments checks it from then on.
func (f *fixture) writeLaterDocuments() {
	f.t.Helper()
	for range laterBatchSize {
		id := documentCount + f.laterDocumentCount
		testcluster.WaitUntil(f.t, func(ctx context.Context) error {
			return f.RequireClient().SendJSON(ctx, http.MethodPut, fmt.Sprint("/scans/_doc/", id), map[string]int{"id": id}, nil)
		})
		f.laterDocumentCount++
	}
}

// requireRecovery requires that the cluster is green, accepts writes, and has every document on all copies.
func (f *fixture) requireRecovery() {
	f.t.Helper()
	f.RequireGreen()
	f.writeLaterDocuments()
	f.requireDocuments()
	f.RequireEqualCopies()
}

// waitForSuccess repeats a command that is refused until the cluster has detected the fault.
func (f *fixture) waitForSuccess(arguments ...string) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func(context.Context) error {
		_, err := f.runCommand(arguments...)
		return err
	})
}

func (f *fixture) killRack(rack string) []*devcluster.Process {
	processes := f.SelectProcesses(func(process *devcluster.Process) bool { return process.Rack == rack })
	devcluster.KillAll(processes...)
	return processes
}

func setFlag(process *devcluster.Process, name, value string) {
	process.Command[slices.Index(process.Command, name)+1] = value
}

// This follows both cases of "Rack loss" in docs/runbook.md.
func TestRackLossProcedureKeepsLaterWrites(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := startFixture(t, devcluster.Options{ControllerFlags: []string{"--rebuild-delay=1s"}}, 4, 2)
	lostNode, lostController := f.GetNodes()[2], f.GetControllers()[2]
	processes := f.killRack(lostNode.Rack)
	f.writeLaterDocuments()
	f.RequireNoError(devcluster.StartAll(processes...))
	f.requireRecovery()
	f.waitForReport("3 of 3 healthy", "No problems")

	f.killRack(lostNode.Rack)
	f.writeLaterDocuments()
	_, err := f.AddNode(lostNode.Rack)
	f.RequireNoError(err)
	f.writeLaterDocuments()
	f.RequireGreen()
	f.requireSuccess("remove-node", lostNode.Name)
	f.RequireNoError(lostController.Wipe())
	f.RequireNoError(lostController.Start())
	f.waitForReport("3 of 3 up", "3 of 3 healthy", "No problems")
	f.requireRecovery()
}

// This follows the first row of "Lost controller majority" in docs/runbook.md.
func TestControllersWithIntactDisksKeepLaterWrites(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := startFixture(t, devcluster.Options{}, 4, 2)
	devcluster.KillAll(f.GetControllers()...)
	f.writeLaterDocuments()
	f.RequireNoError(devcluster.StartAll(f.GetControllers()...))
	f.waitForReport("3 of 3 healthy", "No problems")
	f.RequireIndex("parcels", 1, 2)
	f.requireRecovery()
}

// This follows the third row of "Lost controller majority" in docs/runbook.md. No document survives the loss of all
// nodes, so the index "scans" is created again.
func TestSoleControllerRecoversAfterTheLossOfAllNodes(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	for _, isOverridden := range []bool{false, true} {
		t.Run(fmt.Sprint("isOverridden=", isOverridden), func(t *testing.T) {
			f := startFixture(t, devcluster.Options{ControllerCount: 1}, 1, 2)
			controller := f.GetControllers()[0]
			f.RequireStatus(http.StatusOK, http.MethodPut, "/_index_template/daily", `{"index_patterns":["daily-*"]}`)
			devcluster.KillAll(f.GetProcesses()...)
			for _, node := range f.GetNodes() {
				f.RequireNoError(node.Wipe())
			}
			f.RequireNoError(controller.Start())
			if isOverridden {
				f.waitForSuccess("override-recovery", "--controllers", controller.ListenAddress, "--accept-data-loss")
				testcluster.WaitUntil(t, func(context.Context) error {
					if report, _ := f.runCommand("status", "--controllers", controller.ListenAddress); !strings.Contains(report, "leader: "+controller.Name) {
						return fmt.Errorf("%s does not lead without nodes: %s", controller.Name, report)
					}
					return nil
				})
			}
			f.RequireNoError(devcluster.StartAll(f.GetNodes()...))
			f.RequireNoError(f.WaitUntilReady(t.Context()))
			f.RequireStatus(http.StatusOK, http.MethodGet, "/_index_template/daily", "")
			f.RequireStatus(http.StatusOK, http.MethodDelete, "/scans?timeout=60s", "")
			f.RequireIndex("scans", 1, 2)
			f.writeInitialDocuments()
			f.requireRecovery()
		})
	}
}

// This follows the fourth row of "Lost controller majority" in docs/runbook.md.
func TestRelocatedControllersKeepLaterWrites(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := startFixture(t, devcluster.Options{}, 4, 2)
	controllers := f.GetControllers()
	devcluster.KillAll(controllers...)
	f.writeLaterDocuments()
	for _, controller := range controllers {
		host, port := testcluster.PickAddress()
		controller.ListenAddress = net.JoinHostPort(host, strconv.Itoa(port))
		setFlag(controller, "--listen", controller.ListenAddress)
	}
	f.RequireNoError(devcluster.StartAll(controllers...))
	for _, controller := range controllers {
		f.RequireNoError(devcluster.WaitForListener(t.Context(), controller.ListenAddress))
	}
	_, err := f.runCommand("relocate-controllers", "--controllers", joinAddresses(controllers))
	f.RequireNoError(err)
	f.writeLaterDocuments()
	for _, node := range f.GetNodes() {
		f.RequireNoError(node.Stop())
		setFlag(node, "--controllers", joinAddresses(controllers))
		f.RequireNoError(node.Start())
	}
	f.waitForReport("3 of 3 up", "3 of 3 healthy", "No problems")
	f.requireRecovery()
}

// This follows "Replace a disk" in docs/operations.md, to which "Damaged copies" in docs/runbook.md refers.
func TestDrainAndDiskReplacementKeepLaterWrites(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	c := testcluster.Start(t, devcluster.Options{NodeCount: 4, RackCount: 4}).StartLoad(100)
	f, node := &fixture{Cluster: c.Cluster, t: t}, c.GetNodes()[3]
	f.requireSuccess("drain", node.Name)
	c.RequireProgress()
	f.RequireNoError(node.Stop())
	f.RequireNoError(node.Wipe())
	f.RequireNoError(node.Start())
	f.RequireGreen()
	f.requireSuccess("undrain", node.Name)
	f.waitForCopyCounts(func(copyCounts map[string]int, _ int) bool { return copyCounts[node.Name] > 0 })
	f.waitForReport("4 of 4 up", "No problems")
	c.RequireProgress()
	c.RequireCorrectResult()
}

// This follows "An index creation or deletion waits" in docs/runbook.md.
func TestRemovalOfALostNodeKeepsLaterWrites(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := startFixture(t, devcluster.Options{NodeCount: 4, RackCount: 4, ControllerFlags: []string{"--rebuild-delay=1s"}}, 4, 2)
	f.RequireIndex("expired", 1, 0)
	lost, _ := f.RequireCopies("expired", 0)
	lost.Kill()
	f.RequireStatus(http.StatusInternalServerError, http.MethodDelete, "/expired?timeout=2s", "")
	f.waitForReport("start or reconnect " + lost.Name)
	f.writeLaterDocuments()
	f.waitForSuccess("remove-node", lost.Name, "--url", f.GetActiveNodes()[0].URL)
	f.waitForReport("3 of 3 up", "No problems")
	f.RequireStatus(http.StatusNotFound, http.MethodGet, "/expired", "")
	f.requireRecovery()
}

// This follows both remedies of "An index creation or deletion waits" in docs/runbook.md, for a creation.
func TestWaitingCreationProceduresKeepLaterWrites(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := startFixture(t, devcluster.Options{NodeCount: 5, RackCount: 5, ControllerCount: 1}, 1, 1)
	primary, replicas := f.RequireAllCopies("scans", 0)
	idleNodes := slices.DeleteFunc(slices.Clone(f.GetNodes()), func(node *devcluster.Process) bool { return node == primary || node == replicas[0] })
	for _, index := range []string{"restarted", "removed"} {
		devcluster.KillAll(idleNodes...)
		if body := f.RequireStatus(http.StatusOK, http.MethodPut, "/"+index+"?timeout=2s", `{"settings":{"number_of_replicas":1}}`); !strings.Contains(string(body), `"shards_acknowledged":false`) {
			t.Fatalf("the response is %s, expected shards_acknowledged=false", body)
		}
		f.waitForReport("start or reconnect", idleNodes[0].Name)
		f.writeLaterDocuments()
		for _, node := range idleNodes {
			if index == "restarted" {
				f.RequireNoError(node.Start())
			} else {
				f.waitForSuccess("remove-node", node.Name, "--url", primary.URL)
			}
		}
		f.waitForReport("No problems")
		f.RequireStatus(http.StatusCreated, http.MethodPut, "/"+index+"/_doc/1?timeout=60s", "{}")
		f.requireRecovery()
		f.RequireStatus(http.StatusOK, http.MethodDelete, "/"+index+"?timeout=60s", "")
	}
}

// This follows steps 3 to 5 of "Recover the cluster", for diverged copies, in docs/runbook.md.
func TestRecoveryOfDivergedHistoriesKeepsTheWritesOfBoth(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := startFixture(t, devcluster.Options{NodeCount: 4, RackCount: 4, ControllerCount: 1}, 1, 3)
	f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/deleted", "{}")
	f.RequireEqualCopies()
	controller, image := f.GetControllers()[0], t.TempDir()
	primary, replicas := f.RequireAllCopies("scans", 0)
	original, forked := []*devcluster.Process{primary, replicas[0]}, replicas[1:]
	devcluster.KillAll(controller, forked[0], forked[1])
	f.RequireNoError(os.CopyFS(image, os.DirFS(controller.DataDirectory)))
	f.RequireNoError(controller.Start())
	f.writeLaterDocuments()
	f.writeLaterDocuments()
	const timestampPath = "/scans/_doc/timestamped?version_type=external&version="
	for _, path := range []string{"/scans/_doc/conflict-replaced", "/scans/_doc/conflict-deleted", timestampPath + "1800000001"} {
		f.RequireStatus(http.StatusCreated, http.MethodPut, path, `{"history":"followed"}`)
	}
	// This is acknowledged only after a node has saved the state.
	f.RequireStatus(http.StatusOK, http.MethodPut, "/_index_template/daily", `{"index_patterns":["daily-*"]}`)

	controller.Kill()
	f.RequireNoError(devcluster.StopAll(original...))
	f.RequireNoError(controller.Wipe())
	f.RequireNoError(os.CopyFS(controller.DataDirectory, os.DirFS(image)))
	f.RequireNoError(devcluster.StartAll(controller, forked[0], forked[1]))
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		return f.RequireClient().SendJSON(ctx, http.MethodPut, "/scans/_doc/forked", map[string]int{}, nil)
	})
	f.RequireStatus(http.StatusOK, http.MethodDelete, "/scans/_doc/deleted", "")
	for _, path := range []string{"/scans/_doc/conflict-replaced?version_type=external&version=2", "/scans/_doc/conflict-deleted", timestampPath + "1800000002"} {
		f.RequireStatus(http.StatusCreated, http.MethodPut, path, `{"history":"forked"}`)
	}
	f.RequireStatus(http.StatusOK, http.MethodDelete, "/scans/_doc/conflict-deleted", "")

	eraseControllers(f.Cluster)
	f.RequireNoError(devcluster.StartAll(original...))
	arguments := []string{"recover-cluster", "--controllers", controller.ListenAddress, "--timeout", testcluster.WaitTimeout.String()}
	_, err := f.runCommand(arguments...)
	requireErrorContains(t, err, "has diverged", forked[0].Name, forked[1].Name, "--accept-data-loss")
	_, err = f.runCommand(append(arguments, "--accept-data-loss")...)
	f.RequireNoError(err)
	f.requireRecovery()

	outputPath := filepath.Join(t.TempDir(), "salvaged.jsonl")
	f.RequireNoError(forked[0].Stop())
	_, err = f.runCommand("salvage", "--shard-id", "1", "--data-dir", forked[0].DataDirectory, "--output", outputPath)
	f.RequireNoError(err)
	f.RequireNoError(forked[0].Start())
	f.RequireGreen()
	_, err = f.runOnNode("import", "--index", "scans", outputPath)
	requireErrorContains(t, err, "conflict-replaced", "conflict-deleted", "timestamped", "rejected lines: 3;")
	salvaged, err := os.ReadFile(outputPath)
	f.RequireNoError(err)
	f.RequireNoError(os.WriteFile(outputPath, bytes.Join(regexp.MustCompile(`.*"timestamped".*\n`).FindAll(salvaged, -1), nil), 0o600))
	f.requireSuccess("import", "--index", "scans", "--prefer-higher-version", outputPath)
	for id, expected := range map[string]string{"conflict-replaced": "followed", "conflict-deleted": "followed", "timestamped": "forked"} {
		var source struct{ History string }
		f.RequireNoError(f.RequireClient().SendJSON(t.Context(), http.MethodGet, "/scans/_source/"+id, nil, &source))
		if source.History != expected {
			t.Errorf("document %q has history=%q, expected %q", id, source.History, expected)
		}
	}
	f.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_doc/forked", "")
	f.RequireStatus(http.StatusNotFound, http.MethodGet, "/scans/_doc/deleted", "")
	f.requireRecovery()
	f.requireSuccess("verify")
}
