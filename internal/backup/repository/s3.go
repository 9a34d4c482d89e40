package repository

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// s3RequestTimeout bounds the transfer of one object, with the library's retries.
const s3RequestTimeout = 2 * time.Minute

// S3Config is the only source of a node's S3 endpoint and credentials. The library's chain of credential
// providers is never used, because it would contact a cloud's metadata address.
type S3Config struct {
	Endpoint, Region, AccessKeyID string
	// SecretKeyFile is read for each operation, so it can be replaced without a restart.
	SecretKeyFile string
}

type bucketStore struct {
	client           minio.Core
	transport        *http.Transport
	bucket, basePath string
}

func openBucket(s3 *S3Config, settings *Settings) (store, error) {
	if s3.Endpoint == "" || s3.AccessKeyID == "" || s3.SecretKeyFile == "" {
		return nil, errors.New("type [s3] needs --s3-endpoint, --s3-access-key-id and --s3-secret-key-file on every node")
	}
	endpoint, err := url.Parse(s3.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.User != nil || len(endpoint.Path) > 1 {
		return nil, errors.New("--s3-endpoint must be https://HOST[:PORT] or http://HOST[:PORT]")
	}
	secretFile, err := os.ReadFile(s3.SecretKeyFile)
	if err != nil {
		return nil, fmt.Errorf("--s3-secret-key-file: %w", err)
	}
	secretKey := strings.Trim(string(secretFile), "\uFEFF \t\r\n")
	s := &bucketStore{bucket: settings.Bucket, basePath: settings.Location}
	if s.transport, err = minio.DefaultTransport(endpoint.Scheme == "https"); err != nil {
		return nil, err
	}
	s.client.Client, err = minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(s3.AccessKeyID, secretKey, ""), Secure: endpoint.Scheme == "https", Region: s3.Region, Transport: s.transport,
	})
	return s, err
}

func (s *bucketStore) createObject(ctx context.Context, name string, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, s3RequestTimeout)
	defer cancel()
	// The server checks a CRC, which costs far less CPU time than the default SHA-256.
	options := minio.PutObjectOptions{DisableContentSha256: true, UserMetadata: map[string]string{
		minio.ChecksumCRC32C.Key(): minio.ChecksumCRC32C.ChecksumBytes(content).Encoded(),
	}}
	options.SetMatchETagExcept("*")
	_, err := s.client.PutObject(ctx, s.bucket, path.Join(s.basePath, name), bytes.NewReader(content), int64(len(content)), "", "", options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed {
		return nil
	}
	return err
}

func (s *bucketStore) readObject(ctx context.Context, name string, buffer []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, s3RequestTimeout)
	defer cancel()
	body, info, _, err := s.client.GetObject(ctx, s.bucket, path.Join(s.basePath, name), minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fs.ErrNotExist
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	if buffer, err = allocateObject(buffer, info.Size); err == nil {
		_, err = io.ReadFull(body, buffer)
	}
	return buffer, err
}

func (s *bucketStore) listObjects(ctx context.Context, directory, prefix string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: path.Join(s.basePath, directory) + "/" + prefix}) {
		if object.Err != nil {
			return nil, fmt.Errorf("list %s: %w", directory, object.Err)
		}
		sizes[path.Base(object.Key)] = object.Size
	}
	return sizes, ctx.Err() // The iterator ends early without an error when ctx does.
}

func (s *bucketStore) deleteObjects(ctx context.Context, directory string, names []string) (err error) {
	objects := make(chan minio.ObjectInfo, len(names))
	for _, name := range names {
		objects <- minio.ObjectInfo{Key: path.Join(s.basePath, directory, name)}
	}
	close(objects)
	for failure := range s.client.RemoveObjects(ctx, s.bucket, objects, minio.RemoveObjectsOptions{}) {
		err = cmp.Or(err, failure.Err)
	}
	return cmp.Or(err, ctx.Err())
}

func (s *bucketStore) Close() error {
	s.transport.CloseIdleConnections()
	return nil
}
