// Package audit has the workloads and checks that `syncset chaos` and tests/audit share. A Recorder sends requests over HTTP and
// records every result, and CheckFile compares a record with the promises. It imports no other package of this module,
// so that it cannot share a wrong assumption with the server.
package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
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

// Options configures a Recorder.
type Options struct {
	// Duration is the expected length of the load, which paces the scrolls and sets the long retention.
	Duration time.Duration
	// SettleTimeout bounds the setup, each operator request, and the final reads.
	SettleTimeout           time.Duration
	ClientCount, ShardCount int
	// Rate is the number of operations per second, or that of requests if IsRatePerRequest is set.
	Rate             float64
	IsRatePerRequest bool
	Seed             uint64
	// OutputPath receives the record.
	OutputPath string
	// SingleIndex, if set, names an existing index that gets all document requests. The loads that need other
	// indices or settings do not run, so a test can predict what the nodes store.
	SingleIndex string
}

// Recorder sends operations and keeps their results.
type Recorder struct {
	client  *Client
	options Options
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
	scannerClient *Client
	// revokedClient has the credentials of the user that was deleted last, if any.
	revokedClient atomic.Pointer[Client]

	// creationMutex is read-locked during each write that can create an index.
	creationMutex sync.RWMutex

	// latestGroup has the keys of the atomic group that was sent last.
	latestGroup atomic.Pointer[[]documentKey]

	loadContext context.Context
	cancelLoad  context.CancelFunc
	loads       sync.WaitGroup
	consumers   []*feedConsumer
	// snapshotCount is the number of calls of RunBackup.
	snapshotCount int
	hasQueries    bool

	mutex      sync.Mutex
	operations []*operation
	counts     OperationCounts
}

// NewRecorder returns a Recorder that has sent nothing yet.
func NewRecorder(client *Client, options Options) *Recorder {
	now := time.Now()
	return &Recorder{client: client, options: options, prefix: "audit-" + strconv.FormatInt(now.UnixMilli(), 36), startTime: now,
		pendingCounts: make([]atomic.Int32, len(client.URLs))}
}

// GetTime returns the time of the record, in microseconds.
func (r *Recorder) GetTime() int64 { return time.Since(r.startTime).Microseconds() }

func (r *Recorder) addOperations(operations ...*operation) {
	r.operationCount.Add(int64(len(operations)))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operations...)
	for _, o := range operations {
		r.counts.addOperation(o)
	}
}

// GetCounts returns the number of completed reads and writes.
func (r *Recorder) GetCounts() OperationCounts {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.counts
}

// executeRequest sends operations to node in one request. Several must be all _bulk items or all gets.
func (r *Recorder) executeRequest(node int, timeout string, operations ...*operation) {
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
	callTime := r.GetTime()
	r.pendingCounts[node].Add(1)
	defer r.pendingCounts[node].Add(-1)
	switch first := operations[0]; {
	case first.Via == viaSearch:
		client.sendIDSearch(operations, timeout)
	case first.Via == viaNoopUpdate:
		client.sendNoopUpdate(first, timeout)
	case first.Kind == kindHistory:
		client.sendHistory(first, timeout)
	case first.Kind == kindQuery:
		client.sendQuery(first, timeout)
	case first.isOnTemplate():
		client.sendTemplateRequest(first, timeout)
	case len(operations) == 1:
		client.sendSingle(first, timeout)
	case first.isBulkItem():
		client.sendBulk(operations, timeout)
	default:
		client.sendMultiGet(operations, timeout)
	}
	returnTime := r.GetTime()
	for _, o := range operations {
		o.Call, o.Return = callTime, returnTime
		if o.RequiresDocument && o.Status == http.StatusNotFound && o.ErrorType == "document_missing_exception" {
			// Such an update is a read. Its value is no longer that of a write, so no response may have it.
			o.Kind, o.Via, o.Written = kindGet, viaNoopItem, 0
		}
		if o.isSuccessful() && o.Routing == "" && o.Kind != kindDelete {
			r.revisions.Store(o.documentKey, revision{Version: o.Version, SeqNo: o.SeqNo, Term: o.Term})
		}
	}
	r.addOperations(operations...)
}

