package backup

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/testutil"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const parcelCount = 8

// groupWriter writes, for each parcel, scan N together with a state that counts N scans.
type groupWriter struct {
	acknowledgedCounts [parcelCount]atomic.Int64
	stopWriting        func()
}

func startGroupWriter(s session) *groupWriter {
	w := &groupWriter{}
	var writers sync.WaitGroup
	ctx, cancel := context.WithCancel(s.t.Context())
	for parcel := range parcelCount {
		writers.Go(func() {
			for count := &w.acknowledgedCounts[parcel]; ctx.Err() == nil; {
				body := fmt.Sprintf(`{"index":{"_id":"scan-%[1]d-%[2]d","routing":"%[1]d"}}`+"\n{}\n"+
					`{"index":{"_id":"state-%[1]d","routing":"%[1]d"}}`+"\n"+`{"count":%[2]d}`+"\n", parcel, count.Load()+1)
				response, err := s.Send(ctx, http.MethodPost, "/scans/_bulk?atomic=true", []byte(body))
				if err == nil && gjson.GetBytes(response.Body, "errors").Type == gjson.False {
					count.Add(1)
				}
			}
		})
	}
	w.stopWriting = func() { cancel(); writers.Wait() }
	s.t.Cleanup(w.stopWriting)
	return w
}

func requireWholeGroups(t *testing.T, documents map[string]gjson.Result, minCounts [parcelCount]int64) {
	for parcel, minCount := range minCounts {
		count := documents[fmt.Sprint("state-", parcel)].Get("_source.count").Int()
		if count < minCount {
			t.Errorf("parcel %d has count=%d, but %d scans were acknowledged before the snapshot", parcel, count, minCount)
		}
		for number := range count + 2 {
			if _, exists := documents[fmt.Sprintf("scan-%d-%d", parcel, number+1)]; exists != (number < count) {
				t.Fatalf("parcel %d has count=%d, but its scan %d has exists=%t", parcel, count, number+1, exists)
			}
		}
	}
}

func TestDirectorySnapshotThroughFailovers(t *testing.T) {
	t.Parallel()
	checkSnapshotThroughFailovers(t, []string{"--repository-path", t.TempDir()}, `"type": "fs", "settings": {"location": "nightly"`)
}

func TestS3SnapshotThroughFailovers(t *testing.T) {
	t.Parallel()
	testcluster.AcquireCapacity(t, 8)
	checkSnapshotThroughFailovers(t, testcluster.StartS3Server(t), `"type": "s3", "settings": {"bucket": "`+testcluster.S3Bucket+`", "base_path": "a/b"`)
}

func startSecureCluster(t *testing.T, options devcluster.Options) *testcluster.Cluster {
	options = testcluster.Prepare(t, options)
	testutil.RequireNoError(t, options.EnableSecurity())
	return testcluster.Start(t, options)
}

