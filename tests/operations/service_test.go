package operations

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"syncset/internal/tools/admin"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func waitForResponse(t *testing.T, nodeClient *client.Client, method, path, body, expected string) {
	t.Helper()
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		response, err := nodeClient.Send(ctx, method, path, []byte(body))
		if err == nil && !strings.Contains(string(response.Body), expected) {
			err = fmt.Errorf("%s %s: expected %q in %s", method, path, expected, response.Body)
		}
		return err
	})
}

func TestStatusClaimsNoServiceWhileNoNodeIsRegistered(t *testing.T) {
	f := startFixture(t, devcluster.Options{}, 3, 2)
	devcluster.KillAll(f.GetProcesses()...)
	f.RequireNoError(devcluster.StartAll(append(f.GetNodes(), f.GetControllers()[:2]...)...))
	addresses := f.GetControllers()[0].ListenAddress + "," + f.GetControllers()[1].ListenAddress
	testcluster.WaitUntil(t, func(context.Context) error {
		report, err := f.runOnNode("status", "--controllers", addresses)
		if strings.Contains(report, "still serve") || !strings.Contains(report, "a node that has restarted refuses every request") {
			return errors.Join(fmt.Errorf("expected no claim that shards serve in:\n%s", report), err)
		}
		return nil
	})
}

func TestShardWithoutALeaderAndAReplicaRefusesReadsAsReported(t *testing.T) {
	f := startFixture(t, devcluster.Options{ControllerCount: 1}, 1, 2)
	primary, replicas := f.RequireAllCopies("scans", 0)
	f.GetControllers()[0].Kill()
	waitForReport(t, f.Cluster, primary, "1 of 1 shards still serve reads and writes")
	replicas[0].Kill()
	waitForReport(t, f.Cluster, primary, "Reads and writes are refused on 1 of 1 shards")
	waitForResponse(t, f.RequireClient(primary), http.MethodGet, "/scans/_doc/0?timeout=1s", "", `"status":503`)
}

func TestRemovalOfTheLastNodeOfARackWarnsAndAnswersItsRequests(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 4, RackCount: 3, ControllerCount: 1}, 4, 2)
	remaining, removed := f.GetNodes()[0], f.GetNodes()[2]
	requireWarning := func(name string) {
		output, err := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), name, removed.Name, "--url", remaining.URL).CombinedOutput()
		if err != nil || !strings.Contains(string(output), "Warning: The cluster cannot survive the loss of a rack") {
			t.Errorf("%s gave %v, expected a warning in:\n%s", name, err, output)
		}
	}
	requireWarning("drain")
	waitForResponse(t, f.RequireClient(removed), http.MethodGet, "/_syncset/ready", "", "this node is drained")
	var discovery struct {
		Nodes map[string]struct{ Name string }
	}
	f.RequireNoError(f.RequireClient(remaining).SendJSON(t.Context(), http.MethodGet, "/_nodes/http", nil, &discovery))
	if len(discovery.Nodes) != 3 {
		t.Errorf("discovery offers %v, expected all nodes but %s", discovery.Nodes, removed.Name)
	}

	const writerCount = 16
	var writers sync.WaitGroup
	var answeredCount atomic.Int64
	unansweredPaths := make([]string, writerCount)
	for writer := range writerCount {
		writers.Go(func() {
			transport := &http.Transport{}
			defer transport.CloseIdleConnections()
			for number := 0; ; number++ {
				unansweredPaths[writer] = fmt.Sprintf("/scans/_doc/%d-%d", writer, number)
				response, err := (&http.Client{Transport: transport}).Post(removed.URL+unansweredPaths[writer], "application/json", strings.NewReader("{}"))
				if err != nil {
					return
				}
				_, _ = io.Copy(io.Discard, response.Body)
				_ = response.Body.Close()
				answeredCount.Add(1)
			}
		})
	}
	testcluster.WaitUntil(t, func(context.Context) error {
		if count := answeredCount.Load(); count < 10*writerCount {
			return fmt.Errorf("answeredCount=%d", count)
		}
		return nil
	})
	requireWarning("remove-node")
	writers.Wait()
	testcluster.WaitUntil(t, func(context.Context) error {
		if removed.TakeExitError() == nil {
			return fmt.Errorf("%s has not exited", removed.Name)
		}
		return nil
	})
	for _, path := range unansweredPaths {
		f.RequireStatus(http.StatusNotFound, http.MethodGet, path, "")
	}
	f.waitForReport("cannot survive the loss of a rack")
}

func TestTimelineRecordsSilentAndDeadGateways(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1, ControllerCount: 1, GatewayCount: 1}, 1, 0)
	gateway := f.GetGateways()[0]
	waitForLastEvent := func(expectedKind string) {
		testcluster.WaitUntil(t, func(ctx context.Context) error {
			status, err := admin.Operator{Client: f.RequireClient(f.GetNodes()[0])}.GetStatus(ctx)
			for _, event := range slices.Backward(status.Events) {
				if strings.HasPrefix(event.Description, gateway.Name) && event.Kind == expectedKind {
					return nil
				} else if strings.HasPrefix(event.Kind, "gateway") {
					break
				}
			}
			return errors.Join(fmt.Errorf("the events are %v, expected %s as the gateway's last", status.Events, expectedKind), err)
		})
	}
	f.RequireNoError(gateway.Pause())
	waitForLastEvent("gateway_down")
	f.RequireNoError(gateway.Resume())
	waitForLastEvent("gateway_up")
	gateway.Kill()
	waitForLastEvent("gateway_down")
}
