package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func listFiles(t *testing.T, elements ...string) []string {
	paths, err := filepath.Glob(filepath.Join(elements...))
	testutil.RequireNoError(t, err)
	return paths
}

func TestSnapshotLifecycle(t *testing.T) {
	t.Parallel()
	root, outside := t.TempDir(), t.TempDir()
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 2, ControllerCount: 1, NodeFlags: []string{"--repository-path", root}})
	cluster.RequireIndex("scans", 1, 1)
	runCase := func(name string, run func(*testing.T, session)) {
		t.Run(name, func(t *testing.T) { run(t, newSession(t, cluster, cluster.GetNodes()[0])) })
	}
	// At one byte per second, a transfer of more than the initial burst does not end.
	registerRepository := func(s session, name, location, rate string) {
		s.requireStatus(200, "PUT /_snapshot/"+name, fmt.Sprintf(
			`{"type": "fs", "settings": {"location": %q, "max_snapshot_bytes_per_sec": %q, "max_restore_bytes_per_sec": %[2]q}}`, location, rate))
	}
	s := newSession(t, cluster, cluster.GetNodes()[0])
	s.writeDocuments("scans", "first", 400)
	s.requireStatus(200, "POST /scans/_forcemerge", "")
	expected := s.readDocuments("scans")

	runCase("bad requests are refused", func(t *testing.T, s session) {
		testutil.RequireNoError(t, os.Symlink(outside, filepath.Join(root, "link")))
		for _, location := range []string{outside, "../" + filepath.Base(outside), "link", "link/below", root + "-sibling"} {
			s.requireStatus(400, "PUT /_snapshot/bad", fmt.Sprintf(`{"type": "fs", "settings": {"location": %q}}`, location), "location")
		}
		if paths := listFiles(t, outside, "*"); len(paths) > 0 {
			t.Errorf("refused requests created %v", paths)
		}
		s.requireStatus(400, "PUT /_snapshot/bad", `{"type": "s3", "settings": {"bucket": "b"}}`, "--s3-endpoint")
		for _, name := range []string{"endpoint", "access_key", "client"} {
			s.requireStatus(400, "PUT /_snapshot/bad", `{"type": "s3", "settings": {"bucket": "b", "`+name+`": "other"}}`, "setting ["+name+"]")
		}
		s.requireStatus(400, "PUT /_snapshot/bad", `{"type": "url"}`, "type is [url]")
		s.requireStatus(404, "PUT /_snapshot/bad/first", "", "repository_missing_exception")
		registerRepository(s, "empty", filepath.Join(root, "empty"), "0")
		s.requireStatus(200, "GET /_snapshot/empty/_all", "", `{"snapshots":[]}`)
		s.requireStatus(404, "DELETE /_snapshot/empty/first", "", "snapshot_missing_exception")
		s.requireStatus(404, "PUT /_snapshot/empty/first", `{"indices": "scans,typo"}`, "index_not_found_exception")
		s.requireStatus(400, "PUT /_snapshot/empty/first", `{"index": "scans"}`, "member [index]")
		s.requireStatus(400, "PUT /_snapshot/empty/a%2Fb", "", "invalid_snapshot_name_exception")
		s.requireStatus(200, "DELETE /_snapshot/empty", "")
		s.requireStatus(404, "GET /_snapshot/empty", "")
	})

	runCase("an unfinished snapshot is not complete", func(t *testing.T, s session) {
		registerRepository(s, "slow", "unfinished", "1b")
		s.requireStatus(200, "PUT /_snapshot/slow/first", "")
		s.requireStatus(200, "GET /_snapshot/_status", "", `"state":"IN_PROGRESS"`, `"done":0`)
		s.requireStatus(400, "POST /_snapshot/slow/first/_restore", formatRename("scans", "never"), "IN_PROGRESS")
		s.requireStatus(409, "DELETE /_snapshot/slow", "")
		s.requireStatus(200, "DELETE /_snapshot/slow/first", "")
		s.requireStatus(200, "GET /_snapshot/slow/_all", "", `{"snapshots":[]}`)

		cluster.RequireIndex("short-lived", 1, 1)
		s.writeDocuments("short-lived", "first", 400)
		s.requireStatus(200, "PUT /_snapshot/slow/first", `{"indices": ["short-lived"]}`)
		s.requireStatus(200, "DELETE /short-lived", "")
		s.waitForText("/_snapshot/slow/first", `"state":"FAILED"`)
		s.requireStatus(400, "POST /_snapshot/slow/first/_restore", "", "FAILED")
	})

	runCase("a shard serves nothing until it is restored", func(t *testing.T, s session) {
		registerRepository(s, "fast", "held", "0")
		registerRepository(s, "held", "held", "1b")
		s.requireStatus(200, "PUT /_snapshot/fast/first?wait_for_completion=true", "")
		s.requireStatus(200, "POST /_snapshot/held/first/_restore", formatRename("scans", "held"))
		s.waitForText("/_cat/shards/held", "INITIALIZING")
		s.requireStatus(200, "GET /_cluster/health/held", "", `"status":"red"`)
		s.requireStatus(503, "GET /held/_doc/first-0?timeout=300ms", "")
		s.requireStatus(503, "POST /held/_search?timeout=300ms", "")
		s.requireStatus(503, "PUT /held/_create/first-0?timeout=2s", "{}")
		s.requireStatus(503, "DELETE /_snapshot/fast/first", "", "is being restored")
		s.requireStatus(200, "DELETE /held", "")
		s.requireStatus(200, "DELETE /_snapshot/fast/first", "")
	})

	runCase("a corrupt snapshot is refused", func(t *testing.T, s session) {
		registerRepository(s, "corrupt", "corrupt", "0")
		s.requireStatus(200, "PUT /_snapshot/corrupt/first?wait_for_completion=true", "")
		const restoreRequest = "POST /_snapshot/corrupt/first/_restore?wait_for_completion=true"
		parts := listFiles(t, root, "corrupt/data/*/*")
		for _, path := range slices.Concat(parts, listFiles(t, root, "corrupt/manifests/*/*"), listFiles(t, root, "corrupt/snapshots/*")) {
			content, err := os.ReadFile(path)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, os.Truncate(path, int64(len(content)-1)))
			expectedStatus := 500
			if filepath.Base(filepath.Dir(path)) == "snapshots" {
				expectedStatus = 400
			}
			s.requireStatus(expectedStatus, restoreRequest, formatRename("scans", "never"), "snapshot is corrupt")
			s.requireStatus(404, "GET /never", "")
			testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
		}
		for _, path := range parts {
			content, err := os.ReadFile(path)
			testutil.RequireNoError(t, err)
			content[len(content)/2] ^= 1
			testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
		}
		s.requireStatus(500, restoreRequest, formatRename("scans", "never"), "does not match its checksum")
		s.requireStatus(503, "GET /never/_doc/first-0?timeout=300ms", "")
		s.requireStatus(200, "GET /_syncset/status", "", "does not match its checksum")
		s.requireStatus(200, "DELETE /never", "")
	})

	runCase("a snapshot outlives the one whose files it shares", func(t *testing.T, s session) {
		registerRepository(s, "shared", "shared", "0")
		s.requireStatus(200, "PUT /_snapshot/shared/first?wait_for_completion=true", "")
		s.requireStatus(400, "PUT /_snapshot/shared/first", "", "already exists")
		s.writeDocuments("scans", "second", 20)
		s.requireStatus(200, "PUT /_snapshot/shared/second?wait_for_completion=true", `{"metadata": {"by": "cron"}}`, `"by":"cron"`)
		s.requireStatus(200, "GET /_snapshot/shared/second/_status", "", `"done":1`, `"incremental":{"file_count":`)
		s.requireStatus(200, "POST /_snapshot/shared/first/_restore?wait_for_completion=true", formatRename("scans", "first"))
		s.requireDocuments("first", expected)
		s.requireStatus(200, "DELETE /_snapshot/shared/first", "")
		s.requireStatus(200, "POST /_snapshot/shared/second/_restore?wait_for_completion=true", formatRename("scans", "second"))
		s.requireDocuments("second", s.readDocuments("scans"))
		s.requireStatus(200, "DELETE /_snapshot/shared/second", "")
		if paths := listFiles(t, root, "shared/*/*/*"); len(paths) > 0 {
			t.Errorf("an empty repository keeps %v", paths)
		}
	})
}

