package repository

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/encrypt"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

var (
	// archiveClasses are the storage classes whose objects cannot be read until they are restored.
	archiveClasses = []string{"GLACIER", "DEEP_ARCHIVE"}
	// A 4xx response is a refusal, unless it has one of these statuses or codes.
	transientStatuses = []int{http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests, 499}
	transientCodes    = []string{
		"IncompleteBody", "BadDigest", "XAmzContentChecksumMismatch",
		// The library retries these itself, for a few seconds.
		"RequestError", "RequestTimeout", "InternalError", "ExpiredToken", "ExpiredTokenException",
		"Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled", "SlowDown", "SlowDownRead", "SlowDownWrite",
	}
)

type bucketStore struct {
	client           minio.Core
	transport        *http.Transport
	bucket, basePath string
	encryption       encrypt.ServerSide
	storageClass     string
}

func openBucket(config *S3Config, settings *Settings) (_ store, err error) {
	s := &bucketStore{bucket: settings.Bucket, basePath: settings.Location, storageClass: settings.StorageClass}
	if s.client.Client, s.transport, err = config.newClient(); err != nil {
		return nil, err
	}
	if settings.KMSKeyID != "" {
		s.encryption, err = encrypt.NewSSEKMS(settings.KMSKeyID, nil)
	} else if settings.IsEncrypted {
		s.encryption = encrypt.NewSSE()
	}
	return s, cmp.Or(err, s3utils.CheckValidBucketName(s.bucket))
}

// isBareNotFound reports whether err is a 404 that may come from a proxy. The library gives it the code of a missing object.
func isBareNotFound(err error) bool {
	response := minio.ToErrorResponse(err)
	return response.StatusCode == http.StatusNotFound && response.XMLName.Local == ""
}

// classifyS3Error wraps ErrUnavailable unless the server, or the node's configuration, refuses the request.
func classifyS3Error(err error) error {
	response := minio.ToErrorResponse(err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	switch status := response.StatusCode; {
	case err == nil:
		return nil
	case isBareNotFound(err):
		return fmt.Errorf("%w: a response has the status 404, but no S3 error", ErrUnavailable)
	case response.Code == minio.NoSuchKey:
		return errObjectMissing
	case response.Code == "InvalidObjectState":
		return fmt.Errorf("%w: the object is in an archive storage class; restore it in the bucket", ErrCorrupt)
	case isUntrusted:
		return fmt.Errorf("%w; see --s3-ca-file", err)
	case errors.Is(err, errUnusableCredentials), errors.Is(err, errSourceChanged), errors.Is(err, http.ErrSchemeMismatch), response.Code == minio.AccessDenied,
		status == http.StatusNotImplemented, status == http.StatusInsufficientStorage,
		status >= 300 && status < 500 && !slices.Contains(transientStatuses, status) && !slices.Contains(transientCodes, response.Code):
		return err
	}
	// The result does not wrap err, because its io.EOF would mean the end of an object.
	return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
}

func (s *bucketStore) createLocation() error {
	return nil
}

func (s *bucketStore) createObject(ctx context.Context, name string, content objectContent) error {
	// The server checks a CRC, which costs far less CPU time than the default SHA-256.
	options := minio.PutObjectOptions{
		DisableContentSha256: true, ServerSideEncryption: s.encryption, StorageClass: s.storageClass,
		UserMetadata: map[string]string{minio.ChecksumCRC32C.Key(): base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, content.crc))},
	}
	options.SetMatchETagExcept("*")
	_, err := s.client.PutObject(ctx, s.bucket, path.Join(s.basePath, name), content.Reader, content.size, "", "", options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed {
		return nil
	}
	return classifyS3Error(err)
}

func (s *bucketStore) readObject(ctx context.Context, name string, offset int64, output io.Writer) error {
	var options minio.GetObjectOptions
	if offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	body, _, header, err := s.client.GetObject(ctx, s.bucket, path.Join(s.basePath, name), options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil // The object ends at offset.
	} else if isBareNotFound(err) && s.isUnlisted(ctx, name) {
		return errObjectMissing
	} else if err == nil {
		defer body.Close()
		if err = skipToOffset(body, header.Get("Content-Range"), offset); err == nil {
			_, err = copyInSteps(output, body)
		}
	}
	return classifyS3Error(err)
}

// skipToOffset makes body continue at offset of its object. A server or proxy that ignores Range sends the whole object, and no contentRange.
func skipToOffset(body io.Reader, contentRange string, offset int64) error {
	if contentRange == "" {
		_, err := copyInSteps(io.Discard, io.LimitReader(body, offset))
		return err
	} else if !strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", offset)) {
		return fmt.Errorf("a response has the Content-Range %q, expected it to start at %d", contentRange, offset)
	}
	return nil
}

// isUnlisted reports whether a successful listing lacks the object.
func (s *bucketStore) isUnlisted(ctx context.Context, name string) bool {
	isListed := false
	err := s.listObjects(ctx, path.Dir(name), path.Base(name), func(listed string, _ objectInfo) { isListed = isListed || listed == path.Base(name) })
	return err == nil && !isListed
}

func (s *bucketStore) listObjects(ctx context.Context, directory, prefix string, visit func(string, objectInfo)) error {
	prefix = strings.TrimPrefix(path.Join(s.basePath, directory)+"/", "./") + prefix
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return classifyS3Error(object.Err)
		}
		visit(path.Base(object.Key), objectInfo{size: object.Size, isArchived: slices.Contains(archiveClasses, object.StorageClass)})
	}
	return ctx.Err() // The iterator ends early without an error when ctx does.
}

func (s *bucketStore) deleteObjects(ctx context.Context, directory string, names []string) (err error) {
	objects := make(chan minio.ObjectInfo, len(names))
	for _, name := range names {
		objects <- minio.ObjectInfo{Key: path.Join(s.basePath, directory, name)}
	}
	close(objects)
	for failure := range s.client.RemoveObjects(ctx, s.bucket, objects, minio.RemoveObjectsOptions{}) {
		err = cmp.Or(err, classifyS3Error(failure.Err))
	}
	return cmp.Or(err, ctx.Err())
}

func (s *bucketStore) Close() error {
	s.transport.CloseIdleConnections()
	return nil
}
