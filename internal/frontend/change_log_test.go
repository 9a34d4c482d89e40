package frontend

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/certificates"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/rest"
)

// captureLog restarts the fixture's server with a JSON log, and returns a function that returns the lines since its last call.
func (f *fixture) captureLog() (readNewLines func() []string) {
	file, err := os.Create(filepath.Join(f.t.TempDir(), "log"))
	requireNoError(f.t, err)
	f.t.Cleanup(func() { file.Close() })
	options := buildAPIOptions(f.options)
	options.Logger = slog.New(slog.NewJSONHandler(file, nil))
	f.Client = apitest.StartServer(f.t, options)
	offset := 0
	return func() (lines []string) {
		content, err := os.ReadFile(file.Name())
		requireNoError(f.t, err)
		for line := range strings.Lines(string(content[offset:])) {
			lines = append(lines, line)
		}
		offset = len(content)
		return lines
	}
}

func TestEveryAdministrativeChangeIsLoggedOnceWithItsUser(t *testing.T) {
	f := startFixture(t)
	readNewLines := f.captureLog()
	forEachRequest(f.options, func(route rest.Route, requestLine, body string) {
		method, path, _ := strings.Cut(requestLine, " ")
		if route.Role != rest.RoleAdmin || method == http.MethodGet || method == http.MethodHead {
			return
		}
		response, lines := f.Send(requestLine, body, buildAuthorization("admin", testPassword)...), readNewLines()
		if len(lines) != 1 {
			t.Errorf("%s logged %q, expected one line", requestLine, lines)
		} else if line := gjson.Parse(lines[0]); line.Get("user").Str != "admin" || line.Get("method").Str != method ||
			line.Get("path").Str != path || line.Get("status").Int() != int64(response.Status) {
			t.Errorf("%s with status %d logged %s", requestLine, response.Status, lines[0])
		}
	})
	f.requireAdminStatus(http.StatusOK, "GET /_syncset/users", "")
	f.requireAdminStatus(http.StatusOK, "PUT /public/_doc/1", "{}")
	f.RequireStatus(http.StatusUnauthorized, "DELETE /public", "", buildAuthorization("admin", "wrong-password")...)
	if lines := readNewLines(); len(lines) > 0 {
		t.Errorf("a read, a write and a failed login logged %q, expected nothing", lines)
	}
}

func TestChangeLogHasDetailsAndNoSecrets(t *testing.T) {
	const secret = "never-logged"
	f := startFixture(t)
	f.putUser("reader", rest.RoleRead, "*")
	readNewLines := f.captureLog()
	for _, test := range []struct{ user, requestLine, body, expected string }{
		{"admin", "PUT /public/_settings?timeout=9s", `{"index.retention":"1d"}`, `"path":"/public/_settings?timeout=9s","status":200,"settings":{"index.retention":"1d"}`},
		{"admin", "PUT /_syncset/users", `{"app":{"password":"` + secret + `","grants":["read:*"]}}`, `"users":{"app":["read:*","password"]}`},
		{"admin", "PUT /_syncset/users/app", `{"grants":["` + secret + `"]}`, `"status":400`},
		{"admin", "PUT /_syncset/users/app?password=" + secret, "", `"status":400`},
		{"admin", "PUT /_snapshot/backups", `{"type":"s3","settings":{"secret_key":"` + secret + `"}}`, `"status":400`},
		{"admin", "POST /public/_bulk", strings.Repeat(`{"index":{"_id":"1","version":7,"version_type":"force"}}`+"\n{}\n", 2), `"status":200,"first_forced_document":"public/1"}`},
		{"reader", "DELETE /public", "", `"status":403`},
		{"reader", "PUT /public/_doc/1?version=7&version_type=force", "{}", `"status":403,"first_forced_document":"public/1"}`},
		{"reader", "POST /public/_bulk", "{}", `"status":403,"is_body_read":false}`},
	} {
		headers := buildAuthorization(test.user, testPassword)
		headers[1] = strings.Replace(headers[1], " ", "  ", 1)
		f.Send(test.requestLine, test.body, headers...)
		text := strings.Join(readNewLines(), "")
		if !strings.Contains(text, test.expected) || gjson.Get(text, "user").Str != test.user || strings.Contains(text, secret) {
			t.Errorf("%s logged %q, expected user %s, %s and no secret", test.requestLine, text, test.user, test.expected)
		}
	}
}

func TestGatewayLogsItsRefusalOfAnAdministrator(t *testing.T) {
	f, directory := startFixture(t), t.TempDir()
	requireNoError(t, certificates.CreateGatewayDirectory(t.TempDir(), directory, []string{"127.0.0.1"}, time.Hour))
	tlsConfig, err := certificates.LoadMemberDirectory(directory)
	requireNoError(t, err)
	f.options.TLS = tlsConfig
	readNewLines := f.captureLog()
	f.requireAdminStatus(http.StatusForbidden, "GET /public/_doc/1", "")
	f.requireAdminStatus(http.StatusForbidden, "PUT /_unknown/route/1/2", "")
	for _, requestLine := range []string{"DELETE /public", "POST /public/_bulk", "DELETE /public/_doc/1?version=7&version_type=force"} {
		f.requireAdminStatus(http.StatusForbidden, requestLine, "")
		lines := readNewLines()
		if len(lines) != 1 || gjson.Get(lines[0], "[user,status,is_password_verified]").Raw != `["admin",403,false]` {
			t.Errorf("%s logged %q, expected one line with user=admin, status=403 and is_password_verified=false", requestLine, lines)
		}
	}
}
