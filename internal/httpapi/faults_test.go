package httpapi_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/valyala/fasthttp"
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

const oneItemBulk = "{\"create\":{\"_id\":\"1\"}}\n{}\n"

func requireField(t *testing.T, response apitest.Response, path, expected string) {
	t.Helper()
	if actual := response.GetField(path).String(); actual != expected {
		t.Errorf("%s is %q, expected %q in %.1000s", path, actual, expected, response.Body)
	}
}

func TestItemAfterAnUnknownOutcomeDoesNotBlameTheTimeout(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":1}}`)
	backend.SetFaults(apitest.Faults{InterceptExecute: func(requests []protocol.Request) error {
		apitest.SetOutcome(&requests[0], protocol.OutcomeUnavailable)
		requests[0].WriteResults[0].Outcome = protocol.OutcomeUnknown
		return nil
	}})
	bulk := client.RequireStatus(200, "POST /scans/_bulk", "{\"create\":{\"_id\":\"a\"}}\n{}\n{\"create\":{\"_id\":\"b\"}}\n{}\n")
	requireField(t, bulk, "items.#.create.status", "[500,503]")
	requireField(t, bulk, "items.1.create.error.reason", "[b]: an earlier item for this shard has an unknown outcome, so the write was not sent and not applied")
}

func TestOutcomeStatuses(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans", "")
	for _, testCase := range []struct {
		outcome                 protocol.Outcome
		writeStatus, readStatus int
		errorType               string
	}{
		{protocol.OutcomeUnknown, 500, 503, "write_outcome_unknown_exception"},
		{protocol.OutcomeUnavailable, 503, 503, "unavailable_shards_exception"},
		{protocol.OutcomeOverloaded, 429, 429, "rejected_execution_exception"},
		{protocol.OutcomeTooLarge, 413, 400, "content_too_long_exception"},
	} {
		backend.SetFaults(apitest.Faults{InterceptExecute: func(requests []protocol.Request) error {
			for i := range requests {
				apitest.SetOutcome(&requests[i], testCase.outcome)
			}
			return nil
		}})
		requireField(t, client.RequireStatus(testCase.writeStatus, "PUT /scans/_create/1", "{}"), "error.type", testCase.errorType)
		bulk := client.RequireStatus(200, "POST /scans/_bulk", oneItemBulk)
		requireField(t, bulk, "items.0.create.error.type", testCase.errorType)
		if status := bulk.GetField("items.0.create.status").Int(); int(status) != testCase.writeStatus || !strings.Contains(bulk.Body, `"errors":true`) {
			t.Errorf("outcome %d: bulk response %s, expected item status %d", testCase.outcome, bulk.Body, testCase.writeStatus)
		}
		client.RequireStatus(testCase.readStatus, "GET /scans/_doc/1", "")
		client.RequireStatus(testCase.readStatus, "GET /scans/_search", "")
	}
}

func TestRefusalCoversWholeBulk(t *testing.T) {
	client, backend := startServer(t)
	backend.SetFaults(apitest.Faults{InterceptExecute: func([]protocol.Request) error { return service.ErrOverloaded }})
	if response := client.RequireStatus(429, "POST /scans/_bulk", oneItemBulk); response.Header.Get("Retry-After") == "" {
		t.Error("429 has no Retry-After")
	}
	backend.SetFaults(apitest.Faults{InterceptExecute: func([]protocol.Request) error { return service.ErrNotReady }})
	client.RequireStatus(503, "POST /scans/_bulk", oneItemBulk)
	backend.SetKnownState(nil)
	client.RequireStatus(503, "GET /", "")
}

