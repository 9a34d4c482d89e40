package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"syncset/internal/timeutil"
)

const (
	// batchClientCount is the concurrency of Preload and ReadBack.
	batchClientCount = 32
	maxBatchItems    = 500
	maxBatchBytes    = 2 << 20
)

// batchRetryPolicy allows for batches that miss the page cache.
var batchRetryPolicy = RetryPolicy{RequestTimeout: 30 * time.Second, OperationTimeout: 2 * time.Minute}

// Generator owns the key space of one seed. Several runs can be concurrent; Preload and ReadBack
// cannot be concurrent with anything.
type Generator struct {
	driver       Driver
	writeTracker *writeTracker
	seed         uint64
	streamCount  atomic.Uint64
}

// NewGenerator claims the key space of seed by creating a marker document, and fails if an earlier
// generator did. A zero seed selects a random one.
func NewGenerator(ctx context.Context, driver Driver, workload Workload, seed uint64) (*Generator, error) {
	if err := workload.Validate(); err != nil {
		return nil, err
	}
	if seed == 0 {
		seed = 1 + rand.Uint64N(1<<53-1) // Exact in every JSON parser.
	}
	g := &Generator{driver: driver, writeTracker: newWriteTracker(workload, seed), seed: seed}
	return g, g.claimSeed(ctx)
}

func (g *Generator) claimSeed(ctx context.Context) error {
	request := &Request{Action: ActionCreate, Items: []Item{{ID: fmt.Appendf(nil, "seed-%d", g.seed), Source: []byte(`{"purpose":"bench key space"}`)}}}
	var err error
	for attempt := 0; attempt < 20+len(g.driver.GetEndpoints()); attempt++ {
		deadline := time.Now().Add(batchRetryPolicy.RequestTimeout)
		var session Session
		if session, err = g.driver.Connect(attempt%len(g.driver.GetEndpoints()), deadline); err == nil {
			err = session.Execute(request, deadline)
			session.Close()
		}
		if item := &request.Items[0]; err == nil {
			switch {
			case item.Outcome == OutcomeOK, item.Outcome == OutcomeConflict && attempt > 0:
				return nil
			case item.Outcome == OutcomeConflict:
				return fmt.Errorf("--seed %d was already used on this index; choose another, or omit it", g.seed)
			}
			err = fmt.Errorf("outcome %s: %.300q", item.Outcome, item.ResultSource)
		}
		if !timeutil.SleepFor(ctx, maxBackoff) {
			break
		}
	}
	return fmt.Errorf("first write: %w", err)
}

// createRandom returns a generator that is independent of all earlier ones.
func (g *Generator) createRandom() *rand.Rand {
	return rand.New(rand.NewPCG(g.seed, mixBits(g.streamCount.Add(1))))
}

func (g *Generator) createChecker() *checker {
	return &checker{writeTracker: g.writeTracker, isLinearizable: g.driver.IsLinearizable()}
}

// createClients spreads clients evenly over the endpoints.
func (g *Generator) createClients(ctx context.Context, count int, policy RetryPolicy, answerChecker *checker) []*loadClient {
	set := newEndpointSet(ctx, g.driver)
	firstIndex := g.createRandom().IntN(len(set.endpoints))
	clients := make([]*loadClient, count)
	for index := range clients {
		home := set.endpoints[(firstIndex+index)%len(set.endpoints)]
		clients[index] = &loadClient{policy: policy, endpoints: set, checker: answerChecker, random: g.createRandom(), home: home, target: home}
	}
	return clients
}

func (g *Generator) isBatchFull(request *Request) bool {
	return len(request.Items) >= min(maxBatchItems, 1+maxBatchBytes/max(g.writeTracker.workload.DocumentSize, g.writeTracker.workload.MaxScanSize))
}

