package operations

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func joinAddresses(controllers []*devcluster.Process) string {
	var addresses []string
	for _, controller := range controllers {
		addresses = append(addresses, controller.ListenAddress)
	}
	return strings.Join(addresses, ",")
}

func requireErrorContains(t *testing.T, err error, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("err=%v, expected one that contains %q", err, expected)
		}
	}
}

func eraseControllers(c *testcluster.Cluster) {
	devcluster.KillAll(c.GetControllers()...)
	for _, controller := range c.GetControllers() {
		c.RequireNoError(controller.Wipe())
	}
	c.RequireNoError(devcluster.StartAll(c.GetControllers()...))
}

func TestRecoverClusterUnderLoad(t *testing.T) {
	t.Parallel()
	options := testcluster.Prepare(t, devcluster.Options{NodeCount: 4})
	testutil.RequireNoError(t, options.EnableSecurity())
	c := testcluster.Start(t, options).StartLoad(300)
	runOnControllers := func(arguments ...string) error {
		_, err := testcluster.RunCommand(t, slices.Concat(arguments, options.InitFlags[:2], []string{"--controllers", joinAddresses(c.GetControllers())})...)
		return err
	}
	c.RequireIndex("deleted", 2, 1)
	c.RequireStatus(http.StatusOK, http.MethodDelete, "/deleted", "")
	c.RequireStatus(http.StatusOK, http.MethodPut, "/_cluster/settings", `{"persistent":{"action.auto_create_index":"false"}}`)
	c.RequireStatus(http.StatusOK, http.MethodPut, "/_index_template/daily", `{"index_patterns":["daily-*"]}`)
	c.RequireStatus(http.StatusOK, http.MethodPut, "/_syncset/users/tracker", `{"password":"a long test password","grants":["read:scans"]}`)
	c.RequireStatus(http.StatusOK, http.MethodPut, "/archive", `{"aliases":{"history":{}},"settings":{"number_of_shards":1}}`)
	// Only an acknowledged write proves that each in-sync copy is on disk. The recovery refuses to run if one is missing.
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/history/_doc/0?timeout=60s", "{}")
	c.RequireStatus(http.StatusOK, http.MethodPut, "/archive/_block/write?timeout=60s", "")
	paths := []string{"/_cluster/settings", "/_alias", "/_index_template/daily", "/_syncset/users", "/_all/_settings"}
	var expectedBodies []string
	for _, path := range paths {
		expectedBodies = append(expectedBodies, string(c.RequireStatus(http.StatusOK, http.MethodGet, path, "")))
	}
	requireRecovery := func() {
		t.Helper()
		c.RequireNoError(runOnControllers("recover-cluster", "--timeout", testcluster.WaitTimeout.String()))
		c.RequireProgress()
		c.RequireGreen()
		c.RequireStatus(http.StatusForbidden, http.MethodPut, "/history/_doc/1?timeout=60s", "{}")
		for i, path := range paths {
			if body := string(c.RequireStatus(http.StatusOK, http.MethodGet, path, "")); body != expectedBodies[i] {
				t.Errorf("%s is %s, expected %s", path, body, expectedBodies[i])
			}
		}
	}

	devcluster.KillAll(c.GetProcesses()...)
	eraseControllers(c.Cluster)
	c.RequireNoError(devcluster.StartAll(c.GetNodes()...))
	requireRecovery()

	// The second time the nodes keep serving until the command stops them.
	eraseControllers(c.Cluster)
	c.RequireProgress()
	requireRecovery()

	c.RequireCorrectResult()
	trackerOptions := options.Client
	trackerOptions.URLs, trackerOptions.Username, trackerOptions.Password = []string{c.GetNodes()[0].URL}, "tracker", "a long test password"
	tracker, err := client.New(trackerOptions)
	c.RequireNoError(err)
	defer tracker.Close()
	c.RequireNoError(tracker.SendJSON(t.Context(), http.MethodGet, "/scans/_count", nil, nil))
}

