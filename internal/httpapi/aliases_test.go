package httpapi_test

import (
	"strings"
	"testing"

	"github.com/valyala/fasthttp"

	"syncset/internal/core/access"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/rest"
)

const swapToNew = `{"actions":[{"remove":{"index":"*","alias":"scans"}},{"add":{"index":"new","alias":"scans"}}]}`

// startAliasServer has the indices old, with the alias scans, and new.
func startAliasServer(t *testing.T) (*apitest.Client, *apitest.Backend) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /old", `{"aliases":{"scans":{}},"mappings":{"properties":{"a":{"type":"long"}}}}`)
	client.RequireStatus(200, "PUT /new", `{"mappings":{"properties":{"a":{"type":"long"}}}}`)
	return client, backend
}

func TestOutdatedProcessFollowsASwap(t *testing.T) {
	client, backend := startAliasServer(t)
	client.RequireStatus(201, "PUT /new/_doc/1?routing=P1", `{"a":1}`)
	outdated := backend.GetState()
	requireField(t, client.RequireStatus(200, "POST /_aliases", swapToNew), "acknowledged", "true")
	client.RequireStatus(200, "PUT /old/_block/write", "")
	for _, request := range [][4]string{
		{"PUT /scans/_doc/2", "{}", "_index", "new"},
		{"PUT /scans/_doc/3?require_alias=true", "{}", "_index", "new"},
		{"POST /scans/_update/1?routing=P1", `{"doc":{"a":2}}`, "_index", "new"},
		{"DELETE /scans/_doc/2", "", "result", "deleted"},
		{"POST /scans/_bulk?atomic=true&routing=P1", `{"create":{"_id":"4"}}` + "\n{}\n" + `{"create":{"_id":"5"}}` + "\n{}\n", "items.#.create._index", `["new","new"]`},
		{"GET /scans/_doc/1?routing=P1", "", "_index", "new"},
		{"POST /scans/_mget?routing=P1", `{"ids":["1"]}`, "docs.0._index", "new"},
		{"GET /scans/_count", "", "count", "4"},
		{"GET /sca*/_count", "", "count", "4"},
		{"POST /scans/_search", `{"query":{"term":{"_routing":"P1"}}}`, "hits.hits.0._index", "new"},
		{"POST /scans/_search", `{"query":{"bool":{"filter":[{"term":{"_routing":"P1"}},{"term":{"a":2}}]}}}`, "hits.hits.0._index", "new"},
		{"GET /scans/_search?scroll=1m", "", "hits.hits.0._index", "new"},
		{"GET /_syncset/changes/scans", "", "changes.#(_id==\"1\")._version", "2"},
	} {
		backend.SetKnownState(outdated)
		requireField(t, client.Send(request[0], request[1]), request[2], request[3])
	}
	requireField(t, client.RequireStatus(200, "GET /old/_count", ""), "count", "0")
}

func TestOutdatedProcessCreatesNoIndexUnderTheNameOfAnAlias(t *testing.T) {
	client, backend := startAliasServer(t)
	outdated := backend.GetState()
	client.RequireStatus(200, "PUT /new/_alias/Parcels", "")
	client.RequireStatus(200, "PUT /new/_alias/parcels", "")
	for _, requestLine := range []string{"PUT /parcels/_doc/1", "PUT /Parcels/_doc/2", "PUT /parcels/_doc/3?require_alias"} {
		backend.SetKnownState(outdated)
		requireField(t, client.RequireStatus(201, requestLine, "{}"), "_index", "new")
	}
	client.RequireStatus(404, "PUT /depots/_doc/1?require_alias", "{}")
	client.RequireStatus(404, "PUT /new/_doc/1?require_alias", "{}")
	requireField(t, client.RequireStatus(200, "GET /_cat/indices?format=json", ""), "#.index", `["new","old"]`)
}

// A shard that refused only the first item would let the retry overwrite the second.
func TestRetryThroughAnAliasKeepsTheOrderOfAKey(t *testing.T) {
	client, backend := startAliasServer(t)
	outdated := backend.GetState()
	client.RequireStatus(200, "PUT /old/_alias/other", "")
	backend.SetKnownState(outdated)
	client.RequireStatus(200, "POST /_bulk", `{"index":{"_index":"scans","_id":"1"}}`+"\n"+`{"a":1}`+"\n"+`{"index":{"_index":"old","_id":"1"}}`+"\n"+`{"a":2}`+"\n")
	requireField(t, client.RequireStatus(200, "GET /scans/_doc/1", ""), "_source.a", "2")
}

