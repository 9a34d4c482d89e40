package httpapi_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"syncset/internal/core/feed"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/testutil"
)

func requireReason(t *testing.T, response apitest.Response, expected string) {
	t.Helper()
	if reason := response.GetField("error.reason").Str; !strings.Contains(reason, expected) {
		t.Errorf("the reason is %q, expected it to contain %q", reason, expected)
	}
}

func TestFeedReturnsEachChangeOnce(t *testing.T) {
	client, _ := startServer(t)
	fillScans(t, client)
	cursor, counts := "", map[string]int{}
	for isCaughtUp := false; !isCaughtUp; {
		page := client.RequireStatus(200, "POST /_syncset/changes/scans-0?size=30", `{"cursor":"`+cursor+`"}`)
		changes := page.GetField("changes").Array()
		for _, change := range changes {
			counts[change.Get("[_routing,_id]").Raw]++
		}
		if cursor, isCaughtUp = page.GetField("cursor").Str, page.GetField("caught_up").Bool(); len(changes) > 30 {
			t.Errorf("the page has %d changes, expected at most 30", len(changes))
		}
	}
	for key, count := range counts {
		if count != 1 || len(counts) != 120 {
			t.Fatalf("%s arrived %d times among %d keys, expected once among 120", key, count, len(counts))
		}
	}
	seqNo := client.RequireStatus(200, "DELETE /scans-0/_doc/s2?routing=P3", "").GetField("_seq_no").Raw
	page := client.RequireStatus(200, "GET /_syncset/changes/scans-0?wait=30s&cursor="+cursor, "")
	requireField(t, page, "changes", `[{"_id":"s2","_routing":"P3","_shard":2,"_seq_no":`+seqNo+`,"_version":2,"deleted":true}]`)
	cursor = page.GetField("cursor").Str
	requireField(t, client.RequireStatus(200, "GET /_syncset/changes/scans-0?wait=1ms&cursor="+cursor, ""), "@this", `{"changes":[],"cursor":"`+cursor+`","caught_up":true,"remaining":0}`)
}

func TestFeedFiltersTheSourceAndKeepsItOnOneLine(t *testing.T) {
	client, backend := startServer(t)
	// Only the previous release accepts this mapping.
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_Admin{Admin: &protocol.AdminRequest{Operation: &protocol.AdminRequest_PutTemplate{PutTemplate: &protocol.Template{
		Name: "private", IndexPatterns: []string{"private"}, Body: []byte(`{"template":{"mappings":{"_source":{"excludes":["secret"]}}}}`),
	}}}}})
	client.RequireStatus(201, "PUT /private/_doc/1", `{"secret":1,"a":2}`)
	client.RequireStatus(201, "PUT /indented/_doc/1", "{\r\n \"a\": \"\\n\"\r\n}\n")
	for index, source := range map[string]string{"private": `{"a":2}`, "indented": `{ "a": "\n"}`} {
		requireField(t, client.RequireStatus(200, "GET /_syncset/changes/"+index, ""), "changes", `[{"_id":"1","_shard":2,"_seq_no":0,"_version":1,"deleted":false,"_source":`+source+`}]`)
	}
}

func TestUnusableCursorsGetClearErrors(t *testing.T) {
	client, backend := startServer(t)
	fillScans(t, client)
	cursor := client.RequireStatus(200, "GET /_syncset/changes/scans-0?shard=1", "").GetField("cursor").Str
	scrollID := client.RequireStatus(200, "GET /scans-0/_search?scroll=1m", "").GetField("_scroll_id").Str
	request := "GET /_syncset/changes/scans-0?shard=1&cursor="
	for i := range cursor {
		requireReason(t, client.RequireStatus(400, request+cursor[:i]+"."+cursor[i+1:], ""), "is malformed")
		requireReason(t, client.RequireStatus(400, request+cursor[:i]+map[bool]string{true: "B", false: "A"}[cursor[i] == 'A']+cursor[i+1:], ""), "is malformed")
	}
	requireReason(t, client.RequireStatus(400, request+scrollID, ""), "[cursor] is malformed")
	requireReason(t, client.RequireStatus(400, "GET /_search/scroll/"+cursor, ""), "[scroll_id] is malformed")
	requireReason(t, client.RequireStatus(400, "GET /_syncset/changes/scans-1?shard=1&cursor="+cursor, ""), "belongs to index [scans-0]")
	requireReason(t, client.RequireStatus(400, "GET /_syncset/changes/scans-0?shard=2&cursor="+cursor, ""), "belongs to other shards")
	for outcome, reason := range map[protocol.Outcome]string{protocol.OutcomeCursorExpired: "is too old", protocol.OutcomeHistoryChanged: "may have lost writes"} {
		backend.SetFaults(apitest.Faults{InterceptExecute: func(requests []protocol.Request) error {
			apitest.SetOutcome(&requests[0], outcome)
			return nil
		}})
		requireReason(t, client.RequireStatus(410, request+cursor, ""), reason)
	}
	backend.SetFaults(apitest.Faults{})
	client.RequireStatus(200, "DELETE /scans-0", "")
	client.RequireStatus(404, request+cursor, "")
	client.RequireStatus(200, "PUT /scans-0", `{"settings":{"number_of_shards":7}}`)
	requireReason(t, client.RequireStatus(410, request+cursor, ""), "belongs to another index named [scans-0]")
}

