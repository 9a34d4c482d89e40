package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const scanIndexCount = 2

// rolloverPrefix starts the routing values of runRolloverLoad.
const rolloverPrefix = "rollover-"

type loadOptions struct {
	duration, settleTimeout                 time.Duration
	clientCount, shardCount, operationLimit int
	seed                                    uint64
	outputPath                              string
}

// recorder sends operations and keeps their results.
type recorder struct {
	client  *apiClient
	options loadOptions
	// prefix starts the name of every index and template, and is new for each record.
	prefix         string
	startTime      time.Time
	lastValue      atomic.Int64
	operationCount atomic.Int64
	// revisions maps a documentKey to the revision that was last received for it.
	revisions sync.Map
	// pendingCounts has each node's number of unanswered requests.
	pendingCounts []atomic.Int32
	// scannerClient has the role create. It is nil without authentication.
	scannerClient *apiClient
	// revokedClient has the credentials of the user that was deleted last, if any.
	revokedClient atomic.Pointer[apiClient]

	// creationMutex is read-locked during each write that can create an index.
	creationMutex sync.RWMutex

	mutex      sync.Mutex
	operations []*operation
}

func newRecorder(client *apiClient, options loadOptions) *recorder {
	now := time.Now()
	return &recorder{client: client, options: options, prefix: "audit-" + strconv.FormatInt(now.UnixMilli(), 36), startTime: now,
		pendingCounts: make([]atomic.Int32, len(client.urls))}
}

func (r *recorder) getTime() int64 { return time.Since(r.startTime).Microseconds() }

func (r *recorder) addOperations(operations ...*operation) {
	r.operationCount.Add(int64(len(operations)))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operations...)
}

// executeRequest sends operations to node in one request. Several must be all _bulk items or all gets.
func (r *recorder) executeRequest(node int, timeout string, operations ...*operation) {
	client, batch := r.client, r.lastValue.Add(1)
	if operations[0].IsScanner {
		client = r.scannerClient
	} else if operations[0].RefusalStatus == http.StatusUnauthorized {
		client = r.revokedClient.Load()
	}
	for _, o := range operations {
		o.Node = node
		if o.isWrite() || o.Kind == kindPutTemplate {
			o.Written += r.lastValue.Add(1) // The caller may have set largeValueOffset.
		}
		if len(operations) > 1 {
			o.Batch = batch
		}
	}
	if operations[0].isWrite() && operations[0].isOnLifecycleIndex() {
		r.creationMutex.RLock()
		defer r.creationMutex.RUnlock()
	}
	callTime := r.getTime()
	r.pendingCounts[node].Add(1)
	defer r.pendingCounts[node].Add(-1)
	switch first := operations[0]; {
	case first.Via == viaSearch:
		client.sendIDSearch(operations, timeout)
	case first.Via == viaNoopUpdate:
		client.sendNoopUpdate(first, timeout)
	case first.Kind == kindHistory:
		client.sendHistory(first, timeout)
	case first.isOnTemplate():
		client.sendTemplateRequest(first, timeout)
	case len(operations) == 1:
		client.sendSingle(first, timeout)
	case first.isBulkItem():
		client.sendBulk(operations, timeout)
	default:
		client.sendMultiGet(operations, timeout)
	}
	returnTime := r.getTime()
	for _, o := range operations {
		o.Call, o.Return = callTime, returnTime
		if o.isSuccessful() && o.Routing == "" && o.Kind != kindDelete {
			r.revisions.Store(o.documentKey, revision{Version: o.Version, SeqNo: o.SeqNo, Term: o.Term})
		}
	}
	r.addOperations(operations...)
}

