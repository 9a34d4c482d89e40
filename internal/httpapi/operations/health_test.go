package operations_test

import (
	"net/http"
	"strings"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/diagnostics"
	"syncset/internal/service"
)

func TestEveryInterfaceReportsTheObservedHealth(t *testing.T) {
	type reports = map[protocol.NodeID]*service.NodeReport
	buildWriteReport := func(succeededCount, failedCount uint64) reports {
		return reports{2: {Outcomes: service.Outcomes{RecentWrites: service.OutcomeCounts{SucceededCount: succeededCount, FailedCount: failedCount}}}}
	}
	fullDisk := &protocol.NodeHealth{IsDiskFull: true}
	for name, test := range map[string]struct {
		isControlPlaneDown bool
		reports            reports
		unhealthyNodes     map[protocol.NodeID]*protocol.NodeHealth
		// expectedStatus is a prefix of "health: headline". expectedHealth is from _cluster/health and _cat/health.
		expectedStatus, expectedHealth string
		expectedNodeCount              int64
		isUnready                      bool
	}{
		"healthy":   {expectedStatus: "green", expectedHealth: "green", expectedNodeCount: 3},
		"no leader": {isControlPlaneDown: true, expectedStatus: "unknown", expectedHealth: "yellow", expectedNodeCount: 3},
		"no leader and a silent primary": {isControlPlaneDown: true, reports: reports{2: nil},
			expectedStatus: "red: Reads and writes are refused on 2 of 2", expectedHealth: "red", expectedNodeCount: 2},
		"no leader and a silent replica": {isControlPlaneDown: true, reports: reports{1: nil},
			expectedStatus: "red: Reads and writes are refused on 2 of 2", expectedHealth: "yellow", expectedNodeCount: 2, isUnready: true},
		"no leader and a restarted primary": {isControlPlaneDown: true, reports: reports{2: {IsUnregistered: true}},
			expectedStatus: "red: Reads and writes are refused on 2 of 2", expectedHealth: "red", expectedNodeCount: 2},
		"isolated": {isControlPlaneDown: true, reports: reports{2: nil, 3: nil},
			expectedStatus: "red", expectedHealth: "red", expectedNodeCount: 1, isUnready: true},
		"silent peer":        {reports: reports{2: nil}, expectedStatus: "yellow: 1 of 3 nodes do not answer", expectedHealth: "green", expectedNodeCount: 3},
		"blocked event loop": {reports: reports{1: nil}, expectedStatus: "red", expectedHealth: "yellow", expectedNodeCount: 2, isUnready: true},
		"full disk of a replica": {unhealthyNodes: map[protocol.NodeID]*protocol.NodeHealth{1: fullDisk},
			expectedStatus: "red: Writes are refused on 2 of 2", expectedHealth: "yellow", expectedNodeCount: 3},
		"full disks": {unhealthyNodes: map[protocol.NodeID]*protocol.NodeHealth{1: fullDisk, 2: fullDisk, 3: fullDisk},
			expectedStatus: "red: Writes are refused on 2 of 2", expectedHealth: "yellow", expectedNodeCount: 3},
		"some writes fail": {reports: buildWriteReport(90, 10), expectedStatus: "yellow: 10% of recent writes", expectedHealth: "green", expectedNodeCount: 3},
		"all writes fail":  {reports: buildWriteReport(0, 96), expectedStatus: "red: 100% of recent writes", expectedHealth: "green", expectedNodeCount: 3},
	} {
		t.Run(name, func(t *testing.T) {
			base, _ := startServer(t)
			base.SetFaults(apitest.Faults{IsControlPlaneDown: test.isControlPlaneDown})
			controlPlane := &protocol.ControlPlaneStatus{
				Controllers: []*protocol.ControllerInfo{{Name: "controller1", IsLeader: !test.isControlPlaneDown}}, UnhealthyNodes: test.unhealthyNodes,
			}
			backend := reportingBackend{base, controlPlane, test.reports}
			client := apitest.StartServer(t, httpapi.Options{Backend: backend, ExtraRoutes: diagnostics.NewRoutes(backend)})
			client.RequireStatus(http.StatusOK, "GET /scans/_settings"+map[bool]string{true: "?local=true"}[test.isControlPlaneDown], "") // This waits for a refresh.

			status := client.RequireStatus(http.StatusOK, "GET /_syncset/status", "")
			if text := status.GetField("health").Str + ": " + status.GetField("headline").Str; !strings.HasPrefix(text, test.expectedStatus) {
				t.Errorf("status is %q, expected %q", text, test.expectedStatus)
			}
			health := client.RequireStatus(http.StatusOK, "GET /_cluster/health", "")
			if health.GetField("status").Str != test.expectedHealth || health.GetField("number_of_nodes").Int() != test.expectedNodeCount {
				t.Errorf("_cluster/health is %s, expected %s with %d nodes", health.Body, test.expectedHealth, test.expectedNodeCount)
			}
			if text := client.RequireStatus(http.StatusOK, "GET /_cat/health?h=status", "").Body; strings.TrimSpace(text) != test.expectedHealth {
				t.Errorf("_cat/health is %q, expected %s", text, test.expectedHealth)
			}
			if readiness := client.Send("GET /_syncset/ready?cache=1", ""); (readiness.Status != http.StatusOK) != test.isUnready {
				t.Errorf("readiness is %s, expected isUnready=%t", readiness.Body, test.isUnready)
			}
		})
	}
}

func TestProbesReportFullDisksWithoutALeader(t *testing.T) {
	for name, test := range map[string]struct {
		wasDiskFull, expectedIsWritable bool
		reports                         map[protocol.NodeID]*service.NodeReport
	}{
		"disk fills":                 {reports: map[protocol.NodeID]*service.NodeReport{2: {IsDiskFull: true}}},
		"space is freed":             {wasDiskFull: true, reports: map[protocol.NodeID]*service.NodeReport{2: {}}, expectedIsWritable: true},
		"older release, full disk":   {wasDiskFull: true},
		"older release, usable disk": {expectedIsWritable: true},
	} {
		t.Run(name, func(t *testing.T) {
			base, _ := startServer(t)
			controlPlane := &protocol.ControlPlaneStatus{UnhealthyNodes: map[protocol.NodeID]*protocol.NodeHealth{2: {IsDiskFull: test.wasDiskFull}}}
			resolver := catalog.New(reportingBackend{base, controlPlane, test.reports})
			resolver.ObserveCluster(false) // This stores the leader's answer.
			base.SetFaults(apitest.Faults{IsControlPlaneDown: true})
			view := resolver.ObserveCluster(false)
			for shard := range view.IterateShards {
				if isWritable := view.IsShardWritable(shard); isWritable != test.expectedIsWritable {
					t.Errorf("shard %d: isWritable=%t, expected %t", shard.Id, isWritable, test.expectedIsWritable)
				}
			}
			if controlPlane.UnhealthyNodes[2].IsDiskFull != test.wasDiskFull {
				t.Error("ObserveCluster modified the leader's shared answer")
			}
		})
	}
}
