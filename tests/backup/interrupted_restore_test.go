package backup

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// startWithSnapshot returns a cluster without an index, whose snapshot "first" has the index "scans" with about 4 MB.
// snapshotAge is an upper bound of the documents' age in the snapshot.
func startWithSnapshot(t *testing.T, root, restoreRate, retention string) (_ *testcluster.Cluster, _ session, snapshotAge time.Duration) {
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 2, ControllerCount: 1, NodeFlags: []string{"--repository-path", root}})
	cluster.RequireIndex("scans", 1, 1)
	s := newSession(t, cluster, cluster.GetNodes()[0])
	s.writeDocuments("scans", "first", 400)
	s.requireStatus(200, "PUT /_snapshot/backups", fmt.Sprintf(`{"type": "fs", "settings": {"location": "backups", "max_restore_bytes_per_sec": %q}}`, restoreRate))
	startTime := time.Now()
	s.requireStatus(200, "PUT /scans/_settings", fmt.Sprintf(`{"retention": %q}`, retention))
	time.Sleep(time.Second) // With a short retention, the documents' partition is stamped meanwhile.
	s.requireStatus(200, "PUT /_snapshot/backups/first?wait_for_completion=true", "", `"state":"SUCCESS"`)
	snapshotAge = time.Since(startTime)
	s.requireStatus(200, "DELETE /scans", "")
	return cluster, s, snapshotAge
}

func TestRestoreStartsAgainAfterTheLossOfAllDisks(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	cluster, s, _ := startWithSnapshot(t, root, "0", "1d")
	paths := listFiles(t, root, "backups/data/*/*")
	flipBits := func() {
		for _, path := range paths {
			content, err := os.ReadFile(path)
			testutil.RequireNoError(t, err)
			content[len(content)/2] ^= 1
			testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	flipBits() // The restore cannot finish until they are flipped back.
	s.requireStatus(200, "POST /_snapshot/backups/first/_restore", formatRename("scans", "restored"))
	s.waitForText("/_cat/shards/restored", "INITIALIZING")
	devcluster.KillAll(cluster.GetNodes()...)
	for _, node := range cluster.GetNodes() {
		cluster.RequireNoError(node.Wipe())
	}
	flipBits()
	cluster.RequireNoError(devcluster.StartAll(cluster.GetNodes()...))
	s.waitForText("/restored/_count?timeout=1s", `"count":400`)
	cluster.RequireGreen()
	cluster.RequireEqualCopies()
}

func TestRestoreFollowsAChangedRate(t *testing.T) {
	t.Parallel()
	_, s, _ := startWithSnapshot(t, t.TempDir(), "16kb", "1d")
	s.requireStatus(200, "POST /_snapshot/backups/first/_restore", formatRename("scans", "restored"))
	s.requireStatus(200, "PUT /_snapshot/backups", `{"type": "fs", "settings": {"location": "backups", "max_restore_bytes_per_sec": "0"}}`)
	s.waitForText("/restored/_count?timeout=1s", `"count":400`)
}

func TestRestoreContinuesWithoutANodeThatLacksTheRepository(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	root := t.TempDir()
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 3, ControllerCount: 1, NodeFlags: []string{"--repository-path=" + root}})
	cluster.RequireIndex("scans", 3, 2)
	s := newSession(t, cluster, cluster.GetNodes()[0])
	s.writeDocuments("scans", "first", 60)
	s.requireStatus(200, "PUT /_snapshot/backups", directoryBody)
	s.requireStatus(200, "PUT /_snapshot/backups/first?wait_for_completion=true", "")
	node := cluster.GetNodes()[2]
	cluster.RequireNoError(node.Stop())
	node.Command[slices.Index(node.Command, "--repository-path="+root)] = "--repository-path=" + t.TempDir()
	cluster.RequireNoError(node.Start())
	cluster.RequireGreen()
	for _, replicaCount := range []int{0, 1} { // These shards have no spare member.
		s.requireStatus(200, "POST /_snapshot/backups/first/_restore", fmt.Sprintf(`{"indices": "scans", "rename_pattern": "scans", "rename_replacement": "replicas-%d",
			"index_settings": {"number_of_replicas": %[1]d, "min_in_sync_copies": %d}}`, replicaCount, replicaCount+1))
	}
	s.requireStatus(200, "POST /_snapshot/backups/first/_restore?wait_for_completion=true&timeout=50s", formatRename("scans", "restored"))
	s.requireDocuments("restored", s.readDocuments("scans"))
	cluster.RequireGreen()
	for _, index := range []string{"replicas-0", "replicas-1"} {
		s.requireDocuments(index, s.readDocuments("scans"))
	}
	cluster.RequireEqualCopies()
}

// The only assertion on time is a lower bound, which a slow machine cannot break.
func TestDocumentsDoNotAgeDuringARestore(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	const retention = 10 * time.Second
	_, s, snapshotAge := startWithSnapshot(t, t.TempDir(), "200kb", "10s")
	// The restore takes longer than the retention, and ends after refusalTime.
	refusalTime := time.Now()
	s.requireStatus(200, "POST /_snapshot/backups/first/_restore", formatRename("scans", "restored"))
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		sendTime := time.Now()
		response, err := s.Send(ctx, http.MethodGet, "/restored/_count?timeout=200ms", nil)
		if err != nil || response.StatusCode != http.StatusOK {
			if restoring := s.requireStatus(200, "GET /_cat/indices/restored?format=json", ""); restoring.Get("0.health").Str == "red" {
				refusalTime = sendTime
			}
			return fmt.Errorf("_count failed: %v, %w", response, err)
		}
		count := gjson.GetBytes(response.Body, "count").Int()
		if maxAge := snapshotAge + time.Since(refusalTime); count < 400 && maxAge < retention {
			t.Fatalf("%d of 400 documents remain at an age of at most %v, with a retention of %v", count, maxAge, retention)
		}
		if count > 0 {
			return fmt.Errorf("%d documents have not expired", count)
		}
		return nil
	})
}
