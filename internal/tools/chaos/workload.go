package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
)

const (
	// HistoryFileName is the file in the output directory that has every operation and fault.
	HistoryFileName = "history.jsonl.gz"

	maxRequestsInFlight = 32
	// responseMargin is how long after a request's timeout parameter the client stops waiting.
	responseMargin   = 2 * time.Second
	readBackKeyCount = 200
)

// requestTimeouts mixes requests that expire during a failover with ones that outlast it.
var requestTimeouts = []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 300 * time.Millisecond, time.Second, 4 * time.Second}

// WorkloadOptions configures a Workload.
type WorkloadOptions struct {
	Seed uint64
	// ShardCount is that of the existing index IndexName.
	ShardCount int
	// Rate is the number of requests per second over all nodes.
	Rate int
	// OutputDirectory receives HistoryFileName and a visualization of each violation.
	OutputDirectory string
}

// Workload sends recorded reads and writes to every node and gateway of a cluster, whether it is up or not.
type Workload struct {
	options   WorkloadOptions
	cluster   *devcluster.Cluster
	generator *generator
	history   *history
	context   context.Context
	cancel    context.CancelFunc
	requests  sync.WaitGroup
}

// StartWorkload starts the load. The caller must call Close.
func StartWorkload(cluster *devcluster.Cluster, options WorkloadOptions) (*Workload, error) {
	recorded, err := createHistory(filepath.Join(options.OutputDirectory, HistoryFileName))
	if err != nil {
		return nil, err
	}
	w := &Workload{options: options, cluster: cluster, generator: newGenerator(options.Seed, options.ShardCount), history: recorded}
	w.context, w.cancel = context.WithCancel(context.Background())
	for _, node := range slices.Concat(cluster.GetNodes(), cluster.GetGateways()) {
		if _, err := w.AddLoad(node, anyShard); err != nil {
			return nil, errors.Join(err, w.Close())
		}
	}
	return w, nil
}

// AddLoad sends one more node's share of requests, all for one shard, to node until stop is called.
func (w *Workload) AddLoad(node *devcluster.Process, shard int) (stop func(), err error) {
	nodeClient, err := w.cluster.GetClient(node)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(w.context)
	limiter := rate.NewLimiter(rate.Limit(w.options.Rate)/rate.Limit(len(w.cluster.GetNodes())+len(w.cluster.GetGateways())), maxItemsPerRequest)
	for range maxRequestsInFlight {
		w.requests.Go(func() {
			for limiter.Wait(ctx) == nil {
				w.sendRequest(nodeClient, node.Name, w.generator.generateRequest(shard), requestTimeouts[rand.IntN(len(requestTimeouts))])
			}
		})
	}
	return cancel, nil
}

func (w *Workload) sendRequest(nodeClient *client.Client, nodeName string, operations []*operation, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout+responseMargin)
	defer cancel()
	method, path, body := buildRequest(operations, timeout)
	callTime := w.history.getElapsedTime()
	response, err := nodeClient.Send(ctx, method, path, []byte(body))
	returnTime := w.history.getElapsedTime()
	parseResponse(operations, response, err)
	for _, completed := range operations {
		completed.Node, completed.CallTime, completed.ReturnTime = nodeName, callTime, returnTime
		w.generator.observeResponse(completed)
		w.history.addOperation(completed)
	}
}

// GetCounts returns the number of completed operations.
func (w *Workload) GetCounts() OperationCounts {
	return w.history.getCounts()
}

// StopLoad returns once no request is in flight.
func (w *Workload) StopLoad() {
	w.cancel()
	w.requests.Wait()
}

// ReadBackKeys stops the load and reads every key that was ever used. The reads join the history,
// so a lost write makes its key non-linearizable.
func (w *Workload) ReadBackKeys(ctx context.Context) error {
	w.StopLoad()
	nodes := w.cluster.GetActiveNodes()
	for keys := range slices.Chunk(w.generator.getKeyNames(), readBackKeyCount) {
		err := devcluster.RetryUntilRecovered(ctx, func(context.Context) error {
			node := nodes[rand.IntN(len(nodes))]
			nodeClient, err := w.cluster.GetClient(node)
			if err != nil {
				return err
			}
			var reads []*operation
			for _, key := range keys {
				reads = append(reads, &operation{Key: key, Kind: kindRead, Endpoint: endpointMultiGet})
			}
			w.sendRequest(nodeClient, node.Name, reads, slices.Max(requestTimeouts))
			if index := slices.IndexFunc(reads, func(read *operation) bool { return read.Outcome == outcomeNotApplied }); index >= 0 {
				return fmt.Errorf("read back: %s", reads[index])
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckHistory stops the load and checks that each key is linearizable.
func (w *Workload) CheckHistory() error {
	w.StopLoad()
	if w.GetCounts().AcknowledgedWrites == 0 {
		return errors.New("no write was acknowledged")
	}
	return checkHistory(w.history.operations, w.options.OutputDirectory)
}

// Close stops the load and completes the history file.
func (w *Workload) Close() error {
	w.StopLoad()
	return w.history.closeFile()
}
