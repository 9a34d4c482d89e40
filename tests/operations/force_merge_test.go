package operations

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// listFilesWith ignores the files that are deleted meanwhile.
func listFilesWith(nodes []*devcluster.Process, text string) (paths []string) {
	for _, node := range nodes {
		_ = filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			if contents, _ := os.ReadFile(path); bytes.Contains(contents, []byte(text)) {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}

func TestForceMergeTakesADeletedDocumentOffEveryDisk(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ControllerCount: 1})
	cluster.RequireIndex("scans", 2, 2)
	cluster.RequireGreen()
	const signature = "Q7ZK2XW9VJ4HB8NC3MT6" // It has no repetition that compression would remove.
	cluster.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/deleted?timeout=60s", fmt.Sprintf(`{"signature": %q}`, signature))
	cluster.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/kept?timeout=60s", "{}")
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge?flush=false", "")
	if paths := strings.Join(listFilesWith(cluster.GetNodes(), signature), " "); !strings.Contains(paths, ".sst") || !strings.Contains(paths, ".log") {
		t.Fatalf("the document is in the files %q, expected tables and logs", paths)
	}

	cluster.RequireStatus(http.StatusOK, http.MethodDelete, "/scans/_doc/deleted?timeout=60s", "")
	cluster.RequireGreen()
	response := cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge?only_expunge_deletes=true", "")
	if expected := `{"_shards":{"total":6,"successful":6,"failed":0}}`; strings.TrimSpace(string(response)) != expected {
		t.Errorf("response=%s, expected %s", response, expected)
	}
	if paths := listFilesWith(cluster.GetNodes(), signature); len(paths) > 0 {
		t.Errorf("the deleted document is still in %q", paths)
	}
	for _, node := range cluster.GetNodes() {
		node.Kill()
		cluster.RequireNoError(node.Start())
	}
	cluster.RequireGreen()
	cluster.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_doc/kept?timeout=60s", "")
	cluster.RequireEqualCopies()
}
