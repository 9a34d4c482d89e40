package node

import (
	"context"
	"sync"

	"syncset/internal/channels"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
)

// maxInboxFrameSize bounds the bytes of received frames that wait for the event loop. The other
// inputs are bounded by their sources.
const maxInboxFrameSize = 32 << 20

// inputs is one iteration's work for the event loop.
type inputs struct {
	dataplane.Inputs
	functions []func(*dataplane.Plane)
}

// messageBuffers holds the buffers of dataplane.ReceiveFrame.
var messageBuffers = sync.Pool{New: func() any { return &protocol.Frame{} }}

// reset must follow the Flush of the iteration.
func (i *inputs) reset() {
	for index := range i.Frames {
		if messages := i.Frames[index].Messages; messages != nil {
			messageBuffers.Put(messages)
		}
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

	mutex     sync.Mutex
	pending   inputs
	frameSize int
	isWoken   bool
	// defersRequests means that a timer will wake the loop, so new requests need not.
	defersRequests bool
	// hasSpace signals that frameSize has dropped.
	hasSpace *sync.Cond
	wakeup   chan struct{}
}

func newInbox(ctx context.Context) *inbox {
	b := &inbox{ctx: ctx, wakeup: make(chan struct{}, 1)}
	b.hasSpace = sync.NewCond(&b.mutex)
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

// postFrame blocks while the inbox is full.
func (b *inbox) postFrame(frame dataplane.Frame) {
	b.mutex.Lock()
	for b.frameSize > maxInboxFrameSize {
		b.hasSpace.Wait()
	}
	b.frameSize += len(frame.Payload)
	b.pending.Frames = append(b.pending.Frames, frame)
	b.unlockAfterPost(frame.Kind == dataplane.FrameRequests)
}

func (b *inbox) postJobs(jobs ...replication.Job) {
	b.mutex.Lock()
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
	b.frameSize, b.isWoken, b.defersRequests = 0, false, false
	b.mutex.Unlock()
	b.hasSpace.Broadcast()
}
