package backup

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// The test follows "A restore fails" of docs/backup.md.
func TestWritesToAPartlyRestoredIndexAreSaved(t *testing.T) {
	t.Parallel()
	cluster, s, root := startWithRepository(t, devcluster.Options{NodeCount: 1, ControllerCount: 1})
	cluster.RequireIndex("scans", 3, 0)
	s.writeDocuments("scans", "old", 30)
	s.requireStatus(200, "PUT /_snapshot/backups/monday?wait_for_completion=true", "")
	id := s.requireStatus(200, "PUT /_snapshot/backups/tuesday?wait_for_completion=true", "").Get("snapshot.uuid").Str
	for _, path := range listFiles(t, root, "data/*-0/"+id+".*") {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		content[len(content)/2] ^= 1
		testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	}
	s.requireStatus(200, "DELETE /scans", "")
	s.requireStatus(500, "POST /_snapshot/backups/tuesday/_restore?wait_for_completion=true", "")
	s.waitForText("/_syncset/status", "the shards 1-2 have acknowledged")
	expectedStatuses := map[string]int{}
	for i := range 12 {
		for method, path := range map[string]string{http.MethodPut: fmt.Sprint("/scans/_doc/new-", i), http.MethodDelete: fmt.Sprint("/scans/_doc/old-", i)} {
			response, err := s.Send(t.Context(), method, path+"?timeout=200ms", []byte(map[string]string{http.MethodPut: "{}"}[method]))
			testutil.RequireNoError(t, err)
			if status := map[int]int{201: 200, 200: 404}[response.StatusCode]; status != 0 {
				expectedStatuses[path] = status
			}
		}
	}

	directory, url := t.TempDir(), cluster.GetNodes()[0].URL
	saved, err := testcluster.RunCommand(t, "changes", "--url", url, "--index", "scans", "--shards", "1-2", "--cursor-file", filepath.Join(directory, "1-2.cursor"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "saved.jsonl"), []byte(saved), 0o600))
	s.requireStatus(200, "DELETE /scans", "")
	s.requireStatus(200, "POST /_snapshot/backups/monday/_restore?wait_for_completion=true", "")
	_, err = testcluster.RunCommand(t, "import", "--url", url, "--index", "scans", "--replace-existing", filepath.Join(directory, "saved.jsonl"))
	testutil.RequireNoError(t, err)
	if len(expectedStatuses) == 0 {
		t.Fatal("the restored shards have acknowledged no write")
	}
	for path, status := range expectedStatuses {
		s.requireStatus(status, "GET "+path, "")
	}
}

func TestRestoreNamesASnapshotThatAnotherClusterHasDeleted(t *testing.T) {
	t.Parallel()
	source, s, root := startWithRepository(t, devcluster.Options{NodeCount: 1, ControllerCount: 1})
	source.RequireIndex("scans", 12, 0) // The shards beyond a node's 8 slots read their manifests late.
	s.writeDocuments("scans", "first", 600)
	s.requireStatus(200, "PUT /_snapshot/backups", `{"type": "fs", "settings": {"location": "."}}`)
	s.requireStatus(200, "PUT /_snapshot/backups/monday?wait_for_completion=true", "")
	target := testcluster.Start(t, devcluster.Options{NodeCount: 1, ControllerCount: 1, NodeFlags: []string{"--repository-path", root}})
	reader := newSession(t, target, target.GetNodes()[0])
	const definition = `{"type": "fs", "settings": {"location": ".", "readonly": true, "max_restore_bytes_per_sec": %q}}`
	reader.requireStatus(200, "PUT /_snapshot/backups", fmt.Sprintf(definition, "1kb"))
	reader.requireStatus(200, "POST /_snapshot/backups/monday/_restore", "")
	s.requireStatus(200, "DELETE /_snapshot/backups/monday", "")
	s.requireStatus(200, "POST /_snapshot/backups/_cleanup", "")
	reader.requireStatus(200, "PUT /_snapshot/backups", fmt.Sprintf(definition, "0"))
	reader.waitForText("/_syncset/status", "has deleted the snapshot during the restore")
}

func TestSnapshotFailsIfAShortenedRetentionHasExpiredItsDocuments(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	cluster, s, _ := startWithRepository(t, devcluster.Options{NodeCount: 1, ControllerCount: 1})
	cluster.RequireIndex("scans", 12, 0) // The shards beyond a node's 8 slots are captured late.
	s.requireStatus(200, "PUT /scans/_settings", `{"retention": "365d"}`)
	s.writeDocuments("scans", "first", 600)
	s.requireStatus(200, "PUT /_snapshot/backups", slowRepository)
	s.requireStatus(200, "PUT /_snapshot/backups/monday", "")
	s.requireStatus(200, "PUT /scans/_settings", `{"retention": "10s"}`)
	s.waitForText("/scans/_count", `"count":0`)
	s.requireStatus(200, "PUT /scans/_settings", `{"retention": "365d"}`)
	s.requireStatus(200, "PUT /_snapshot/backups", `{"type": "fs", "settings": {"location": "."}}`)
	s.waitForText("/_snapshot/backups/monday", "was shortened while the snapshot ran")
	s.requireStatus(200, "PUT /_snapshot/backups/tuesday?wait_for_completion=true", "", `"state":"SUCCESS"`)
}
