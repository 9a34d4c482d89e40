package faults

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"syncset/internal/service"
	"syncset/internal/tools/audit"
	"syncset/internal/tools/chaos"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const (
	shardCount    = 4
	requestRate   = 500
	workloadIndex = "chaos"
)

type processes = []*devcluster.Process

// fixture is a cluster behind a fault network, with the index workloadIndex.
type fixture struct {
	*testcluster.Cluster
	t          *testing.T
	network    *chaos.Network
	workload   *audit.Recorder
	recordPath string
}

func startFixture(t *testing.T, options devcluster.Options) *fixture {
	t.Helper()
	f := &fixture{t: t, network: chaos.NewNetwork()}
	t.Cleanup(f.network.Close)
	options.Configure = f.network.AddProcess
	f.Cluster = testcluster.Start(t, options)
	f.RequireIndex(workloadIndex, shardCount, 2)
	return f
}

// startWorkload returns once some writes are acknowledged.
func (f *fixture) startWorkload() {
	f.t.Helper()
	var err error
	f.recordPath = filepath.Join(f.t.TempDir(), chaos.HistoryFileName)
	f.workload, err = chaos.NewRecorder(f.Cluster.Cluster, requestRate, audit.Options{
		Duration: time.Minute, Seed: 1, ShardCount: shardCount, SingleIndex: workloadIndex, OutputPath: f.recordPath,
	})
	f.RequireNoError(err)
	f.RequireNoError(f.workload.StartLoad(f.t.Context()))
	f.t.Cleanup(f.workload.StopLoad)
	f.waitForWrites(200)
}

// waitForWrites waits until the workload has writeCount more acknowledged writes.
func (f *fixture) waitForWrites(writeCount int) {
	f.t.Helper()
	expectedCount := f.workload.GetCounts().AcknowledgedWrites + writeCount
	testcluster.WaitUntil(f.t, func(context.Context) error {
		if counts := f.workload.GetCounts(); counts.AcknowledgedWrites < expectedCount {
			return fmt.Errorf("workload has %+v, expected %d acknowledged writes", counts, expectedCount)
		}
		return nil
	})
}

func (f *fixture) requireConvergence() {
	f.t.Helper()
	f.RequireNoError(f.WaitForConvergence(f.t.Context()))
}

// requirePromises waits for recovery under load, then reads back every key and checks the history.
func (f *fixture) requirePromises() {
	f.t.Helper()
	f.requireConvergence()
	f.waitForWrites(50)
	f.RequireNoError(f.workload.FinishRecord(f.t.Context()))
	_, err := audit.CheckFile(f.recordPath, f.t.Output())
	f.RequireNoError(err)
	f.requireConvergence()
}

// requireNodeStatus sends a request to one node and checks that its status is among the expected.
func (f *fixture) requireNodeStatus(node *devcluster.Process, method, path, body string, expectedStatuses ...int) *client.Response {
	f.t.Helper()
	response, err := f.RequireClient(node).Send(f.t.Context(), method, path, []byte(body))
	f.RequireNoError(err)
	if !slices.Contains(expectedStatuses, response.StatusCode) {
		f.t.Fatalf("%s %s on %s: status %d, expected %v: %s", method, path, node.Name, response.StatusCode, expectedStatuses, response.Body)
	}
	return response
}

func (f *fixture) getNodeReports(ctx context.Context) (map[string]service.NodeReport, error) {
	reports, err := f.RequireClient().GetProcessReports(ctx, false)
	return reports.Nodes, err
}

func (f *fixture) countSnapshots() uint64 {
	f.t.Helper()
	reports, err := f.RequireClient().GetProcessReports(f.t.Context(), false)
	f.RequireNoError(err)
	return reports.CountSnapshots()
}
