package frontend

import (
	"net/http"
	"testing"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/rest"
)

// changeRequests has one request for each handler that changes the cluster state. Snapshots need a repository, and use the same functions.
var changeRequests = map[string]string{
	"PUT /new":                                     "",
	"DELETE /private":                              "",
	"PUT /private/_settings":                       `{"number_of_replicas":1}`,
	"PUT /private/_mapping":                        `{"properties":{"depot":{"type":"keyword"}}}`,
	"PUT /private/_block/write":                    "",
	"PUT /private/_alias/other":                    "",
	"POST /_aliases":                               `{"actions":[{"remove_index":{"index":"private"}}]}`,
	"PUT /_index_template/new":                     `{"index_patterns":["new-*"]}`,
	"DELETE /_index_template/old":                  "",
	"PUT /_cluster/settings":                       `{"persistent":{"action.auto_create_index":"false"}}`,
	"PUT /_syncset/users/operator":                 `{"password":"another-password","grants":["admin:*"]}`,
	"DELETE /_syncset/users/scanner":               "",
	"PUT /_syncset/nodes/node2/drain":              "",
	"DELETE /_syncset/shards/public/0/kept_copies": "",
}

// sendBesideUserChange sends a request of the user "operator", whom change edits before that request commits.
func sendBesideUserChange(t *testing.T, requestLine, body string, change func(*fixture)) (response apitest.Response, isApplied bool) {
	f := startFixture(t)
	f.putUser("operator", rest.RoleAdmin, "*")
	f.putUser("scanner", rest.RoleRead, "*")
	f.requireAdminStatus(http.StatusOK, "PUT /_index_template/old", `{"index_patterns":["old-*"]}`)
	buildSnapshot := func() *protocol.StateDelta {
		snapshot := f.backend.GetState().BuildSnapshot()
		snapshot.Version, snapshot.AdminOutcomes = 0, nil
		return snapshot
	}
	var expected *protocol.StateDelta
	options := f.options
	options.Backend = &apitest.RacingBackend{Backend: f.backend, ApplyConcurrentChange: func() {
		change(f)
		expected = buildSnapshot()
	}}
	response = apitest.StartServer(t, buildAPIOptions(options)).Send(requestLine, body, buildAuthorization("operator", testPassword)...)
	return response, !proto.Equal(buildSnapshot(), expected)
}

func TestChangeIsAuthorizedInTheStateInWhichItCommits(t *testing.T) {
	for name, test := range map[string]struct {
		method, body   string
		expectedStatus int
	}{
		"deleted user":      {"DELETE", "", http.StatusUnauthorized},
		"revoked grant":     {"PUT", `{"grants":["read:*"]}`, http.StatusServiceUnavailable},
		"replaced password": {"PUT", `{"password":"another-password"}`, http.StatusServiceUnavailable},
		"added grant":       {"PUT", `{"grants":["admin:*","read:other"]}`, http.StatusOK},
	} {
		for requestLine, body := range changeRequests {
			t.Run(name+"/"+requestLine, func(t *testing.T) {
				t.Parallel()
				response, isApplied := sendBesideUserChange(t, requestLine, body, func(f *fixture) {
					f.requireAdminStatus(http.StatusOK, test.method+" /_syncset/users/operator", test.body)
				})
				if response.Status != test.expectedStatus || isApplied != (test.expectedStatus == http.StatusOK) {
					t.Errorf("status=%d and isApplied=%t, expected status %d: %s", response.Status, isApplied, test.expectedStatus, response.Body)
				}
			})
		}
	}
}

func TestWriteOfADeletedUserCreatesNoIndex(t *testing.T) {
	response, isApplied := sendBesideUserChange(t, "PUT /new/_doc/1", "{}", func(f *fixture) {
		f.requireAdminStatus(http.StatusOK, "DELETE /_syncset/users/operator", "")
	})
	if response.Status != http.StatusServiceUnavailable || isApplied {
		t.Errorf("status=%d and isApplied=%t, expected a 503 without a new index", response.Status, isApplied)
	}
}

// The node authenticates with a state from before the deletion, and receives the deletion with its refresh.
func TestDeletedUserIsRefusedBeforeTheUpgradeIsFinalized(t *testing.T) {
	f := startFixtureWithBackend(t, apitest.NewUnfinalizedBackend())
	f.putUser("operator", rest.RoleAdmin, "*")
	credentials := buildAuthorization("operator", testPassword)
	f.RequireStatus(http.StatusOK, "GET /_syncset/users", "", credentials...)
	earlier := f.backend.GetState()
	f.requireAdminStatus(http.StatusOK, "DELETE /_syncset/users/operator", "")
	f.backend.SetKnownState(earlier)
	f.RequireStatus(http.StatusUnauthorized, "DELETE /private", "", credentials...)
}