// The only assertion on time is a lower bound, which a slow machine cannot break.
func TestRestoredDocumentsDoNotExpireEarly(t *testing.T) {
	t.Parallel()
	const retention = 10 * time.Second
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 1, ControllerCount: 1, NodeFlags: []string{"--repository-path", t.TempDir()}})
	s := newSession(t, cluster, cluster.GetNodes()[0])
	s.requireStatus(200, "PUT /_snapshot/backups", `{"type": "fs", "settings": {"location": "."}}`)
	s.requireStatus(200, "PUT /scans", `{"settings": {"number_of_replicas": 0, "retention": "10s"}}`)
	cluster.RequireGreen()
	writeTime := time.Now()
	s.requireStatus(201, "PUT /scans/_doc/1?timeout=60s", "{}")
	time.Sleep(retention / 2)
	s.requireStatus(200, "PUT /_snapshot/backups/first?wait_for_completion=true", "")
	maxAge := time.Since(writeTime)
	// The clock passes the original's expiry, so its stamp would be due at once.
	s.waitForText("/scans/_count", `"count":0`)
	restoreTime := time.Now()
	s.requireStatus(200, "POST /_snapshot/backups/first/_restore?wait_for_completion=true", formatRename("scans", "restored"))
	s.waitForText("/restored/_count", `"count":0`)
	if age := maxAge + time.Since(restoreTime); age < retention {
		t.Errorf("the document expired at an age of at most %v, expected at least %v", age, retention)
	}
}
