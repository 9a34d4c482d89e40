// Package rest is the HTTP server under the API: routing, parameters, authorization hooks, request
// limits and OpenSearch's error format. It knows no endpoint.
package rest

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"syncset/internal/core/flowcontrol"
	"syncset/internal/httpapi/jsonvalue"
)

const (
	// ContentTypeJSON is the default of Call.ContentType.
	ContentTypeJSON = "application/json; charset=UTF-8"
	// MaxHeaderSize bounds the request line and the headers together.
	MaxHeaderSize = 16 << 10
	// writeBufferSize lets a history of about 40 documents take one system call.
	writeBufferSize        = 16 << 10
	defaultTransferTimeout = time.Minute
	defaultMemoryBudget    = 256 << 20
)

// Options configure a Server.
type Options struct {
	Routes []Route
	// MemoryBudget bounds the bytes of requests and responses in flight. The default is 256 MiB.
	MemoryBudget int64
	// TransferTimeout bounds the reading of one request, and the writing of one response. The
	// default is one minute.
	TransferTimeout time.Duration
	// LongTargetPath, if set, is a path at and below which a request target may exceed the limit of the headers.
	LongTargetPath string
	// IsReady reports whether routes other than those of RoleNone can be served.
	IsReady func() bool
	// AcquirePermit is called when a request's first bytes have arrived, or under overload before they are
	// read, and before a connection is closed.
	AcquirePermit func()
	// AcquireConnectionPermit replaces it for a connection's admission, TLS handshake and first request. That may be a health check, and a
	// load balancer would move all clients to other nodes if it waited behind the requests of open connections.
	AcquireConnectionPermit func()
	// IsOverloaded, if set, reports whether requests wait for each other. Only then can new connections be paced.
	IsOverloaded func() bool
	// Authenticate, if set, sees every request before its body is read. role is the route's, or
	// RoleRead if no route matches. An error becomes the response. A nil Principal allows everything.
	Authenticate func(request *fasthttp.RequestCtx, role Role) (Principal, error)
	// ObserveCall, if set, is called with each response to a matched route.
	ObserveCall func(*Call)
	Logger      *slog.Logger
}

// Server serves a table of routes.
type Server struct {
	options     Options
	routes      *routeNode
	budget      flowcontrol.Budget
	memoryQueue memoryQueue
	http        *fasthttp.Server
	// pooledBudget bounds the capacity of reused buffers that requests in flight hold.
	pooledBudget flowcontrol.Budget
	// stopping ends when Shutdown begins.
	stopping      context.Context
	beginStopping context.CancelFunc
}

// NewServer returns a server that is not listening yet.
func NewServer(options Options) *Server {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	server := &Server{options: options, routes: newRouteTrie(options.Routes)}
	server.stopping, server.beginStopping = context.WithCancel(context.Background())
	server.budget.TotalSize = cmp.Or(options.MemoryBudget, defaultMemoryBudget)
	server.pooledBudget.TotalSize = server.budget.TotalSize / 4
	server.memoryQueue.head = semaphore.NewWeighted(1)
	transferTimeout := cmp.Or(options.TransferTimeout, defaultTransferTimeout)
	server.http = &fasthttp.Server{
		Handler:                      server.HandleRequest,
		ErrorHandler:                 handleProtocolError,
		ConnState:                    handleConnectionState,
		Logger:                       slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
		ReadBufferSize:               MaxHeaderSize,
		WriteBufferSize:              writeBufferSize,
		ReadTimeout:                  transferTimeout,
		WriteTimeout:                 transferTimeout,
		IdleTimeout:                  suspendDelay,
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		SecureErrorLogMessage:        true,
		NoDefaultServerHeader:        true,
		NoDefaultDate:                true,
		CloseOnShutdown:              true,
	}
	return server
}

// Serve blocks until Shutdown or until listener is closed.
func (s *Server) Serve(listener net.Listener) error {
	return s.ServeLayers(listener, func(admitted net.Listener) net.Listener { return admitted }, nil)
}

// ServeLayers is like Serve. The connections that it admits pass through wrapListener, and then TLS unless config is nil.
func (s *Server) ServeLayers(listener net.Listener, wrapListener func(net.Listener) net.Listener, config *tls.Config) error {
	admissions := newAdmissionListener(listener, &s.options)
	if err := s.http.Serve(newSuspendingListener(wrapListener(admissions), admissions, config, &s.options)); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

// Shutdown stops listening, and waits for the requests in flight until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	s.beginStopping()
	return s.http.ShutdownWithContext(ctx)
}

type callKey struct{}