func TestRecoverClusterNamesMissingNode(t *testing.T) {
	f := startFixture(t, devcluster.Options{ControllerCount: 1}, 1, 2)
	missing, addresses := f.GetNodes()[2], joinAddresses(f.GetControllers())
	missing.Kill()
	eraseControllers(f.Cluster)
	f.waitForReport("syncset recover-cluster")
	_, err := f.runCommand("init", "--controllers", addresses)
	requireErrorContains(t, err, "syncset recover-cluster")
	testcluster.WaitUntil(t, func(context.Context) error {
		_, err := f.runCommand("recover-cluster", "--controllers", addresses, "--timeout", "2s")
		if err == nil {
			t.Fatal("the recovery ran without --accept-data-loss")
		}
		if !strings.Contains(err.Error(), "node "+missing.Name+" has not reported") {
			return err
		}
		return nil
	})
	f.waitForReport("1 unavailable", "was stopped by `syncset recover-cluster`")
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		nodeClient := f.RequireClient(f.GetNodes()[0])
		var health struct{ Status string }
		if err := nodeClient.SendJSON(ctx, http.MethodGet, "/_cluster/health", nil, &health); err != nil || health.Status != "red" {
			return fmt.Errorf("status=%q, err=%w, expected red", health.Status, err)
		}
		if err := nodeClient.SendJSON(ctx, http.MethodGet, "/_syncset/ready", nil, nil); err == nil || !strings.Contains(err.Error(), "recover-cluster") {
			return fmt.Errorf("readiness has err=%w, expected one that names recover-cluster", err)
		}
		return nil
	})
	_, err = f.runCommand("recover-cluster", "--controllers", addresses, "--timeout", "5s", "--accept-data-loss")
	f.RequireNoError(err)
	f.writeLaterDocuments()
	f.RequireNoError(missing.Start())
	f.RequireGreen()
	f.requireDocuments()
	f.RequireEqualCopies()
}

// loseIndexCreation creates the index "a" with documents, then stops all processes and gives each of restored the
// disk that it had before.
func (f *fixture) loseIndexCreation(restored ...*devcluster.Process) {
	images := f.t.TempDir()
	devcluster.KillAll(restored...)
	for _, process := range restored {
		f.RequireNoError(os.CopyFS(filepath.Join(images, process.Name), os.DirFS(process.DataDirectory)))
	}
	f.RequireNoError(devcluster.StartAll(restored...))
	f.RequireLeader()
	f.RequireNoError(f.WaitUntilReady(f.t.Context()))
	f.RequireGreen()
	f.RequireIndex("a", 2, 2)
	for id := range documentCount {
		f.RequireStatus(http.StatusCreated, http.MethodPut, fmt.Sprint("/a/_doc/", id), `{"index":"a"}`)
	}
	devcluster.KillAll(f.GetProcesses()...)
	for _, process := range restored {
		f.RequireNoError(process.Wipe())
		f.RequireNoError(os.CopyFS(process.DataDirectory, os.DirFS(filepath.Join(images, process.Name))))
	}
}

func TestRecoverClusterReusesNoIdentifier(t *testing.T) {
	f := startFixture(t, devcluster.Options{ControllerCount: 1}, 1, 2)
	f.loseIndexCreation(f.GetNodes()[:2]...)
	late := f.GetNodes()[2]
	eraseControllers(f.Cluster)
	f.RequireNoError(devcluster.StartAll(f.GetNodes()[:2]...))
	testcluster.WaitUntil(t, func(context.Context) error {
		_, err := f.runCommand("recover-cluster", "--controllers", joinAddresses(f.GetControllers()), "--timeout", "5s", "--accept-data-loss")
		return err
	})
	f.RequireNoError(f.WaitUntilReady(t.Context()))
	f.RequireNoError(f.RequireClient().CreateIndex(t.Context(), "b", 2, 2))
	f.RequireNoError(late.Start())
	f.RequireGreen()
	f.RequireStatus(http.StatusCreated, http.MethodPut, "/b/_doc/new", `{"index":"b"}`)
	f.RequireEqualCopies()
	f.requireDocumentCount("b", 1)
	f.requireDocuments()
}

func TestNodesKeepTheirCopiesAfterLostEntries(t *testing.T) {
	f := startFixture(t, devcluster.Options{ControllerCount: 1}, 1, 2)
	f.loseIndexCreation(f.GetControllers()...)
	f.RequireNoError(devcluster.StartAll(f.GetProcesses()...))
	f.overrideFloor(f.GetControllers()[0])
	for _, node := range f.GetNodes() {
		testcluster.WaitUntil(t, func(context.Context) error {
			if node.GetPID() != 0 {
				return fmt.Errorf("%s runs, although the control plane lacks its index", node.Name)
			}
			return nil
		})
		requireErrorContains(t, node.TakeExitError(), "has lost committed changes", "syncset recover-cluster")
	}
	eraseControllers(f.Cluster)
	f.RequireNoError(devcluster.StartAll(f.GetNodes()...))
	_, err := f.runCommand("recover-cluster", "--controllers", joinAddresses(f.GetControllers()), "--timeout", testcluster.WaitTimeout.String())
	f.RequireNoError(err)
	f.requireRecovery()
	f.requireDocumentCount("a", documentCount)
}

func (f *fixture) requireDocumentCount(index string, expected int) {
	f.t.Helper()
	var response struct{ Count int }
	f.RequireNoError(f.RequireClient().SendJSON(f.t.Context(), http.MethodGet, "/"+index+"/_count", nil, &response))
	if response.Count != expected {
		f.t.Fatalf("index %s has %d documents, expected %d", index, response.Count, expected)
	}
}
