package httpapi_test

import (
	"context"
	"testing"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
)

func TestSearchOfANamedIndexIsNotEmptyDuringItsDeletion(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(201, "PUT /scans/_doc/1", "{}")
	backend.SetFaults(apitest.Faults{UnfencedShard: 1, CurrentMember: 2})
	client.RequireStatus(500, "DELETE /scans?timeout=100ms", "")
	for _, target := range []string{"/scans/_count?", "/scans/_search?", "/scans/_search?scroll=1m&", "/other*,scans/_search?"} {
		client.RequireStatus(503, "GET "+target+"timeout=500ms", "")
	}
	for _, target := range []string{"/scans/_forcemerge", "/_syncset/verify/scans"} {
		client.RequireStatus(503, "POST "+target+"?timeout=500ms", "")
	}
	for _, target := range []string{"/sc*/_count", "/scans/_count?ignore_unavailable=true"} {
		requireField(t, client.RequireStatus(200, "GET "+target, ""), "count", "0")
	}
}

func TestIndexGetsTheTemplateThatAppliesWhenItIsCreated(t *testing.T) {
	for requestLine, expectedStatus := range map[string]int{"PUT /scans": 200, "PUT /scans/_doc/1": 201} {
		for _, hasEarlierTemplate := range []bool{false, true} {
			first, backend := startServer(t)
			if hasEarlierTemplate {
				first.RequireStatus(200, "PUT /_index_template/scans", `{"index_patterns": ["scans"]}`)
			}
			second := apitest.StartServer(t, httpapi.Options{Backend: &apitest.RacingBackend{Backend: backend, ApplyConcurrentChange: func() {
				first.Send("PUT /_index_template/scans", `{"index_patterns": ["scans"], "template": {"settings": {"retention": "90d"}}}`)
			}}})
			second.RequireStatus(expectedStatus, requestLine, "{}")
			requireField(t, first.RequireStatus(200, "GET /scans/_settings", ""), "scans.settings.index.retention", "90d")
		}
	}
}

// vanishingIndexBackend refuses each creation as if another request had created the index, and a third had deleted it.
type vanishingIndexBackend struct{ *apitest.Backend }

func (b vanishingIndexBackend) ExecuteAdmin(ctx context.Context, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	if request.GetCreateIndex() != nil {
		return &protocol.AdminResponse{Error: protocol.AdminError_ADMIN_ERROR_ALREADY_EXISTS}, nil
	}
	return b.Backend.ExecuteAdmin(ctx, request)
}

func TestWriteThatLosesTheCreationOfItsIndexMayBeRetried(t *testing.T) {
	apitest.StartServer(t, httpapi.Options{Backend: vanishingIndexBackend{apitest.NewBackend()}}).RequireStatus(503, "PUT /scans/_doc/1", "{}")
}

// confirmingBackend confirms every list of indices, as witnesses do for a node that has missed only a deletion.
type confirmingBackend struct{ *apitest.Backend }

func (b confirmingBackend) ExecuteWithCatalogCheck(requests []protocol.Request, timeout time.Duration) error {
	return b.Execute(requests, timeout)
}

func TestLaggingNodeDoesNotAnswerFromADeletedIndex(t *testing.T) {
	backend := apitest.NewBackend()
	client := apitest.StartServer(t, httpapi.Options{Backend: confirmingBackend{backend}})
	client.RequireStatus(200, "PUT /scans", requiredRoutingBody)
	outdated := backend.GetState()
	client.RequireStatus(200, "DELETE /scans", "")
	for _, requestLine := range []string{"POST /scans/_refresh", "POST /scans/_forcemerge", "GET /scans/_doc/1"} {
		backend.SetKnownState(outdated)
		requireField(t, client.RequireStatus(404, requestLine, ""), "error.type", "index_not_found_exception")
	}
}
