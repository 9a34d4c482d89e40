package httpapi_test

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/testutil"
)

func TestReadsThatExceedTheBudgetTogetherAllSucceed(t *testing.T) {
	const clientCount, sourceSize = 8, 600 << 10
	backend, source := apitest.NewBackend(), []byte(newDocumentOfSize(sourceSize))
	client := apitest.StartServer(t, httpapi.Options{Backend: backend, MemoryBudget: 4 << 20})
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":1}}`)
	// Each client's first attempt keeps its result until all have been offered theirs.
	var firstAttempts, clients sync.WaitGroup
	var attemptCount atomic.Int32
	firstAttempts.Add(clientCount)
	backend.SetFaults(apitest.Faults{InterceptExecute: func(requests []protocol.Request) error {
		result := protocol.ReadResult{Outcome: protocol.OutcomeOK}
		for _, key := range requests[0].Read.Keys {
			result.Documents = append(result.Documents, protocol.Document{Key: key, Position: protocol.Position{Term: 1, SeqNo: 1}, IsLive: true, Source: source})
		}
		number := attemptCount.Add(1)
		requests[0].SetReadResult(result)
		if number <= clientCount {
			firstAttempts.Done()
			firstAttempts.Wait()
		}
		return nil
	}})
	for range clientCount {
		clients.Go(func() {
			if response := client.Send("POST /scans/_mget?timeout=5m", `{"ids":["a","b"]}`); response.Status != http.StatusOK || len(response.Body) < 2*sourceSize {
				t.Errorf("status %d, expected 200 with both sources: %.200s", response.Status, response.Body)
			}
		})
	}
	clients.Wait()
	if count := attemptCount.Load(); count > 2*clientCount {
		t.Errorf("attemptCount=%d, expected at most %d", count, 2*clientCount)
	}
	// This request needs nearly the whole budget, so it shows that no grant has leaked.
	backend.SetFaults(apitest.Faults{})
	testutil.WaitUntil(t, "the budget is free", func() bool {
		return client.Send("PUT /scans/_doc/a", newDocumentOfSize(1600<<10)).Status < http.StatusBadRequest
	})
}

// interceptReads calls observe before the backend executes requests. It is for one client at a time.
func interceptReads(backend *apitest.Backend, observe func(read *protocol.Read)) {
	var faults apitest.Faults
	faults.InterceptExecute = func(requests []protocol.Request) error {
		backend.SetFaults(apitest.Faults{})
		defer backend.SetFaults(faults)
		for i := range requests {
			observe(requests[i].Read)
		}
		return backend.Execute(requests, 0)
	}
	backend.SetFaults(faults)
}

func startServerWithScans(t *testing.T) (*apitest.Client, *apitest.Backend) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":8}}`)
	for number := range 40 {
		client.RequireStatus(201, fmt.Sprintf("PUT /scans/_doc/%02d?routing=P%d", number, number), fmt.Sprintf(`{"n":%d}`, number))
	}
	return client, backend
}

func TestSearchOfSeveralShardsReadsOnlyTheSourcesOfItsPage(t *testing.T) {
	client, backend := startServerWithScans(t)
	sourceCount := 0
	interceptReads(backend, func(read *protocol.Read) {
		if !read.OmitsSource {
			sourceCount += len(read.Keys) + int(read.Limit)
		}
	})
	requireField(t, client.RequireStatus(200, "GET /scans/_search?from=5&size=3", ""), "hits.hits.#._source.n", "[5,6,7]")
	if sourceCount != 3 {
		t.Errorf("sourceCount=%d, expected 3", sourceCount)
	}
}

func TestSearchIsRepeatedIfAHitChangesBeforeItsSourceIsRead(t *testing.T) {
	for _, testCase := range []struct{ requestLine, body, expectedSources, expectedVersions, expectedTotal string }{
		{"DELETE /scans/_doc/01?routing=P1", "", "[0,2,3]", "[1,1,1]", "39"},
		{"PUT /scans/_doc/01?routing=P1", `{"n":100}`, "[0,100,2]", "[1,2,1]", "40"},
	} {
		client, backend := startServerWithScans(t)
		changeHit := sync.OnceFunc(func() { client.Send(testCase.requestLine, testCase.body) })
		interceptReads(backend, func(read *protocol.Read) {
			if read.Kind == protocol.ReadKeys {
				changeHit()
			}
		})
		response := client.RequireStatus(200, "GET /scans/_search?size=3&version=true", "")
		requireField(t, response, "hits.hits.#._source.n", testCase.expectedSources)
		requireField(t, response, "hits.hits.#._version", testCase.expectedVersions)
		requireField(t, response, "hits.total.value", testCase.expectedTotal)
	}
}

func TestHitsOutsideThePageDoNotCountTowardItsSizeLimit(t *testing.T) {
	client, backend := startServerWithScans(t)
	var faults apitest.Faults
	faults.InterceptExecute = func(requests []protocol.Request) error {
		backend.SetFaults(apitest.Faults{})
		defer backend.SetFaults(faults)
		err := backend.Execute(requests, 0)
		for i := range requests { // A shard can return two sources.
			if !requests[i].Read.OmitsSource && len(requests[i].ReadResult.Documents) > 2 {
				apitest.SetOutcome(&requests[i], protocol.OutcomeTooLarge)
			}
		}
		return err
	}
	for number := range 4 {
		client.RequireStatus(201, fmt.Sprintf("PUT /scans/_doc/large-%d?routing=large", number), fmt.Sprintf(`{"n":%d}`, number))
	}
	backend.SetFaults(faults)
	const query = `{"query":{"term":{"_routing":"large"}}}`
	requireField(t, client.RequireStatus(200, "POST /scans/_search?from=1&size=2", query), "hits.hits.#._source.n", "[1,2]")
	client.RequireStatus(400, "POST /scans/_search?size=3", query)
}
