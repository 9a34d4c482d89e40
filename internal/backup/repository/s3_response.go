package repository

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"strings"
)

// responsePrefixSize is the number of bytes of a body that identify its format.
const responsePrefixSize = 1024

var errForeignResponse = errors.New("a response has the status 200, but is not from S3; check the proxies in front of --s3-endpoint")

// checkedTransport fails a request that a proxy has answered with status 200. The library would take the proxy's
// page for an empty listing, a stored object or an object's content.
type checkedTransport struct{ http.RoundTripper }

func (t checkedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	isListing := request.URL.Query().Has("list-type")
	if !isListing && !strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") {
		return response, nil
	}
	body := bufio.NewReaderSize(response.Body, responsePrefixSize)
	prefix, err := body.Peek(responsePrefixSize)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	// Some S3 servers label every response as text/html, so only the content proves a page.
	isPage := strings.HasPrefix(http.DetectContentType(prefix), "text/html")
	if err == nil && (isListing && !hasListingRoot(prefix) || !isListing && isPage) {
		err = errForeignResponse
	}
	if err != nil {
		response.Body.Close()
		return nil, err
	}
	response.Body = struct {
		io.Reader
		io.Closer
	}{body, response.Body}
	return response, nil
}

// hasListingRoot reports whether the first XML element of prefix is ListBucketResult, or a server's variant of that name.
func hasListingRoot(prefix []byte) bool {
	for decoder := xml.NewDecoder(bytes.NewReader(prefix)); ; {
		token, err := decoder.RawToken()
		if element, isElement := token.(xml.StartElement); isElement || err != nil {
			return strings.HasPrefix(element.Name.Local, "List")
		}
	}
}
