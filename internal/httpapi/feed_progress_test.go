package httpapi_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/service/feedwatch"
)

// feedFixture is a consumer of the index scans, and a backend whose shards can be slow although its state lists their primaries.
type feedFixture struct {
	*apitest.Backend
	registry        feedwatch.Registry
	latencyByNumber sync.Map
	progress        atomic.Pointer[protocol.FeedProgress]
	onExecute       atomic.Pointer[func([]protocol.Request)]

	t      *testing.T
	client *apitest.Client
	cursor string
	// unreadCounts has the number of written and not yet received documents, by shard number.
	unreadCounts [4]int
	routings     [4]string
	writeCount   int
}

func startFeedFixture(t *testing.T) *feedFixture {
	t.Parallel()
	f := &feedFixture{Backend: apitest.NewBackend(), t: t}
	f.client = apitest.StartServer(t, httpapi.Options{Backend: f})
	f.client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":4}}`)
	for number := range 40 {
		f.client.RequireStatus(201, fmt.Sprint("PUT /scans/_doc/P", number), "{}")
	}
	page := f.client.RequireStatus(200, "GET /_syncset/changes/scans", "")
	for _, change := range page.GetField("changes").Array() {
		f.routings[change.Get("_shard").Int()] = change.Get("_id").Str
	}
	f.cursor = page.GetField("cursor").Str
	return f
}

func (f *feedFixture) WatchShards(first protocol.ShardID, shardCount int) *feedwatch.Watch {
	return f.registry.WatchShards(first, shardCount)
}

// Execute has no entries in memory.
func (f *feedFixture) Execute(requests []protocol.Request, timeout time.Duration) error {
	if onExecute := f.onExecute.Load(); onExecute != nil {
		(*onExecute)(requests)
	}
	err, duration := f.Backend.Execute(requests, timeout), time.Duration(0)
	for i := range requests {
		read, result := requests[i].Read, &requests[i].ReadResult
		if read == nil {
			continue
		}
		value, _ := f.latencyByNumber.Load(int(requests[i].Shard - f.GetState().Indices["scans"].FirstShardId))
		latency, _ := value.(time.Duration)
		duration = max(duration, min(latency, timeout))
		if latency > timeout {
			*result = protocol.ReadResult{Outcome: protocol.OutcomeUnavailable}
		}
		if latency > timeout || read.Kind != protocol.ReadChanges {
			continue
		}
		if read.FeedFlags&protocol.FeedIsMemoryOnly != 0 && len(result.Documents) > 0 {
			result.Documents, result.Cursor, read.Cursor.IsCaughtUp = nil, read.Cursor, false
		}
		result.Progress.Term = f.GetState().GetShard(requests[i].Shard).PrimaryTerm
		if progress := f.progress.Load(); progress != nil {
			result.Progress = progress
			if progress.RemovedSeqNo > read.Cursor.IgnoredSeqNo {
				result.Outcome = protocol.OutcomeCursorExpired
			}
		}
	}
	time.Sleep(duration)
	return err
}

// writeDocuments uses one routing value per shard.
func (f *feedFixture) writeDocuments(documentCount int, shardNumbers ...int) {
	for _, number := range slices.Repeat(shardNumbers, documentCount) {
		f.client.RequireStatus(201, fmt.Sprint("PUT /scans/_doc/", f.writeCount, "?routing=", f.routings[number]), "{}")
		f.registry.ReportChange(f.GetState().Indices["scans"].FirstShardId + uint64(number))
		f.writeCount++
		f.unreadCounts[number]++
	}
}

func (f *feedFixture) readPage() {
	f.t.Helper()
	page := f.client.RequireStatus(200, "GET /_syncset/changes/scans?size=10&cursor="+f.cursor, "")
	for _, number := range page.GetField("changes.#._shard").Array() {
		f.unreadCounts[number.Int()]--
	}
	f.cursor = page.GetField("cursor").Str
}

// drainShards requires every document of shardNumbers, while shard 3 gets a write before each page.
func (f *feedFixture) drainShards(shardNumbers ...int) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); slices.ContainsFunc(shardNumbers, func(number int) bool { return f.unreadCounts[number] != 0 }); {
		if time.Now().After(deadline) {
			f.t.Fatalf("unreadCounts=%v, expected 0 for shards %v", f.unreadCounts, shardNumbers)
		}
		f.writeDocuments(1, 3)
		f.readPage()
	}
}

func TestLargeRoutingValueAndOtherShardsBothProgress(t *testing.T) {
	f := startFeedFixture(t)
	f.writeDocuments(500, 0)
	f.writeDocuments(1, 1)
	f.drainShards(1)
	if f.unreadCounts[0] == 0 {
		t.Error("shard 1 was read only after all 50 pages of shard 0")
	}
	f.drainShards(0, 3)
}

