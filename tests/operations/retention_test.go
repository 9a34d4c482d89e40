package operations

import (
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// The only assertion on time is a lower bound, which a slow machine cannot break.
func TestDocumentsExpireThroughFailoverAndLeaveNoFiles(t *testing.T) {
	t.Parallel()
	const retention, documentCount = 10 * time.Second, 500
	cluster := testcluster.Start(t, devcluster.Options{ControllerCount: 1})
	cluster.RequireIndex("scans", 2, 2)
	var bulk strings.Builder
	for i := range documentCount {
		fmt.Fprintf(&bulk, "{\"create\":{\"_id\":\"scan-%d\",\"routing\":\"parcel-%d\"}}\n{\"number\":%d}\n", i, i%50, i)
	}
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk?timeout=60s", bulk.String())
	cluster.RequireStatus(http.StatusNotFound, http.MethodDelete, "/scans/_doc/deleted?version_type=external&version=9&timeout=60s", "")
	startTime := time.Now()
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"retention": "10s"}`)

	primary, _ := cluster.RequireCopies("scans", 0)
	primary.Kill()
	cluster.RequireNoError(primary.Start())
	client := cluster.RequireClient()
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		response, err := client.Send(ctx, http.MethodGet, "/scans/_count", nil)
		if err != nil || response.StatusCode != http.StatusOK {
			return fmt.Errorf("_count failed: %v, %w", response, err)
		}
		count := gjson.GetBytes(response.Body, "count").Int()
		if age := time.Since(startTime); count != documentCount && age < retention {
			t.Fatalf("%d of %d documents remain %v after a retention of %v was set", count, documentCount, age, retention)
		}
		if count > 0 {
			return fmt.Errorf("%d documents have not expired", count)
		}
		return nil
	})

	cluster.RequireGreen()
	cluster.RequireEqualCopies()
	cluster.RequireStatus(http.StatusConflict, http.MethodPut, "/scans/_doc/deleted?version_type=external&version=8&timeout=60s", "{}")
	testcluster.WaitUntil(t, func(context.Context) error {
		for _, node := range cluster.GetNodes() {
			if size := sumTableSizes(node.DataDirectory); size > 2000 {
				return fmt.Errorf("%s keeps %d bytes of tables for one tombstone", node.Name, size)
			}
		}
		return nil
	})
	cluster.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_create/scan-0?routing=parcel-0&timeout=60s", "{}")
}

// sumTableSizes ignores the files that are deleted meanwhile.
func sumTableSizes(dataDirectory string) (size int64) {
	_ = filepath.WalkDir(dataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && filepath.Ext(path) == ".sst" {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}

func TestRemovalOfRetentionIsAcknowledgedOnceEveryShardHasCaughtUp(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ControllerCount: 1})
	// A retention that is added later counts from the next tick of the clock. Until then nothing is due, and no change waits.
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/scans", `{"settings": {"number_of_shards": 1, "number_of_replicas": 0, "retention": "1h"}}`)
	cluster.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/scan?timeout=60s", "{}")
	removeRetention := func(ctx context.Context, timeout string, expected bool) error {
		response, err := cluster.RequireClient().Send(ctx, http.MethodPut, "/scans/_settings?timeout="+timeout, []byte(`{"retention": null}`))
		if err != nil || response.StatusCode != http.StatusOK {
			return fmt.Errorf("the change failed: %v, %w", response, err)
		} else if isAcknowledged := gjson.GetBytes(response.Body, "acknowledged").Bool(); isAcknowledged != expected {
			t.Fatalf("acknowledged=%t, expected %t", isAcknowledged, expected)
		}
		return nil
	}
	primary, _ := cluster.RequireCopies("scans", 0)
	primary.Kill()
	testcluster.WaitUntil(t, func(ctx context.Context) error { return removeRetention(ctx, "1s", false) })
	cluster.RequireNoError(primary.Start())
	cluster.RequireGreen()
	testcluster.WaitUntil(t, func(ctx context.Context) error { return removeRetention(ctx, "60s", true) })
	cluster.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_doc/scan?timeout=60s", "")
}
