// Package s3test has an S3 bucket in memory, and a handler that injects faults in front of any S3 server.
package s3test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// Object is a stored object. Header is that of the request that created it.
type Object struct {
	Content    []byte
	Header     http.Header
	IsArchived bool
}

// Bucket serves the requests that a repository sends, for any bucket name. It does not check signatures.
type Bucket struct {
	mutex   sync.Mutex
	objects map[string]*Object
	isFull  bool
}

// NewBucket returns an empty bucket.
func NewBucket() *Bucket {
	return &Bucket{objects: map[string]*Object{}}
}

// VisitObjects calls visit, which may change the object, for each key that contains text. It returns their count.
func (b *Bucket) VisitObjects(text string, visit func(key string, object *Object)) (objectCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for key, object := range b.objects {
		if strings.Contains(key, text) {
			objectCount++
			visit(key, object)
		}
	}
	return objectCount
}

// CountObjects returns the number of keys that contain text.
func (b *Bucket) CountObjects(text string) int {
	return b.VisitObjects(text, func(string, *Object) {})
}

// SetFull makes the bucket refuse every new object, even an empty one.
func (b *Bucket) SetFull(isFull bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isFull = isFull
}

// WriteError sends an S3 error response.
func WriteError(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

func (b *Bucket) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	_, key, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	body, err := io.ReadAll(request.Body)
	switch {
	case err != nil:
		WriteError(w, http.StatusBadRequest, "IncompleteBody")
	case request.Method == http.MethodPut:
		b.putObject(w, key, &Object{Content: body, Header: request.Header})
	case request.Method == http.MethodPost:
		b.deleteObjects(w, body)
	case key == "":
		b.listObjects(w, request.URL.Query().Get("prefix"))
	default:
		b.getObject(w, request, key)
	}
}

func (b *Bucket) putObject(w http.ResponseWriter, key string, object *Object) {
	crc := binary.BigEndian.AppendUint32(nil, crc32.Checksum(object.Content, crc32.MakeTable(crc32.Castagnoli)))
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case b.isFull:
		WriteError(w, http.StatusForbidden, "QuotaExceeded")
	case object.Header.Get("X-Amz-Checksum-Crc32c") != base64.StdEncoding.EncodeToString(crc):
		WriteError(w, http.StatusBadRequest, "BadDigest")
	case b.objects[key] != nil && object.Header.Get("If-None-Match") == "*":
		WriteError(w, http.StatusPreconditionFailed, "PreconditionFailed")
	default:
		b.objects[key] = object
	}
}

func (b *Bucket) getObject(w http.ResponseWriter, request *http.Request, key string) {
	b.mutex.Lock()
	object, exists := Object{}, b.objects[key] != nil
	if exists {
		object = *b.objects[key]
	}
	b.mutex.Unlock()
	switch {
	case !exists:
		WriteError(w, http.StatusNotFound, "NoSuchKey")
	case object.IsArchived:
		WriteError(w, http.StatusForbidden, "InvalidObjectState")
	default:
		http.ServeContent(w, request, "", time.Now(), bytes.NewReader(object.Content))
	}
}

func (b *Bucket) listObjects(w http.ResponseWriter, prefix string) {
	type entry struct {
		Key, StorageClass string
		Size              int
	}
	var result struct {
		XMLName        xml.Name `xml:"ListBucketResult"`
		Contents       []entry
		CommonPrefixes []struct{ Prefix string }
	}
	isDirectory := map[string]bool{}
	b.VisitObjects(prefix, func(key string, object *Object) {
		rest, hasPrefix := strings.CutPrefix(key, prefix)
		switch directory, _, isNested := strings.Cut(rest, "/"); {
		case !hasPrefix:
		case isNested:
			isDirectory[prefix+directory+"/"] = true
		case object.IsArchived:
			result.Contents = append(result.Contents, entry{key, "GLACIER", len(object.Content)})
		default:
			result.Contents = append(result.Contents, entry{key, "STANDARD", len(object.Content)})
		}
	})
	for _, directory := range slices.Sorted(maps.Keys(isDirectory)) {
		result.CommonPrefixes = append(result.CommonPrefixes, struct{ Prefix string }{directory})
	}
	_ = xml.NewEncoder(w).Encode(result)
}

func (b *Bucket) deleteObjects(w http.ResponseWriter, body []byte) {
	var request struct {
		Keys []string `xml:"Object>Key"`
	}
	if err := xml.Unmarshal(body, &request); err != nil {
		WriteError(w, http.StatusBadRequest, "MalformedXML")
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, key := range request.Keys {
		delete(b.objects, key)
	}
	_, _ = io.WriteString(w, "<DeleteResult></DeleteResult>")
}
