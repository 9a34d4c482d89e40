package httpapi_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
)

func TestOtherRequestsDoNotEndAPageInsideARoutingValue(t *testing.T) {
	const documentCount, request = 300, "GET /_syncset/export/scans?size=1000&timeout="
	backend := apitest.NewBackend()
	client := apitest.StartServer(t, httpapi.Options{Backend: backend, MemoryBudget: 32 << 20})
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":1}}`)
	for id := range documentCount {
		client.RequireStatus(201, fmt.Sprint("PUT /scans/_doc/", id, "?routing=P"), newDocumentOfSize(8000))
	}
	// This request leaves about 1 MiB free until it is released.
	reserved, released := make(chan struct{}), make(chan struct{})
	backend.SetFaults(apitest.Faults{InterceptExecute: func(requests []protocol.Request) error {
		backend.SetFaults(apitest.Faults{})
		for requests[0].ReserveResult(1 << 20) {
		}
		close(reserved)
		<-released
		return backend.Execute(requests, 0)
	}})
	var background sync.WaitGroup
	background.Go(func() { client.Send("GET /scans/_doc/missing", "") })
	<-reserved
	response := client.Send(request+"1s", "")
	close(released)
	background.Wait()
	if response.Status != 200 {
		response = client.RequireStatus(200, request+"1m", "")
	}
	if lineCount := strings.Count(response.Body, "\n"); lineCount != documentCount {
		t.Errorf("lineCount=%d, expected all %d documents of the routing value", lineCount, documentCount)
	}
}