// HandleRequest serves one request whose body is a stream. The response is valid until the request
// is reset.
func (s *Server) HandleRequest(request *fasthttp.RequestCtx) {
	call := callPool.Get().(*Call)
	call.HTTP, call.budget, call.Status, call.ContentType = request, &s.budget, http.StatusOK, ContentTypeJSON
	call.Logger, call.serverStopping, call.memoryQueue = s.options.Logger, s.stopping.Done(), &s.memoryQueue
	request.SetUserValue(callKey{}, (*callReleaser)(call))
	call.chargePooledBuffers(&s.pooledBudget)

	if err := s.dispatchCall(call); err != nil {
		failure := ToError(err)
		call.Status, call.ContentType, call.Output = failure.Status, ContentTypeJSON, failure.appendResponse(call.Output[:0])
		call.appendPart = nil
	}
	if call.ContentType == ContentTypeJSON && len(call.Output) > 0 && call.GetBool("pretty", false) {
		call.indentOutput()
	}
	call.chargeResponse()
	if conn, isConnection := request.Conn().(*connection); isConnection {
		conn.observeResponse(call)
		conn.recordResponseTime() // The response may stay in the buffer while a pipelined request starts.
	}
	if call.Status == http.StatusTooManyRequests {
		request.Response.Header.Set("Retry-After", "1")
	}
	if call.ContentType != "" {
		request.SetStatusCode(call.Status)
		request.SetContentType(call.ContentType)
		request.Response.SetBodyRaw(call.Output)
	}
	if call.appendPart != nil {
		request.Response.SetBodyStream(&outputStream{server: s, call: call}, -1)
	}
	if call.Route == nil {
		return
	}
	call.logChange()
	if s.options.ObserveCall != nil {
		s.options.ObserveCall(call)
	}
}

// AdaptHandler returns a Route.Handle for a handler that writes the fasthttp response itself.
func AdaptHandler(handler fasthttp.RequestHandler) func(*Call) error {
	return func(call *Call) error {
		call.ContentType = ""
		handler(call.HTTP)
		return nil
	}
}

func (s *Server) dispatchCall(call *Call) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			s.options.Logger.Error("HTTP handler panicked", "panic", cause, "stack", string(debug.Stack()))
			err = NewUnknownOutcomeError("internal error; see the node's log")
		}
	}()
	path, query := splitRequestTarget(call.getTarget())
	if err := s.admitCall(call, s.routes.findRoute(call, getMethod(call.HTTP), path)); err != nil {
		return err
	}
	if call.Route.IgnoresQuery {
		query = ""
	}
	if err := call.parseQuery(query); err != nil {
		return err
	}
	if len(path)+len(query) > MaxHeaderSize {
		if err := call.checkListLengths(); err != nil {
			return err
		}
	}
	if err := call.authorizeBeforeBody(); err != nil {
		return err
	}
	var filter *jsonvalue.Filter
	if patterns := call.GetList("filter_path"); patterns != nil {
		if filter, err = jsonvalue.NewResponseFilter(patterns); err != nil {
			return NewArgumentError("parameter [filter_path]: %v", err)
		}
	}
	if err := call.readBodyUnlessAbandoned(); err != nil {
		return err
	}
	if err := call.reserveDecodedBody(); err != nil {
		return err
	}
	if err := call.Route.Handle(call); err != nil {
		return err
	}
	if err := call.filterResponse(filter); err != nil {
		return err
	}
	return call.reserveMetadataResponse()
}

// admitCall reports routingError only to an authenticated client.
func (s *Server) admitCall(call *Call, routingError error) (err error) {
	role := RoleRead
	if routingError == nil {
		role = call.Route.Role
	}
	if role != RoleNone && !s.options.IsReady() {
		return NewNoControlPlaneError("this node has not registered with the control plane yet")
	}
	if s.options.Authenticate != nil {
		if call.Principal, err = s.options.Authenticate(call.HTTP, role); err != nil {
			return err
		}
	}
	call.isAuthenticated = true
	if routingError != nil || role == RoleNone || call.Route.AuthorizesIndices {
		return routingError
	}
	return call.Authorize("")
}

// splitRequestTarget also accepts the absolute form, which clients send to a proxy.
func splitRequestTarget(target string) (path, query string) {
	path, query, _ = strings.Cut(target, "?")
	if !strings.HasPrefix(path, "/") {
		if _, afterScheme, isAbsolute := strings.Cut(path, "://"); isAbsolute {
			_, path, _ = strings.Cut(afterScheme, "/")
		}
	}
	return path, query
}

// getMethod allocates no string for the common methods.
func getMethod(request *fasthttp.RequestCtx) string {
	for _, method := range [...]string{http.MethodPut, http.MethodGet, http.MethodPost} {
		if string(request.Method()) == method {
			return method
		}
	}
	return string(request.Method())
}

func handleProtocolError(request *fasthttp.RequestCtx, err error) {
	failure := newBodyReadError(err)
	if _, isHeaderTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); isHeaderTooLarge {
		failure = NewError(http.StatusRequestHeaderFieldsTooLarge, "too_long_http_header_exception",
			"request line and headers exceed the limit of %d bytes", MaxHeaderSize)
		if conn, isConnection := request.Conn().(*connection); isConnection && conn.longTarget.isBudgetExhausted {
			failure = NewOverloadedError("other requests hold the memory for long URLs; retry, or send the scroll id in the body")
			request.Response.Header.Set("Retry-After", "1")
		}
	}
	request.SetStatusCode(failure.Status)
	request.SetContentType(ContentTypeJSON)
	request.SetBody(failure.appendResponse(nil))
}
