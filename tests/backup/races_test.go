package backup

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"syncset/internal/backup/repository"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
	"syncset/internal/testutil/s3test"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// startObservedBucket returns the flags of a bucket that passes each request to observe first.
func startObservedBucket(t *testing.T, bucket *s3test.Bucket, observe func(*http.Request)) (nodeFlags []string) {
	injector, nodeFlags := startMemoryBucket(t, bucket)
	injector.Server = http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		observe(request)
		bucket.ServeHTTP(w, request)
	})
	return nodeFlags
}

// A node that fails the snapshot, and then crashes, stores its result just before the coordinator's.
func TestCoordinatorReportsTheStoredResult(t *testing.T) {
	t.Parallel()
	bucket := s3test.NewBucket()
	server, secretPath := httptest.NewServer(bucket), filepath.Join(t.TempDir(), "secret")
	t.Cleanup(server.Close)
	testutil.RequireNoError(t, os.WriteFile(secretPath, []byte("secret"), 0o600))
	otherNode, err := repository.Open(&repository.Config{S3: repository.S3Config{Endpoint: server.URL, Region: "us-east-1", AccessKeyID: "key", SecretKeyFile: secretPath}},
		&protocol.Repository{Type: "s3", Settings: map[string]string{"bucket": testcluster.S3Bucket, "base_path": "nightly"}})
	testutil.RequireNoError(t, err)
	nodeFlags := startObservedBucket(t, bucket, func(request *http.Request) {
		if id, isResult := strings.CutSuffix(path.Base(request.URL.Path), ".result"); isResult && request.Method == http.MethodPut {
			if err := otherNode.FailSnapshot(request.Context(), id, "another node has failed"); err != nil {
				t.Error(err)
			}
		}
	})
	n := startSingleNode(t, nodeFlags, formatBucket("nightly", ""), 10)
	n.requireStatus(500, "PUT /_snapshot/backups/first?wait_for_completion=true", "", "another node has failed")
	n.requireStatus(200, "GET /_syncset/status", "", "Snapshot first in repository backups failed", "another node has failed")
}

func TestSnapshotAfterAFailedOneUploadsOnlyTheRest(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	bucket := s3test.NewBucket()
	var hasFailed atomic.Bool
	var uploadedSize atomic.Int64
	nodeFlags := startObservedBucket(t, bucket, func(request *http.Request) {
		if request.Method != http.MethodPut {
			return
		} else if strings.Contains(request.URL.Path, "/data/") {
			uploadedSize.Add(request.ContentLength)
		} else if strings.HasSuffix(request.URL.Path, "-0") && !hasFailed.Swap(true) {
			bucket.SetFull(true) // From the shard's manifest on, so not even the failure is stored.
		}
	})
	n := startSingleNode(t, nodeFlags, formatBucket("nightly", ""), 400)
	n.requireStatus(500, "PUT /_snapshot/backups/first?wait_for_completion=true", "")
	bucket.SetFull(false)
	n.requireStatus(200, "POST /_snapshot/backups/_cleanup", "")
	firstSize := uploadedSize.Swap(0)
	n.takeSnapshot("second")
	if secondSize := uploadedSize.Load(); secondSize > firstSize/10 {
		t.Errorf("the second snapshot uploaded %d bytes, and the failed one %d", secondSize, firstSize)
	}
	n.requireStatus(200, "DELETE /_snapshot/backups/first", "")
	n.requireRestorable("second")
}

// Each index is a batch of its own, because of its mappings. Another client takes the last name after the request's check.
func TestRepeatedRestoreCreatesTheRemainingIndices(t *testing.T) {
	t.Parallel()
	var hooks sync.Map // Each func() runs once, before a request whose URL contains its key.
	nodeFlags := startObservedBucket(t, s3test.NewBucket(), func(request *http.Request) {
		for text := range hooks.Range {
			if !strings.Contains(request.URL.String(), text.(string)) {
				continue
			} else if hook, exists := hooks.LoadAndDelete(text); exists {
				hook.(func())()
			}
		}
	})
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 2, ControllerCount: 1, NodeFlags: nodeFlags})
	s, other := newSession(t, cluster, cluster.GetNodes()[0]), newSession(t, cluster, cluster.GetNodes()[1])
	for i := range 3 {
		s.requireStatus(200, fmt.Sprint("PUT /depot-", i), `{"settings": {"number_of_shards": 1, "number_of_replicas": 0}, "mappings": {"_meta": {"text": "`+strings.Repeat("x", 300<<10)+`"}}}`)
		s.writeDocuments(fmt.Sprint("depot-", i), "first", 1)
	}
	// After the interruption, restored-1 is the only index of this alias, and so its write index.
	s.requireStatus(200, "PUT /depot-1,depot-2/_alias/depots", "")
	s.requireStatus(200, "PUT /_snapshot/backups", formatBucket("nightly", ""))
	id := s.requireStatus(200, "PUT /_snapshot/backups/monday?wait_for_completion=true", "").Get("snapshot.uuid").Str
	s.requireStatus(200, "DELETE /depot-*/_alias/depots", "")
	// A new policy makes the restore list its snapshot again before the first batch.
	hooks.Store("/"+id+"/metadata", func() {
		other.requireStatus(201, "POST "+policyPath, strings.Replace(formatPolicy("1h", `{"max_count": 1}`), "* * * * * *", "0 0 29 2 *", 1))
		hooks.Store("prefix=nightly%2Fsnapshots%2F"+id[:16], func() { other.requireStatus(200, "PUT /restored-2", "") })
	})
	const restore, body = "POST /_snapshot/backups/monday/_restore?wait_for_completion=true", `{"rename_pattern": "depot", "rename_replacement": "restored"}`
	s.requireStatus(400, restore, body, "the indices before [restored-2] are being restored")
	s.requireStatus(200, "DELETE /restored-2", "")
	s.requireStatus(400, restore, strings.Replace(body, "{", `{"ignore_unavailable": true, `, 1), "[restored-0] is in use")
	other.requireStatus(200, restore, body, `"indices":["restored-0","restored-1","restored-2"]`)
	s.requireStatus(200, "GET /restored-*/_count", "", `"count":3,`)
	s.requireStatus(200, "GET /depots/_count", "", `"count":2,`)
	s.requireStatus(400, restore, body, "[restored-0] is in use")
}