// executeBatches sends the requests that produce passes to send, concurrently, and returns the number
// of completed items. send returns false after a failure.
func (g *Generator) executeBatches(ctx context.Context, answerChecker *checker, produce func(send func(*Request) bool)) (uint64, error) {
	group, ctx := errgroup.WithContext(ctx)
	requests := make(chan *Request)
	var completedCount atomic.Uint64
	for _, client := range g.createClients(ctx, batchClientCount, batchRetryPolicy, answerChecker) {
		group.Go(func() error {
			defer client.closeSession()
			for request := range requests {
				result := client.executeRequest(ctx, request, time.Now())
				requestPool.Put(request)
				completedCount.Add(uint64(result.completedCount))
				if result.abandonedCount > 0 {
					return fmt.Errorf("%d items failed after %d attempts; last error: %s", result.abandonedCount, len(result.errors), result.lastError)
				}
			}
			return nil
		})
	}
	produce(func(request *Request) bool {
		if len(request.Items) == 0 {
			return true
		}
		select {
		case requests <- request:
			return true
		case <-ctx.Done():
			return false
		}
	})
	close(requests)
	interruption := ctx.Err()
	if err := group.Wait(); err != nil {
		return completedCount.Load(), err
	}
	return completedCount.Load(), interruption
}

func acquireRequest(action Action, isBatch bool) *Request {
	request := requestPool.Get().(*Request)
	request.resetItems(action, isBatch)
	return request
}

// Preload writes Workload.PreloadScanCount scans and, if that is not zero, one state for every
// parcel. It interleaves the parcels, so that no history is contiguous in arrival order.
func (g *Generator) Preload(ctx context.Context) error {
	scanCount, parcelCount := g.writeTracker.workload.PreloadScanCount, len(g.writeTracker.slots)
	if scanCount == 0 {
		return nil
	}
	answerChecker, random := g.createChecker(), g.createRandom()
	_, err := g.executeBatches(ctx, answerChecker, func(send func(*Request) bool) {
		for _, operation := range []Operation{OperationScan, OperationState} {
			itemCount := parcelCount
			if operation == OperationScan {
				itemCount *= scanCount
			}
			for index := 0; index < itemCount; {
				request := acquireRequest(ActionCreate, true)
				for ; index < itemCount && !g.isBatchFull(request); index++ {
					g.writeTracker.addOperation(request, operation, uint32(index%parcelCount), random)
				}
				if !send(request) {
					return
				}
			}
		}
	})
	if examples := answerChecker.violations.Examples; len(examples) > 0 {
		err = errors.Join(err, errors.New(strings.Join(examples, "\n")))
	}
	if err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	return nil
}

// ReadBack reads every document that any run of this generator wrote or deleted, compares it byte
// for byte, and adds the findings to result. An error means that some could not be read.
func (g *Generator) ReadBack(ctx context.Context, result *Result) error {
	return g.ReadBackSample(ctx, result, 1)
}

// CountDocuments returns the number of documents that must exist, with the seed's marker document.
func (g *Generator) CountDocuments() uint64 {
	count := uint64(1)
	for slotIndex := range g.writeTracker.slots {
		g.writeTracker.iterateWritten(uint32(slotIndex), func(expected expectation) bool {
			if expected.kind != kindScan || expected.flags.mustExist() {
				count++
			}
			return true
		})
	}
	return count
}

// ReadBackSample is ReadBack for all documents of a random fraction of the parcels.
func (g *Generator) ReadBackSample(ctx context.Context, result *Result, fraction float64) error {
	answerChecker, salt := g.createChecker(), g.createRandom().Uint64()
	answerChecker.isReadBack = true
	readCount, err := g.executeBatches(ctx, answerChecker, func(send func(*Request) bool) {
		request := acquireRequest(ActionGet, true)
		addDocument := func(expected expectation) bool {
			if float64(mixBits(g.writeTracker.factory.hashParcel(expected.parcel)^salt)) > fraction*(1<<64) {
				return true
			}
			g.writeTracker.addItem(request, expected)
			if !g.isBatchFull(request) {
				return true
			}
			full := request
			request = acquireRequest(ActionGet, true)
			return send(full)
		}
		for slotIndex := range g.writeTracker.slots {
			if !g.writeTracker.iterateWritten(uint32(slotIndex), addDocument) {
				return
			}
		}
		send(request)
	})
	result.Violations.addViolations(answerChecker.violations)
	result.ReadBackCount, result.IsReadBackComplete = readCount, err == nil
	if err != nil {
		return fmt.Errorf("read back: %w", err)
	}
	return nil
}
