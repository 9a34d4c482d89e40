package testcluster

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
)

// S3Bucket is the bucket that StartS3Server creates.
const S3Bucket = "backups"

// StartS3Server starts SeaweedFS on reserved ports, and returns the flags with which nodes use it. It skips the
// test unless $SYNCSET_TEST_SEAWEEDFS is the path of the program weed.
func StartS3Server(t testing.TB) (nodeFlags []string) {
	t.Helper()
	_, nodeFlags = startSeaweedFS(t)
	return nodeFlags
}

// StartVersionedS3Server is StartS3Server with a bucket that keeps the versions of its objects.
func StartVersionedS3Server(t testing.TB) (nodeFlags []string) {
	t.Helper()
	client, nodeFlags := startSeaweedFS(t)
	testutil.RequireNoError(t, client.EnableVersioning(t.Context(), S3Bucket))
	return nodeFlags
}

func startSeaweedFS(t testing.TB) (_ *minio.Client, nodeFlags []string) {
	t.Helper()
	const accessKeyID, secretKey, region = "syncset-test", "secret-of-the-test", "us-east-1"
	program, directory := os.Getenv("SYNCSET_TEST_SEAWEEDFS"), t.TempDir()
	if program == "" {
		t.Skip("install SeaweedFS, and set SYNCSET_TEST_SEAWEEDFS to the path of weed to run this test")
	}
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, accessKeyID, secretKey)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "identities.json"), []byte(identities), 0o600))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "secret"), []byte(secretKey+"\r\n"), 0o600))
	host, port := PickAddress()
	command := append([]string{program, "-logtostderr", "server", "-dir=" + directory, "-ip=" + host, "-s3.config=" + filepath.Join(directory, "identities.json")},
		strings.Fields("-s3 -s3.port.iceberg=0 -master.telemetry=false -master.peers=none "+
			"-master.volumeSizeLimitMB=1024 -volume.max=100 -volume.minFreeSpace=0")...)
	for i, name := range []string{"s3", "master", "volume", "filer"} {
		command = append(command, fmt.Sprintf("-%s.port=%d", name, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", name, port+2*i+1))
	}
	server := devcluster.NewProcess(devcluster.Spec{Name: "seaweedfs"}, command, filepath.Join(directory, "log"))
	testutil.RequireNoError(t, server.Start())
	t.Cleanup(func() {
		if server.Kill(); t.Failed() {
			t.Logf("log of SeaweedFS ends with:\n%s", server.ReadLogTail())
		}
	})
	address := net.JoinHostPort(host, strconv.Itoa(port))
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKeyID, secretKey, ""), Region: region, MaxRetries: 1})
	testutil.RequireNoError(t, err)
	WaitUntil(t, func(ctx context.Context) error {
		_ = client.MakeBucket(ctx, S3Bucket, minio.MakeBucketOptions{}) // The write below fails without the bucket.
		_, err := client.PutObject(ctx, S3Bucket, "ready", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		return err
	})
	return client, []string{"--s3-endpoint=http://" + address, "--s3-region=" + region, "--s3-access-key-id=" + accessKeyID, "--s3-secret-key-file=" + filepath.Join(directory, "secret")}
}
