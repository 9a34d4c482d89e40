package httpapi_test

import (
	"testing"

	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
)

func TestDeletionProtection(t *testing.T) {
	client, _ := startServer(t)
	client.RequireStatus(200, "PUT /_cluster/settings", `{"persistent": {"action.destructive_requires_name": false}}`)
	client.RequireStatus(200, "PUT /_index_template/scans", `{"index_patterns": ["scans"], "template": {"settings": {"deletion_protection": true}}}`)
	client.RequireStatus(201, "PUT /scans/_doc/1", "{}")
	client.RequireStatus(200, "PUT /other", "")
	for _, expression := range []string{"scans", "other,scans", "*", "_all"} {
		client.RequireStatus(400, "DELETE /"+expression, "")
	}
	client.RequireStatus(400, "PUT /*/_settings", `{"retention": "90d"}`) // Any retention is shorter than none.
	requireField(t, client.RequireStatus(200, "GET /other/_settings", ""), "other.settings.index.retention", "")

	client.RequireStatus(400, "PUT /scans/_settings", `{"deletion_protection": "no"}`)
	client.RequireStatus(200, "PUT /scans/_settings", `{"deletion_protection": false}`)
	client.RequireStatus(200, "PUT /scans/_settings", `{"deletion_protection": true, "retention": "90d"}`)
	for _, body := range []string{`{"retention": "89d"}`, `{"retention": "10s", "deletion_protection": false}`, `{"retention": "10s", "deletion_protection": null}`} {
		client.RequireStatus(400, "PUT /scans/_settings", body)
	}
	for _, body := range []string{`{"retention": "2160h"}`, `{"retention": "91d"}`, `{"retention": null}`, `{"number_of_replicas": 1}`} {
		client.RequireStatus(200, "PUT /scans/_settings", body)
	}
	client.RequireStatus(200, "PUT /scans/_mapping", `{"_meta": {}}`)
	client.RequireStatus(400, "DELETE /scans", "")
	client.RequireStatus(200, "GET /scans/_doc/1", "")
	client.RequireStatus(200, "PUT /scans/_settings", `{"deletion_protection": null}`)
	client.RequireStatus(200, "DELETE /scans", "")
}

func TestProtectionAndDeletionCannotBothSucceed(t *testing.T) {
	type request struct{ line, body string }
	protection := request{"PUT /scans/_settings", `{"deletion_protection": true}`}
	for _, testCase := range []struct {
		winner, loser  request
		expectedStatus int
	}{
		{protection, request{"DELETE /scans", ""}, 400},
		{protection, request{"PUT /scans/_settings", `{"retention": "10s"}`}, 400},
		{protection, request{"DELETE /other,scans", ""}, 500}, // A 400 would mean that no index was deleted.
		{request{"DELETE /scans", ""}, protection, 404},
		{request{"DELETE /scans", ""}, request{"PUT /scans/_mapping", `{"_meta": {}}`}, 404},
	} {
		first, backend := startServer(t)
		first.RequireStatus(200, "PUT /scans", "")
		first.RequireStatus(200, "PUT /other", "")
		second := apitest.StartServer(t, httpapi.Options{Backend: &apitest.RacingBackend{Backend: backend, ApplyConcurrentChange: func() {
			if response := first.Send(testCase.winner.line, testCase.winner.body); response.Status != 200 {
				t.Errorf("%s: %s", testCase.winner.line, response.Body)
			}
		}}})
		second.RequireStatus(testCase.expectedStatus, testCase.loser.line, testCase.loser.body)
	}
}