// A client replaces its addresses by the result, and cannot ask again if that is empty.
func TestDiscoveryListsTheAnsweringNodeIfNoneIsLive(t *testing.T) {
	client, backend := startServer(t)
	records := proto.CloneOf(backend.GetState().BuildSnapshot())
	for _, node := range records.Nodes {
		node.IsAlive = false
	}
	backend.SetKnownState(cluster.BuildState(records))
	response := client.RequireStatus(200, "GET /_nodes/_all/http", "")
	requireField(t, response, "_nodes.total", "1")
	requireField(t, response, "nodes.*.name", backend.GetLocalNode().Name)
}

func TestLaggingStateGivesCurrentAnswers(t *testing.T) {
	client, backend := startServer(t)
	emptyState := backend.GetState()
	client.RequireStatus(200, "PUT /_cluster/settings", `{"persistent":{"action.auto_create_index":false}}`)
	client.RequireStatus(200, "PUT /scans", "")
	deletedIndexState := backend.GetState()
	client.RequireStatus(200, "DELETE /scans", "")
	backend.SetKnownState(emptyState)
	client.RequireStatus(404, "PUT /scans/_doc/1", "{}")

	client.RequireStatus(200, "PUT /scans", "")
	for _, state := range []*cluster.State{emptyState, deletedIndexState} {
		send := func(expectedStatus int, requestLine, body string) apitest.Response {
			backend.SetKnownState(state)
			return client.RequireStatus(expectedStatus, requestLine, body)
		}
		requireField(t, send(200, "POST /scans/_bulk", oneItemBulk), "items.0.create.result", "created")
		send(200, "GET /scans/_doc/1", "")
		requireField(t, send(200, "GET /sca*/_count", ""), "count", "1")
		send(200, "DELETE /scans/_doc/1", "")
	}
}

func TestPatternNeverMissesNewerIndex(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(201, "PUT /scans-1/_doc/1", "{}")
	laggingState := backend.GetState()
	client.RequireStatus(201, "PUT /scans-2/_doc/1", "{}")
	backend.SetKnownState(laggingState)
	requireField(t, client.RequireStatus(200, "GET /scans-*/_count", ""), "count", "2")

	backend.SetKnownState(laggingState)
	backend.SetFaults(apitest.Faults{IsControlPlaneDown: true})
	for _, expression := range []string{"/scans-*", "/*-2", "/_all", ""} {
		client.RequireStatus(503, "GET "+expression+"/_count", "")
	}
	client.RequireStatus(503, "GET /scans-1,scans-2/_search?ignore_unavailable=true", "")
	client.RequireStatus(503, "POST /_syncset/verify", "")
	client.RequireStatus(200, "GET /scans-1/_count", "")
}

func TestHealthyShardsNeedNoControlPlane(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans-1", "")
	backend.SetFaults(apitest.Faults{IsControlPlaneDown: true})
	client.RequireStatus(201, "PUT /scans-1/_doc/1", "{}")
	client.RequireStatus(200, "GET /scans-1/_doc/1", "")
	requireField(t, client.RequireStatus(200, "GET /scans-*/_count", ""), "count", "1")
	requireField(t, client.RequireStatus(200, "GET /_cluster/health", ""), "discovered_cluster_manager", "false")
	client.RequireStatus(200, "GET /_cat/shards", "")
	client.RequireStatus(200, "GET /scans-1/_settings?local=true", "")
	requireField(t, client.RequireStatus(200, "GET /none-*/_count", ""), "count", "0")
	for _, requestLine := range []string{
		"GET /scans-2/_doc/1", "GET /scans-*/_settings", "HEAD /scans-1", "GET /_cat/indices/scans-2", "DELETE /scans-1", "PUT /scans-2", "GET /_cat/cluster_manager",
	} {
		client.RequireStatus(503, requestLine, "")
	}
	client.RequireStatus(503, "PUT /scans-2/_doc/1", "{}")
}

