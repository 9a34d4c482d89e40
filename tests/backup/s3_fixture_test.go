package backup

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/testutil/s3test"
	"syncset/tests/testcluster"
)

// startFaultInjector returns the flag with which nodes reach server, on loopback, through the injector.
func startFaultInjector(t *testing.T, server http.Handler) (*s3test.FaultInjector, string) {
	injector := &s3test.FaultInjector{Server: server}
	listener := httptest.NewServer(injector)
	t.Cleanup(func() { listener.CloseClientConnections(); listener.Close() })
	return injector, "--s3-endpoint=" + listener.URL
}

// startMemoryBucket returns the flags with which nodes use bucket through the injector.
func startMemoryBucket(t *testing.T, bucket *s3test.Bucket) (injector *s3test.FaultInjector, nodeFlags []string) {
	injector, endpointFlag := startFaultInjector(t, bucket)
	secretPath := filepath.Join(t.TempDir(), "secret")
	testutil.RequireNoError(t, os.WriteFile(secretPath, []byte("secret"), 0o600))
	return injector, []string{endpointFlag, "--s3-region=us-east-1", "--s3-access-key-id=key", "--s3-secret-key-file=" + secretPath}
}

// startProxiedS3Server is startMemoryBucket for testcluster.StartS3Server.
func startProxiedS3Server(t *testing.T) (injector *s3test.FaultInjector, nodeFlags []string) {
	nodeFlags = testcluster.StartS3Server(t)
	target, err := url.Parse(strings.TrimPrefix(nodeFlags[0], "--s3-endpoint="))
	testutil.RequireNoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog, proxy.Transport = log.New(io.Discard, "", 0), &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}
	injector, nodeFlags[0] = startFaultInjector(t, proxy)
	return injector, nodeFlags
}

// formatBucket returns the body that registers a repository in the test's bucket. extraSettings start with a comma.
func formatBucket(basePath, extraSettings string) string {
	return `{"type": "s3", "settings": {"bucket": "` + testcluster.S3Bucket + `", "base_path": "` + basePath + `"` + extraSettings + `}}`
}