// recordLoad runs the workload, reads everything back and writes the record. injectFaults may be nil. It runs beside
// the workload, and must return with all faults removed after its context ends. Cancelling ctx only shortens the load.
func (r *recorder) recordLoad(ctx context.Context, injectFaults func(context.Context) error) error {
	if r.options.duration <= 0 || min(r.options.clientCount, r.options.shardCount, r.options.operationLimit) < 1 {
		return errors.New("--duration, --clients, --shards and --operations must be positive")
	}
	if err := r.createIndices(ctx); err != nil {
		return err
	}
	if err := r.enableFeatures(); err != nil {
		return err
	}
	if err := r.setVersionTimeUnit(); err != nil {
		return err
	}
	slog.Info("load started", "prefix", r.prefix)
	loadContext, cancel := context.WithTimeout(ctx, r.options.duration)
	defer cancel()
	var group sync.WaitGroup
	group.Go(func() { r.newWorkloadClient(0).runLifecycleLoad(loadContext) })
	for i := 1; i < r.options.clientCount; i++ {
		group.Go(func() { r.newWorkloadClient(i).runDocumentLoad(loadContext) })
	}
	group.Go(func() { r.newWorkloadClient(r.options.clientCount).runRolloverLoad(loadContext) })
	group.Go(func() { r.newWorkloadClient(r.options.clientCount + 1).runMinimumLoad(loadContext) })
	group.Go(func() { r.newWorkloadClient(r.options.clientCount + 2).runTemplateLoad(loadContext) })
	group.Go(func() { r.newWorkloadClient(r.options.clientCount + 3).runProtectionLoad(loadContext) })
	group.Go(func() { r.runScrollLoad(loadContext) })
	var consumers []*feedConsumer
	for _, index := range []string{r.getRegisterIndex(), r.getParcelIndex(), r.getGroupIndex(), r.getExpiringIndex()} {
		consumer := &feedConsumer{recorder: r, index: index}
		consumers = append(consumers, consumer)
		group.Go(func() { consumer.followFeed(loadContext) })
		group.Go(func() { r.runStartNowLoad(loadContext, index) })
	}
	var faultError error
	if injectFaults != nil {
		faultError = injectFaults(loadContext)
		cancel()
	}
	group.Wait()
	slog.Info("load ended, reading back", "operation_count", r.operationCount.Load())
	finalContext, cancelFinal := context.WithTimeout(context.WithoutCancel(ctx), r.options.settleTimeout)
	defer cancelFinal()
	finalError := r.readBack(finalContext)
	if finalError == nil {
		finalError = r.finishFeeds(finalContext, consumers)
	}
	if finalError == nil {
		finalError = errors.Join(r.exportIndices(finalContext), r.verifyCopies(finalContext, true))
	}
	return errors.Join(faultError, finalError, writeRecord(r.options.outputPath, r.operations))
}

// retryOnNodes calls attempt with random nodes until it returns nil or ctx ends.
func (r *recorder) retryOnNodes(ctx context.Context, attempt func(node int) error) error {
	return retryUntilSuccess(ctx, func() error { return attempt(rand.IntN(len(r.client.urls))) })
}

// sendOperatorRequest retries an idempotent request until its status is 200 or one of otherStatuses.
func (r *recorder) sendOperatorRequest(method, path, body string, otherStatuses ...int) error {
	return r.retryUntilSettled(func(node int) error {
		if status, content := r.client.sendRequest(node, method, path, body); status != http.StatusOK && !slices.Contains(otherStatuses, status) {
			return fmt.Errorf("%s %s: status %d: %s", method, path, status, content)
		}
		return nil
	})
}

// retryUntilSettled calls attempt with random nodes until it returns nil or --settle-timeout expires.
func (r *recorder) retryUntilSettled(attempt func(node int) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), r.options.settleTimeout)
	defer cancel()
	return r.retryOnNodes(ctx, attempt)
}

