package frontend

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"net"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/bcrypt"

	"syncset/internal/certificates"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/rest"
	"syncset/internal/metrics"
	"syncset/internal/testutil"
	"syncset/internal/tools/client"
)

const testPassword = "correct-password"

var requireNoError = testutil.RequireNoError

// fixture is a secure frontend without its TLS listener. It has the indices "private" and "public",
// each with the document "1", and the user "admin".
type fixture struct {
	*apitest.Client
	t            *testing.T
	backend      *apitest.Backend
	options      Options
	tlsDirectory string
}

func startFixture(t *testing.T) *fixture {
	return startFixtureWithBackend(t, apitest.NewBackend())
}

func startFixtureWithBackend(t *testing.T, backend *apitest.Backend) *fixture {
	f := &fixture{t: t, backend: backend, tlsDirectory: t.TempDir()}
	requireNoError(t, certificates.CreateMemberDirectory(t.TempDir(), f.tlsDirectory, []string{"127.0.0.1"}, time.Hour))
	tlsConfig, err := certificates.LoadMemberDirectory(f.tlsDirectory)
	requireNoError(t, err)
	f.options = Options{Backend: &laggingBackend{Backend: f.backend}, Recorder: metrics.NewRecorder(), TLS: tlsConfig}
	f.Client = apitest.StartServer(t, buildAPIOptions(f.options))
	f.putUser("admin", rest.RoleAdmin, "*")
	for _, index := range []string{"private", "public"} {
		f.requireAdminStatus(http.StatusCreated, "PUT /"+index+"/_doc/1", `{"content":"`+index+`-content"}`)
	}
	return f
}

func (f *fixture) putUser(name string, role rest.Role, pattern string) {
	hash, err := bcrypt.GenerateFromPassword([]byte(testPassword), bcrypt.MinCost)
	requireNoError(f.t, err)
	user := &protocol.User{Name: name, PasswordHash: hash, Grants: []*protocol.Grant{{Role: string(role), IndexPattern: pattern}}}
	_, err = f.backend.ExecuteAdmin(f.t.Context(), &protocol.AdminRequest{Operation: &protocol.AdminRequest_PutUser{PutUser: user}})
	requireNoError(f.t, err)
}

func (f *fixture) requireAdminStatus(status int, requestLine, body string) apitest.Response {
	f.t.Helper()
	return f.RequireStatus(status, requestLine, body, buildAuthorization("admin", testPassword)...)
}

func buildAuthorization(name, password string) []string {
	return []string{"Authorization", "Basic " + base64.StdEncoding.EncodeToString([]byte(name+":"+password))}
}

var variablePattern = regexp.MustCompile(`\{\w+\}`)

// forEachRequest visits every method and path of every route, with a request for the index "private".
func forEachRequest(options Options, visit func(route rest.Route, requestLine, body string)) {
	bodies := map[string]string{
		"index": "{}", "create": "{}", "update": `{"doc":{"a":1}}`, "indices.put_settings": `{"number_of_replicas":1}`,
		"bulk": `{"delete":{"_index":"private","_id":"1"}}` + "\n", "mget": `{"docs":[{"_index":"private","_id":"1"}]}`,
		"indices.update_aliases": `{"actions":[{"add":{"index":"private","alias":"public-alias"}}]}`,
	}
	for _, route := range httpapi.NewRoutes(buildAPIOptions(options)) {
		for _, path := range route.Paths {
			path = variablePattern.ReplaceAllString(strings.ReplaceAll(path, "{index}", "private"), "1")
			for _, method := range route.Methods {
				visit(route, method+" "+path, bodies[route.Name])
			}
		}
	}
}

