// Package operations tests the operator's commands on real processes, and benchmarks the control plane.
package operations

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"syncset/internal/httpapi/operations"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const (
	documentCount  = 40
	laterBatchSize = 10
)

type fixture struct {
	*testcluster.Cluster
	t                  *testing.T
	laterDocumentCount int
}

// startFixture starts a cluster with documents in the index "scans".
func startFixture(t *testing.T, options devcluster.Options, shardCount, replicaCount int) *fixture {
	t.Parallel()
	f := &fixture{Cluster: testcluster.Start(t, options), t: t}
	f.RequireIndex("scans", shardCount, replicaCount)
	f.writeInitialDocuments()
	return f
}

func (f *fixture) writeInitialDocuments() {
	for id := range documentCount {
		f.RequireStatus(http.StatusCreated, http.MethodPut, fmt.Sprint("/scans/_doc/", id), fmt.Sprintf(`{"id":%d}`, id))
	}
}

func (f *fixture) requireDocuments() {
	f.t.Helper()
	for id := range documentCount + f.laterDocumentCount {
		if body := f.RequireStatus(http.StatusOK, http.MethodGet, fmt.Sprint("/scans/_source/", id), ""); string(body) != fmt.Sprintf(`{"id":%d}`, id) {
			f.t.Fatalf("document %d is %s", id, body)
		}
	}
}

func (f *fixture) runCommand(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), testcluster.WaitTimeout)
	defer cancel()
	var stderr strings.Builder
	command := exec.CommandContext(ctx, testcluster.GetExecutable(f.t), arguments...)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("syncset %s: %w: %s", strings.Join(arguments, " "), err, &stderr)
	}
	return string(output), err
}

// runOnNode sends the command to the first active node.
func (f *fixture) runOnNode(arguments ...string) (string, error) {
	return f.runCommand(append(arguments, "--url", f.GetActiveNodes()[0].URL)...)
}

func (f *fixture) requireSuccess(arguments ...string) {
	f.t.Helper()
	_, err := f.runOnNode(arguments...)
	f.RequireNoError(err)
}

func (f *fixture) requireRefusal(expected string, arguments ...string) {
	f.t.Helper()
	if _, err := f.runOnNode(arguments...); err == nil || !strings.Contains(err.Error(), expected) {
		f.t.Fatalf("%v gave %v, expected an error with %q", arguments, err, expected)
	}
}

func (f *fixture) waitForReport(expected ...string) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func(context.Context) error {
		report, err := f.runOnNode("status")
		if slices.ContainsFunc(expected, func(text string) bool { return !strings.Contains(report, text) }) {
			return errors.Join(fmt.Errorf("expected %q in:\n%s", expected, report), err)
		}
		f.t.Log("\n" + report)
		return nil
	})
}

func (f *fixture) waitForCopyCounts(isExpected func(copyCounts map[string]int, totalCount int) bool) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func(context.Context) error {
		output, err := f.runOnNode("status", "--json")
		var status operations.Status
		if err := errors.Join(err, json.Unmarshal([]byte(output), &status)); err != nil {
			return err
		}
		copyCounts, totalCount := map[string]int{}, 0
		for _, node := range status.Nodes {
			copyCounts[node.Name] = node.CopyCount
			totalCount += node.CopyCount
		}
		if status.Health != "green" || !isExpected(copyCounts, totalCount) {
			return fmt.Errorf("health is %s, copy counts are %v", status.Health, copyCounts)
		}
		return nil
	})
}

func TestDrainUndrainAndRemoveNode(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 4, RackCount: 4}, 8, 2)
	node := f.GetNodes()[3]
	f.requireRefusal("drain it", "remove-node", node.Name)
	f.requireRefusal("does not exist", "drain", "node9")
	f.requireSuccess("drain", node.Name)
	f.waitForReport("Node " + node.Name + " is drained")
	f.requireSuccess("undrain", node.Name)
	f.waitForCopyCounts(func(copyCounts map[string]int, _ int) bool { return copyCounts[node.Name] > 0 })

	f.requireSuccess("drain", node.Name)
	f.requireSuccess("remove-node", node.Name)
	testcluster.WaitUntil(t, func(context.Context) error {
		if node.TakeExitError() == nil {
			return errors.New("the removed node has not exited")
		}
		return nil
	})
	f.waitForReport("3 of 3 up", "No problems")
	f.requireDocuments()
	f.RequireEqualCopies()
}

