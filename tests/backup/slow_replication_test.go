package backup

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/tools/chaos"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestSlowReplicationOfFewWritesDoesNotLimitJobs(t *testing.T) {
	testutil.SkipUnlessLong(t)
	network := chaos.NewNetwork()
	t.Cleanup(network.Close)
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 2, ControllerCount: 1, Configure: network.AddProcess})
	cluster.RequireIndex("live", 4, 1)
	nodes := cluster.GetNodes()
	network.AddDelay(nodes, nodes, 15*time.Millisecond)
	s := newSession(t, cluster, nodes[0])
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		for ctx.Err() == nil {
			_, _ = s.Send(ctx, http.MethodPost, "/live/_doc", []byte("{}")) // The loop below counts the successes.
		}
	})
	// The limit counts only between two scrapes that show steady writes, because it also ends when they do.
	previousCount := int64(0)
	testcluster.WaitUntil(t, func(context.Context) error {
		const minWriteCount, series = 60, "\nsyncset_background_limit_bytes_per_second "
		response, err := s.Send(ctx, http.MethodGet, "/metrics", nil)
		if err != nil {
			return err
		}
		_, limit, _ := strings.Cut(string(response.Body), series)
		var bytesPerSecond float64
		if _, err := fmt.Sscan(limit, &bytesPerSecond); err != nil {
			return err
		}
		count := s.requireStatus(http.StatusOK, "GET /live/_count", "").Get("count").Int()
		isWriting := count > previousCount
		if previousCount = count; count < minWriteCount || !isWriting || bytesPerSecond < 24<<20 {
			return fmt.Errorf("the limit is %.0f after %d writes, expected at least 24 MiB/s after %d", bytesPerSecond, count, minWriteCount)
		}
		return nil
	})
}
