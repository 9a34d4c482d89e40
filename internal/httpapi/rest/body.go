package rest

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/klauspost/compress/gzip"

	"syncset/internal/resources"
)

// Values of Route.MaxBodySize.
const (
	MaxBulkBodySize  = 100 << 20
	MaxQueryBodySize = 1 << 20
)

// firstReadSize bytes of a body count as connection buffers, outside the budget, until more have arrived.
const firstReadSize = 16 << 10

var byteOrderMark = []byte("\xef\xbb\xbf")

// ReserveMemory charges size bytes to the memory budget until the handler returns. It returns a
// 429 if they are not free, or a 413 if they never can be.
func (c *Call) ReserveMemory(size int) error {
	return c.reserveWithinLimit(size, c.budget.GetLimit(c.reservedSize+int64(size)))
}

// ReleaseMemory returns size reserved bytes before the handler does.
func (c *Call) ReleaseMemory(size int) {
	chargedSize := c.getChargedSize()
	c.reservedSize -= int64(size)
	c.budget.Charge(c.getChargedSize() - chargedSize)
}

func (c *Call) getChargedSize() int64 {
	return c.limitCharge(max(c.reservedSize, c.grantedSize))
}

// limitCharge returns what a reservation of size bytes costs the budget.
func (c *Call) limitCharge(size int64) int64 {
	if c.overdraftSize > 0 {
		return min(size, c.getMaxGrantSize())
	}
	return size
}

// resetReservation makes size the call's whole charge, whatever the budget's limit is.
func (c *Call) resetReservation(size int64) {
	c.budget.Charge(c.limitCharge(size) - c.getChargedSize())
	c.reservedSize, c.grantedSize, c.refusedSize = size, 0, 0
}

func (c *Call) reserveWithinLimit(size int, limit int64) error {
	requestSize := c.reservedSize + int64(size)
	if requestSize > limit+c.overdraftSize {
		return newTooLargeError("request needs more than the %d bytes of memory that this node allows one request; split it", limit)
	}
	if addedSize := c.limitCharge(requestSize) - c.getChargedSize(); addedSize > 0 && (c.mustYield(requestSize) || !c.budget.Reserve(addedSize, limit)) {
		c.refusedSize += int64(size)
		return NewOverloadedError("requests in flight exhaust the memory budget of %d bytes", c.budget.TotalSize)
	}
	c.reservedSize = requestSize
	return nil
}

// indentOutput implements the pretty parameter. Indentation can multiply the size of nested JSON by 100,
// and a write's response cannot be refused, so output stays compact unless the budget has space.
func (c *Call) indentOutput() {
	c.AllowOverdraft(0)
	size, decoder := len(c.Output), jsontext.NewDecoder(bytes.NewBuffer(c.Output))
	for _, err := decoder.ReadToken(); err == nil; _, err = decoder.ReadToken() {
		size += 2*decoder.StackDepth() + 2
	}
	// The library formats into a buffer that grows by doubling, and then copies it.
	if c.ReserveMemory(3*size) == nil && (*jsontext.Value)(&c.Output).Indent(jsontext.WithIndent("  ")) == nil {
		c.Output = append(c.Output, '\n')
	}
}

// chargeResponse replaces the call's reservation with its response's size. The response of an
// applied write cannot be refused, so it may overdraw the budget.
func (c *Call) chargeResponse() {
	c.resetReservation(int64(len(c.Output)))
	c.AllowOverdraft(0)
	c.Body, c.bodyBuffer = nil, getReusableBuffer(c.bodyBuffer)
}

func newTooLargeError(format string, arguments ...any) *Error {
	return NewError(http.StatusRequestEntityTooLarge, "content_too_long_exception", format, arguments...)
}

var gzipReaderPool = sync.Pool{New: func() any { return &gzip.Reader{} }}

// sizedReader fails if its input ends early. A decompressor accepts the end of any gzip member as that of the body.
type sizedReader struct {
	reader io.Reader
	// remainingSize is negative for a chunked body, which has its own terminator.
	remainingSize int
}

func (r *sizedReader) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	if r.remainingSize -= count; r.remainingSize > 0 && errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