func TestAliasChangeWaitsForTheFenceOfAnEarlierOne(t *testing.T) {
	client, backend := startAliasServer(t)
	silentShard := backend.GetState().Indices["old"].FirstShardId
	backend.SetFaults(apitest.Faults{InterceptExecute: func(requests []protocol.Request) error {
		for i := range requests {
			if apitest.SetOutcome(&requests[i], protocol.OutcomeOK); requests[i].Shard == silentShard {
				apitest.SetOutcome(&requests[i], protocol.OutcomeUnavailable)
			}
		}
		return nil
	}})
	for _, request := range [][2]string{
		{"POST /_aliases", swapToNew}, {"POST /_aliases", swapToNew}, {"PUT /newer", `{"aliases":{"scans":{"is_write_index":true}}}`},
		{"DELETE /new*/_alias/scans", ""}, {"DELETE /new*/_alias/scans", ""}, {"PUT /scans", ""},
	} {
		requireField(t, client.RequireStatus(200, request[0]+"?timeout=300ms", request[1]), "acknowledged", "false")
	}
	requireField(t, client.RequireStatus(200, "PUT /new/_alias/unrelated", ""), "acknowledged", "true")
	backend.SetFaults(apitest.Faults{})
	client.RequireStatus(404, "DELETE /new/_alias/scans", "")
	if aliases := backend.GetState().Indices["old"].UnfencedAliases; len(aliases) > 0 {
		t.Errorf("unfenced_aliases=%q, expected none", aliases)
	}
}

func TestAliasWaitsForTheDeletionOfItsEarlierIndex(t *testing.T) {
	for _, alias := range []string{"scans", "old"} {
		client, backend := startAliasServer(t)
		backend.SetFaults(apitest.Faults{UnfencedShard: backend.GetState().Indices["old"].FirstShardId})
		client.RequireStatus(500, "DELETE /old?timeout=300ms", "")
		requireField(t, client.RequireStatus(200, "PUT /new/_alias/"+alias+"?timeout=300ms", ""), "acknowledged", "false")
		backend.SetFaults(apitest.Faults{})
		requireField(t, client.RequireStatus(200, "PUT /new/_alias/"+alias, ""), "acknowledged", "true")
	}
}

func TestRemoveIndexRespectsDeletionGuards(t *testing.T) {
	client, _ := startAliasServer(t)
	client.RequireStatus(400, "POST /_aliases", `{"actions":[{"remove_index":{"index":"ol*"}}]}`)
	client.RequireStatus(200, "PUT /scans/_settings", `{"deletion_protection":true}`)
	client.RequireStatus(400, "POST /_aliases", `{"actions":[{"add":{"index":"new","alias":"old"}},{"remove_index":{"index":"old"}}]}`)
	requireField(t, client.RequireStatus(200, "GET /_alias", ""), "@this", `{"new":{"aliases":{}},"old":{"aliases":{"scans":{}}}}`)
}

func TestScrollKeepsItsIndicesAcrossASwap(t *testing.T) {
	for _, body := range []string{"", `{"query":{"term":{"_routing":"P1"}}}`} {
		client, _ := startAliasServer(t)
		for _, path := range []string{"old/_doc/1", "old/_doc/3", "new/_doc/2"} {
			client.RequireStatus(201, "PUT /"+path+"?routing=P1", "{}")
		}
		scrollID := client.RequireStatus(200, "POST /scans/_search?scroll=1m&size=1", body).GetField("_scroll_id").Str
		client.RequireStatus(200, "POST /_aliases", swapToNew)
		requireField(t, client.RequireStatus(200, "GET /_search/scroll/"+scrollID, ""), "hits.hits.#._id", `["3"]`)
	}
}

func TestFeedCursorDoesNotFollowASwap(t *testing.T) {
	client, _ := startAliasServer(t)
	cursor := client.RequireStatus(200, "GET /_syncset/changes/scans", "").GetField("cursor").Str
	client.RequireStatus(200, "GET /_syncset/export/scans", "")
	client.RequireStatus(200, "POST /_aliases", swapToNew)
	client.RequireStatus(400, "GET /_syncset/changes/scans?cursor="+cursor, "")
}

func TestSearchOfAnAliasFindsAnIndexThatATemplateHasAdded(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /_index_template/daily", `{"index_patterns":["day-*"],"template":{"aliases":{"scans":{},"{index}-alias":{}}}}`)
	client.RequireStatus(201, "PUT /day-1/_doc/1", "{}")
	outdated := backend.GetState()
	client.RequireStatus(201, "PUT /day-2/_doc/1", "{}")
	backend.SetKnownState(outdated)
	requireField(t, client.RequireStatus(200, "GET /scans/_count", ""), "count", "2")
	requireField(t, client.RequireStatus(200, "GET /day-2-alias/_doc/1", ""), "_index", "day-2")
}

// startServerWithGrants serves backend to a client with the grants of this text.
func startServerWithGrants(t *testing.T, backend *apitest.Backend, texts ...string) *apitest.Client {
	return apitest.StartServer(t, httpapi.Options{Backend: backend, Authenticate: newGrantAuthenticator(texts...)})
}

