package httpapi_test

import (
	"fmt"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/apitest"
)

func TestOutdatedProcessSearchesByTheAcknowledgedMappings(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans-1", `{"aliases":{"scans":{}},"mappings":{"properties":{"order":{"type":"keyword","ignore_above":2}}}}`)
	client.RequireStatus(201, "PUT /scans/_doc/1?routing=P1", `{"order":"A7-100","depot":"A7-100"}`)
	for _, field := range []string{"order", "depot"} {
		outdated := backend.GetState()
		requireField(t, client.RequireStatus(200, "PUT /scans/_mapping", fmt.Sprintf(`{"properties":{%q:{"type":"keyword"}}}`, field)), "acknowledged", "true")
		if backend.GetState().GetIndexListVersion() == outdated.GetIndexListVersion() {
			t.Errorf("the update of field %s has not raised the catalog version", field)
		}
		for _, name := range []string{"scans", "scans-1"} {
			backend.SetKnownState(outdated)
			body := fmt.Sprintf(`{"query":{"bool":{"filter":[{"term":{"_routing":"P1"}},{"term":{%q:"A7-100"}}]}}}`, field)
			requireField(t, client.RequireStatus(200, "POST /"+name+"/_count", body), "count", "1")
		}
	}
}

func TestOnlyARedefinitionOfAFieldWaitsForTheShards(t *testing.T) {
	client, backend := startAliasServer(t)
	backend.SetFaults(apitest.Faults{InterceptExecute: func(requests []protocol.Request) error {
		for i := range requests {
			apitest.SetOutcome(&requests[i], protocol.OutcomeUnavailable)
		}
		return nil
	}})
	for _, step := range [][2]string{
		{`"b":{"type":"long"}`, "true"},
		{`"a":{"type":"long","coerce":false}`, "false"},
		{`"a":{"type":"long","coerce":false}`, "false"}, // A retry changes nothing, but must wait too.
		{`"c":{"type":"long","copy_to":"a"}`, "false"},
	} {
		requireField(t, client.RequireStatus(200, "PUT /old/_mapping?timeout=1s", `{"properties":{`+step[0]+`}}`), "acknowledged", step[1])
	}
}

func TestMappingUpdateChangesNoVersionBeforeTheFinalizedUpgrade(t *testing.T) {
	backend := apitest.NewUnfinalizedBackend()
	client := startServerWithGrants(t, backend, "admin:*")
	client.RequireStatus(200, "PUT /scans", `{"mappings":{"properties":{"a":{"type":"long"}}}}`)
	previous := backend.GetState()
	requireField(t, client.RequireStatus(200, "PUT /scans/_mapping", `{"properties":{"a":{"type":"long","coerce":false}}}`), "acknowledged", "true")
	if state := backend.GetState(); state.GetIndexListVersion() != previous.GetIndexListVersion() || state.Indices["scans"].AliasVersion != 0 {
		t.Error("the update has raised the catalog version or alias_version, unlike in release 0.5.0")
	}
}
