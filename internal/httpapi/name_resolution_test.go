package httpapi_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
)

// No shard sees a request that the outdated state refuses.
func TestOutdatedProcessConfirmsItsStateBeforeARefusal(t *testing.T) {
	const bulkBody = `{"index":{"_id":"1"}}` + "\n{}\n"
	const fieldQuery = `{"query":{"bool":{"filter":[{"term":{"_routing":"P1"}},{"term":{"depot":"D1"}}]}}}`
	requests := [][2]string{
		{"PUT /scans/_doc/1", "{}"}, {"POST /scans/_update/1", `{"doc":{}}`}, {"GET /scans/_doc/1", ""}, {"POST /scans/_mget", `{"ids":["1"]}`},
		{"DELETE /scans/_doc/1", ""}, {"POST /scans/_bulk", bulkBody}, {"POST /scans/_bulk?atomic=true", bulkBody}, {"POST /scans/_search", "{}"},
		{"POST /scans/_count", fieldQuery}, {"GET /scans/_search?scroll=1m", ""}, {"POST /scans/_refresh", ""},
		{"GET /_syncset/export/scans", ""}, {"POST /_syncset/changes/scans", "{}"}, {"PUT /scans/_mapping", "{}"}, {"GET /_cluster/state/metadata/scans", ""},
	}
	const addToNew = `{"add":{"index":"new","alias":"scans"}}`
	for name, test := range map[string]struct {
		grant, setupActions string
		change              [2]string
	}{
		"moved alias":             {"admin:new", "", [2]string{"POST /_aliases", swapToNew}},
		"former mappings":         {"admin:*", "", [2]string{"POST /_aliases", swapToNew}},
		"new alias":               {"admin:new", `{"remove":{"index":"old","alias":"scans"}}`, [2]string{"PUT /new/_alias/scans", ""}},
		"removal of an index":     {"admin:*", addToNew, [2]string{"POST /_aliases", `{"actions":[{"remove_index":{"index":"old"}}]}`}},
		"deletion of an index":    {"admin:*", addToNew, [2]string{"DELETE /old", ""}},
		"forbidden index deleted": {"admin:new", addToNew, [2]string{"DELETE /old", ""}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			administrator, backend := startAliasServer(t)
			administrator.RequireStatus(200, "PUT /new/_mapping", `{"properties":{"depot":{"type":"keyword"}}}`)
			if test.setupActions != "" {
				administrator.RequireStatus(200, "POST /_aliases", `{"actions":[`+test.setupActions+`]}`)
			}
			client, outdated := startServerWithGrants(t, backend, test.grant), backend.GetState()
			requireField(t, administrator.RequireStatus(200, test.change[0], test.change[1]), "acknowledged", "true")
			for _, isControlPlaneDown := range []bool{false, true} {
				backend.SetFaults(apitest.Faults{IsControlPlaneDown: isControlPlaneDown})
				for _, request := range requests {
					backend.SetKnownState(outdated)
					response := client.Send(request[0], request[1])
					isRefused := response.Status >= 400 || strings.Contains(response.Body, `"error"`)
					isUnavailable := response.Status == 503 || strings.Contains(response.Body, "cluster_manager_not_discovered_exception")
					if isRefused && (!isControlPlaneDown || !isUnavailable) {
						t.Errorf("isControlPlaneDown=%t: %s: %s", isControlPlaneDown, request[0], response.Body)
					}
				}
			}
		})
	}
}

func TestOutdatedAliasDoesNotReachARecreatedIndex(t *testing.T) {
	client, backend := startAliasServer(t)
	client.RequireStatus(200, "PUT /old,new/_settings", `{"index.version_time_unit":"1s"}`)
	outdated := backend.GetState()
	client.RequireStatus(200, "POST /_aliases", swapToNew)
	client.RequireStatus(200, "DELETE /old", "")
	client.RequireStatus(200, "PUT /old", "")
	backend.SetKnownState(outdated)
	body := `{"create":{"_id":"1"}}` + "\n{}\n" + `{"index":{"_id":"2","version_type":"external","version":1700000000000}}` + "\n{}\n"
	requireField(t, client.RequireStatus(200, "POST /scans/_bulk", body), "items.[0.create._index,0.create.status,1.index.status]", `["new",201,400]`)
}

func TestDeletionWithRequireAliasCreatesNoIndex(t *testing.T) {
	client, _ := startAliasServer(t)
	const parameters = "?require_alias=true&version_type=external&version=5"
	requireField(t, client.RequireStatus(404, "DELETE /parcels/_doc/1"+parameters, ""), "error.type", "index_not_found_exception")
	client.RequireStatus(404, "GET /parcels", "")
	requireField(t, client.RequireStatus(404, "DELETE /old/_doc/1"+parameters, ""), "result", "not_found")
}

