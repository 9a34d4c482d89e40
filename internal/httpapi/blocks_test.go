package httpapi_test

import (
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/apitest"
)

func TestWriteBlockRefusesEveryKindOfWrite(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(201, "PUT /scans/_doc/1", `{"a":1}`)
	unblocked := backend.GetState()
	response := client.RequireStatus(200, "PUT /scans/_block/write", "")
	requireField(t, response, "@this", `{"acknowledged":true,"shards_acknowledged":true,"indices":[{"name":"scans","blocked":true}]}`)
	requireField(t, client.RequireStatus(200, "GET /scans/_settings", ""), "scans.settings.index.blocks.write", "true")

	backend.SetKnownState(unblocked)
	for requestLine, body := range map[string]string{
		"PUT /scans/_doc/2": "{}", "PUT /scans/_create/1": "{}", "POST /scans/_update/1": `{"doc":{"a":1}}`, "DELETE /scans/_doc/1": "",
		"PUT /scans/_doc/1?version=9&version_type=force": "{}",
	} {
		requireField(t, client.RequireStatus(403, requestLine, body), "error.type", "cluster_block_exception")
	}
	response = client.RequireStatus(200, "POST /scans/_bulk", `{"index":{"_id":"2"}}`+"\n{}\n"+`{"index":{"_index":"depots","_id":"2"}}`+"\n{}\n")
	requireField(t, response, "items.#.index.status", "[403,201]")
	requireField(t, client.RequireStatus(200, "GET /scans/_count", ""), "count", "1")

	client.RequireStatus(200, "PUT /scans/_settings", `{"index.blocks.write":null}`)
	client.RequireStatus(201, "PUT /scans/_doc/2", "{}")
}

func TestWriteBlockIsUnacknowledgedUntilEveryShardConfirmsIt(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans", "")
	backend.SetFaults(apitest.Faults{InterceptExecute: func(requests []protocol.Request) error {
		for i := range requests {
			apitest.SetOutcome(&requests[i], protocol.OutcomeOK)
		}
		apitest.SetOutcome(&requests[len(requests)-1], protocol.OutcomeUnavailable)
		return nil
	}})
	requireField(t, client.RequireStatus(200, "PUT /scans/_block/write?timeout=300ms", ""), "[acknowledged,indices.0.blocked]", "[false,false]")
	requireField(t, client.RequireStatus(200, "PUT /scans/_settings?timeout=300ms", `{"blocks.write":true}`), "acknowledged", "false")
	backend.SetFaults(apitest.Faults{})
	requireField(t, client.RequireStatus(200, "PUT /scans/_block/write", ""), "acknowledged", "true")
}

func TestInvalidBlocksAreRefused(t *testing.T) {
	client, _ := startServer(t)
	client.RequireStatus(200, "PUT /scans", "")
	client.RequireStatus(400, "PUT /scans/_block/read", "")
	client.RequireStatus(400, "PUT /sc*/_block/write", "")
	client.RequireStatus(404, "PUT /depots/_block/write", "")
	client.RequireStatus(400, "PUT /scans/_settings", `{"blocks.write":"yes"}`)
}