func (c *Call) readBody() error {
	header := &c.HTTP.Request.Header
	reader, contentLength := c.HTTP.RequestBodyStream(), header.ContentLength()
	if reader == nil || contentLength == 0 {
		return nil
	}
	if contentLength > c.Route.MaxBodySize {
		return c.newBodySizeError()
	}
	c.AllowOverdraft(c.Route.OverdraftSize)
	switch encoding := header.ContentEncoding(); {
	case len(encoding) == 0 || bytes.EqualFold(encoding, []byte("identity")):
	case bytes.EqualFold(encoding, []byte("gzip")):
		decompressor := gzipReaderPool.Get().(*gzip.Reader)
		defer gzipReaderPool.Put(decompressor)
		if err := decompressor.Reset(&sizedReader{reader, contentLength}); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return newBodyReadError(err)
		}
		reader, contentLength = decompressor, -1
	default:
		return NewUnsupportedError("Content-Encoding [%s]", encoding)
	}
	if err := c.readWithinBudget(reader, contentLength); err != nil {
		return err
	}
	c.Body = bytes.TrimPrefix(c.bodyBuffer, byteOrderMark)
	if len(c.Body) > 0 && !isJSONMediaType(header.ContentType()) {
		return NewError(http.StatusNotAcceptable, "media_type_exception",
			"Content-Type [%s] is not supported, expected application/json or application/x-ndjson", header.ContentType())
	}
	return nil
}

// readWithinBudget reserves memory as the bytes arrive, so a client that declares a large body and
// then stalls holds little of the budget. expectedSize is negative if unknown.
func (c *Call) readWithinBudget(reader io.Reader, expectedSize int) error {
	sizeLimit := expectedSize
	if expectedSize < 0 {
		sizeLimit = c.Route.MaxBodySize + 1
	}
	capacity := min(firstReadSize, sizeLimit)
	for len(c.bodyBuffer) < sizeLimit {
		size := len(c.bodyBuffer)
		if size == capacity {
			capacity = min(2*size, sizeLimit)
			// Small bodies that stall can take only half of the share of small requests.
			limit := (c.budget.GetLimit(int64(max(capacity, expectedSize))) + c.budget.GetLimit(c.budget.TotalSize)) / 2
			if err := c.reserveWithinLimit(capacity-int(c.reservedSize), limit); err != nil {
				return err
			}
		}
		c.bodyBuffer = resources.GrowBuffer(c.bodyBuffer, capacity-size)
		count, err := reader.Read(c.bodyBuffer[size:capacity])
		c.bodyBuffer = c.bodyBuffer[:size+count]
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return newBodyReadError(err)
		}
	}
	if len(c.bodyBuffer) < expectedSize {
		return newBodyReadError(io.ErrUnexpectedEOF)
	}
	if len(c.bodyBuffer) > c.Route.MaxBodySize {
		return c.newBodySizeError()
	}
	if c.reservedSize == 0 {
		return c.ReserveMemory(len(c.bodyBuffer))
	}
	return nil
}

func (c *Call) newBodySizeError() error {
	if c.Route.MaxBodySize == 0 {
		return NewArgumentError("[%s] takes no request body", c.Route.Name)
	}
	return newTooLargeError("request body of [%s] exceeds the limit of %d bytes after decompression", c.Route.Name, c.Route.MaxBodySize)
}

func newBodyReadError(err error) *Error {
	if os.IsTimeout(err) || errors.Is(err, os.ErrDeadlineExceeded) {
		return NewError(http.StatusRequestTimeout, "request_timeout_exception", "request did not arrive within the read timeout")
	}
	return NewError(http.StatusBadRequest, "parse_exception", "cannot read the request: %v", err)
}

// isJSONMediaType also accepts vendor types. It refuses the types that an HTML form can send.
func isJSONMediaType(contentType []byte) bool {
	if string(contentType) == "application/json" {
		return true
	}
	mediaType, _, _ := bytes.Cut(contentType, []byte{';'})
	subtype, isApplication := bytes.CutPrefix(bytes.ToLower(bytes.TrimSpace(mediaType)), []byte("application/"))
	syntax := string(subtype[bytes.LastIndexByte(subtype, '+')+1:])
	return isApplication && (syntax == "json" || syntax == "x-ndjson")
}