func TestEveryRouteRefusesInvalidCredentials(t *testing.T) {
	f := startFixture(t)
	for _, name := range []string{"deleted", "changed"} {
		f.putUser(name, rest.RoleAdmin, "*")
		f.RequireStatus(http.StatusOK, "GET /", "", buildAuthorization(name, testPassword)...)
	}
	f.requireAdminStatus(http.StatusOK, "DELETE /_syncset/users/deleted", "")
	f.requireAdminStatus(http.StatusOK, "PUT /_syncset/users/changed", `{"password":"another-password"}`)

	var openRoutes []string
	forEachRequest(f.options, func(route rest.Route, requestLine, body string) {
		if route.Role == rest.RoleNone {
			openRoutes = append(openRoutes, route.Name)
			f.RequireStatus(http.StatusOK, requestLine, body)
			return
		}
		for _, headers := range [][]string{
			nil, {"Authorization", "Bearer " + testPassword}, buildAuthorization("admin", "wrong-password"),
			buildAuthorization("deleted", testPassword), buildAuthorization("changed", testPassword),
		} {
			response := f.RequireStatus(http.StatusUnauthorized, requestLine, body, headers...)
			if !strings.HasPrefix(response.Header.Get("WWW-Authenticate"), "Basic") {
				t.Errorf("%s: no Basic challenge", requestLine)
			}
		}
	})
	if openRoutes = slices.Compact(openRoutes); !slices.Equal(openRoutes, []string{"options", "liveness", "readiness", "in_sync"}) {
		t.Errorf("routes without authentication=%v, expected only the probes", openRoutes)
	}
	f.RequireStatus(http.StatusUnauthorized, "GET /_unknown", "")
}

func TestEveryRouteRefusesInsufficientGrants(t *testing.T) {
	f := startFixture(t)
	f.putUser("public-admin", rest.RoleAdmin, "pub*")
	f.putUser("reader", rest.RoleRead, "*")
	f.putUser("writer", rest.RoleWrite, "*")
	insufficientUsers := map[rest.Role][]string{
		rest.RoleRead:  {"public-admin"},
		rest.RoleWrite: {"public-admin", "reader"},
		rest.RoleAdmin: {"public-admin", "reader", "writer"},
	}
	forEachRequest(f.options, func(route rest.Route, requestLine, body string) {
		if strings.HasPrefix(requestLine, "PUT") || strings.HasPrefix(requestLine, "DELETE") {
			if route.Role != rest.RoleWrite && route.Role != rest.RoleAdmin && route.Name != "clear_scroll" { // That changes nothing.
				t.Errorf("%s requires only role %s", requestLine, route.Role)
			}
		}
		for _, name := range insufficientUsers[route.Role] {
			response := f.Send(requestLine, body, buildAuthorization(name, testPassword)...)
			isRefused := response.Status == http.StatusForbidden || response.GetField("items.0.delete.status").Int() == http.StatusForbidden ||
				response.GetField("docs.0.error.type").Str == "security_exception"
			// A read that names no index may instead be limited to the user's own indices.
			mayBeFiltered := !strings.Contains(requestLine+body, "private") && route.Role == rest.RoleRead
			if !isRefused && (!mayBeFiltered || strings.Contains(response.Body, "private")) {
				t.Errorf("%s as %s: status %d: %.300s", requestLine, name, response.Status, response.Body)
			}
		}
	})
	if response := f.requireAdminStatus(http.StatusOK, "GET /private/_doc/1", ""); response.GetField("_version").Int() != 1 {
		t.Errorf("a refused request changed the document: %s", response.Body)
	}
	if replicaCount := f.backend.GetState().Indices["private"].Settings.ReplicaCount; replicaCount != 2 {
		t.Errorf("a refused request changed the replica count to %d", replicaCount)
	}
}

func TestItemsAreAuthorizedIndividually(t *testing.T) {
	f := startFixture(t)
	f.putUser("scanner", rest.RoleWrite, "public")
	headers := buildAuthorization("scanner", testPassword)
	bulk := f.RequireStatus(http.StatusOK, "POST /public/_bulk",
		`{"index":{"_id":"2"}}`+"\n{}\n"+`{"index":{"_index":"private","_id":"2"}}`+"\n{}\n"+`{"index":{"_index":"absent"}}`+"\n{}\n", headers...)
	if statuses := bulk.GetField("items.#.index.status").Raw; statuses != "[201,403,403]" || f.backend.GetState().Indices["absent"] != nil {
		t.Errorf("bulk response: %s", bulk.Body)
	}
	f.requireAdminStatus(http.StatusNotFound, "GET /private/_doc/2", "")
	multiGet := f.RequireStatus(http.StatusOK, "POST /public/_mget", `{"docs":[{"_id":"1"},{"_index":"private","_id":"1"}]}`, headers...)
	if !strings.Contains(multiGet.Body, "public-content") || strings.Contains(multiGet.Body, "private-content") {
		t.Errorf("mget response: %s", multiGet.Body)
	}
	f.RequireStatus(http.StatusForbidden, "GET /p*/_search", "", headers...)
}

