package backup

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"syncset/internal/backup/repository"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/testutil"
	"syncset/internal/testutil/s3test"
	"syncset/tests/testcluster"
)

// startWithAbandonedRuns returns a node with the snapshot "first". addAbandonedRun writes what a coordinator leaves
// if it is lost between the start record of a scheduled snapshot and its task.
func startWithAbandonedRuns(t *testing.T, root string) (n singleNode, addAbandonedRun func(name string)) {
	n = startSingleNode(t, []string{"--repository-path", root}, directoryBody, 10)
	id := n.requireStatus(200, "PUT /_snapshot/backups/first?wait_for_completion=true", "").Get("snapshot.uuid").Str
	n.waitForMetric(n.process, "cluster_indices_without_backup 0") // The coordinator's listing has ended.
	return n, func(name string) {
		// The fake clock dates the record in the year 2000.
		synctest.Test(t, func(t *testing.T) {
			r, err := repository.Open(&repository.Config{Paths: []string{root}}, &protocol.Repository{Type: "fs", Settings: map[string]string{"location": "nightly"}})
			testutil.RequireNoError(t, err)
			defer r.Close()
			metadata, err := r.ReadMetadata(t.Context(), id)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, r.StartSnapshot(t.Context(), &service.Backup{Name: name, UserMetadata: `{"sm_policy":"nightly"}`}, metadata))
		})
	}
}

func TestOnlyListingsByPatternOmitAbandonedRuns(t *testing.T) {
	t.Parallel()
	n, addAbandonedRun := startWithAbandonedRuns(t, t.TempDir())
	addAbandonedRun("nightly-a")
	addAbandonedRun("nightly-b")
	for path, expected := range map[string]string{
		"_all": `["first"]`, "nightly-*": `[]`, "*/_status": `["first"]`,
		"first,nightly-a": `["nightly-a","first"]`, "*,nightly-a/_status": `["nightly-a","first"]`,
	} {
		if names := n.requireStatus(200, "GET /_snapshot/backups/"+path, "").Get("snapshots.#.snapshot").Raw; names != expected {
			t.Errorf("%s lists %s, expected %s", path, names, expected)
		}
	}
	n.requireStatus(200, "GET /_cat/snapshots/backups?format=json&h=id", "", `[{"id":"first"}]`)
	n.requireStatus(200, "DELETE /_snapshot/backups/nightly-a,nightly-b", "")
	n.requireStatus(404, "GET /_snapshot/backups/nightly-a", "")

	addAbandonedRun("nightly-c")
	n.requireStatus(200, "PUT /_cluster/settings", `{"persistent": {"action.destructive_requires_name": false}}`)
	n.requireStatus(200, "DELETE /_snapshot/backups/nightly-*", "")
	n.requireStatus(404, "GET /_snapshot/backups/nightly-c", "")
}

func TestAbandonedRunKeepsNoFileOfADeletedSnapshot(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	n, addAbandonedRun := startWithAbandonedRuns(t, root)
	addAbandonedRun("nightly-a")
	n.requireStatus(200, "DELETE /_snapshot/backups/first", "")
	testcluster.WaitUntil(t, func(context.Context) error {
		if paths := listFiles(t, root, "nightly/*/*/*"); len(paths) > 0 {
			return fmt.Errorf("a repository without a listed snapshot keeps %v", paths)
		}
		return nil
	})
}

// A running snapshot may reuse any file of the previous one, so the cleanup that follows the deletion keeps them all.
func TestDeletionDuringASnapshotFreesItsFilesAfterwards(t *testing.T) {
	t.Parallel()
	bucket, released := s3test.NewBucket(), make(chan struct{})
	var blocksUploads atomic.Bool
	nodeFlags := startObservedBucket(t, bucket, func(request *http.Request) {
		if blocksUploads.Load() && request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/data/") {
			<-released
		}
	})
	releaseUploads := sync.OnceFunc(func() { close(released) })
	defer releaseUploads()
	n := startSingleNode(t, nodeFlags, formatBucket("nightly", ""), 10)
	id := n.requireStatus(200, "PUT /_snapshot/backups/first?wait_for_completion=true", "").Get("snapshot.uuid").Str
	n.requireStatus(200, "DELETE /scans/_doc/first-0", "")
	n.requireStatus(200, "POST /scans/_forcemerge", "")
	delete(n.expected, "first-0")

	blocksUploads.Store(true)
	n.requireStatus(200, "PUT /_snapshot/backups/second", "")
	n.requireStatus(200, "DELETE /_snapshot/backups/first", "")
	releaseUploads()
	testcluster.WaitUntil(t, func(context.Context) error {
		if partCount := bucket.CountObjects("-0/" + id); partCount > 0 {
			return fmt.Errorf("the bucket keeps %d parts of the deleted snapshot", partCount)
		}
		return nil
	})
	n.requireRestorable("second")
}
