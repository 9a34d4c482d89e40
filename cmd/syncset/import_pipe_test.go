package main

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/tools/client"
	"syncset/internal/tools/transfer"
)

func TestImportDrainsItsPipeAfterASignal(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	options := transfer.ImportOptions{Options: transfer.Options{Client: client.Options{URLs: []string{server.URL}}, Index: "scans", RetryTimeout: time.Minute}, Concurrency: 1}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if result, err := importFromPipe(ctx, options, strings.NewReader("{}")); !errors.Is(err, context.Canceled) || result.Imported != 1 {
		t.Errorf("result is %+v and error is %v, expected 1 imported line and the cancellation", result, err)
	}
}
