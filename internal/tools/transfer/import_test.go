package transfer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/tools/client"
)

func TestConflictsWithLargeDocumentsAreReportedByLine(t *testing.T) {
	const lineCount = 8
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend(), MemoryBudget: 1 << 20})
	var input strings.Builder
	for id := range lineCount {
		server.RequireStatus(201, fmt.Sprint("PUT /scans/_doc/", id), `{"photo":"`+strings.Repeat("x", 200<<10)+`"}`)
		fmt.Fprintf(&input, "{\"id\":%d}\n", id)
	}
	result, err := Import(t.Context(), ImportOptions{
		Options: Options{Client: client.Options{URLs: []string{server.URL}}, Index: "scans", RetryTimeout: time.Minute},
		Fields:  Fields{ID: "id"}, Concurrency: 1, OnRejected: func(int, error) {},
	}, strings.NewReader(input.String()))
	if err != nil || result != (ImportResult{Rejected: lineCount}) {
		t.Errorf("result is %+v and error is %v, expected %d rejected lines", result, err, lineCount)
	}
}
