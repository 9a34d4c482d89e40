package engine

import (
	"fmt"
	"sync"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/query"
)

func TestSearchIndexesWriteBuffersInParallel(t *testing.T) {
	const documentCount = 50
	var source definitionSource
	source.setEntries(t, "depot,time")
	e := openTestEngine(t, newTestDisk(), 0, func(options *Options) {
		source.configureEngine(options)
		options.tuning = defaultTuning
		options.maxSerialIndexingSize = 1
	})
	copyIDs := []protocol.CopyID{1, 2, 3, 4, 5, 6}
	for _, copyID := range copyIDs {
		e.CreateCopy(testShard, copyID)
		for i, m := 0, newModel(nil); i < documentCount; i++ {
			e.Apply(copyID, m.appendWrite(protocol.NewKey("", fmt.Sprint(copyID, "-", i)), []byte(`{"depot":"a","time":5}`)))
		}
	}
	getPostings := func(copyID protocol.CopyID) *bufferPostings {
		c := e.findCopy(copyID)
		c.mutex.RLock()
		defer c.mutex.RUnlock()
		return getBufferPostings(c.active)
	}
	compiled, err := query.Compile(&query.Request{Query: gjson.Parse(`{"term":{"depot":"a"}}`)}, indexedMappings)
	requireNoError(t, err)
	read := newIndexedRead(t, compiled, 0, true)

	// The search cannot pass the second copy, so only other goroutines can index the last.
	blocked, last := getPostings(2), getPostings(6)
	blocked.mutex.Lock()
	unblock := sync.OnceFunc(blocked.mutex.Unlock)
	defer unblock()
	var result protocol.ReadResult
	var search sync.WaitGroup
	search.Go(func() { result, err = e.ExecuteIndexedQuery(&IndexedQuery{Read: read, Copies: copyIDs}) })
	waitUntil(t, "the last copy's write buffer is indexed", func() bool {
		last.mutex.Lock()
		defer last.mutex.Unlock()
		return last.visitedCount == documentCount
	})
	unblock()
	search.Wait()
	requireNoError(t, err)
	requireEqual(t, "count", result.TotalCount, uint64(documentCount*len(copyIDs)))
	requireEqual(t, "hasBufferIndexers", e.hasBufferIndexers.Load(), false)
}