// StartLoad creates the indices and starts the clients. ctx bounds only the creation. After a success, the caller must call StopLoad or FinishRecord.
func (r *Recorder) StartLoad(ctx context.Context) error {
	if r.options.Duration <= 0 || r.options.Rate <= 0 || min(r.options.ClientCount, r.options.ShardCount) < 1 {
		return errors.New("--duration, --clients, --shards and --operations must be positive")
	}
	if r.options.SingleIndex == "" {
		if err := r.createIndices(ctx); err != nil {
			return err
		}
		if err := r.enableFeatures(); err != nil {
			return err
		}
		if err := r.setVersionTimeUnit(); err != nil {
			return err
		}
	}
	r.loadContext, r.cancelLoad = context.WithCancel(context.Background())
	for i := range r.options.ClientCount {
		r.startClient(r.newWorkloadClient(i).runDocumentLoad)
	}
	if r.options.SingleIndex != "" {
		return nil
	}
	for i, run := range []func(*workloadClient, context.Context){
		(*workloadClient).runLifecycleLoad, (*workloadClient).runRolloverLoad, (*workloadClient).runMinimumLoad,
		(*workloadClient).runTemplateLoad, (*workloadClient).runProtectionLoad, (*workloadClient).runScrollLoad,
	} {
		r.startClient(func(ctx context.Context) { run(r.newWorkloadClient(r.options.ClientCount+i), ctx) })
	}
	for _, index := range []string{r.GetRegisterIndex(), r.getParcelIndex(), r.getGroupIndex(), r.getExpiringIndex()} {
		consumer := &feedConsumer{Recorder: r, index: index}
		r.consumers = append(r.consumers, consumer)
		r.startClient(consumer.followFeed)
		r.startClient(func(ctx context.Context) { r.runStartNowLoad(ctx, index) })
	}
	restarting := &restartingConsumer{feedConsumer: &feedConsumer{Recorder: r, index: r.getGroupIndex()}}
	r.consumers = append(r.consumers, restarting.feedConsumer)
	r.startClient(restarting.followFeedWithRestarts)
	err := r.startQueries()
	if err != nil {
		r.StopLoad()
	}
	return err
}

func (r *Recorder) startClient(run func(context.Context)) { r.loads.Go(func() { run(r.loadContext) }) }

// StopLoad returns once no request of the load is in flight.
func (r *Recorder) StopLoad() {
	r.cancelLoad()
	r.loads.Wait()
}

// FinishRecord stops the load, reads everything back and writes the record. All faults must have been removed.
// If ctx has ended, it writes the record without waiting for the cluster.
func (r *Recorder) FinishRecord(ctx context.Context) error {
	r.StopLoad()
	ctx, cancel := context.WithTimeout(ctx, r.options.SettleTimeout)
	defer cancel()
	err := ctx.Err()
	if err == nil {
		err = r.readBack(ctx)
	}
	if err == nil && r.options.SingleIndex == "" {
		err = errors.Join(r.finishFeeds(ctx, r.consumers), r.finishQueries(ctx), r.exportIndices(ctx))
	}
	if err == nil {
		err = r.verifyCopies(ctx, true)
	}
	return errors.Join(err, writeRecord(r.options.OutputPath, r.operations))
}

// retryOnNodes calls attempt with random nodes until it returns nil or ctx ends.
func (r *Recorder) retryOnNodes(ctx context.Context, attempt func(node int) error) error {
	return RetryUntilSuccess(ctx, func() error { return attempt(rand.IntN(len(r.client.URLs))) })
}

// SendOperatorRequest retries an idempotent request until its status is 200 or one of otherStatuses.
func (r *Recorder) SendOperatorRequest(method, path, body string, otherStatuses ...int) error {
	return r.RetryUntilSettled(func(node int) error {
		if status, content := r.client.SendRequest(node, method, path, body); status != http.StatusOK && !slices.Contains(otherStatuses, status) {
			return fmt.Errorf("%s %s: status %d: %s", method, path, status, content)
		}
		return nil
	})
}

// DeleteResource deletes path unless it is missing.
func (r *Recorder) DeleteResource(path string) error {
	return r.SendOperatorRequest(http.MethodDelete, path, "", http.StatusNotFound)
}

// RetryUntilSettled calls attempt with random nodes until it returns nil or --settle-timeout expires.
func (r *Recorder) RetryUntilSettled(attempt func(node int) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), r.options.SettleTimeout)
	defer cancel()
	return r.retryOnNodes(ctx, attempt)
}