func TestUnreachableShardDoesNotBlockTheFeed(t *testing.T) {
	f := startFeedFixture(t)
	f.writeDocuments(25, 0, 1, 2)
	f.latencyByNumber.Store(0, time.Hour)
	f.drainShards(1, 2, 3)
	response := f.client.RequireStatus(503, "GET /_syncset/changes/scans?timeout=100ms&cursor="+f.cursor, "")
	if shardCount := response.Header.Get("X-Syncset-Shard-Count"); shardCount != "4" {
		t.Errorf("X-Syncset-Shard-Count=%q, expected 4", shardCount)
	}
	f.latencyByNumber.Clear()
	f.drainShards(0)
}

// listPrimaryAsDown publishes a state in which the node of the shard's primary is down.
func (f *feedFixture) listPrimaryAsDown(shardNumber uint64) {
	state := f.GetState()
	records := proto.CloneOf(state.BuildSnapshot())
	for _, node := range records.Nodes {
		node.IsAlive = node.Id != state.GetShard(state.Indices["scans"].FirstShardId+shardNumber).GetPrimary().NodeId
	}
	f.SetKnownState(cluster.BuildState(records))
}

func TestShardOfADownNodeIsReadOnlyWhileItAnswers(t *testing.T) {
	f := startFeedFixture(t)
	f.latencyByNumber.Store(1, time.Hour)
	f.listPrimaryAsDown(1)
	f.writeDocuments(1, 1, 3)
	// A read of shard 1 would delay this page by an eighth of the timeout.
	startTime := time.Now()
	page := f.client.RequireStatus(200, "GET /_syncset/changes/scans?timeout=4m&cursor="+f.cursor, "")
	requireField(t, page, "[changes.#._shard,unavailable_shards]", "[[3],[1]]")
	if duration := time.Since(startTime); duration > 20*time.Second {
		t.Errorf("duration=%v, expected no wait for shard 1", duration)
	}
	f.latencyByNumber.Clear()
	f.drainShards(1)
}

func TestChangeEndsTheWaitForAnUnreachableShard(t *testing.T) {
	f := startFeedFixture(t)
	f.latencyByNumber.Store(0, time.Hour)
	f.writeDocuments(1, 1)
	f.readPage() // Shard 0 times out, so the next request reads it last.
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		time.Sleep(time.Second)
		f.writeDocuments(1, 2)
	})
	page := f.client.RequireStatus(200, "GET /_syncset/changes/scans?timeout=20s&cursor="+f.cursor, "")
	requireField(t, page, "[changes.#._shard,caught_up,unavailable_shards]", "[[2],false,[0]]")
}

func TestSlowShardProgressesBesideFastOnes(t *testing.T) {
	f := startFeedFixture(t)
	f.writeDocuments(1, 0)
	f.latencyByNumber.Store(0, 1100*time.Millisecond)
	f.drainShards(0)
}

func TestWindowsOfUnreachableShardsDoNotBlockTheFeed(t *testing.T) {
	f := startFeedFixture(t)
	for number, documentCount := range []int{100, 50} { // The smaller backlog opens the second window.
		f.writeDocuments(documentCount, number)
		f.readPage()
	}
	f.latencyByNumber.Store(0, time.Hour)
	f.latencyByNumber.Store(1, time.Hour)
	watch := f.WatchShards(f.GetState().Indices["scans"].FirstShardId, 1)
	watch.StoreStatus(0, feedwatch.Status{}) // Shard 0 times out in the first round, and shard 1 in that of its backlog.
	watch.Close()
	f.writeDocuments(25, 2)
	f.drainShards(2)
}

func TestResumeCursorOfAnExpiryIsRefusedAfterAPurge(t *testing.T) {
	f := startFeedFixture(t)
	for i, expectedCause := range []string{"expired", "purged"} {
		f.progress.Store(&protocol.FeedProgress{LastSeqNo: 100, RemovedSeqNo: 90, PurgeHorizon: uint64(80 * i)})
		refusal := f.client.RequireStatus(410, "GET /_syncset/changes/scans?cursor="+f.cursor, "")
		requireField(t, refusal, "cause", expectedCause)
		f.cursor = refusal.GetField("resume_cursor").Str
	}
	f.readPage()
}

func TestChangeDoesNotInterruptARefusal(t *testing.T) {
	f := startFeedFixture(t)
	f.latencyByNumber.Store(0, time.Hour)
	f.writeDocuments(1, 1)
	f.readPage() // Shard 0 times out, so the next request reads it last.
	f.latencyByNumber.Clear()
	firstShardID := f.GetState().Indices["scans"].FirstShardId
	f.onExecute.Store(new(func(requests []protocol.Request) {
		if len(requests) > 0 && requests[0].Shard == firstShardID {
			f.progress.Store(&protocol.FeedProgress{LastSeqNo: 100, RemovedSeqNo: 90})
		} else if f.progress.Load() != nil { // The other shards are asked whether they refuse the cursor too.
			f.registry.ReportChange(firstShardID + 1)
			time.Sleep(time.Second)
		}
	}))
	f.client.RequireStatus(410, "GET /_syncset/changes/scans?timeout=20s&wait=0&cursor="+f.cursor, "")
}
