package frontend

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"syncset/internal/auth"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// setGeneratedPassword returns the new credentials. otherMembers continues the request's JSON object.
func (f *fixture) setGeneratedPassword(name, otherMembers string) []string {
	f.t.Helper()
	password := auth.GeneratePassword()
	f.requireAdminStatus(http.StatusOK, "PUT /_syncset/users/"+name, fmt.Sprintf(`{"password":%q%s}`, password, otherMembers))
	return buildAuthorization(name, password)
}

func TestCreateRoleAuthorizesEachWrite(t *testing.T) {
	f := startFixture(t)
	scanner := f.setGeneratedPassword("scanner", `,"grants":["create:private:state-","create:public","create:absent"]`)
	const external = `"version":5,"version_type":"external"`
	f.requireAdminStatus(http.StatusCreated, "PUT /private/_doc/state-1", `{"content":"private-content"}`)
	var body, expectedStatuses []string
	for _, item := range []struct{ action, document, expectedStatus string }{
		{`"create":{"_id":"2"}`, "{}", "201"},
		{`"index":{"_id":"1"}`, "{}", "403"},
		{`"index":{}`, "{}", "201"},
		{`"index":{"_id":"1",` + external + `}`, "{}", "403"},
		{`"create":{"_id":"1"}`, "{}", "409"},
		{`"index":{"_id":"1","op_type":"create"}`, "{}", "409"},
		{`"update":{"_id":"state-1","_source":true}`, `{"doc":{}}`, "403"},
		{`"update":{"_id":"3"}`, `{"doc":{},"doc_as_upsert":true}`, "403"},
		{`"delete":{"_id":"1"}`, "", "403"},
		{`"delete":{"_id":"state-1",` + external + `}`, "", "403"},
		{`"index":{"_id":"state-1"}`, "{}", "403"},
		{`"index":{"_id":"state-1","if_seq_no":0,"if_primary_term":1}`, "{}", "403"},
		{`"index":{"_id":"state-1","_source":true,"version":1,"version_type":"external"}`, "{}", "409"},
		{`"index":{"_id":"state-1","_source":true,` + external + `}`, "{}", "200"},
		{`"index":{"_id":"1","routing":"state-",` + external + `}`, "{}", "403"},
		{`"index":{"_index":"public","_id":"state-1",` + external + `}`, "{}", "403"},
		{`"index":{"_id":"1","version":1,"version_type":"merge"}`, "{}", "409"},
		{`"index":{"_id":"4","version":2,"version_type":"merge"}`, "{}", "403"},
		{`"index":{"_id":"state-1","version":1,"version_type":"merge","origin":"AgAAAAAA"}`, "{}", "403"},
		{`"create":{"_index":"public","_id":"2"}`, "{}", "201"},
		{`"create":{"_index":"other","_id":"2"}`, "{}", "403"},
		{`"create":{"_index":"absent","_id":"2"}`, "{}", "404"},
	} {
		body, expectedStatuses = append(body, strings.TrimSpace("{"+item.action+"}\n"+item.document)+"\n"), append(expectedStatuses, item.expectedStatus)
	}
	bulk := f.RequireStatus(http.StatusOK, "POST /private/_bulk?_source=true", strings.Join(body, ""), scanner...)
	if statuses := bulk.GetField("items.#.*.status").Raw; statuses != "["+strings.Join(expectedStatuses, ",")+"]" || strings.Contains(bulk.Body, "-content") {
		t.Errorf("statuses are %s, expected %s and no stored content: %s", statuses, expectedStatuses, bulk.Body)
	}
	f.RequireStatus(http.StatusOK, "PUT /private/_doc/state-1?version=6&version_type=external", "{}", scanner...)
	f.RequireStatus(http.StatusOK, "GET /", "", scanner...)

	forEachRequest(f.options, func(route rest.Route, requestLine, body string) {
		response := f.Send(requestLine, body, scanner...)
		isCreation := route.Name == "create" || requestLine == "POST /private/_doc"
		isRefused := response.Status == http.StatusForbidden || strings.Contains(response.Body, "security_exception")
		if strings.Contains(response.Body, "-content") || !isRefused && !isCreation && (route.Role == rest.RoleAdmin || strings.Contains(requestLine+body, "private")) {
			t.Errorf("%s: status %d: %.300s", requestLine, response.Status, response.Body)
		}
	})
	if response := f.requireAdminStatus(http.StatusOK, "GET /private/_doc/1", ""); response.GetField("_version").Int() != 1 {
		t.Errorf("the scanner changed the document: %s", response.Body)
	}
}

