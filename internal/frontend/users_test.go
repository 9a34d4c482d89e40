package frontend

import (
	"net/http"
	"testing"

	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/rest"
)

// startRacingNode returns another node of the cluster. Between the read and the write of that node's
// first change, f completes the given request.
func (f *fixture) startRacingNode(requestLine, body string) *fixture {
	racing := *f
	racing.options.Backend = &apitest.RacingBackend{Backend: f.backend, ApplyConcurrentChange: func() {
		if response := f.Send(requestLine, body, buildAuthorization("admin", testPassword)...); response.Status != http.StatusOK {
			f.t.Errorf("%s: status %d, expected 200", requestLine, response.Status)
		}
	}}
	racing.Client = apitest.StartServer(f.t, buildAPIOptions(racing.options))
	return &racing
}

func TestGrantUpdateKeepsConcurrentlyChangedPassword(t *testing.T) {
	f := startFixture(t)
	f.putUser("scanner", rest.RoleRead, "public")
	f.startRacingNode("PUT /_syncset/users/scanner", `{"password":"new-password"}`).
		requireAdminStatus(http.StatusOK, "PUT /_syncset/users/scanner", `{"grants":["read:private"]}`)
	f.RequireStatus(http.StatusOK, "GET /private/_doc/1", "", buildAuthorization("scanner", "new-password")...)
	f.RequireStatus(http.StatusUnauthorized, "GET /private/_doc/1", "", buildAuthorization("scanner", testPassword)...)
}

func TestGrantUpdateDoesNotRestoreConcurrentlyDeletedUser(t *testing.T) {
	f := startFixture(t)
	f.putUser("scanner", rest.RoleRead, "public")
	f.startRacingNode("DELETE /_syncset/users/scanner", "").
		requireAdminStatus(http.StatusBadRequest, "PUT /_syncset/users/scanner", `{"grants":["read:private"]}`)
	f.RequireStatus(http.StatusUnauthorized, "GET /", "", buildAuthorization("scanner", testPassword)...)
}

func TestConcurrentChangesLeaveAnAdministrator(t *testing.T) {
	for method, body := range map[string]string{"DELETE": "", "PUT": `{"grants":["read:*"]}`} {
		t.Run(method, func(t *testing.T) {
			f := startFixture(t)
			f.putUser("operator", rest.RoleAdmin, "*")
			f.startRacingNode("DELETE /_syncset/users/operator", "").requireAdminStatus(http.StatusBadRequest, method+" /_syncset/users/admin", body)
			f.requireAdminStatus(http.StatusOK, "GET /_syncset/users", "")
		})
	}
}
