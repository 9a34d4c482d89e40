package operations

import (
	"bytes"
	"context"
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

// erasureFixture has two copies of one document on three nodes.
type erasureFixture struct {
	*testcluster.Cluster
	t *testing.T
	// replica holds the copy that is not the primary.
	replica *devcluster.Process
}

// erasedText has no repetition that compression would remove.
const erasedText = "M4XD8RK1ZP6WQ3TB9JVN"

func startErasureFixture(t *testing.T) erasureFixture {
	cluster := testcluster.Start(t, devcluster.Options{ControllerCount: 1})
	cluster.RequireIndex("scans", 1, 1)
	cluster.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/deleted?timeout=60s", fmt.Sprintf(`{"signature": %q}`, erasedText))
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge?flush=false", "")
	_, replicas := cluster.RequireAllCopies("scans", 0)
	return erasureFixture{cluster, t, replicas[0]}
}

func (f erasureFixture) deleteDocument() {
	f.RequireStatus(http.StatusOK, http.MethodDelete, "/scans/_doc/deleted?timeout=60s", "")
}

func (f erasureFixture) waitUntilReplicaIsUnlisted() {
	testcluster.WaitUntil(f.t, func(context.Context) error {
		if shards := f.RequireStatus(http.StatusOK, http.MethodGet, "/_cat/shards", ""); bytes.Contains(shards, []byte(f.replica.Name)) {
			return fmt.Errorf("%s still has a copy: %s", f.replica.Name, shards)
		}
		return nil
	})
}

// requireErasure repeats the force merge until it reports no failure. No file may then have the text.
func (f erasureFixture) requireErasure() {
	testcluster.WaitUntil(f.t, func(context.Context) error {
		if response := f.RequireStatus(http.StatusOK, http.MethodPost, "/_forcemerge", ""); !bytes.Contains(response, []byte(`"failed":0`)) {
			return fmt.Errorf("_forcemerge answered %s", response)
		}
		return nil
	})
	if paths := listFilesWith(f.GetNodes(), erasedText); len(paths) > 0 {
		f.t.Errorf("the deleted document is still in %q", paths)
	}
}

func TestForceMergeErasesNodesThatNoLongerHoldACopy(t *testing.T) {
	t.Parallel()
	for name, removeCopy := range map[string]func(erasureFixture){
		"drain": func(f erasureFixture) {
			_, err := testcluster.RunCommand(f.t, "drain", "--url", f.replica.URL, f.replica.Name)
			f.RequireNoError(err)
			f.waitUntilReplicaIsUnlisted()
			f.deleteDocument()
		},
		"lower replica count": func(f erasureFixture) {
			f.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"number_of_replicas": 0, "min_in_sync_copies": 1}`)
			f.waitUntilReplicaIsUnlisted()
			f.deleteDocument()
		},
		"index deletion": func(f erasureFixture) { f.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "") },
		"node is down": func(f erasureFixture) {
			f.replica.Kill()
			f.waitUntilReplicaIsUnlisted()
			f.deleteDocument()
			f.RequireGreen()
			response := f.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", "")
			if !bytes.Contains(response, []byte(`"failed":1`)) || !bytes.Contains(response, []byte(f.replica.Name+": it is down")) {
				f.t.Errorf("_forcemerge answered %s, expected a failure of %s", response, f.replica.Name)
			}
			f.RequireNoError(f.replica.Start())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startErasureFixture(t)
			removeCopy(f)
			f.requireErasure()
		})
	}
}