func TestChangeReplicaCount(t *testing.T) {
	const shardCount = 6
	f := startFixture(t, devcluster.Options{}, shardCount, 1)
	for _, replicaCount := range []int{2, 0, 2, 1} {
		f.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", fmt.Sprintf(`{"index":{"number_of_replicas":%d}}`, replicaCount))
		f.RequireStatus(http.StatusCreated, http.MethodPost, "/scans/_doc", `{}`)
		f.waitForCopyCounts(func(_ map[string]int, totalCount int) bool { return totalCount == shardCount*(1+replicaCount) })
		f.requireDocuments()
		f.RequireEqualCopies()
	}
}

func TestAcceptDataLoss(t *testing.T) {
	f := startFixture(t, devcluster.Options{}, 1, 2)
	primary, replicas := f.RequireAllCopies("scans", 0)
	stale := replicas[0]
	arguments := []string{"accept-data-loss", "--index", "scans", "--shard", "0", "--node", stale.Name}
	f.requireRefusal("has an available primary", arguments...)

	stale.Kill()
	f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/lost", `{}`)
	f.waitForReport("yellow", "are down: "+stale.Name)
	devcluster.KillAll(primary, replicas[1])
	f.RequireNoError(stale.Start())
	f.waitForReport("red", "1 of 3 up", "scans/0: no primary", "accept-data-loss")
	f.requireRefusal("1 shards are unavailable", "status")

	f.requireSuccess(arguments...)
	f.RequireNoError(devcluster.StartAll(replicas[1]))
	f.writeLaterDocuments()
	f.RequireNoError(primary.Start())
	f.RequireGreen()
	f.RequireStatus(http.StatusNotFound, http.MethodGet, "/scans/_doc/lost", "")
	f.requireDocuments()
	f.RequireEqualCopies()
}

func TestReplaceControllers(t *testing.T) {
	f := startFixture(t, devcluster.Options{}, 1, 2)
	leader := f.RequireLeader()
	f.requireSuccess("remove-controller", leader.Name)
	f.RequireNoError(leader.Wipe())
	f.waitForReport("2 of 2 healthy")
	f.requireRefusal("start it first", "add-controller", leader.ListenAddress)
	f.RequireNoError(leader.Start())
	f.RequireNoError(devcluster.WaitForListener(t.Context(), leader.ListenAddress))
	f.requireSuccess("add-controller", leader.ListenAddress)
	f.waitForReport("3 of 3 healthy")

	leader = f.RequireLeader()
	f.RequireNoError(leader.Wipe())
	f.waitForReport("2 of 3 healthy", "syncset remove-controller "+leader.Name)
	f.RequireNoError(leader.Start())
	f.waitForReport("3 of 3 healthy", "No problems")
	f.requireDocuments()
}

func TestOverrideRecovery(t *testing.T) {
	f := startFixture(t, devcluster.Options{}, 1, 2)
	controllers := f.GetControllers()
	devcluster.KillAll(controllers...)
	f.RequireNoError(devcluster.StartAll(controllers[:2]...))
	f.waitForReport("leader: none", "waits for 1 of the controllers ["+controllers[2].Name+"]", "override-recovery")
	f.writeLaterDocuments()
	f.requireDocuments()

	addresses := controllers[0].ListenAddress + "," + controllers[1].ListenAddress
	report, err := f.runCommand("status", "--url", "http://"+controllers[2].ListenAddress, "--controllers", addresses)
	if err == nil || !strings.Contains(report, "override-recovery") {
		t.Fatalf("status without a node gave %v:\n%s", err, report)
	}
	if _, err := f.runCommand("override-recovery", "--controllers", addresses); err == nil {
		t.Fatal("the override ran without --accept-data-loss")
	}
	_, err = f.runCommand("override-recovery", "--controllers", addresses, "--accept-data-loss")
	f.RequireNoError(err)
	f.waitForReport("2 of 3 healthy")
	f.RequireIndex("parcels", 1, 2)
	f.requireRecovery()
}

func TestStatusAdvisesRecoverClusterAfterMostControllerDisksAreLost(t *testing.T) {
	f := startFixture(t, devcluster.Options{}, 1, 2)
	survivor := f.RequireLeader()
	lost := f.SelectProcesses(func(process *devcluster.Process) bool {
		return process.Role == devcluster.RoleController && process != survivor
	})
	for _, process := range lost {
		f.RequireNoError(process.Wipe())
	}
	f.waitForReport("leader: none", "If a majority of their disks is lost: `syncset recover-cluster --help`")
	f.writeLaterDocuments()
	eraseControllers(f.Cluster)
	_, err := f.runCommand("recover-cluster", "--controllers", joinAddresses(f.GetControllers()), "--timeout", testcluster.WaitTimeout.String())
	f.RequireNoError(err)
	f.waitForReport("3 of 3 healthy", "No problems")
	f.requireRecovery()
	f.requireSuccess("verify")
}
