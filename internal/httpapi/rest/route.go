package rest

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

// Role is the privilege that a route requires.
type Role string

// RoleNone marks a route that needs no credentials, and that is served before the node is ready.
const (
	RoleNone  Role = "none"
	RoleRead  Role = "read"
	RoleWrite Role = "write"
	RoleAdmin Role = "admin"
)

// Route declares one endpoint.
type Route struct {
	// Name identifies the endpoint in logs and metrics.
	Name    string
	Methods []string
	// Paths have literal segments and {variable} segments. A first segment that is a variable
	// matches no name that starts with an underscore, except _all. A literal first segment without an
	// underscore must be the whole path: for other paths and methods it is an index name.
	Paths []string
	Role  Role
	// AuthorizesIndices is set if Handle calls Call.Authorize for every index that it uses.
	// Otherwise the server authorizes Role for the cluster before it calls Handle.
	AuthorizesIndices bool
	// AuthorizeURL, unless nil, runs before the body of an authenticated client is read. A route with AuthorizesIndices and
	// a body needs it.
	AuthorizeURL func(*Call) error
	// Parameters lists the accepted query parameters, besides commonParameters.
	Parameters []string
	// IgnoresQuery accepts any query string, as browsers and load balancers append to bypass caches.
	IgnoresQuery bool
	// ServesDocuments marks the reads and writes whose outcomes count for the cluster's health.
	ServesDocuments bool
	// MaxBodySize bounds the request body in bytes, after decompression. Zero refuses any body.
	MaxBodySize int
	// OverdraftSize is Call.AllowOverdraft for a body that the client cannot split.
	OverdraftSize int
	// DefaultTimeout, if not zero, replaces the constant of that name.
	DefaultTimeout time.Duration
	// Handle appends the response to Call.Output, or returns an error, preferably an *Error.
	Handle func(*Call) error
}

// commonParameters are accepted by every route.
var commonParameters = []string{"pretty", "filter_path", "human", "error_trace"}

// booleanParameters are validated for every route that accepts them, whether or not its handler reads them.
var booleanParameters = []string{
	"pretty", "human", "error_trace", "local", "flat_settings", "include_defaults", "typed_keys", "request_cache", "ignore_throttled",
	"allow_partial_search_results", "ccs_minimize_roundtrips", "doc_as_upsert",
}

// routeNode is a node of the trie of path segments.
type routeNode struct {
	literals  map[string]*routeNode
	variable  *routeNode
	endpoints []endpoint
}

type endpoint struct {
	route         *Route
	variableNames []string
}

func newRouteTrie(routes []Route) *routeNode {
	root := &routeNode{}
	for i := range routes {
		for _, path := range routes[i].Paths {
			node, added := root, endpoint{route: &routes[i]}
			for segment := range strings.FieldsFuncSeq(path, func(character rune) bool { return character == '/' }) {
				if segment[0] == '{' {
					added.variableNames = append(added.variableNames, strings.Trim(segment, "{}"))
				}
				node = node.ensureChild(segment)
			}
			node.endpoints = append(node.endpoints, added)
		}
	}
	return root
}

func (n *routeNode) ensureChild(segment string) *routeNode {
	if segment[0] == '{' {
		if n.variable == nil {
			n.variable = &routeNode{}
		}
		return n.variable
	}
	if n.literals == nil {
		n.literals = map[string]*routeNode{}
	}
	if n.literals[segment] == nil {
		n.literals[segment] = &routeNode{}
	}
	return n.literals[segment]
}

func (n *routeNode) findEndpoint(method string) *endpoint {
	for i := range n.endpoints {
		if slices.Contains(n.endpoints[i].route.Methods, method) {
			return &n.endpoints[i]
		}
	}
	return nil
}

// findRoute sets call.Route and the path variables. It splits path before it decodes the segments,
// and never normalizes it, so that an id may contain slashes and dots.
func (n *routeNode) findRoute(call *Call, method, path string) error {
	node := n
	for remainder := strings.TrimPrefix(path, "/"); remainder != ""; {
		var encoded string
		encoded, remainder, _ = strings.Cut(remainder, "/")
		isReserved := node == n && strings.HasPrefix(encoded, "_") && encoded != "_all"
		if child := node.literals[encoded]; child != nil && (node != n || isReserved || remainder == "" && child.findEndpoint(method) != nil) {
			node = child
			continue
		}
		if node.variable == nil || encoded == "" || isReserved {
			return NewUnsupportedError("endpoint [%s %s]", method, path)
		}
		segment, err := url.PathUnescape(encoded)
		if err != nil || !utf8.ValidString(segment) {
			return NewArgumentError("path segment [%s] is not percent-encoded UTF-8", encoded)
		}
		node, call.variableValues = node.variable, append(call.variableValues, segment)
	}
	if found := node.findEndpoint(method); found != nil {
		call.Route, call.variableNames = found.route, found.variableNames
		return nil
	}
	var allowedMethods []string
	for _, candidate := range node.endpoints {
		allowedMethods = append(allowedMethods, candidate.route.Methods...)
	}
	if allowedMethods == nil {
		return NewUnsupportedError("endpoint [%s %s]", method, path)
	}
	call.HTTP.Response.Header.Set("Allow", strings.Join(allowedMethods, ","))
	return NewError(http.StatusMethodNotAllowed, "method_not_allowed_exception",
		"method [%s] is not supported for [%s], expected one of %v", method, path, allowedMethods)
}
