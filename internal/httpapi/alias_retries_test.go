package httpapi_test

import (
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/apitest"
)

// The first request makes its own repetition invalid. The refusal is all that the client will get, so it must follow the fence.
func TestRepeatedAliasChangeIsRefusedOnlyAfterItsFence(t *testing.T) {
	const addToNew = `{"add":{"index":"new","alias":"scans"}}]}`
	for _, test := range []struct {
		requestLine, body string
		refusalStatus     int
	}{
		{"POST /_aliases", `{"actions":[{"remove":{"index":"old","alias":"scans","must_exist":true}},` + addToNew, 404},
		{"POST /_aliases", `{"actions":[{"remove_index":{"index":"old"}},` + addToNew, 404},
		{"POST /_aliases", `{"actions":[{"remove_index":{"index":"old"}},{"add":{"index":"new","alias":"old"}}]}`, 400},
		{"POST /_aliases", `{"actions":[{"remove_index":{"index":"old"}}]}`, 404},
		{"PUT /newer", `{"aliases":{"scans":{"is_write_index":true}}}`, 400},
		{"PUT /templated", `{}`, 400},
	} {
		t.Run(test.body, func(t *testing.T) {
			t.Parallel()
			client, backend := startAliasServer(t)
			client.RequireStatus(200, "PUT /_index_template/t", `{"index_patterns":["templated"],"template":{"aliases":{"scans":{"is_write_index":true}}}}`)
			backend.SetFaults(apitest.Faults{UnfencedShard: backend.GetState().Indices["old"].FirstShardId, InterceptExecute: func(requests []protocol.Request) error {
				for i := range requests {
					apitest.SetOutcome(&requests[i], protocol.OutcomeUnavailable)
				}
				return nil
			}})
			requireField(t, client.RequireStatus(200, test.requestLine+"?timeout=500ms", test.body), "acknowledged", "false")
			client.RequireStatus(503, test.requestLine+"?timeout=500ms", test.body)
			client.RequireStatus(400, "PUT /new?timeout=500ms", "") // A creation without aliases repeats no change of them.
			backend.SetFaults(apitest.Faults{})
			client.RequireStatus(test.refusalStatus, test.requestLine, test.body)
			if aliases := backend.GetState().Indices["old"].GetUnfencedAliases(); len(aliases) > 0 {
				t.Errorf("unfenced_aliases=%q, expected none", aliases)
			}
		})
	}
}

// A write with require_alias to an index reaches no shard, so none reveals that an alias has taken the name.
func TestOutdatedProcessFindsTheAliasThatReplacedAnIndex(t *testing.T) {
	client, backend := startAliasServer(t)
	outdated := backend.GetState()
	client.RequireStatus(200, "POST /_aliases", `{"actions":[{"remove_index":{"index":"old"}},{"add":{"index":"new","alias":"old"}}]}`)
	const bulkBody = `{"index":{"_id":"1"}}` + "\n{}\n"
	for _, request := range [][3]string{
		{"PUT /old/_doc/1?require_alias=true", "{}", "_index"},
		{"POST /old/_bulk?require_alias=true", bulkBody, "items.0.index._index"},
		{"POST /old/_bulk?require_alias=true&atomic=true", bulkBody, "items.0.index._index"},
	} {
		backend.SetKnownState(outdated)
		requireField(t, client.Send(request[0], request[1]), request[2], "new")
	}
	backend.SetKnownState(outdated)
	backend.SetFaults(apitest.Faults{IsControlPlaneDown: true})
	client.RequireStatus(503, "PUT /old/_doc/1?require_alias=true&timeout=500ms", "{}")
	client.RequireStatus(503, "POST /old/_bulk?require_alias=true&atomic=true&timeout=500ms", bulkBody)
}

// The earlier index would refuse the version without asking a shard.
func TestOutdatedProcessChecksAVersionAgainstTheCurrentIndexOfAnAlias(t *testing.T) {
	const requestLine = "PUT /scans/_doc/1?version_type=external&version=1700000000000"
	client, backend := startAliasServer(t)
	client.RequireStatus(200, "PUT /old/_settings", `{"index.version_time_unit":"1s"}`)
	client.RequireStatus(400, requestLine, "{}")
	outdated := backend.GetState()
	client.RequireStatus(200, "POST /_aliases", swapToNew)
	backend.SetKnownState(outdated)
	requireField(t, client.RequireStatus(201, requestLine, "{}"), "_index", "new")
	backend.SetKnownState(outdated)
	backend.SetFaults(apitest.Faults{IsControlPlaneDown: true})
	client.RequireStatus(503, requestLine+"&timeout=500ms", "{}")
}
