package engine

import (
	"context"
	"sync"
	"sync/atomic"

	"syncset/internal/background"
	"syncset/internal/core/protocol"
	"syncset/internal/query/postings"
)

// bufferIndexerCount goroutines join a search that finds much to index. The slots of background jobs bound their cores.
const bufferIndexerCount = 3

// startBufferIndexers indexes the write buffers of copyIDs from the last one on, while a search proceeds from the first.
// It does nothing while those of another search run. stopIndexers returns once the goroutines have ended.
func (e *Engine) startBufferIndexers(copyIDs []protocol.CopyID, definitions postings.Definitions) (stopIndexers func()) {
	if e.hasBufferIndexers.Swap(true) {
		return func() {}
	}
	ctx, cancel := context.WithCancel(e.lifetime)
	var takenCount atomic.Int64
	var indexers sync.WaitGroup
	for range min(bufferIndexerCount, len(copyIDs)) {
		indexers.Go(func() {
			job := background.StartJob(ctx, background.PriorityNormal, nil)
			defer job.Finish()
			for count := int(takenCount.Add(1)); count <= len(copyIDs) && ctx.Err() == nil; count = int(takenCount.Add(1)) {
				c := e.findCopy(copyIDs[len(copyIDs)-count])
				if c == nil {
					continue
				}
				// The search reports an error when it reaches the copy.
				if v, _, err := e.openIndexedView(c, definitions, nil, job.AddRecord); err == nil {
					v.closeView()
				}
			}
		})
	}
	return func() {
		cancel()
		indexers.Wait()
		e.hasBufferIndexers.Store(false)
	}
}
