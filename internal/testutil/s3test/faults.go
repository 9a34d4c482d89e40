package s3test

import (
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
)

// Outage is the way in which a FaultInjector fails all requests.
type Outage int32

// The values of Outage.
const (
	NoOutage Outage = iota
	// OutageSlowDown answers with a 503.
	OutageSlowDown
	// OutageReset closes connections, also in the middle of a request.
	OutageReset
)

// FaultInjector passes requests to Server, fails some of them, and counts the bytes of parts.
type FaultInjector struct {
	Server http.Handler
	// One request in FailureInterval fails, unless that is zero. The failures are, in turn, a 409 after the whole
	// request body, and a response that ends halfway or, if it has no body, is lost.
	FailureInterval atomic.Int64
	outage          atomic.Int32

	RequestCount, FailureCount atomic.Int64
	// Uploads and Downloads count the bodies of objects under data/.
	Uploads, Downloads Traffic
}

// Traffic counts bytes in one direction. InterruptedSize is the part of TotalSize that belongs to failed requests.
type Traffic struct {
	TotalSize, InterruptedSize atomic.Int64
}

// SetOutage starts or ends an outage.
func (f *FaultInjector) SetOutage(outage Outage) {
	f.outage.Store(int32(outage))
}

func (f *FaultInjector) isReset() bool {
	return Outage(f.outage.Load()) == OutageReset
}

func (f *FaultInjector) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	switch Outage(f.outage.Load()) {
	case OutageSlowDown:
		WriteError(w, http.StatusServiceUnavailable, "SlowDown")
		return
	case OutageReset:
		panic(http.ErrAbortHandler)
	case NoOutage:
	}
	counter := &byteCounter{injector: f, traffic: &Traffic{}}
	if isPart := strings.Contains(request.URL.Path, "/data/"); isPart && request.Method == http.MethodPut {
		counter.traffic = &f.Uploads
	} else if isPart {
		counter.traffic = &f.Downloads
	}
	isComplete := false
	defer func() {
		if !isComplete {
			counter.traffic.InterruptedSize.Add(counter.size.Load())
		}
	}()
	request.Body = &requestBody{request.Body, counter}
	response := &responseWriter{ResponseWriter: w, byteCounter: counter, remainingSize: math.MaxInt}
	number, interval := f.RequestCount.Add(1), f.FailureInterval.Load()
	switch {
	case interval == 0 || number%interval != 0:
		f.Server.ServeHTTP(response, request)
		isComplete = !counter.hasFailed.Load()
	case f.FailureCount.Add(1)%2 == 1:
		_, _ = io.Copy(io.Discard, request.Body)
		WriteError(w, http.StatusConflict, "ConditionalRequestConflict")
	default:
		response.isTruncated = true
		f.Server.ServeHTTP(response, request)
		panic(http.ErrAbortHandler)
	}
}

// byteCounter counts the bodies of one request.
type byteCounter struct {
	injector  *FaultInjector
	traffic   *Traffic
	size      atomic.Int64
	hasFailed atomic.Bool
}

func (c *byteCounter) addResult(size int, err error) {
	c.size.Add(int64(size))
	c.traffic.TotalSize.Add(int64(size))
	if err != nil && !errors.Is(err, io.EOF) {
		c.hasFailed.Store(true)
	}
}

type requestBody struct {
	io.ReadCloser
	*byteCounter
}

func (b *requestBody) Read(buffer []byte) (size int, err error) {
	if b.injector.isReset() {
		err = io.ErrClosedPipe
	} else {
		size, err = b.ReadCloser.Read(buffer)
	}
	b.addResult(size, err)
	return size, err
}

type responseWriter struct {
	http.ResponseWriter
	*byteCounter
	// The first Write of a truncated response sets remainingSize.
	isTruncated   bool
	remainingSize int
}

func (w *responseWriter) Write(data []byte) (int, error) {
	if w.injector.isReset() {
		panic(http.ErrAbortHandler)
	}
	if w.isTruncated && w.remainingSize == math.MaxInt {
		totalSize, _ := strconv.Atoi(w.Header().Get("Content-Length"))
		w.remainingSize = max(totalSize, len(data)) / 2
	}
	size, err := w.ResponseWriter.Write(data[:min(len(data), w.remainingSize)])
	w.addResult(size, err)
	if w.isTruncated {
		w.remainingSize -= size
	}
	if w.remainingSize == 0 {
		_ = http.NewResponseController(w.ResponseWriter).Flush()
		panic(http.ErrAbortHandler)
	}
	return size, err
}
