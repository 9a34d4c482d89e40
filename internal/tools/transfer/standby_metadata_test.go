package transfer

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/httpapi/standby"
	"syncset/internal/testutil"
	"syncset/internal/tools/client"
)

// At a fixed interval, the commits of another replicator can overtake every read.
func TestReplicatorLeavesItsPollIntervalAfterAMetadataConflict(t *testing.T) {
	const maxConflictCount = 100
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var conflictCount atomic.Int64
	var conflictTime atomic.Pointer[time.Time]
	var hasEarlyRead atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			if previous := conflictTime.Swap(nil); previous != nil && time.Since(*previous) < pollInterval/2 {
				hasEarlyRead.Store(true)
				cancel()
			}
			_, _ = fmt.Fprint(writer, `{"digest":"current"}`)
			return
		}
		if conflictTime.Store(new(time.Now())); conflictCount.Add(1) == maxConflictCount {
			cancel()
		}
		writer.WriteHeader(http.StatusConflict)
		_, _ = fmt.Fprintf(writer, `{"error":{"type":%q}}`, standby.MetadataConflictErrorType)
	}))
	defer server.Close()
	siteClient, err := client.New(buildOptions(server.URL).Client)
	testutil.RequireNoError(t, err)
	bothSites := site{session{client: siteClient, escapedIndex: "scans"}, "to"}
	replicator := &metadataReplicator{sitePair: &sitePair{source: bothSites, target: bothSites}}
	replicator.confirmSource(time.Now().Add(time.Hour))
	if err := replicator.followMetadata(ctx); ctx.Err() == nil {
		t.Fatalf("the replicator has ended with err=%v", err)
	}
	if !hasEarlyRead.Load() {
		t.Errorf("no read has followed one of %d conflicts within half of pollInterval=%s", maxConflictCount, pollInterval)
	}
}