func TestConcurrentWritesCreateIndexOnce(t *testing.T) {
	client, _ := startServer(t)
	var writers sync.WaitGroup
	for range 32 {
		writers.Go(func() {
			if response := client.Send("POST /scans/_doc", "{}"); response.Status != http.StatusCreated {
				t.Errorf("response %+v, expected 201", response)
			}
		})
	}
	writers.Wait()
	requireField(t, client.RequireStatus(200, "GET /scans/_count", ""), "count", "32")
}

func TestVerifyReportsDifferencesAndErrors(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":1}}`)
	backend.SetFaults(apitest.Faults{DivergentNode: 3})
	requireField(t, client.RequireStatus(200, "POST /_syncset/verify", ""), "differences.0.copies.#(hash=0).node", "node3")

	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_SetLiveness{
		SetLiveness: &protocol.Liveness{NodeId: 3, Incarnation: backend.GetState().Nodes[3].Incarnation},
	}})
	requireField(t, client.RequireStatus(200, "POST /_syncset/verify", ""), "errors.0", "[scans][0]: node node3: connection refused")
	requireField(t, client.RequireStatus(200, "GET /_cat/shards?format=json", ""), "#.state", `["STARTED","STARTED","UNASSIGNED"]`)
}

func TestVerifyRetriesAnOverloadedNode(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":1}}`)
	backend.SetFaults(apitest.Faults{InterceptExecute: func([]protocol.Request) error {
		backend.SetFaults(apitest.Faults{})
		return service.ErrOverloaded
	}})
	response := client.RequireStatus(200, "POST /_syncset/verify", "")
	requireField(t, response, "errors", "[]")
	requireField(t, response, "copy_count", "3")
}

// scansWriter may read and write the index scans, and nothing else.
type scansWriter struct{}

func (scansWriter) IsAllowedOnAnyIndex(rest.Role) bool { return true }

func (scansWriter) IsCreationAllowed(string, string, bool) bool { return false }

func (scansWriter) IsAllowed(role rest.Role, index string) bool {
	return role != rest.RoleAdmin && index == "scans"
}

func TestAuthorizationCoversEveryIndex(t *testing.T) {
	backend := apitest.NewBackend()
	administrator := apitest.StartServer(t, httpapi.Options{Backend: backend})
	administrator.RequireStatus(201, "PUT /secret/_doc/1", "{}")
	options := httpapi.Options{Backend: backend, Authenticate: func(*fasthttp.RequestCtx, rest.Role) (rest.Principal, error) { return scansWriter{}, nil }}
	client := apitest.StartServer(t, options)

	bulk := client.RequireStatus(200, "POST /scans/_bulk", oneItemBulk+"{\"delete\":{\"_index\":\"secret\",\"_id\":\"1\"}}\n"+oneItemBulk)
	requireField(t, bulk, "items.#.*.status", "[201,403,409]")
	multiGet := client.RequireStatus(200, "POST /_mget", `{"docs":[{"_index":"scans","_id":"1"},{"_index":"secret","_id":"1"}]}`)
	requireField(t, multiGet, "docs.1.error.type", "security_exception")
	requireField(t, client.RequireStatus(200, "GET /_count", ""), "count", "1")
	if response := client.RequireStatus(403, "GET /s*/_search", ""); strings.Contains(response.Body, "secret") {
		t.Errorf("response %s reveals an index name", response.Body)
	}

	variables := strings.NewReplacer("{index}", "secret", "{id}", "1", "{name}", "x", "{first}", "http", "{metrics}", "http")
	bodies := map[string]string{"index": "{}", "create": "{}", "update": `{"doc":{}}`, "indices.put_settings": `{"number_of_replicas":1}`}
	for _, route := range httpapi.NewRoutes(options) {
		for _, path := range route.Paths {
			isItemBased := route.Name == "bulk" || route.Name == "mget"
			if route.Role != rest.RoleNone && !isItemBased && (!route.AuthorizesIndices || strings.Contains(path, "{index}")) {
				client.RequireStatus(403, route.Methods[0]+" "+variables.Replace(path), bodies[route.Name])
			}
		}
	}
}