func TestEveryRouteRefusesOtherOrigins(t *testing.T) {
	f := startFixture(t)
	openClient := apitest.StartServer(t, buildAPIOptions(Options{Backend: f.backend, Recorder: f.options.Recorder}))
	headers := append(buildAuthorization("admin", testPassword), "Origin", "https://other.example")
	forEachRequest(f.options, func(_ rest.Route, requestLine, body string) {
		f.RequireStatus(http.StatusForbidden, requestLine, body, headers...)
		openClient.RequireStatus(http.StatusForbidden, requestLine, body, headers...)
	})
	openClient.RequireStatus(http.StatusOK, "GET /private/_doc/1", "")
	openClient.RequireStatus(http.StatusBadRequest, "PUT /_syncset/users/a", `{"password":"long-enough","grants":["read:*"]}`)
}

func TestUserManagement(t *testing.T) {
	f := startFixture(t)
	for _, body := range []string{
		`{}`, `{"grants":["read:*"]}`, `{"password":"long-enough"}`, `{"password":"short","grants":["read:*"]}`,
		`{"password":"long-enough","grants":["root:*"]}`, `{"password":"long-enough","grants":["read:*"],"role":1}`,
	} {
		if response := f.requireAdminStatus(http.StatusBadRequest, "PUT /_syncset/users/app", body); strings.Contains(response.Body, "long-enough") {
			t.Errorf("the error repeats the password: %s", response.Body)
		}
	}
	f.requireAdminStatus(http.StatusBadRequest, "PUT /_syncset/users/a:b", `{"password":"long-enough","grants":["read:*"]}`)
	f.requireAdminStatus(http.StatusOK, "PUT /_syncset/users/app", `{"password":"long-enough","grants":["read:private"]}`)
	f.RequireStatus(http.StatusOK, "GET /private/_doc/1", "", buildAuthorization("app", "long-enough")...)
	f.requireAdminStatus(http.StatusOK, "PUT /_syncset/users/app", `{"grants":["write:public"]}`)
	f.RequireStatus(http.StatusForbidden, "GET /private/_doc/1", "", buildAuthorization("app", "long-enough")...)

	f.requireAdminStatus(http.StatusBadRequest, "DELETE /_syncset/users/admin", "")
	f.requireAdminStatus(http.StatusBadRequest, "PUT /_syncset/users/admin", `{"grants":["write:*"]}`)
	f.requireAdminStatus(http.StatusNotFound, "DELETE /_syncset/users/absent", "")
	const expected = `[{"name":"admin","grants":["admin:*"]},{"name":"app","grants":["write:public"]}]`
	if list := f.requireAdminStatus(http.StatusOK, "GET /_syncset/users", ""); list.Body != expected {
		t.Errorf("users=%s, expected %s", list.Body, expected)
	}
}

func TestServerUsesHTTPS(t *testing.T) {
	f := startFixture(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	server := NewServer(f.options)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { requireNoError(t, server.Shutdown(context.Background())) })
	for scheme, expectsSuccess := range map[string]bool{"https://": true, "http://": false} {
		clusterClient, err := client.New(client.Options{
			URLs: []string{scheme + listener.Addr().String()}, Username: "admin", Password: testPassword,
			CAFile: filepath.Join(f.tlsDirectory, certificates.AuthorityCertificateFile),
		})
		requireNoError(t, err)
		if err := clusterClient.SendJSON(t.Context(), http.MethodGet, "/private/_doc/1", nil, nil); (err == nil) != expectsSuccess {
			t.Errorf("scheme=%s: error=%v", scheme, err)
		}
		clusterClient.Close()
	}
	if _, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{RootCAs: f.options.TLS.RootCAs, MinVersion: tls.VersionTLS10, MaxVersion: tls.VersionTLS11}); err == nil {
		t.Error("TLS 1.1 was accepted")
	}
}