func TestRefusalThroughAnAliasNamesTheMissingGrant(t *testing.T) {
	_, backend := startAliasServer(t)
	for _, grant := range []string{"create:new", "create:scans"} {
		const expected = "[create] requires role [write], or a role [create] that allows this write, " +
			"on each index that it reaches through the alias [scans], not on the alias's name"
		requireField(t, startServerWithGrants(t, backend, grant).RequireStatus(403, "PUT /scans/_create/1", "{}"), "error.reason", expected)
	}
}

func TestCreationIsAuthorizedInTheStateInWhichItCommits(t *testing.T) {
	for name, test := range map[string]struct{ requestLine, alias, concurrentRequestLine string }{
		"the index is deleted":         {"PUT /team-1", "scans", "DELETE /team-1"},
		"another index gets the alias": {"PUT /team-2", "team-scans", "PUT /new/_alias/team-scans"},
	} {
		t.Run(name, func(t *testing.T) {
			administrator, backend := startAliasServer(t)
			administrator.RequireStatus(200, "PUT /team-1", "")
			racing := &apitest.RacingBackend{Backend: backend, ApplyConcurrentChange: func() { administrator.Send(test.concurrentRequestLine, "") }}
			client := apitest.StartServer(t, httpapi.Options{Backend: racing, Authenticate: newGrantAuthenticator("admin:team-*")})
			if response := client.Send(test.requestLine, `{"aliases":{"`+test.alias+`":{"is_write_index":true}}}`); response.Status != 400 && response.Status != 403 {
				t.Errorf("status=%d, expected 400 or 403: %s", response.Status, response.Body)
			}
		})
	}
}

func TestSizeLimitsAreCheckedForAllIndicesBeforeAnyChanges(t *testing.T) {
	formatMappings := func(name string, size int) string {
		return `{"properties":{"` + name + `":{"type":"keyword","meta":{"text":"` + strings.Repeat("x", size) + `"}}}}`
	}
	for name, test := range map[string]struct{ indexCount, lastMappingSize int }{"one index": {2, 500 << 10}, "the cluster": {20, 0}} {
		t.Run(name, func(t *testing.T) {
			client, _ := startServer(t)
			for number := range test.indexCount {
				client.RequireStatus(200, fmt.Sprintf("PUT /scans-%02d", number), "")
			}
			client.RequireStatus(200, fmt.Sprintf("PUT /scans-%02d/_mapping", test.indexCount-1), formatMappings("a", test.lastMappingSize))
			client.RequireStatus(400, "PUT /scans-*/_mapping", formatMappings("b", 900<<10))
			requireField(t, client.RequireStatus(200, "GET /scans-00/_mapping", ""), "scans-00.mappings", "{}")
		})
	}
}

// silentWitnessBackend gets no answer from other nodes, and lets another client create an index just before a deletion.
type silentWitnessBackend struct{ *apitest.Backend }

func (b silentWitnessBackend) GetAppliedStateVersion(context.Context, protocol.NodeID) (uint64, error) {
	return 0, errors.New("no answer")
}

func (b silentWitnessBackend) ExecuteAdmin(ctx context.Context, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	if request.GetDeleteIndex() != "" {
		b.ApplyChange(clustertest.BuildIndexCreation("other", 1, 0))
	}
	return b.Backend.ExecuteAdmin(ctx, request)
}

// A client cannot repeat a deletion until it is acknowledged, because the repetition gets 404.
func TestDeletionSucceedsOnlyAsAcknowledged(t *testing.T) {
	for expectedStatus, backend := range map[int]*apitest.Backend{200: apitest.NewUnfinalizedBackend(), 500: apitest.NewBackend()} {
		backend.ApplyChange(clustertest.BuildIndexCreation("scans", 1, 0))
		backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_StartWitnessEpoch{
			StartWitnessEpoch: &protocol.WitnessLayout{Epoch: 1, Groups: []*protocol.WitnessGroup{{NodeIds: []protocol.NodeID{1, 2, 3}}}},
		}})
		client := apitest.StartServer(t, httpapi.Options{Backend: silentWitnessBackend{backend}})
		if response := client.RequireStatus(expectedStatus, "DELETE /scans?timeout=1s", ""); expectedStatus == 200 && !response.GetField("acknowledged").Bool() {
			t.Errorf("response=%s, expected acknowledged", response.Body)
		}
	}
}