func TestPasswordRotationRefusesNoRequest(t *testing.T) {
	f := startFixture(t)
	f.putUser("scanner", rest.RoleRead, "*")
	credentials := [][]string{buildAuthorization("scanner", testPassword)}
	for range 3 {
		previousState := f.backend.GetState()
		credentials = append(credentials, f.setGeneratedPassword("scanner", `,"keep_old_password":true`))
		f.backend.SetKnownState(previousState) // This node has not received the change yet.
		for _, headers := range credentials {
			f.RequireStatus(http.StatusOK, "GET /public/_doc/1", "", headers...)
		}
	}
	f.requireAdminStatus(http.StatusBadRequest, "PUT /_syncset/users/scanner", `{"password":"fifth-password","keep_old_password":true}`)
	f.requireAdminStatus(http.StatusOK, "PUT /_syncset/users/scanner", `{"grants":["read:public"]}`)
	if users := f.requireAdminStatus(http.StatusOK, "GET /_syncset/users", ""); users.GetField("1.old_password_count").Int() != 3 {
		t.Errorf("users are %s, expected 3 old passwords", users.Body)
	}
	f.requireAdminStatus(http.StatusOK, "PUT /_syncset/users/scanner", `{"keep_old_password":false}`)
	f.RequireStatus(http.StatusOK, "GET /", "", credentials[3]...)
	for _, headers := range credentials[:3] {
		f.RequireStatus(http.StatusUnauthorized, "GET /", "", headers...)
	}

	f.setGeneratedPassword("scanner", `,"keep_old_password":true`)
	f.setGeneratedPassword("scanner", "")
	f.RequireStatus(http.StatusUnauthorized, "GET /", "", credentials[3]...)
}

func TestFleetOf20000ScannersNeedsNoSlowHash(t *testing.T) {
	f := startFixture(t)
	const scannerCount = 20_000
	passwords, updates := map[string]string{}, map[string]auth.UserUpdate{}
	for number := range scannerCount {
		name := fmt.Sprint("scanner", number)
		passwords[name] = auth.GeneratePassword()
		if updates[name] = (auth.UserUpdate{Password: new(passwords[name]), Grants: []string{"create:public:state-"}}); len(updates) == auth.MaxBatchSize {
			body, err := json.Marshal(updates)
			requireNoError(t, err)
			f.requireAdminStatus(http.StatusOK, "PUT /_syncset/users", string(body))
			clear(updates)
		}
	}
	// With bcrypt, these logins would exceed the test's timeout.
	for name, password := range passwords {
		f.RequireStatus(http.StatusOK, "HEAD /", "", buildAuthorization(name, password)...)
	}
	f.RequireStatus(http.StatusUnauthorized, "GET /", "", buildAuthorization("scanner1", passwords["scanner2"])...)

	state := f.backend.GetState()
	changes := &protocol.UserChanges{Users: []*protocol.User{state.Users["scanner1"]}}
	request := &protocol.AdminRequest{Operation: &protocol.AdminRequest_ChangeUsers{ChangeUsers: changes}}
	_, delta, _ := cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{{Operation: &protocol.Change_Admin{Admin: request}}}})
	if deltaSize, snapshotSize := proto.Size(delta), proto.Size(state.BuildSnapshot()); deltaSize > 200 || snapshotSize > 100*scannerCount {
		t.Errorf("one user's delta has %d bytes and the snapshot %d, expected at most 200, and 100 per user", deltaSize, snapshotSize)
	}
	f.requireAdminStatus(http.StatusBadRequest, "PUT /_syncset/users", `{"admin":{"grants":["read:*"]},"scanner1":{"grants":["read:*"]}}`)
	f.requireAdminStatus(http.StatusBadRequest, "PUT /_syncset/users", `{"scanner1":{"grants":["read:*"]},"new":{}}`)
	f.RequireStatus(http.StatusForbidden, "GET /public/_doc/1", "", buildAuthorization("scanner1", passwords["scanner1"])...)
}

func TestClusterHealthCoversIndicesThatTheUserCannotRead(t *testing.T) {
	f := startFixture(t)
	f.putUser("monitor", rest.RoleRead, "none")
	f.requireAdminStatus(http.StatusOK, "PUT /private/_settings", `{"number_of_replicas":5}`)
	if response := f.RequireStatus(http.StatusOK, "GET /_cluster/health", "", buildAuthorization("monitor", testPassword)...); response.GetField("status").Str != "yellow" {
		t.Errorf("health is %s, expected yellow", response.Body)
	}
}
