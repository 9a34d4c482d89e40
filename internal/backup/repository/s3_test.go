package repository

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
	"syncset/internal/testutil/s3test"
)

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func startServer(t *testing.T, handler http.Handler) (url string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func openBucketFixture(t *testing.T, config S3Config) fixture {
	config.Region = "us-east-1"
	config.CacheCredentials()
	return openFixture(t, &Config{S3: config}, "s3", map[string]string{"bucket": "backups"})
}

func newBucketFixture(t *testing.T) (fixture, *s3test.Bucket, *s3test.FaultInjector) {
	bucket := s3test.NewBucket()
	injector := &s3test.FaultInjector{Server: bucket}
	return openBucketFixture(t, S3Config{Endpoint: startServer(t, injector), AccessKeyID: "key", SecretKeyFile: writeTemporaryFile(t, "secret")}), bucket, injector
}

func TestEachFailedRequestIsRepeatedByItself(t *testing.T) {
	// The intervals shift the two kinds of failure over all kinds of request.
	for _, interval := range []int64{3, 4, 5} {
		t.Run(fmt.Sprint("interval=", interval), func(t *testing.T) {
			t.Parallel()
			f, bucket, injector := newBucketFixture(t)
			injector.FailureInterval.Store(interval)
			table := strings.Repeat("1234567", smallPartSize)
			id, _ := f.takeSnapshot("first", table)
			f.requireTables(id, table)
			for name, traffic := range map[string]*s3test.Traffic{"uploaded": &injector.Uploads, "downloaded": &injector.Downloads} {
				size, interruptedSize := traffic.TotalSize.Load(), traffic.InterruptedSize.Load()
				if interruptedSize == 0 || size-interruptedSize > int64(len(table))+1000 {
					t.Errorf("%s %d bytes, %d of them in failed requests; expected failures, and %d other bytes", name, size, interruptedSize, len(table))
				}
			}
			if size := injector.Downloads.TotalSize.Load(); size > int64(len(table))+1000 {
				t.Errorf("downloaded %d bytes, expected a truncated response to continue at its offset", size)
			}
			f.deleteAndCleanUp(id)
			if objectCount := bucket.CountObjects(""); objectCount != 1 {
				t.Errorf("objectCount=%d, expected only the deletion marker", objectCount)
			}
		})
	}
}

func TestResumedReadChecksTheRangeOfTheResponse(t *testing.T) {
	for servedRange, expected := range map[string]string{"": "456789", "bytes=4-": "456789", "bytes=2-": ""} {
		bucket := s3test.NewBucket()
		f := openBucketFixture(t, S3Config{AccessKeyID: "key", SecretKeyFile: writeTemporaryFile(t, "secret"), Endpoint: startServer(t, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			request.Header.Set("Range", servedRange)
			bucket.ServeHTTP(w, request)
		}))})
		testutil.RequireNoError(t, f.writeObject(t.Context(), "name", nil))
		bucket.VisitObjects("name", func(_ string, object *s3test.Object) { object.Content = []byte("0123456789") })
		var output strings.Builder
		if err := f.store.readObject(t.Context(), "name", 4, &output); output.String() != expected || errors.Is(err, ErrUnavailable) != (expected == "") {
			t.Errorf("servedRange=%q gives %q and err=%v, expected %q", servedRange, output.String(), err, expected)
		}
	}
}

func TestReadOnlyBasePathMustHaveARepository(t *testing.T) {
	config := &Config{S3: S3Config{Endpoint: startServer(t, s3test.NewBucket()), Region: "us-east-1", AccessKeyID: "key", SecretKeyFile: writeTemporaryFile(t, "secret")}}
	writer := openFixture(t, config, "s3", map[string]string{"bucket": "backups", "base_path": "nightly"})
	testutil.RequireNoError(t, writer.WriteLocationMarker(t.Context()))
	for basePath, isValid := range map[string]bool{"nightly": true, "nightly2": false, "night": false} {
		reader := openFixture(t, config, "s3", map[string]string{"bucket": "backups", "base_path": basePath, "readonly": "true"})
		if err := reader.Verify(t.Context(), func(string) error { return nil }); (err == nil) != isValid {
			t.Errorf("base_path=%q gives err=%v, expected isValid=%t", basePath, err, isValid)
		}
	}
}