// RetryUntilSuccess calls attempt until it returns nil or ctx ends.
func RetryUntilSuccess(ctx context.Context, attempt func() error) error {
	for {
		err := attempt()
		if err == nil || !SleepFor(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

// SleepFor returns false if ctx ends within duration.
func SleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

func (r *Recorder) createIndices(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.SettleTimeout)
	defer cancel()
	settings := fmt.Sprintf(`{"settings":{"number_of_shards":%d}}`, r.options.ShardCount)
	bodiesByPath := map[string]string{
		"/_index_template/" + r.prefix: `{"index_patterns":["` + r.prefix + lifecycleIndexPart + `*"],"template":{"settings":{"number_of_shards":1}}}`,
	}
	for _, index := range r.GetPermanentIndices() {
		bodiesByPath["/"+index] = settings
	}
	for path, body := range bodiesByPath {
		err := r.retryOnNodes(ctx, func(node int) error {
			status, content := r.client.SendRequest(node, http.MethodPut, path, body)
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

// GetPermanentIndices returns the indices that exist throughout the load.
func (r *Recorder) GetPermanentIndices() []string {
	if r.options.SingleIndex != "" {
		return []string{r.options.SingleIndex}
	}
	indices := []string{r.GetRegisterIndex(), r.getParcelIndex(), r.getGroupIndex(), r.getExpiringIndex()}
	for i := range scanIndexCount {
		indices = append(indices, r.getScanIndex(i))
	}
	return indices
}

func (r *Recorder) getIndexName(suffix string) string {
	return cmp.Or(r.options.SingleIndex, r.prefix+suffix)
}

// GetRegisterIndex returns the index whose keys get every kind of write.
func (r *Recorder) GetRegisterIndex() string { return r.getIndexName("-registers") }

func (r *Recorder) getParcelIndex() string { return r.getIndexName("-parcels") }

func (r *Recorder) getScanIndex(number int) string {
	return r.getIndexName("-scans-" + strconv.Itoa(number))
}

func (r *Recorder) getRolloverIndex(suffix string) string {
	return r.prefix + lifecycleIndexPart + rolloverPrefix + suffix
}

func (r *Recorder) newHistoryRead(routing string) *operation {
	pattern := r.getIndexName("-scans-*")
	if strings.HasPrefix(routing, rolloverPrefix) {
		pattern = r.getRolloverIndex("*")
	} else if strings.HasPrefix(routing, groupPrefix) {
		pattern = r.getGroupIndex()
	}
	return &operation{Kind: kindHistory, documentKey: documentKey{Index: pattern, Routing: routing}}
}

// readBack reads every key and every history that a write was sent for. It waits until overdue documents have expired.
func (r *Recorder) readBack(ctx context.Context) error {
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
	for part := range slices.Chunk(slices.Collect(maps.Values(reads)), len(reads)/r.options.ClientCount+1) {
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
func (r *Recorder) exportIndices(ctx context.Context) error {
	var failures []error
	for _, index := range r.GetPermanentIndices() {
		failures = append(failures, r.retryOnNodes(ctx, func(node int) error {
			o := &operation{Kind: kindExport, documentKey: documentKey{Index: index}, Node: node, Call: r.GetTime()}
			if err := r.client.sendExport(o, r.options.ShardCount); err != nil {
				return err
			}
			o.Return = r.GetTime()
			r.addOperations(o)
			return nil
		}))
	}
	return errors.Join(failures...)
}

// CompareCopies records a comparison of all copies.
func (r *Recorder) CompareCopies() error {
	ctx, cancel := context.WithTimeout(context.Background(), r.options.SettleTimeout)
	defer cancel()
	return r.verifyCopies(ctx, false)
}

// verifyCopies records the cluster's comparison of all copies. It retries if shards cannot be compared, never if they differ.
func (r *Recorder) verifyCopies(ctx context.Context, isFinal bool) error {
	client := r.client.copyWithTimeout(r.options.SettleTimeout) // The comparison reads all data.
	return r.retryOnNodes(ctx, func(node int) error {
		callTime := r.GetTime()
		status, content := client.SendRequest(node, http.MethodPost, "/_syncset/verify/"+r.getIndexName("-*"), "")
		var response struct {
			CopyCount           int `json:"copy_count"`
			Differences, Errors []json.RawMessage
		}
		if status != http.StatusOK || json.Unmarshal(content, &response) != nil || len(response.Errors) > 0 && len(response.Differences) == 0 {
			return fmt.Errorf("verify: status %d: %s", status, content)
		}
		r.addOperations(&operation{Kind: kindVerify, IsFinal: isFinal, Call: callTime, Return: r.GetTime(), Status: status,
			CopyCount: response.CopyCount, Total: len(response.Differences), Detail: string(content)})
		return nil
	})
}