// checkSnapshotThroughFailovers uses rates that make the snapshot and the restore last for seconds, so that the faults hit them.
func checkSnapshotThroughFailovers(t *testing.T, nodeFlags []string, repository string) {
	source := startSecureCluster(t, devcluster.Options{GatewayCount: 1, NodeFlags: nodeFlags})
	gateway, node := newSession(t, source, source.GetGateways()[0]), newSession(t, source, source.GetNodes()[0])
	gateway.requireStatus(200, "PUT /_index_template/scans", `{"index_patterns": ["scans*"], "template": {"settings": {"number_of_shards": 6, "retention": "90d"}}}`)
	gateway.requireStatus(200, "PUT /scans", `{"mappings": {"properties": {"depot": {"type": "keyword"}}}}`)
	node.requireStatus(200, "PUT /_syncset/users/scanner", `{"password": "password of the scanner", "grants": ["write:scans*"]}`)
	source.RequireGreen()
	gateway.writeDocuments("scans", "signed", 600)
	gateway.requireStatus(201, "PUT /scans/_doc/versioned?version_type=external&version=7&timeout=60s", "{}")
	gateway.requireStatus(404, "DELETE /scans/_doc/deleted?version_type=external&version=9&timeout=60s", "")
	gateway.requireStatus(200, "PUT /_snapshot/backups", "{"+repository+`, "max_snapshot_bytes_per_sec": "512kb", "max_restore_bytes_per_sec": "3mb"}}`)

	writer := startGroupWriter(gateway)
	var minCounts [parcelCount]int64
	for parcel := range minCounts {
		gateway.waitForText(fmt.Sprintf("/scans/_doc/scan-%d-5?routing=%[1]d", parcel), `"found":true`)
	}
	for parcel := range minCounts {
		minCounts[parcel] = writer.acknowledgedCounts[parcel].Load()
	}
	gateway.requireStatus(200, "PUT /_snapshot/backups/first", "", `"accepted":true`)
	restartLeaderAndPrimary := func(index string) {
		primary, _ := source.RequireCopies(index, 0)
		victims := []*devcluster.Process{source.RequireLeader(), primary}
		devcluster.KillAll(victims...)
		source.RequireCopies(index, 0)
		source.RequireNoError(devcluster.StartAll(victims...))
	}
	restartLeaderAndPrimary("scans")
	gateway.waitForText("/_snapshot/backups/first", `"state":"SUCCESS"`)
	writer.stopWriting()
	source.RequireGreen()

	node.requireStatus(200, "DELETE /_syncset/users/scanner", "")
	gateway.requireStatus(400, "POST /_snapshot/backups/first/_restore", "", "the index name [scans] is in use")
	gateway.requireStatus(200, "POST /_snapshot/backups/first/_restore",
		`{"rename_pattern": "(.+)", "rename_replacement": "$1_restored", "include_global_state": true}`, `"users":{"existing":1,"restored":0,"skipped":1}`)
	restartLeaderAndPrimary("scans_restored")
	source.RequireGreen()
	source.RequireEqualCopies()
	restored := gateway.readDocuments("scans_restored")
	requireWholeGroups(t, restored, minCounts)
	original := gateway.readDocuments("scans")
	for id, document := range original {
		if document.Get("_routing").Str == "" && restored[id].Raw != document.Raw {
			t.Fatalf("document %s is %.200s, expected %.200s", id, restored[id].Raw, document.Raw)
		}
	}
	node.requireStatus(200, "POST /_snapshot/backups/first/_restore", `{"indices": "-*", "include_users": true}`, `"restored":1`)
	source.RequireNoError(source.Kill())

	target := startSecureCluster(t, devcluster.Options{NodeCount: 2, ControllerCount: 1, NodeFlags: nodeFlags})
	node = newSession(t, target, target.GetNodes()[0])
	node.requireStatus(200, "PUT /_snapshot/old", "{"+repository+`, "readonly": true}}`)
	node.requireStatus(200, "POST /_snapshot/old/first/_restore?wait_for_completion=true",
		`{"include_global_state": true, "index_settings": {"index.number_of_replicas": 1}}`, `"successful":6`, `"existing":1,"restored":1`)
	node.requireDocuments("scans", restored)
	node.requireStatus(200, "GET /scans", "", `"retention":"90d"`, `"depot"`)
	node.requireStatus(200, "GET /_index_template/scans", "", `"90d"`)
	node.requireStatus(500, "DELETE /_snapshot/old/first", "", "read-only")

	options := target.GetClientOptions()
	options.Username, options.Password = "scanner", "password of the scanner"
	scanner := session{t: t}
	var err error
	scanner.Client, err = client.New(options)
	testutil.RequireNoError(t, err)
	scanner.requireStatus(403, "GET /_snapshot/old/first", "")
	scanner.requireStatus(409, "PUT /scans/_doc/deleted?version_type=external&version=8&timeout=60s", "{}")
	scanner.requireStatus(409, "PUT /scans/_doc/versioned?version_type=external&version=7&timeout=60s", "{}")
	scanner.requireStatus(200, "PUT /scans/_doc/versioned?version_type=external&version=8&timeout=60s", "{}")
	target.RequireGreen()
	target.RequireEqualCopies()
}
