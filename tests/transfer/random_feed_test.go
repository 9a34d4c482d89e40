package transfer

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// acknowledgedWrites holds the highest acknowledged _seq_no of each id.
type acknowledgedWrites struct {
	mutex  sync.Mutex
	seqNos map[string]int64
}

func (w *acknowledgedWrites) cloneSeqNos() map[string]int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return maps.Clone(w.seqNos)
}

// writeRandomly writes and deletes documents of skewed sizes under skewed routing values.
func (w *acknowledgedWrites) writeRandomly(ctx context.Context, cluster *testcluster.Cluster, requestCount int) {
	random, writer := rand.New(rand.NewPCG(3, 4)), cluster.RequireClient()
	for range requestCount {
		var body strings.Builder
		for range 1 + random.IntN(1+random.IntN(60)) {
			parcel := random.IntN(1 + random.IntN(400))
			key := fmt.Sprintf(`{"_id":"%d-%d","routing":"P%[1]d"}`, parcel, random.IntN(8))
			if random.IntN(10) == 0 {
				fmt.Fprintf(&body, "{\"delete\":%s}\n", key)
			} else {
				fmt.Fprintf(&body, "{\"index\":%s}\n{\"text\":\"%0*d\"}\n", key, 1<<random.IntN(1+random.IntN(18)), 0)
			}
		}
		response, err := writer.Send(ctx, http.MethodPost, "/scans/_bulk", []byte(body.String()))
		if err != nil {
			return
		}
		w.mutex.Lock()
		for _, item := range gjson.GetBytes(response.Body, "items.#.*").Array() {
			if seqNo := item.Get("_seq_no"); seqNo.Exists() {
				w.seqNos[item.Get("_id").Str] = seqNo.Int()
			}
		}
		w.mutex.Unlock()
	}
}

// Consumers with random page sizes share two nodes' statuses, and the slow ones fall behind the short logs.
func TestRandomConsumersGetEachKeyInOrderAndEveryWriteAtCaughtUp(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 2, ControllerCount: 1, NodeFlags: []string{"--memory-budget=128MiB", "--log-retention-size=1MiB", "--log-segment-size=1MiB"}})
	cluster.RequireIndex("scans", 40, 1)
	writes := &acknowledgedWrites{seqNos: map[string]int64{}}
	writing, endWriting := context.WithCancel(t.Context())
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() {
		defer endWriting()
		writes.writeRandomly(writing, cluster, 600)
	})
	for seed, maxPageSize := range []int{5, 40, 400, 4000} {
		background.Go(func() {
			if err := consumeRandomly(writing, cluster, writes, rand.New(rand.NewPCG(5, uint64(seed))), maxPageSize); err != nil {
				t.Errorf("consumer with maxPageSize=%d: %v", maxPageSize, err)
			}
		})
	}
}

// consumeRandomly reads until it has caught up after the end of writing.
func consumeRandomly(writing context.Context, cluster *testcluster.Cluster, writes *acknowledgedWrites, random *rand.Rand, maxPageSize int) error {
	received, cursor, reader := map[string]int64{}, "", cluster.RequireClient()
	for {
		isLast, expected, pageSize := writing.Err() != nil, writes.cloneSeqNos(), 1+random.IntN(maxPageSize)
		path := fmt.Sprintf("%s&size=%d&wait=%dms&cursor=%s", feedPath, pageSize, random.IntN(2)*random.IntN(100), cursor)
		response, err := reader.Send(context.WithoutCancel(writing), http.MethodGet, path, nil)
		if err != nil {
			return err
		} else if response.StatusCode == http.StatusTooManyRequests {
			continue
		} else if err := response.CheckStatus(); err != nil {
			return err
		}
		page := gjson.ParseBytes(response.Body)
		changes := page.Get("changes").Array()
		cursor = page.Get("cursor").Str
		// Only an atomic group, which a small _bulk of one routing value is, may exceed the page.
		if len(changes) > pageSize && slices.ContainsFunc(changes, func(change gjson.Result) bool { return change.Get("_routing").Str != changes[0].Get("_routing").Str }) {
			return fmt.Errorf("the page has %d changes, expected at most %d", len(changes), pageSize)
		}
		for _, change := range changes {
			id, seqNo := change.Get("_id").Str, change.Get("_seq_no").Int()
			if previous, isKnown := received[id]; isKnown && seqNo <= previous {
				return fmt.Errorf("%s arrives with _seq_no=%d after %d", id, seqNo, previous)
			}
			received[id] = seqNo
		}
		if !page.Get("caught_up").Bool() {
			continue
		}
		for id, seqNo := range expected {
			if actual, isKnown := received[id]; !isKnown || actual < seqNo {
				return fmt.Errorf("the consumer is caught up with %s at _seq_no=%d, but %d was acknowledged before its request", id, actual, seqNo)
			}
		}
		if isLast {
			return nil
		}
	}
}
