package frontend

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/apitest"
)

func TestMetricsHaveObservedValues(t *testing.T) {
	f := startFixture(t)
	for _, report := range []string{`{"certificate_expiry_time":900}`, `{"certificate_expiry_time":800}`, `{}`} {
		f.backend.Gateways = append(f.backend.Gateways, &protocol.GatewayInfo{Name: "g1", Report: []byte(report)})
	}
	f.options.Recorder.ObserveRequest(5, 0, 3*time.Millisecond)
	f.options.Recorder.ObserveFsync(200 * time.Microsecond)
	f.RequireStatus(http.StatusUnauthorized, "GET /metrics", "")
	record := &protocol.Repository{
		Name: "backups", Policies: []*protocol.SnapshotPolicy{{Name: "nightly", IsEnabled: true}},
		BackupTimesMs: map[string]int64{f.backend.GetState().Indices["public"].Uuid: 1},
	}
	_, err := f.backend.ExecuteAdmin(t.Context(), protocol.NewRepositoryChange(nil, record))
	requireNoError(t, err)
	f.backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_SetSlowness{SetSlowness: &protocol.SlownessChange{
		NodeId: 2, Incarnation: f.backend.GetState().Nodes[2].Incarnation, Slowness: &protocol.Slowness{SyncLatencyUs: 49_000, BaselineLatencyUs: 4500},
	}}})
	exposition := f.requireAdminStatus(http.StatusOK, "GET /metrics", "").Body
	for _, line := range []string{
		`syncset_operations_total{kind="write"} 5`,
		`syncset_request_duration_seconds_bucket{kind="write",le="0.002048"} 0`,
		`syncset_request_duration_seconds_bucket{kind="write",le="0.004096"} 1`,
		`syncset_fsync_duration_seconds_sum 0.0002`,
		`syncset_http_errors_total{route="metrics",status="401"} 1`,
		`syncset_cluster_shards{health="green"} 6`,
		`syncset_cluster_in_sync_sets{size="3"} 6`,
		`syncset_cluster_gateway_certificate_expiry_timestamp_seconds{gateway="g1"} 800`,
		`syncset_cluster_promotions_total 0`,
		`syncset_cluster_node_slow{evidence="its log syncs took 49.0 ms, against 4.5 ms for replication between other nodes",node="node2"} 1`,
		`syncset_cluster_backup_failed{repository="backups"} 0`,
		`syncset_cluster_backup_overdue{policy="nightly"} 1`,
		`syncset_cluster_indices_without_backup 1`,
	} {
		if !strings.Contains(exposition, "\n"+line+"\n") {
			t.Errorf("/metrics lacks the line %s", line)
		}
	}
	for _, path := range []string{"../../deploy/alerts.yaml", "../../docs/monitoring.md"} {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		for _, match := range regexp.MustCompile(`[^/](syncset_[a-z_]*[a-z])\b`).FindAllSubmatch(content, -1) {
			if !strings.Contains(exposition, "\n"+string(match[1])) {
				t.Errorf("%s names %s, which /metrics lacks", path, match[1])
			}
		}
	}
}

func TestProbes(t *testing.T) {
	f := startFixture(t)
	f.backend.SetFaults(apitest.Faults{IsControlPlaneDown: true})
	f.RequireStatus(http.StatusOK, "GET /_syncset/ready", "")
	f.backend.SetKnownState(nil)
	f.RequireStatus(http.StatusServiceUnavailable, "GET /_syncset/ready", "")
	f.RequireStatus(http.StatusOK, "GET /_syncset/live", "")
}

func TestProfiler(t *testing.T) {
	f := startFixture(t)
	const gzipMagic = "\x1f\x8b"
	for path, expected := range map[string]string{"/": "<html>", "/goroutine?debug=1": "goroutine profile", "/heap": gzipMagic, "/profile?seconds=1": gzipMagic} {
		if body := f.requireAdminStatus(http.StatusOK, "GET /_syncset/debug/pprof"+path, "").Body; !strings.HasPrefix(body, expected) {
			t.Errorf("%s starts with %.20q, expected %q", path, body, expected)
		}
	}
	f.requireAdminStatus(http.StatusNotFound, "GET /_syncset/debug/pprof/absent", "")
	f.requireAdminStatus(http.StatusBadRequest, "GET /_syncset/debug/pprof/profile?seconds=9999", "")
}

func TestStatusPageRoutes(t *testing.T) {
	f := startFixture(t)
	for path, contentType := range map[string]string{"": "text/html", "/page.js": "text/javascript", "/page.css": "text/css"} {
		header := f.requireAdminStatus(http.StatusOK, "GET /_syncset/ui"+path, "").Header
		if !strings.HasPrefix(header.Get("Content-Type"), contentType) || header.Get("Content-Security-Policy") == "" {
			t.Errorf("path=%q: header=%v", path, header)
		}
	}
	f.requireAdminStatus(http.StatusNotFound, "GET /_syncset/ui/..%2fsummary.go", "")
	summary := f.requireAdminStatus(http.StatusOK, "GET /_syncset/ui/summary", "")
	if summary.GetField("nodes.#.copy_count").Raw != "[6,6,6]" || summary.GetField("indices.0.shard_health").Str != "ggg" {
		t.Errorf("summary=%s", summary.Body)
	}
}

func TestMetricsPathDoesNotHideAnIndexOfThatName(t *testing.T) {
	f := startFixture(t)
	f.requireAdminStatus(http.StatusOK, "PUT /metrics", "")
	f.requireAdminStatus(http.StatusCreated, "PUT /metrics/_doc/1", "{}")
	if response := f.requireAdminStatus(http.StatusOK, "GET /metrics/_count", ""); response.GetField("count").Int() != 1 {
		t.Errorf("response is %s, expected count 1", response.Body)
	}
	if body := f.requireAdminStatus(http.StatusOK, "GET /metrics", "").Body; !strings.HasPrefix(body, "# HELP") {
		t.Errorf("GET /metrics starts with %.40q, expected Prometheus text", body)
	}
	f.requireAdminStatus(http.StatusOK, "DELETE /metrics", "")
	f.requireAdminStatus(http.StatusNotFound, "HEAD /metrics", "")
}
