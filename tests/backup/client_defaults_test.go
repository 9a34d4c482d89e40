package backup

import (
	"testing"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestSnapshotRequestsWithTheJavaClientsDefaults(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 1, ControllerCount: 1, NodeFlags: []string{"--repository-path", t.TempDir()}})
	cluster.RequireIndex("scans", 1, 0)
	s := newSession(t, cluster, cluster.GetNodes()[0])
	s.requireStatus(201, "PUT /scans/_doc/1?timeout=60s", "{}")
	const indexOptions = `"indices":[],"expand_wildcards":["open"],"ignore_unavailable":false,"allow_no_indices":true,"ignore_throttled":false,"partial":false`
	s.requireStatus(200, "PUT /_snapshot/backups?master_timeout=30s&timeout=30s", `{"name":"backups","type":"fs","settings":{"location":"."},"verify":true}`)
	s.requireStatus(200, "PUT /_snapshot/backups/first?master_timeout=30s&wait_for_completion=true",
		`{"repository":"backups","snapshot":"first","settings":{},"include_global_state":true,"metadata":null,`+indexOptions+`}`, `"indices":["scans"]`)
	s.requireStatus(200, "DELETE /scans", "")
	for _, member := range []string{`"storage_type":"remote_snapshot"`, `"expand_wildcards":["closed"]`, `"allow_no_indices":false`, `"settings":{"a":1}`} {
		s.requireStatus(400, "POST /_snapshot/backups/first/_restore", "{"+member+"}", "not supported")
	}
	s.requireStatus(200, "POST /_snapshot/backups/first/_restore?master_timeout=30s&wait_for_completion=true",
		`{"include_global_state":false,"include_aliases":true,"index_settings":{},"ignore_index_settings":[],"storage_type":"local",`+indexOptions+`}`)
	s.requireStatus(200, "GET /scans/_doc/1?timeout=60s", "")
}
