package transfer

import (
	"context"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

// A batch ends at either limit, or after maxBatchDelay. Each worker has one batch in flight and one being filled.
const (
	maxBatchSize        = 1 << 20
	maxBatchRecordCount = 1000
	// maxBatchDelay keeps the lines of a slow input from waiting in memory, after their writer has counted them as delivered.
	maxBatchDelay = time.Second
)

// batchDispatcher assigns each id to one queue, so that lines with the same id are sent in order.
type batchDispatcher struct {
	ctx    context.Context
	queues []chan []record

	mutex   sync.Mutex
	batches [][]record
	sizes   []int
	// timer is nil while no record waits.
	timer *time.Timer
}

func newBatchDispatcher(ctx context.Context, queues []chan []record) *batchDispatcher {
	return &batchDispatcher{ctx: ctx, queues: queues, batches: make([][]record, len(queues)), sizes: make([]int, len(queues))}
}

func (d *batchDispatcher) addRecord(r record, lineSize int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.timer == nil {
		d.timer = time.AfterFunc(maxBatchDelay, d.sendBatches)
	}
	queueIndex := int(xxh3.HashString(r.id) % uint64(len(d.queues)))
	d.batches[queueIndex] = append(d.batches[queueIndex], r)
	if d.sizes[queueIndex] += lineSize; d.sizes[queueIndex] >= maxBatchSize || len(d.batches[queueIndex]) == maxBatchRecordCount {
		d.sendBatch(queueIndex)
	}
}

// sendBatch requires d.mutex.
func (d *batchDispatcher) sendBatch(queueIndex int) {
	if len(d.batches[queueIndex]) == 0 {
		return
	}
	select {
	case d.queues[queueIndex] <- d.batches[queueIndex]:
	case <-d.ctx.Done():
	}
	d.batches[queueIndex], d.sizes[queueIndex] = nil, 0
}

// sendBatches sends every waiting record. After it, the queues are not used again unless a record is added.
func (d *batchDispatcher) sendBatches() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.timer != nil {
		d.timer.Stop()
		d.timer = nil
	}
	for queueIndex := range d.queues {
		d.sendBatch(queueIndex)
	}
}
