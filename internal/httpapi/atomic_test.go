package httpapi_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/rest"
)

const requiredRoutingBody = `{"mappings": {"_routing": {"required": true}}}`

// replacingBackend calls replaceIndex during the first catalog check, which an item without routing causes.
type replacingBackend struct {
	*apitest.Backend
	replaceIndex func()
	t            *testing.T
}

func (b *replacingBackend) ExecuteWithCatalogCheck(requests []protocol.Request, timeout time.Duration) error {
	b.replaceIndex()
	return b.Backend.ExecuteWithCatalogCheck(requests, timeout)
}

func (b *replacingBackend) Execute(requests []protocol.Request, timeout time.Duration) error {
	for _, request := range requests {
		if request.Writes[len(request.Writes)-1].ContinuesGroup() {
			b.t.Errorf("the request for shard %d ends inside an atomic group, which panics in the forwarder", request.Shard)
		}
	}
	return b.Backend.Execute(requests, timeout)
}

func TestBulkResolvesAnIndexOnceWhileItIsReplaced(t *testing.T) {
	administrator, backend := startServer(t)
	administrator.RequireStatus(200, "PUT /scans", requiredRoutingBody)
	client := apitest.StartServer(t, httpapi.Options{Backend: &replacingBackend{Backend: backend, t: t, replaceIndex: sync.OnceFunc(func() {
		administrator.Send("DELETE /scans", "")
	})}})
	response := client.RequireStatus(200, "POST /scans/_bulk", `{"index":{"_id":"scan-1","routing":"P1"}}`+"\n{}\n"+`{"index":{"_id":"P1"}}`+"\n{}\n")
	requireField(t, response, "items.#.index.status", "[201,201]")
	requireField(t, response, "items.#.index._seq_no", "[0,1]")
}

func TestGroupTakesAllResultsFromOneIndex(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans", requiredRoutingBody)
	backend.SetFaults(apitest.Faults{InterceptExecute: func(requests []protocol.Request) error {
		backend.SetFaults(apitest.Faults{})
		client.Send("DELETE /scans", "")
		apitest.SetOutcome(&requests[0], protocol.OutcomeIndexDeleted)
		return nil
	}})
	response := client.RequireStatus(200, "POST /scans/_bulk", `{"index":{"_id":"scan-1","routing":"P1"}}`+"\n{}\n"+`{"index":{"_id":"P1"}}`+"\n{}\n")
	requireField(t, response, "items.#.index.status", "[201,201]")
}

// testPrincipal has its roles on every index. Without RoleWrite it may still create documents.
type testPrincipal []rest.Role

func (p testPrincipal) IsAllowed(role rest.Role, _ string) bool { return slices.Contains(p, role) }

func (testPrincipal) IsAllowedOnAnyIndex(rest.Role) bool { return true }

func (testPrincipal) IsCreationAllowed(_, id string, isExternallyVersioned bool) bool {
	return !isExternallyVersioned || id == "state"
}

func startServerAs(t *testing.T, backend *apitest.Backend, roles ...rest.Role) *apitest.Client {
	return apitest.StartServer(t, httpapi.Options{Backend: backend, Authenticate: func(*fasthttp.RequestCtx, rest.Role) (rest.Principal, error) {
		return testPrincipal(roles), nil
	}})
}

func TestAtomicBulkWithARefusedItemAppliesNothing(t *testing.T) {
	const state = `{"index":{"_id":"state","routing":"P1","version_type":"external","version":5}}` + "\n{}\n"
	for _, testCase := range []struct {
		item, errorType string
		status          int
	}{
		{`{"create":{"_id":"scan","routing":"P1"}}` + "\n{\n", "mapper_parsing_exception", 400},
		{`{"create":{"_id":"","routing":"P1"}}` + "\n{}\n", "illegal_argument_exception", 400},
		{`{"create":{"_id":"scan","routing":"P1","pipeline":"p"}}` + "\n{}\n", "illegal_argument_exception", 400},
		{`{"create":{"_id":"scan","routing":"P1","require_alias":true}}` + "\n{}\n", "index_not_found_exception", 400},
		{`{"create":{"_id":"P1"}}` + "\n{}\n", "routing_missing_exception", 400},
		{`{"index":{"_id":"scan","routing":"P1"}}` + "\n{}\n", "security_exception", 403},
		{`{"delete":{"_id":"scan","routing":"P1"}}` + "\n", "security_exception", 403},
	} {
		administrator, backend := startServer(t)
		administrator.RequireStatus(200, "PUT /scans", requiredRoutingBody)
		scanner := startServerAs(t, backend)
		for _, body := range []string{testCase.item + state, state + testCase.item} {
			requireField(t, scanner.RequireStatus(testCase.status, "POST /scans/_bulk?atomic=true", body), "error.type", testCase.errorType)
			requireField(t, administrator.RequireStatus(200, "GET /scans/_count", ""), "count", "0")
		}
		// Without atomic=true, the item fails alone.
		response := scanner.RequireStatus(200, "POST /scans/_bulk", testCase.item+state)
		requireField(t, response, "items.0.*.error.type", testCase.errorType)
		requireField(t, response, "items.1.index.status", "201")
	}
}

func TestRefusedAtomicBulkCreatesNoIndex(t *testing.T) {
	client, _ := startServer(t)
	client.RequireStatus(400, "POST /scans/_bulk?atomic=true&routing=P1", `{"create":{}}`+"\n{}\n"+`{"create":{}}`+"\n[]\n")
	client.RequireStatus(404, "GET /scans", "")
}

func TestAtomicBulkKeepsResultsAboutVersionAndExistence(t *testing.T) {
	client, _ := startServer(t)
	client.RequireStatus(201, "PUT /scans/_doc/a?routing=P1", "{}")
	response := client.RequireStatus(200, "POST /scans/_bulk?atomic=true&routing=P1",
		`{"create":{"_id":"a"}}`+"\n{}\n"+`{"update":{"_id":"b"}}`+"\n"+`{"doc":{}}`+"\n"+`{"delete":{"_id":"c"}}`+"\n"+`{"create":{"_id":"d"}}`+"\n{}\n")
	requireField(t, response, "items.#.*.status", "[409,404,404,201]")
}

func TestGroupIsNotAppliedWithoutAnItemThatMayBeRetried(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans", requiredRoutingBody)
	outdated := backend.GetState()
	client.RequireStatus(200, "PUT /other", "")
	backend.SetKnownState(outdated)
	backend.SetFaults(apitest.Faults{IsControlPlaneDown: true})
	const body = `{"index":{"_id":"scan-1","routing":"P1"}}` + "\n{}\n" + `{"index":{"_id":"P1"}}` + "\n{}\n"
	requireField(t, client.RequireStatus(200, "POST /scans/_bulk?atomic=true", body), "items.#.index.status", "[503,503]")
	// Without atomic=true, the shard confirms the index, so the refusal is final. A recreated index decides about both items.
	requireField(t, client.RequireStatus(200, "POST /scans/_bulk", body), "items.#.index.status", "[201,400]")
	backend.SetFaults(apitest.Faults{})
	client.RequireStatus(200, "DELETE /scans", "")
	client.RequireStatus(200, "PUT /scans", "")
	backend.SetKnownState(outdated)
	backend.SetFaults(apitest.Faults{IsControlPlaneDown: true})
	requireField(t, client.RequireStatus(200, "POST /scans/_bulk", body), "items.#.index.status", "[201,201]")
}
