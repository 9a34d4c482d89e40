package main

import (
	"hash/crc32"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"

	"syncset/internal/testutil/s3test"
)

var (
	shardDirectoryPattern = regexp.MustCompile(`\bdata/[^/]+`)
	// uploadedSize counts the bytes that this machine's node has sent to the backup.
	uploadedSize atomic.Int64
)

// findRepositoryIndex returns the machine that stores an object or a listed directory. A shard's files share a machine,
// and so does all metadata. That serves a snapshot and a restore, but no deletion, whose keys are in the request's body.
func (m *machine) findRepositoryIndex(request *http.Request) int {
	directory := shardDirectoryPattern.FindString(request.URL.Path + "/" + request.URL.Query().Get("prefix"))
	return m.repositories.first + int(crc32.ChecksumIEEE([]byte(directory))%uint32(m.repositories.count))
}

// startRepository serves a bucket that is divided among --repositories, because one machine could neither receive nor hold
// a large cluster's backup. Each node sends its requests to its own machine, which forwards them.
func (m *machine) startRepository() error {
	listener, err := net.Listen("tcp", m.getListenAddress(repositoryPort))
	if err != nil {
		return err
	}
	bucket := s3test.NewBucket()
	proxy := &httputil.ReverseProxy{Transport: &http.Transport{MaxIdleConnsPerHost: 8}, Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", m.getAddress(m.findRepositoryIndex(request.In), repositoryPort)
	}}
	serveRequest := func(writer http.ResponseWriter, request *http.Request) {
		if m.nodes.containsIndex(m.index) && strings.HasPrefix(request.RemoteAddr, "127.") {
			uploadedSize.Add(max(0, request.ContentLength))
		}
		if m.findRepositoryIndex(request) != m.index {
			proxy.ServeHTTP(writer, request)
			return
		}
		bucket.ServeHTTP(writer, request)
		if _, key, _ := strings.Cut(request.URL.Path[1:], "/"); request.Method == http.MethodPut && request.ContentLength >= 256<<10 {
			_ = logFailure("repository", m.moveObjectToDisk(bucket, key))
		}
	}
	go func() { _ = logFailure("repository", http.Serve(listener, http.HandlerFunc(serveRequest))) }()
	return nil
}

// moveObjectToDisk replaces an object's content by a mapping of an unlinked file, so that the bucket can exceed the memory.
func (m *machine) moveObjectToDisk(bucket *s3test.Bucket, key string) error {
	visitObject := func(visit func(*s3test.Object)) {
		bucket.VisitObjects(key, func(objectKey string, object *s3test.Object) {
			if objectKey == key {
				visit(object)
			}
		})
	}
	var content []byte
	visitObject(func(object *s3test.Object) { content = object.Content })
	if content == nil {
		return nil // The upload was interrupted.
	}
	file, err := os.CreateTemp(m.dataDirectory, "object")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if _, err := file.Write(content); err != nil {
		return err
	}
	content, err = syscall.Mmap(int(file.Fd()), 0, len(content), syscall.PROT_READ, syscall.MAP_SHARED)
	if err == nil {
		visitObject(func(object *s3test.Object) { object.Content = content })
	}
	return err
}