func TestTruncatedPartIsCorrupt(t *testing.T) {
	f, bucket, _ := newBucketFixture(t)
	id, _ := f.takeSnapshot("first", "table")
	bucket.VisitObjects("data/", func(_ string, object *s3test.Object) { object.Content = object.Content[:3] })
	if _, err := f.readFile(f.findFile(id, "table")); !errors.Is(err, ErrCorrupt) {
		t.Errorf("err=%v, expected ErrCorrupt", err)
	}
}

func TestArchivedFileIsUploadedAgainWithoutARead(t *testing.T) {
	f, bucket, _ := newBucketFixture(t)
	tables := []string{"first", "second", "third"}
	firstID, _ := f.takeSnapshot("first", tables...)
	bucket.VisitObjects(hashTable("third"), func(_ string, object *s3test.Object) { object.IsArchived = true })
	snapshot, upload := f.startSnapshot("second", 1)
	upload.minCheckSize = 1
	testutil.RequireNoError(t, uploadSource(t.Context(), upload, &fakeSource{tables: tables}))
	f.requireTables(snapshot.ID, tables...)
	if _, err := f.readFile(f.findFile(firstID, "third")); !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "archive") {
		t.Errorf("err=%v, expected it to name the archive", err)
	}
}

func TestRefusalIsNotAnOutage(t *testing.T) {
	var status atomic.Int32
	f := openBucketFixture(t, S3Config{AccessKeyID: "key", SecretKeyFile: writeTemporaryFile(t, "secret"), Endpoint: startServer(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		s3test.WriteError(w, int(status.Load()), "Code")
	}))})
	f.timeouts.metadataRetry = 0
	for code, isOutage := range map[int32]bool{400: false, 403: false, 404: false, 507: false, 409: true, 429: true, 500: true, 503: true} {
		status.Store(code)
		if err := f.writeJSON(t.Context(), "name", true); err == nil || errors.Is(err, ErrUnavailable) != isOutage {
			t.Errorf("status %d gives err=%v, expected isOutage=%t", code, err, isOutage)
		}
	}
}

// requireKey serves a bucket to requests with the access key and session token in expected, as "KEY TOKEN".
func requireKey(expected *atomic.Value) http.Handler {
	bucket := s3test.NewBucket()
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		key, token, _ := strings.Cut(expected.Load().(string), " ")
		if !strings.Contains(request.Header.Get("Authorization"), "Credential="+key+"/") || request.Header.Get("X-Amz-Security-Token") != token {
			s3test.WriteError(w, http.StatusForbidden, "InvalidAccessKeyId")
			return
		}
		bucket.ServeHTTP(w, request)
	})
}

func TestCredentialsFileIsReadForEachRequest(t *testing.T) {
	var expected atomic.Value
	path := writeTemporaryFile(t, "")
	f := openBucketFixture(t, S3Config{Endpoint: startServer(t, requireKey(&expected)), CredentialsFile: path})
	for _, name := range []string{"first", "second"} {
		expected.Store(name + " token-" + name)
		content := fmt.Sprintf("[default]\naws_access_key_id = %s\naws_secret_access_key = secret\naws_session_token = token-%[1]s\n", name)
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		testutil.RequireNoError(t, f.writeJSON(t.Context(), name, true))
	}
	testutil.RequireNoError(t, os.WriteFile(path, []byte("my-secret\n"), 0o600))
	if err := f.writeJSON(t.Context(), "third", true); !errors.Is(err, errUnusableCredentials) || strings.Contains(err.Error(), "my-secret") {
		t.Errorf("err=%v, expected a refusal that does not quote the file", err)
	}
}

