package httpapi_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/rest"
	"syncset/internal/testutil"
)

func TestStoredSourceMappingIsEnforcedOnReads(t *testing.T) {
	client, backend := startServer(t)
	// The first release accepted this mapping.
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_Admin{Admin: &protocol.AdminRequest{Operation: &protocol.AdminRequest_PutTemplate{
		PutTemplate: &protocol.Template{Name: "scans", IndexPatterns: []string{"scans"}, Body: []byte(
			`{"template":{"settings":{"number_of_shards":1},"mappings":{"_source":{"excludes":["secret"]}}}}`)},
	}}}})
	client.RequireStatus(201, "PUT /scans/_doc/1", `{"public":1,"secret":2}`)
	client.RequireStatus(200, "PUT /scans/_settings", `{"number_of_replicas":1}`)
	for requestLine, body := range map[string]string{
		"GET /scans/_doc/1": "", "GET /scans/_source/1?_source=public,secret": "", "GET /scans/_search": "", "GET /_syncset/export/scans": "",
		"POST /scans/_mget": `{"ids":["1"]}`, "POST /scans/_update/1?_source=true": `{"doc":{"public":3}}`,
	} {
		if response := client.RequireStatus(200, requestLine, body); strings.Contains(response.Body, "secret") || !strings.Contains(response.Body, "public") {
			t.Errorf("%s returned %s, expected only the field public", requestLine, response.Body)
		}
	}
	client.RequireStatus(200, "PUT /scans/_mapping", `{"_source":{"excludes":[]}}`)
	requireField(t, client.RequireStatus(200, "GET /scans/_source/1", ""), "secret", "2")
}

func TestPatternRevealsNoIndexName(t *testing.T) {
	backend := apitest.NewBackend()
	apitest.StartServer(t, httpapi.Options{Backend: backend}).RequireStatus(200, "PUT /payroll", "")
	client := apitest.StartServer(t, httpapi.Options{
		Backend: backend, Authenticate: func(*fasthttp.RequestCtx, rest.Role) (rest.Principal, error) { return scansWriter{}, nil },
	})
	for _, format := range []string{
		"GET /%s*/_count", "GET /%s*/_settings", "HEAD /%s*", "GET /_cat/indices/%s*", "GET /_cluster/health/%s*", "DELETE /%s*",
		"GET /*,-%sroll/_count", "GET /%s*,-payroll/_count?allow_no_indices=false",
	} {
		existing, missing := client.Send(fmt.Sprintf(format, "pay"), ""), client.Send(fmt.Sprintf(format, "pax"), "")
		if existing.Status != missing.Status || existing.Body != strings.ReplaceAll(missing.Body, "pax", "pay") {
			t.Errorf("%s: responses are %+v and %+v, expected no difference", format, existing, missing)
		}
	}
}

type administrator struct{}

func (administrator) IsAllowedOnAnyIndex(rest.Role) bool { return true }

func (administrator) IsCreationAllowed(string, string, bool) bool { return true }

func (administrator) IsAllowed(rest.Role, string) bool { return true }

func TestIndexDeletionIsLoggedWithTheUser(t *testing.T) {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	testutil.RequireNoError(t, err)
	defer logFile.Close()
	client := apitest.StartServer(t, httpapi.Options{
		Backend: apitest.NewBackend(), Logger: slog.New(slog.NewTextHandler(logFile, nil)),
		Authenticate: func(*fasthttp.RequestCtx, rest.Role) (rest.Principal, error) { return administrator{}, nil },
	})
	client.RequireStatus(200, "PUT /scans", "")
	client.RequireStatus(200, "DELETE /scans", "", "Authorization", "Basic b3BlcmF0b3I6cGFzc3dvcmQ=") // operator:password
	if text, _ := os.ReadFile(logFile.Name()); !strings.Contains(string(text), "index=scans") || !strings.Contains(string(text), "user=operator") {
		t.Errorf("log is %q, expected index=scans and user=operator", text)
	}
}

// timeoutBackend reports the timeout of each call of Execute.
type timeoutBackend struct {
	*apitest.Backend
	timeouts chan time.Duration
}

func (b timeoutBackend) Execute(requests []protocol.Request, timeout time.Duration) error {
	b.timeouts <- timeout
	return b.Backend.Execute(requests, timeout)
}

func TestDefaultTimeoutIsBelowThatOfStockClients(t *testing.T) {
	backend := timeoutBackend{apitest.NewBackend(), make(chan time.Duration, 1)}
	apitest.StartServer(t, httpapi.Options{Backend: backend}).RequireStatus(201, "POST /scans/_doc", "{}")
	if timeout := <-backend.timeouts; timeout > 8*time.Second {
		t.Errorf("timeout is %s, expected at most 8s", timeout)
	}
}

func TestMetadataSizeIsBounded(t *testing.T) {
	client, _ := startServer(t)
	body := `{"mappings":{"_meta":{"text":"` + strings.Repeat("x", 1_000_000) + `"}}}`
	for i := range 16 {
		client.RequireStatus(200, fmt.Sprint("PUT /large-", i), body)
	}
	client.RequireStatus(400, "PUT /large-16", body)
	client.RequireStatus(400, "PUT /_index_template/large", `{"index_patterns":["x"],"template":`+body+"}")
	client.RequireStatus(200, "PUT /large-0/_settings", `{"number_of_replicas":1}`)
	client.RequireStatus(200, "PUT /small", "")
}