func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	for {
		err := attempt()
		if err == nil || !sleepFor(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

// sleepFor returns false if ctx ends within duration.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

func (r *recorder) createIndices(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.settleTimeout)
	defer cancel()
	settings := fmt.Sprintf(`{"settings":{"number_of_shards":%d}}`, r.options.shardCount)
	bodiesByPath := map[string]string{
		"/_index_template/" + r.prefix: `{"index_patterns":["` + r.prefix + lifecycleIndexPart + `*"],"template":{"settings":{"number_of_shards":1}}}`,
	}
	for _, index := range r.getPermanentIndices() {
		bodiesByPath["/"+index] = settings
	}
	for path, body := range bodiesByPath {
		err := r.retryOnNodes(ctx, func(node int) error {
			status, content := r.client.sendRequest(node, http.MethodPut, path, body)
			var response documentResponse
			if status == http.StatusOK || json.Unmarshal(content, &response) == nil && response.Error.Type == "resource_already_exists_exception" {
				return nil
			}
			err := fmt.Errorf("PUT %s: status %d: %s", path, status, content)
			if status/100 == 4 && status != http.StatusTooManyRequests {
				cancel()
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *recorder) getPermanentIndices() []string {
	indices := []string{r.getRegisterIndex(), r.getParcelIndex(), r.getGroupIndex(), r.getExpiringIndex()}
	for i := range scanIndexCount {
		indices = append(indices, r.getScanIndex(i))
	}
	return indices
}

func (r *recorder) getRegisterIndex() string { return r.prefix + "-registers" }

func (r *recorder) getParcelIndex() string { return r.prefix + "-parcels" }

func (r *recorder) getScanIndex(number int) string {
	return r.prefix + "-scans-" + strconv.Itoa(number)
}

func (r *recorder) getRolloverIndex(suffix string) string {
	return r.prefix + lifecycleIndexPart + rolloverPrefix + suffix
}

func (r *recorder) newHistoryRead(routing string) *operation {
	pattern := r.prefix + "-scans-*"
	if strings.HasPrefix(routing, rolloverPrefix) {
		pattern = r.getRolloverIndex("*")
	} else if strings.HasPrefix(routing, groupPrefix) {
		pattern = r.getGroupIndex()
	}
	return &operation{Kind: kindHistory, documentKey: documentKey{Index: pattern, Routing: routing}}
}

// readBack reads every key and every history that a write was sent for. It waits until overdue documents have expired.
func (r *recorder) readBack(ctx context.Context) error {
	reads, isOverdue := map[documentKey]*operation{}, findOverdueKeys(r.operations)
	for _, o := range r.operations {
		if o.isWrite() {
			read := &operation{Kind: kindGet, documentKey: o.documentKey}
			if o.Routing != "" {
				read = r.newHistoryRead(o.Routing)
			}
			reads[read.documentKey] = read
		}
	}
	var group sync.WaitGroup
	var failure atomic.Pointer[error]
	for part := range slices.Chunk(slices.Collect(maps.Values(reads)), len(reads)/r.options.clientCount+1) {
		group.Go(func() {
			for i := 0; i < len(part) && failure.Load() == nil; i++ {
				err := r.retryOnNodes(ctx, func(node int) error {
					read := *part[i]
					read.IsFinal = true
					if r.executeRequest(node, "5s", &read); !read.isAnswered() || read.isSuccessful() && isOverdue[read.documentKey] {
						return fmt.Errorf("final read failed until --settle-timeout: %s", &read)
					}
					return nil
				})
				if err != nil {
					failure.Store(&err)
				}
			}
		})
	}
	group.Wait()
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}

// exportIndices records the whole content of the permanent indices, which shows documents under keys that no client wrote.
func (r *recorder) exportIndices(ctx context.Context) error {
	var failures []error
	for _, index := range r.getPermanentIndices() {
		failures = append(failures, r.retryOnNodes(ctx, func(node int) error {
			o := &operation{Kind: kindExport, documentKey: documentKey{Index: index}, Node: node, Call: r.getTime()}
			if err := r.client.sendExport(o, r.options.shardCount); err != nil {
				return err
			}
			o.Return = r.getTime()
			r.addOperations(o)
			return nil
		}))
	}
	return errors.Join(failures...)
}

// verifyCopies records the cluster's comparison of all copies. It retries if shards cannot be compared, never if they differ.
func (r *recorder) verifyCopies(ctx context.Context, isFinal bool) error {
	return r.retryOnNodes(ctx, func(node int) error {
		callTime := r.getTime()
		status, content := r.client.sendRequest(node, http.MethodPost, "/_syncset/verify/"+r.prefix+"-*", "")
		var response struct {
			CopyCount           int `json:"copy_count"`
			Differences, Errors []json.RawMessage
		}
		if status != http.StatusOK || json.Unmarshal(content, &response) != nil || len(response.Errors) > 0 && len(response.Differences) == 0 {
			return fmt.Errorf("verify: status %d: %s", status, content)
		}
		r.addOperations(&operation{Kind: kindVerify, IsFinal: isFinal, Call: callTime, Return: r.getTime(), Status: status,
			CopyCount: response.CopyCount, Total: len(response.Differences), Detail: string(content)})
		return nil
	})
}
