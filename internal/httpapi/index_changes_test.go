package httpapi_test

import (
	"context"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
)

func TestUnfencedIndexIsNeitherUsableNorMissing(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /_cluster/settings", `{"persistent":{"action.destructive_requires_name":false}}`)
	client.RequireStatus(201, "PUT /scans/_doc/1", "{}")
	backend.SetFaults(apitest.Faults{UnfencedShard: 1})
	for _, expression := range []string{"scans", "sc*"} {
		requireField(t, client.RequireStatus(500, "DELETE /"+expression+"?timeout=100ms", ""), "error.type", "write_outcome_unknown_exception")
	}
	for requestLine, body := range map[string]string{
		"GET /scans/_doc/1": "", "PUT /scans/_doc/1": "{}", "DELETE /scans/_doc/1": "", "PUT /scans": "",
		"GET /scans/_count": "", "GET /sc*/_search": "", "GET /_syncset/export/scans": "",
	} {
		client.RequireStatus(503, requestLine+"?timeout=100ms", body)
	}
	requireField(t, client.RequireStatus(200, "POST /scans/_bulk?timeout=100ms", oneItemBulk), "items.0.create.status", "503")
	requireField(t, client.RequireStatus(200, "POST /scans/_mget?timeout=100ms", `{"ids":["1"]}`), "docs.0.error.type", "unavailable_shards_exception")
	requireField(t, client.RequireStatus(200, "GET /_cat/indices?format=json", ""), "0.status", "deleting")

	backend.SetFaults(apitest.Faults{})
	client.RequireStatus(404, "GET /scans/_doc/1", "")
	client.RequireStatus(201, "PUT /scans/_create/1", "{}")
}

func TestPendingDeletionFailsOnlyHistoriesOfUnfencedShards(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans-1", `{"settings":{"number_of_shards":2}}`)
	index := backend.GetState().Indices["scans-1"]
	routings := map[protocol.ShardID]string{}
	for number := 0; len(routings) < 2; number++ {
		routings[document.GetShardID(index, fmt.Sprint(number))] = fmt.Sprint(number)
	}
	client.RequireStatus(201, "PUT /scans-1/_doc/1?routing="+routings[2], "{}")
	client.RequireStatus(201, "PUT /scans-2/_doc/2?routing="+routings[2], "{}")
	backend.SetFaults(apitest.Faults{UnfencedShard: 1})
	client.RequireStatus(500, "DELETE /scans-1?timeout=100ms", "")
	client.RequireStatus(503, "GET /scans-*/_count?timeout=100ms&routing="+routings[1], "")
	requireField(t, client.RequireStatus(200, "GET /scans-*/_search?routing="+routings[2], ""), "hits.hits.#._id", `["2"]`)

	backend.SetFaults(apitest.Faults{UnfencedShard: 1, CurrentMember: 2, IsControlPlaneDown: true})
	client.RequireStatus(200, "GET /scans-*/_count?routing="+routings[1], "")

	deletingState := backend.GetState()
	backend.SetFaults(apitest.Faults{})
	client.RequireStatus(201, "PUT /scans-1/_doc/3?routing="+routings[2], "{}")
	backend.SetKnownState(deletingState)
	requireField(t, client.RequireStatus(200, "GET /scans-1/_search?routing="+routings[2], ""), "hits.hits.#._id", `["3"]`)
}

func TestUnplacedIndexDoesNotFailPatterns(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans?wait_for_active_shards=0", `{"settings":{"number_of_replicas":4,"min_in_sync_copies":5}}`)
	backend.SetFaults(apitest.Faults{InterceptExecute: func(requests []protocol.Request) error {
		apitest.SetOutcome(&requests[0], protocol.OutcomeUnavailable)
		return nil
	}})
	requireField(t, client.RequireStatus(200, "GET /sc*/_count", ""), "count", "0")
}

