package rest

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/valyala/fasthttp"
)

func TestCallInheritsNoLargeBuffer(t *testing.T) {
	echoBody := func(call *Call) error {
		if cap(call.Output) >= minSharedBufferSize || cap(call.bodyBuffer) >= max(minSharedBufferSize, 4*len(call.Body)) {
			t.Errorf("a body of %d bytes has capacities of %d and %d for the output and the body", len(call.Body), cap(call.Output), cap(call.bodyBuffer))
		}
		call.GrowOutput(len(call.Body))
		call.Output = append(call.Output, call.Body...)
		return nil
	}
	server := NewServer(Options{Routes: []Route{{Methods: []string{http.MethodPost}, Paths: []string{"/"}, Role: RoleNone, MaxBodySize: MaxBulkBodySize, Handle: echoBody}}})
	for i := range 100 {
		body := bytes.Repeat([]byte{byte(i)}, []int{400 << 10, 10, minSharedBufferSize, 10, maxSharedBufferSize, 10, maxSharedBufferSize + 1}[i%7])
		var request fasthttp.RequestCtx
		request.Request.Header.SetMethod(http.MethodPost)
		request.Request.Header.SetContentType("application/json")
		request.Request.SetBodyStream(bytes.NewReader(body), len(body))
		server.HandleRequest(&request)
		if !bytes.Equal(request.Response.Body(), body) {
			t.Fatalf("request %d: the response %.100q differs from the body", i, request.Response.Body())
		}
		request.ResetUserValues()
	}
}