func TestLargeDocumentsOnManyShardsFitTheMemoryBudget(t *testing.T) {
	const documentCount = 24
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend(), MemoryBudget: 80 << 20})
	client.RequireStatus(200, "PUT /large", `{"settings":{"number_of_shards":64}}`)
	for id := range documentCount {
		client.RequireStatus(201, fmt.Sprint("PUT /large/_doc/", id), `{"text":"`+strings.Repeat("x", 4<<20)+`"}`)
	}
	var changeCount, hitCount int64
	for page := (apitest.Response{}); !page.GetField("caught_up").Bool(); changeCount += page.GetField("changes.#").Int() {
		page = client.RequireStatus(200, "GET /_syncset/changes/large?cursor="+page.GetField("cursor").Str, "")
	}
	for page := client.RequireStatus(200, "GET /large/_search?scroll=1m&size=100", ""); page.GetField("hits.hits.#").Int() > 0; {
		hitCount += page.GetField("hits.hits.#").Int()
		page = client.RequireStatus(200, "GET /_search/scroll/"+page.GetField("_scroll_id").Str, "")
	}
	if changeCount != documentCount || hitCount != documentCount {
		t.Errorf("the feed has %d changes and the scroll %d hits, expected %d", changeCount, hitCount, documentCount)
	}
}

func TestDocumentAboveTheMemoryBudgetIsReadable(t *testing.T) {
	backend := apitest.NewBackend()
	writer := apitest.StartServer(t, httpapi.Options{Backend: backend})
	reader := apitest.StartServer(t, httpapi.Options{Backend: backend, MemoryBudget: 8 << 20})
	writer.RequireStatus(200, "PUT /large", `{"settings":{"number_of_shards":1}}`)
	followerCursor := reader.RequireStatus(200, "GET /_syncset/changes/large", "").GetField("cursor").Str
	source := `{"text":"` + strings.Repeat("x", protocol.MaxSourceSize-11) + `"}`
	writer.RequireStatus(201, "PUT /large/_doc/a", "{}")
	writer.RequireStatus(201, "PUT /large/_doc/b", source)
	writer.RequireStatus(201, "PUT /large/_doc/c", "{}")
	// The server releases a large response's memory only after the client has read it.
	sendRequest := func(requestLine, body string) (response apitest.Response) {
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			if response = reader.Send(requestLine, body); response.Status != 429 {
				break
			}
		}
		if response.Status != 200 {
			t.Fatalf("%s: status is %d, expected 200: %.300s", requestLine, response.Status, response.Body)
		}
		return response
	}
	sizes := map[string]int{
		"get":  len(sendRequest("GET /large/_doc/b", "").Body),
		"mget": len(sendRequest("POST /large/_mget", `{"ids":["b"]}`).Body),
	}
	addHits := func(name string, page apitest.Response, path string) {
		for _, hit := range page.GetField(path).Array() {
			sizes[name] += len(hit.Get("_source").Raw)
		}
	}
	for _, cursor := range []string{"", followerCursor} {
		for name, isCaughtUp := "feed "+cursor, false; !isCaughtUp; {
			page := sendRequest("GET /_syncset/changes/large?cursor="+cursor, "")
			addHits(name, page, "changes")
			cursor, isCaughtUp = page.GetField("cursor").Str, page.GetField("caught_up").Bool()
		}
	}
	for _, order := range []string{"_doc", "_id"} {
		page := sendRequest("GET /large/_search?scroll=1m&sort="+order, "")
		for ; page.GetField("hits.hits.#").Int() > 0; page = sendRequest("GET /_search/scroll/"+page.GetField("_scroll_id").Str, "") {
			addHits("scroll by "+order, page, "hits.hits")
		}
	}
	for page := sendRequest("GET /_syncset/export/large?shard=0", ""); len(page.Body) > 0; {
		sizes["export"] += len(page.Body)
		page = sendRequest("GET /_syncset/export/large?shard=0&after="+page.Header.Get("X-Syncset-After"), "")
	}
	for name, size := range sizes {
		if size < len(source)+4 || size > len(source)+1000 {
			t.Errorf("%s returned %d bytes, expected about %d", name, size, len(source))
		}
	}
	if len(sizes) != 7 {
		t.Errorf("sizes=%v, expected 7 readers", sizes)
	}
}