func newGrantAuthenticator(texts ...string) func(*fasthttp.RequestCtx, rest.Role) (rest.Principal, error) {
	var grants access.Grants
	for _, text := range texts {
		grants = append(grants, access.SplitGrant(text))
	}
	return func(*fasthttp.RequestCtx, rest.Role) (rest.Principal, error) { return grantee{grants}, nil }
}

type grantee struct{ grants access.Grants }

func (grantee) IsAllowedOnAnyIndex(rest.Role) bool { return true }

func (g grantee) IsCreationAllowed(index, id string, isExternallyVersioned bool) bool {
	return g.grants.AllowsCreation(index, id, isExternallyVersioned)
}

func (g grantee) IsAllowed(role rest.Role, index string) bool {
	return g.grants.AllowsRole(string(role), index)
}

func TestGrantsApplyToTheIndexOfAnAlias(t *testing.T) {
	administrator, backend := startAliasServer(t)
	requests := [][2]string{
		{"PUT /scans/_doc/1", "{}"}, {"POST /scans/_update/1", `{"doc":{}}`}, {"GET /scans/_doc/1", ""}, {"DELETE /scans/_doc/1", ""},
		{"POST /scans/_bulk?atomic=true", `{"index":{"_id":"1"}}` + "\n{}\n"}, {"POST /scans/_search", "{}"}, {"POST /scans/_count", "{}"}, {"GET /scans", ""},
		{"GET /scans/_search?scroll=1m", ""}, {"GET /_syncset/export/scans", ""}, {"POST /_syncset/changes/scans", "{}"}, {"GET /scans/_alias", ""},
	}
	indexWriter, aliasWriter := startServerWithGrants(t, backend, "write:old"), startServerWithGrants(t, backend, "write:sc*")
	for _, request := range requests {
		if response := indexWriter.Send(request[0], request[1]); response.Status >= 300 {
			t.Errorf("%s with a grant on the index: %s", request[0], response.Body)
		}
		if response := aliasWriter.RequireStatus(403, request[0], request[1]); strings.Contains(response.Body, "old") {
			t.Errorf("%s reveals the index: %s", request[0], response.Body)
		}
	}
	requireField(t, aliasWriter.RequireStatus(200, "POST /scans/_bulk", `{"index":{}}`+"\n{}\n"), "items.0.index.[_index,status]", `["scans",403]`)
	requireField(t, aliasWriter.RequireStatus(200, "GET /sc*/_count", ""), "count", "0")
	requireField(t, aliasWriter.RequireStatus(200, "GET /_alias", ""), "@this", "{}")
	startServerWithGrants(t, backend, "create:old").RequireStatus(201, "PUT /scans/_create/2", "{}")

	outdated := backend.GetState()
	administrator.RequireStatus(200, "POST /_aliases", swapToNew)
	backend.SetKnownState(outdated)
	indexWriter.RequireStatus(403, "PUT /scans/_doc/3", "{}")
}

func TestAliasChangeNeedsTheRoleAdminOnEveryAffectedName(t *testing.T) {
	_, backend := startAliasServer(t)
	for _, grants := range [][]string{{"admin:new*", "admin:scans"}, {"admin:new*", "admin:old"}, {"admin:old", "admin:scans"}} {
		client := startServerWithGrants(t, backend, grants...)
		client.RequireStatus(403, "PUT /new/_alias/scans", `{"is_write_index":true}`)
		client.RequireStatus(403, "PUT /newer", `{"aliases":{"scans":{}}}`)
	}
	startServerWithGrants(t, backend, "admin:new", "admin:old", "admin:scans").RequireStatus(200, "PUT /new/_alias/scans", `{"is_write_index":true}`)
}

// No shard of the alias is asked in these requests, so only the catalog check can reveal it.
func TestOutdatedProcessFindsANewAliasByAPattern(t *testing.T) {
	client, backend := startAliasServer(t)
	client.RequireStatus(201, "PUT /new/_doc/1", "{}")
	outdated := backend.GetState()
	client.RequireStatus(200, "PUT /new/_alias/parcels", "")
	for _, requestLine := range []string{"GET /par*/_count", "GET /parcels/_count?ignore_unavailable=true"} {
		backend.SetKnownState(outdated)
		requireField(t, client.RequireStatus(200, requestLine, ""), "count", "1")
	}
}

func TestOutdatedProcessWithoutControllersExportsNoEarlierIndexOfAnAlias(t *testing.T) {
	client, backend := startAliasServer(t)
	outdated := backend.GetState()
	client.RequireStatus(200, "POST /_aliases", swapToNew)
	backend.SetKnownState(outdated)
	backend.SetFaults(apitest.Faults{IsControlPlaneDown: true})
	client.RequireStatus(503, "GET /_syncset/export/scans", "")
	client.RequireStatus(503, "GET /_syncset/changes/scans", "")
}
