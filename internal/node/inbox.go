package node

import (
	"context"
	"sync"

	"syncset/internal/channels"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
)

// messagesPool holds the buffers of dataplane.Frame.Messages.
var messagesPool = sync.Pool{New: func() any { return &protocol.Frame{} }}

func releaseMessages(messages *protocol.Frame) {
	_ = messages.Decode(nil) // An empty payload is valid, and replaces the references to the previous one.
	messagesPool.Put(messages)
}

// inputs is one iteration's work for the event loop.
type inputs struct {
	dataplane.Inputs
	functions []func(*dataplane.Plane)
}

func (i *inputs) reset() {
	for j := range i.Frames {
		releaseMessages(i.Frames[j].Messages)
	}
	clear(i.functions)
	clear(i.Frames)
	clear(i.Jobs)
	clear(i.Requests)
	i.functions, i.Inputs = i.functions[:0], dataplane.Inputs{Frames: i.Frames[:0], Jobs: i.Jobs[:0], Requests: i.Requests[:0]}
}

// inbox collects inputs from any goroutine. The event loop takes all of them at once, which is what
// batches log writes and frames.
type inbox struct {
	// ctx ends with the event loop.
	ctx context.Context
	// maxSize bounds each of frameSize and resultSize. The other inputs are bounded by their sources.
	maxSize int

	mutex   sync.Mutex
	pending inputs
	// frameSize and resultSize are the bytes of the pending frames, and of the results of the pending jobs.
	frameSize, resultSize int
	isWoken               bool
	// defersRequests means that a timer will wake the loop, so new requests need not.
	defersRequests bool
	// hasSpace signals that frameSize and resultSize have dropped, or that ctx has ended.
	hasSpace *sync.Cond
	wakeup   chan struct{}
}

func newInbox(ctx context.Context, maxSize int) *inbox {
	b := &inbox{ctx: ctx, maxSize: maxSize, wakeup: make(chan struct{}, 1)}
	b.hasSpace = sync.NewCond(&b.mutex)
	context.AfterFunc(ctx, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.hasSpace.Broadcast()
	})
	return b
}

// queryPlane runs query on the event loop and waits for its result. It returns the zero value if the
// node is closed first.
func queryPlane[Result any](b *inbox, query func(*dataplane.Plane) Result) (result Result) {
	results := make(chan Result, 1)
	b.postFunction(func(plane *dataplane.Plane) { results <- query(plane) })
	select {
	case result = <-results:
	case <-b.ctx.Done():
	}
	return result
}

// unlockAndWake ends a post. Only the first input of an iteration wakes the loop.
func (b *inbox) unlockAndWake() {
	b.unlockAfterPost(false)
}

func (b *inbox) unlockAfterPost(isRequest bool) {
	needsWakeup := !b.isWoken && (!isRequest || !b.defersRequests)
	b.isWoken = b.isWoken || needsWakeup
	b.mutex.Unlock()
	if needsWakeup {
		channels.SendSignal(b.wakeup)
	}
}

func (b *inbox) postFunction(function func(*dataplane.Plane)) {
	b.mutex.Lock()
	b.pending.functions = append(b.pending.functions, function)
	b.unlockAndWake()
}

// reserveSpace adds size to *usedSize once that is at most maxSize. The caller holds the mutex.
func (b *inbox) reserveSpace(usedSize *int, size int) {
	for size > 0 && *usedSize > b.maxSize && b.ctx.Err() == nil {
		b.hasSpace.Wait()
	}
	*usedSize += size
}

// postFrame blocks while the inbox is full.
func (b *inbox) postFrame(frame dataplane.Frame) {
	b.mutex.Lock()
	b.reserveSpace(&b.frameSize, len(frame.Payload))
	b.pending.Frames = append(b.pending.Frames, frame)
	b.unlockAfterPost(frame.Kind == dataplane.FrameRequests)
}

// postJobs blocks while the inbox is full, unless the jobs' resultSize is zero.
func (b *inbox) postJobs(resultSize int, jobs ...replication.Job) {
	b.mutex.Lock()
	b.reserveSpace(&b.resultSize, resultSize)
	b.pending.Jobs = append(b.pending.Jobs, jobs...)
	b.unlockAndWake()
}

func (b *inbox) postRequest(request *dataplane.Request) {
	b.mutex.Lock()
	b.pending.Requests = append(b.pending.Requests, request)
	b.unlockAfterPost(true)
}

func (b *inbox) postLogSynced(batch uint64) {
	b.mutex.Lock()
	b.pending.SyncedBatch = batch
	b.unlockAndWake()
}

// deferRequests stops requests from waking the loop until the next swapInputs.
func (b *inbox) deferRequests() {
	b.mutex.Lock()
	b.defersRequests = true
	b.mutex.Unlock()
}

// swapInputs exchanges the pending inputs with the empty set in taken.
func (b *inbox) swapInputs(taken *inputs) {
	b.mutex.Lock()
	*taken, b.pending = b.pending, *taken
	b.frameSize, b.resultSize, b.isWoken, b.defersRequests = 0, 0, false, false
	b.mutex.Unlock()
	b.hasSpace.Broadcast()
}
