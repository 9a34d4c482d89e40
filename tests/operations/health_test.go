package operations

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// waitForResponse waits until the first active node's response to path contains every expected text.
func (f *fixture) waitForResponse(path string, expected ...string) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func(ctx context.Context) error {
		response, err := f.RequireClient(f.GetActiveNodes()[0]).Send(ctx, http.MethodGet, path, nil)
		for _, text := range expected {
			if err == nil && !strings.Contains(string(response.Body), text) {
				err = fmt.Errorf("%s lacks %q: %.600s", path, text, response.Body)
			}
		}
		return err
	})
}

func TestHealthWithoutControllersCountsNoSilentNode(t *testing.T) {
	// A node that a busy host delays must not be marked as down just before the controller stops.
	f := startFixture(t, devcluster.Options{ControllerCount: 1, ControllerFlags: []string{"--failure-timeout=20s"}}, 3, 2)
	devcluster.KillAll(f.GetControllers()...)
	f.waitForReport("Health:       unknown", "3 of 3 up")
	f.waitForResponse("/_cluster/health", `"status":"yellow"`)
	f.waitForResponse("/_syncset/ready", `"ready":true`)

	devcluster.KillAll(f.GetNodes()[1:]...)
	f.waitForReport("Health:       red", "1 of 3 up")
	f.waitForResponse("/_cluster/health", `"number_of_nodes":1`)
	f.waitForResponse("/_syncset/ui/summary", `"health":"red"`)
	f.waitForResponse("/metrics", `syncset_cluster_shards{health="green"} 0`)
	f.waitForResponse("/_syncset/ready", "reaches neither the control plane nor another node")
}

func TestRefusedWritesAreNotCountedAsWrites(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: testcluster.Start(t, devcluster.Options{ControllerCount: 1}), t: t}
	f.RequireIndex("scans", 1, 2)
	primary, replicas := f.RequireAllCopies("scans", 0)
	sendBulk := func(timeout string, itemCount int) {
		_, err := f.RequireClient(primary).Send(t.Context(), http.MethodPost, "/scans/_bulk?timeout="+timeout, []byte(strings.Repeat("{\"index\":{}}\n{}\n", itemCount)))
		f.RequireNoError(err)
	}
	sendBulk("60s", 2)
	devcluster.KillAll(replicas...)
	sendBulk("100ms", 3)
	f.waitForReport("Health:       red", "rites are refused")
	f.waitForResponse("/_syncset/ui/summary", `"writes":{"succeeded_count":2,"failed_count":3}`)
	f.waitForResponse("/metrics", `syncset_operations_failed_total{kind="write"} 3`)
}

func TestVerifyCountsTheCopiesThatItSkips(t *testing.T) {
	f := startFixture(t, devcluster.Options{ControllerCount: 1}, 4, 2)
	f.GetNodes()[2].Kill()
	testcluster.WaitUntil(t, func(context.Context) error {
		output, err := f.runOnNode("verify")
		if !strings.Contains(output, "8 copies of 4 shards match\nNot compared: 4 copies") {
			err = errors.Join(err, fmt.Errorf("verify printed %q", output))
		}
		return err
	})
}
