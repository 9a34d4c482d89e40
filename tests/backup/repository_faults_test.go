package backup

import (
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/testutil"
	"syncset/internal/testutil/s3test"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const (
	directoryBody = `{"type": "fs", "settings": {"location": "nightly"}}`
	// slowRateSetting makes the upload of 400 documents last a few seconds.
	slowRateSetting = `, "max_snapshot_bytes_per_sec": "1mb"`
)

// singleNode is a cluster of one node, whose index scans has documents in table files, and whose repository is named backups.
type singleNode struct {
	session
	process  *devcluster.Process
	expected map[string]gjson.Result
}

func startSingleNode(t *testing.T, nodeFlags []string, repositoryBody string, documentCount int) singleNode {
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 1, ControllerCount: 1, NodeFlags: nodeFlags})
	n := singleNode{session: newSession(t, cluster, cluster.GetNodes()[0]), process: cluster.GetNodes()[0]}
	cluster.RequireIndex("scans", 1, 0)
	n.writeDocuments("scans", "first", documentCount)
	n.requireStatus(200, "POST /scans/_forcemerge", "")
	n.requireStatus(200, "PUT /_snapshot/backups", repositoryBody)
	n.expected = n.readDocuments("scans")
	return n
}

func (n singleNode) takeSnapshot(name string) {
	n.t.Helper()
	n.requireStatus(200, "PUT /_snapshot/backups/"+name+"?wait_for_completion=true", "", `"state":"SUCCESS"`)
}

func (n singleNode) requireRestorable(name string) {
	n.t.Helper()
	n.requireStatus(200, "POST /_snapshot/backups/"+name+"/_restore?wait_for_completion=true", formatRename("scans", name))
	n.requireDocuments(name, n.expected)
}

func TestSnapshotReplacesAFlippedPart(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	n := startSingleNode(t, []string{"--repository-path", root}, directoryBody, 400)
	n.takeSnapshot("first")
	for _, path := range listFiles(t, root, "nightly/data/*/*") {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		content[len(content)/2] ^= 1
		testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	}
	n.takeSnapshot("second")
	n.requireRestorable("second")
}

func TestSnapshotReplacesAnArchivedPart(t *testing.T) {
	t.Parallel()
	bucket := s3test.NewBucket()
	_, nodeFlags := startMemoryBucket(t, bucket)
	n := startSingleNode(t, nodeFlags, formatBucket("nightly", ""), 400)
	n.takeSnapshot("first")
	bucket.VisitObjects("/data/", func(_ string, object *s3test.Object) { object.IsArchived = true })
	n.requireStatus(500, "POST /_snapshot/backups/first/_restore?wait_for_completion=true", formatRename("scans", "never"), "archive")
	n.requireStatus(200, "DELETE /never", "")
	n.takeSnapshot("second")
	n.requireRestorable("second")
	n.requireRestorable("first") // It uses the table that the second has uploaded again.
}

func TestOneRequestIn20Fails(t *testing.T) {
	t.Parallel()
	injector, nodeFlags := startMemoryBucket(t, s3test.NewBucket())
	n := startSingleNode(t, nodeFlags, formatBucket("nightly", ""), 3000)
	injector.FailureInterval.Store(20)
	for i := 0; injector.FailureCount.Load() < 4; i++ {
		n.takeSnapshot(fmt.Sprint("snapshot-", i))
		n.requireRestorable(fmt.Sprint("snapshot-", i))
	}
}

func TestSnapshotOutlastsSlowDown(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	injector, nodeFlags := startMemoryBucket(t, s3test.NewBucket())
	n := startSingleNode(t, nodeFlags, formatBucket("nightly", slowRateSetting), 400)
	n.requireStatus(200, "PUT /_snapshot/backups/first", "")
	injector.SetOutage(s3test.OutageSlowDown)
	time.Sleep(time.Minute)
	injector.SetOutage(s3test.NoOutage)
	n.waitForText("/_snapshot/backups/first", `"state":"SUCCESS"`)
	n.requireRestorable("first")
}

func TestSnapshotOutlastsAMissingDirectory(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	root := filepath.Join(t.TempDir(), "mount")
	testutil.RequireNoError(t, os.Mkdir(root, 0o700))
	n := startSingleNode(t, []string{"--repository-path", root}, `{"type": "fs", "settings": {"location": "nightly"`+slowRateSetting+`}}`, 400)
	n.requireStatus(200, "PUT /_snapshot/backups/first", "")
	testutil.RequireNoError(t, os.Rename(root, root+".away"))
	time.Sleep(30 * time.Second)
	testutil.RequireNoError(t, os.Rename(root+".away", root))
	n.waitForText("/_snapshot/backups/first", `"state":"SUCCESS"`)
	n.requireRestorable("first")
}

func TestDeletionFromAFullBucket(t *testing.T) {
	t.Parallel()
	bucket := s3test.NewBucket()
	_, nodeFlags := startMemoryBucket(t, bucket)
	n := startSingleNode(t, nodeFlags, formatBucket("nightly", ""), 10)
	n.takeSnapshot("first")
	bucket.SetFull(true)
	n.requireStatus(200, "DELETE /_snapshot/backups/first", "")
	n.requireStatus(200, "GET /_snapshot/backups/_all", "", `"snapshots":[]`)
	if partCount := bucket.CountObjects("/data/"); partCount > 0 {
		t.Errorf("the bucket keeps %d parts", partCount)
	}
}