func TestShutdownEndsALongPoll(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans", "")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	server, readCount := httpapi.NewServer(httpapi.Options{Backend: backend}), 0
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { _ = server.Serve(listener) })
	backend.SetFaults(apitest.Faults{InterceptExecute: func(requests []protocol.Request) error {
		if readCount++; readCount == 1 {
			background.Go(func() { _ = server.Shutdown(context.Background()) })
		}
		requests[0].ReadResult = protocol.ReadResult{Outcome: protocol.OutcomeOK, Cursor: &protocol.Cursor{IsCaughtUp: true}}
		return nil
	}})
	response := apitest.NewClient(t, fmt.Sprint("http://", listener.Addr())).RequireStatus(200, "GET /_syncset/changes/scans?shard=0&wait=1m", "")
	// A poll that lasted its whole minute would have read 30 times.
	if backend.SetFaults(apitest.Faults{}); readCount > 15 || !response.GetField("caught_up").Bool() {
		t.Errorf("after %d reads the response is %s, expected an early empty page", readCount, response.Body)
	}
}

func TestCursorThatExceedsAURLIsOnlyGivenForABody(t *testing.T) {
	client, _ := startServer(t)
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":6000}}`)
	requireReason(t, client.RequireStatus(400, "GET /_syncset/changes/scans?start=now", ""), "repeat the request by POST")
	cursor := client.RequireStatus(200, "POST /_syncset/changes/scans?start=now", "").GetField("cursor").Str
	client.RequireStatus(201, "PUT /scans/_doc/1", "{}")
	requireField(t, client.RequireStatus(200, "POST /_syncset/changes/scans", `{"cursor":"`+cursor+`"}`), "changes.#._id", `["1"]`)
	cursor = client.RequireStatus(200, "GET /_syncset/changes/scans?start=now&shard=0-2999", "").GetField("cursor").Str
	client.RequireStatus(200, "GET /_syncset/changes/scans?cursor="+cursor, "")
}

// wholeGroupBackend treats all entries after a cursor that follows the log as one atomic group.
type wholeGroupBackend struct{ *apitest.Backend }

func (b wholeGroupBackend) Execute(requests []protocol.Request, timeout time.Duration) error {
	for _, request := range requests {
		if read := request.Read; read != nil && read.Kind == protocol.ReadChanges && feed.FollowsLog(read.Cursor) {
			read.Limit, read.MaxSize = 1000, protocol.MaxReadResultSize
		}
	}
	return b.Backend.Execute(requests, timeout)
}

func TestFeedPassesALargeGroup(t *testing.T) {
	const documentCount = 16
	client := apitest.StartServer(t, httpapi.Options{Backend: wholeGroupBackend{apitest.NewBackend()}, MemoryBudget: 4 << 20})
	client.RequireStatus(200, "PUT /scans", `{"settings":{"number_of_shards":1}}`)
	client.RequireStatus(201, "PUT /scans/_doc/first", "{}")
	page := client.RequireStatus(200, "GET /_syncset/changes/scans", "")
	for i := range documentCount {
		client.RequireStatus(201, fmt.Sprintf("PUT /scans/_doc/%d?routing=P", i), newDocumentOfSize(200<<10))
	}
	changeCount := 0
	for range documentCount {
		page = client.RequireStatus(200, "GET /_syncset/changes/scans?cursor="+page.GetField("cursor").Str, "")
		changeCount += len(page.GetField("changes").Array())
	}
	if changeCount != documentCount || !page.GetField("caught_up").Bool() {
		t.Errorf("changeCount=%d, expected %d and caught_up in %.200s", changeCount, documentCount, page.Body)
	}
}

func TestWaitExtendsTheTimeoutOfFilters(t *testing.T) {
	client, _ := startServer(t)
	client.RequireStatus(201, "PUT /scans/_doc/1", `{"`+strings.Repeat("a", 20_000)+`":1}`)
	client.RequireStatus(200, "GET /_syncset/changes/scans?wait=1m&timeout=100ms&filter_path=-**."+strings.Repeat("*a", 2000)+"z", "")
}