func TestReplacedIndexDoesNotDecideValidation(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":1},"mappings":{"_routing":{"required":true}}}`)
	replacedState := backend.GetState()
	client.RequireStatus(200, "DELETE /scans", "")
	client.RequireStatus(201, "PUT /scans/_doc/1", "{}")
	for _, requestLine := range []string{"GET /scans/_doc/1", "GET /_syncset/export/scans?shard=1"} {
		backend.SetKnownState(replacedState)
		client.RequireStatus(200, requestLine, "")
	}
}

func TestRaisedMinimumIsShownOnlyOnceItHolds(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_replicas":0}}`)
	for _, step := range []struct {
		isRecoveryStalled bool
		expectedSettings  string
	}{
		{true, `{"min_in_sync_copies":"1","pending_min_in_sync_copies":"2"}`},
		{false, `{"min_in_sync_copies":"2"}`},
	} {
		backend.SetFaults(apitest.Faults{IsRecoveryStalled: step.isRecoveryStalled})
		response := client.RequireStatus(200, "PUT /scans/_settings?timeout=100ms", `{"number_of_replicas":2}`)
		requireField(t, response, "acknowledged", fmt.Sprint(!step.isRecoveryStalled))
		requireField(t, client.RequireStatus(200, "GET /scans/_settings/*copies", ""), "scans.settings.index", step.expectedSettings)
	}
}

// unsavedStateBackend has no node that can save the state in which a raised minimum holds.
type unsavedStateBackend struct{ *apitest.Backend }

func (unsavedStateBackend) WaitUntilStateIsSaved(context.Context) error {
	return context.DeadlineExceeded
}

func TestRaisedMinimumIsAcknowledgedOnlyOnceItIsSaved(t *testing.T) {
	client := apitest.StartServer(t, httpapi.Options{Backend: unsavedStateBackend{apitest.NewBackend()}})
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_replicas":0}}`)
	requireField(t, client.RequireStatus(200, "PUT /scans/_settings", `{"number_of_replicas":2}`), "acknowledged", "false")
}

// startRacingServer applies the result of buildRequest just before the server's first change.
func startRacingServer(t *testing.T, backend *apitest.Backend, buildRequest func() *protocol.AdminRequest) *apitest.Client {
	return apitest.StartServer(t, httpapi.Options{Backend: &apitest.RacingBackend{Backend: backend, ApplyConcurrentChange: func() {
		backend.ApplyChange(clustertest.BuildAdminChange(buildRequest()))
	}}})
}

func TestTemplateIsCheckedAgainstConcurrentlyCreatedTemplate(t *testing.T) {
	for _, test := range []struct {
		target, pattern string
		expectedStatus  int
	}{{"scans?create=true", "parcels*", 400}, {"overlapping", "scans-*", 400}, {"parcels?create=true", "parcels*", 200}} {
		client := startRacingServer(t, apitest.NewBackend(), func() *protocol.AdminRequest {
			template := &protocol.Template{Name: "scans", IndexPatterns: []string{"scans*"}}
			return &protocol.AdminRequest{Operation: &protocol.AdminRequest_PutTemplate{PutTemplate: template}}
		})
		client.RequireStatus(test.expectedStatus, "PUT /_index_template/"+test.target, `{"index_patterns":["`+test.pattern+`"]}`)
	}
}

func TestSettingsUpdateKeepsConcurrentlyRaisedMinimum(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans", "")
	client = startRacingServer(t, backend, func() *protocol.AdminRequest {
		index := proto.CloneOf(backend.GetState().Indices["scans"])
		index.Settings.MinInSyncCopies = 3
		return &protocol.AdminRequest{Operation: &protocol.AdminRequest_UpdateIndex{UpdateIndex: index}}
	})
	client.RequireStatus(200, "PUT /scans/_settings", `{"refresh_interval":"5s"}`)
	requireField(t, client.RequireStatus(200, "GET /scans/_settings/*copies,*interval", ""),
		"scans.settings.index", `{"min_in_sync_copies":"3","refresh_interval":"5s"}`)
}