func TestSnapshotIsStoppedAndStaysDeletedDuringAnOutage(t *testing.T) {
	t.Parallel()
	var isRefused atomic.Bool
	bucket := s3test.NewBucket()
	injector, nodeFlags := startMemoryBucket(t, bucket)
	injector.Server = http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if isRefused.Load() {
			s3test.WriteError(w, http.StatusForbidden, "AccessDenied")
		} else {
			bucket.ServeHTTP(w, request)
		}
	})
	n := startSingleNode(t, nodeFlags, formatBucket("nightly", `, "max_snapshot_bytes_per_sec": "1kb"`), 400)
	n.requireStatus(200, "PUT /_snapshot/backups/first", "")
	isRefused.Store(true)
	n.requireStatus(500, "DELETE /_snapshot/backups/first", "", "is retried")
	n.requireStatus(409, "PUT /_snapshot/backups?verify=false", formatBucket("nightly", `, "readonly": true`), "is being deleted")
	n.requireStatus(200, "PUT /_snapshot/backups?verify=false", formatBucket("nightly", ""))
	isRefused.Store(false)
	n.requireStatus(404, "GET /_snapshot/backups/first", "")
	testutil.WaitUntil(t, "the deletion is recorded", func() bool { return bucket.CountObjects(".deleted") == 1 })
}

func TestCleanupRemovesAbandonedParts(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	n := startSingleNode(t, []string{"--repository-path", root}, directoryBody, 10)
	n.takeSnapshot("first")
	directory, name := filepath.Split(listFiles(t, root, "nightly/data/*/*")[0])
	snapshotID, _, _ := strings.Cut(name, ".")
	paths := []string{directory + snapshotID + ".abandoned.0", directory + name + ".INTERRUPTED.tmp"}
	for _, path := range paths {
		testutil.RequireNoError(t, os.WriteFile(path, []byte("part"), 0o600))
	}
	n.requireStatus(200, "POST /_snapshot/backups/_cleanup", "", `"deleted_blobs":2`)
	for _, path := range paths {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s has err=%v, expected it to be removed", path, err)
		}
	}
	n.requireRestorable("first")
}

// Opening a named pipe without a writer blocks like a hung mount.
func TestNodeStopsWhileTheRepositoryHangs(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	n := startSingleNode(t, []string{"--repository-path", root}, directoryBody, 10)
	n.takeSnapshot("first")
	manifestPath := listFiles(t, root, "nightly/manifests/*/*-0")[0]
	testutil.RequireNoError(t, errors.Join(os.Remove(manifestPath), syscall.Mkfifo(manifestPath, 0o600)))
	n.requireStatus(200, "PUT /_snapshot/backups/second", "")
	n.requireStatus(408, "PUT /_snapshot/backups/third?wait_for_completion=true&timeout=3s", "")
	testutil.RequireNoError(t, n.process.Stop())
}

func TestS3WithPrivateCAEncryptionStorageClassAndRotatedKey(t *testing.T) {
	t.Parallel()
	var validKey atomic.Value
	bucket, directory := s3test.NewBucket(), t.TempDir()
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if key := validKey.Load().(string); strings.Contains(request.Header.Get("Authorization"), "="+key+"/") && request.Header.Get("X-Amz-Security-Token") == "token-"+key {
			bucket.ServeHTTP(w, request)
		} else {
			s3test.WriteError(w, http.StatusForbidden, "InvalidAccessKeyId")
		}
	}))
	t.Cleanup(server.Close)
	caPath, credentialsPath := filepath.Join(directory, "ca.pem"), filepath.Join(directory, "credentials")
	testutil.RequireNoError(t, os.WriteFile(caPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	rotateKey := func(key string) {
		validKey.Store(key)
		content := fmt.Sprintf("[default]\naws_access_key_id=%s\naws_secret_access_key=secret\naws_session_token=token-%[1]s\n", key)
		testutil.RequireNoError(t, os.WriteFile(credentialsPath, []byte(content), 0o600))
	}
	rotateKey("old")
	n := startSingleNode(t, []string{"--s3-endpoint=" + server.URL, "--s3-region=us-east-1", "--s3-ca-file=" + caPath, "--s3-credentials-file=" + credentialsPath},
		formatBucket("nightly", `, "server_side_encryption": true, "storage_class": "standard_ia"`), 10)
	n.takeSnapshot("first")
	rotateKey("new")
	n.requireRestorable("first")
	n.requireStatus(200, "PUT /_snapshot/backups", formatBucket("kms", `, "server_side_encryption": true, "server_side_encryption_kms_key_id": "alias/backups"`))
	n.takeSnapshot("second")
	for prefix, expected := range map[string]string{"nightly/": "AES256,,STANDARD_IA", "kms/": "aws:kms,alias/backups,"} {
		objectCount := bucket.VisitObjects(prefix, func(key string, object *s3test.Object) {
			const encryptionHeader = "X-Amz-Server-Side-Encryption"
			actual := object.Header.Get(encryptionHeader) + "," + object.Header.Get(encryptionHeader+"-Aws-Kms-Key-Id") + "," + object.Header.Get("X-Amz-Storage-Class")
			if actual != expected {
				t.Errorf("%s was written with %s, expected %s", key, actual, expected)
			}
		})
		if objectCount == 0 {
			t.Errorf("%s has no objects", prefix)
		}
	}
}

func TestVersionedBucket(t *testing.T) {
	t.Parallel()
	testcluster.AcquireCapacity(t, 4)
	n := startSingleNode(t, testcluster.StartVersionedS3Server(t), formatBucket("nightly", ""), 400)
	n.takeSnapshot("first")
	n.takeSnapshot("second")
	n.requireStatus(200, "DELETE /_snapshot/backups/first", "")
	n.requireRestorable("second")
	n.requireStatus(200, "DELETE /_snapshot/backups/second", "")
	n.requireStatus(200, "POST /_snapshot/backups/_cleanup", "", `"deleted_blobs":0`)
	n.takeSnapshot("first")
	n.requireRestorable("first")
}