func TestCredentialsFileKeepsEveryCharacterOfASecret(t *testing.T) {
	for text, expected := range map[string]string{"a#b": "a#b", "a;b": "a;b", `ab\`: `ab\`, "ab # comment": "ab", "ab\r": "ab"} {
		path := writeTemporaryFile(t, "\uFEFF[default]\naws_secret_access_key = "+text+"\naws_access_key_id = key\n")
		if value, err := (fileProvider{&S3Config{CredentialsFile: path}}).Retrieve(); err != nil || value.SecretAccessKey != expected || value.AccessKeyID != "key" {
			t.Errorf("text=%q gives secret=%q and err=%v, expected %q", text, value.SecretAccessKey, err, expected)
		}
	}
}

// The role's service is a mock on loopback. The test clears the variables that would select another address.
func TestInstanceRoleIsUsedOnlyOnRequestAndRenewed(t *testing.T) {
	for _, name := range []string{
		"AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
	} {
		t.Setenv(name, "")
	}
	var expected atomic.Value
	var issuedCount atomic.Int32
	roleEndpoint := startServer(t, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/backup-role") {
			_, _ = io.WriteString(w, "backup-role") // This is also the token of the session with the service.
			return
		}
		number := issuedCount.Add(1)
		expected.Store(fmt.Sprintf("key%d token%[1]d", number))
		expiration := time.Now().Add(time.Duration(2*number-3) * time.Hour) // The first credentials have expired.
		_, _ = fmt.Fprintf(w, `{"Code": "Success", "AccessKeyId": "key%d", "SecretAccessKey": "secret", "Token": "token%[1]d", "Expiration": %q}`, number, expiration.Format(time.RFC3339))
	}))
	config := &Config{S3: S3Config{Endpoint: startServer(t, requireKey(&expected)), Region: "us-east-1", RoleEndpoint: roleEndpoint}}
	config.S3.CacheCredentials()
	settings := map[string]string{"bucket": "backups"}
	if _, err := Open(config, &protocol.Repository{Type: "s3", Settings: settings}); err == nil || config.S3.Validate() == nil {
		t.Fatal("a node without --s3-instance-role has credentials")
	}
	config.S3.UsesInstanceRole = true
	for range 3 {
		testutil.RequireNoError(t, openFixture(t, config, "s3", settings).writeJSON(t.Context(), "name", true))
	}
	if issuedCount.Load() != 2 {
		t.Errorf("issuedCount=%d, expected one renewal", issuedCount.Load())
	}
}

func TestInvalidS3SettingsAreRefused(t *testing.T) {
	for _, setting := range []string{"storage_class=glacier", "storage_class=DEEP_ARCHIVE", "server_side_encryption=AES256", "server_side_encryption_kms_key_id=key"} {
		name, value, _ := strings.Cut(setting, "=")
		if _, err := ParseSettings(&protocol.Repository{Type: "s3", Settings: map[string]string{"bucket": "b", name: value}}); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s gives err=%v, expected a refusal that names it", setting, err)
		}
	}
}

func TestBare404ProvesNoLoss(t *testing.T) {
	f, bucket, injector := newBucketFixture(t)
	var requestCount atomic.Int32
	injector.Server = http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/missing") || strings.HasSuffix(request.URL.Path, "/name") && requestCount.Add(1)%2 == 1 {
			w.WriteHeader(http.StatusNotFound)
		} else {
			bucket.ServeHTTP(w, request)
		}
	})
	testutil.RequireNoError(t, f.writeJSON(t.Context(), "name", true))
	testutil.RequireNoError(t, f.readJSON(t.Context(), "name", new(bool)))
	if err := f.readJSON(t.Context(), "missing", new(bool)); !errors.Is(err, errObjectMissing) {
		t.Errorf("err=%v, expected errObjectMissing", err)
	}
}

func TestProxyPageWithStatus200IsRetried(t *testing.T) {
	f, bucket, injector := newBucketFixture(t)
	var requestCount atomic.Int32
	injector.Server = http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1)%2 == 0 {
			bucket.ServeHTTP(w, request)
			return
		}
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		if request.URL.Query().Has("list-type") {
			_, _ = io.WriteString(w, `<?xml version="1.0"?><status>Maintenance</status>`)
		} else {
			_, _ = io.WriteString(w, "<!DOCTYPE html><html><body>Maintenance</body></html>")
		}
	})
	testutil.RequireNoError(t, f.writeJSON(t.Context(), "name", true))
	if objectCount := bucket.CountObjects("name"); objectCount != 1 {
		t.Errorf("objectCount=%d after a write, expected 1", objectCount)
	}
	if sizes, err := f.listObjects(t.Context(), ".", ""); len(sizes) != 1 {
		t.Errorf("sizes=%v and err=%v, expected one object", sizes, err)
	}
	testutil.RequireNoError(t, f.readJSON(t.Context(), "name", new(bool)))
}
