package httpapi_test

import (
	"context"
	"testing"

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
