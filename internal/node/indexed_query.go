package node

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/engine"
	"syncset/internal/query"
)

// A read of secondary indexes is addressed to one shard, and confirmed like any other. It can list more shards of the same
// index. One barrier confirms those of them whose primaries are on this node, and the sender asks again for the others.
const (
	// barrierTimeout ends the wait for the control plane, without which each shard has to confirm a read of its own.
	barrierTimeout = 250 * time.Millisecond
	// The interval between two checks of the barrier grows with the wait.
	minBarrierPollInterval = 200 * time.Microsecond
	barrierPollDivisor     = 4
	// coresPerIndexedWorker bounds the share of the CPU that any number of these reads take from the main job.
	coresPerIndexedWorker = 4
)

// processCoreCount reads GOMAXPROCS before the node adapts it to the load.
var processCoreCount = runtime.GOMAXPROCS(0)

// indexedReader executes reads of secondary indexes. They can take far longer than a search of one routing value, and
// so have their own workers.
type indexedReader struct {
	environment
	engine       *engine.Engine
	small, large indexedStage
}

// indexedStage has the reads that wait for one set of workers. Each task of workers is one turn of reads, and has no job.
type indexedStage struct {
	workers *workQueue
	mutex   sync.Mutex
	reads   replication.IndexedReadQueue
	// turnCount is the number of tasks that have not taken a read yet. A refused read leaves its task to a later one.
	turnCount int
}

func (s *indexedStage) submitRead(job *replication.ReadJob) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.reads.AddRead(job) > s.turnCount {
		s.turnCount++
		s.workers.submit(replication.Job(nil))
	}
}

func newIndexedReader(env environment, engine *engine.Engine) *indexedReader {
	r := &indexedReader{environment: env, engine: engine}
	for stage, workerCount := range map[*indexedStage]int{&r.small: max(1, processCoreCount/coresPerIndexedWorker), &r.large: maxLargeQueryWorkers} {
		stage.workers = newWorkQueue(env, workerCount, func(replication.Job) (isDone bool) {
			r.executeNextRead(stage)
			return false
		})
	}
	return r
}

// startRead does not block.
func (r *indexedReader) startRead(job *replication.ReadJob) {
	r.tasks.Go(func() {
		job.Scope = r.confirmShards(job, time.Duration(getUptime(time.Now())))
		r.small.submitRead(job)
	})
}

func (r *indexedReader) confirmShards(job *replication.ReadJob, startTime time.Duration) *replication.ReadScope {
	numbers, rank := query.DecodeScope(job.Read.Query.Encoded)
	ownShard := r.engine.GetShard(job.Copy)
	scope, index := &replication.ReadScope{Copies: []protocol.CopyID{job.Copy}, Rank: rank, StartTime: startTime}, r.states.GetState().FindIndexByShard(ownShard)
	if len(numbers) == 0 || index == nil {
		scope.OmittedShardNumbers = numbers
		return scope
	}
	// Numbers cannot reach another index than the one that the sender's grants were checked for.
	var shardIDs []protocol.ShardID
	for _, number := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
		if id := index.FirstShardId + uint64(number); number < index.Settings.ShardCount && id != ownShard {
			shardIDs = append(shardIDs, id)
		}
	}
	readable := r.waitForReadableCopies(shardIDs)
	for _, id := range shardIDs {
		if len(readable) > 0 && readable[0].Shard == id {
			scope.Copies, readable = append(scope.Copies, readable[0].Copy), readable[1:]
		} else {
			scope.OmittedShardNumbers = append(scope.OmittedShardNumbers, uint32(id-index.FirstShardId))
		}
	}
	return scope
}

// waitForReadableCopies returns nil after barrierTimeout.
func (r *indexedReader) waitForReadableCopies(shardIDs []protocol.ShardID) []replication.ReadableCopy {
	type answer struct {
		barrierID   uint64
		readable    []replication.ReadableCopy
		isConfirmed bool
	}
	var last answer
	for startTime := time.Now(); ; {
		barrierID := last.barrierID
		last = queryPlane(r.inbox, func(plane *dataplane.Plane) (next answer) {
			if next.barrierID = barrierID; barrierID == 0 {
				next.barrierID = plane.Copies.GetNextBarrierID()
			}
			next.readable, next.isConfirmed = plane.Copies.ListReadableCopies(next.barrierID, shardIDs)
			return next
		})
		elapsed := time.Since(startTime)
		if last.isConfirmed || elapsed >= barrierTimeout || !r.tasks.sleepUnlessClosed(max(minBarrierPollInterval, elapsed/barrierPollDivisor)) {
			return last.readable
		}
	}
}

// executeNextRead passes a read that exceeds the bound of the small stage to the large one.
func (r *indexedReader) executeNextRead(stage *indexedStage) {
	stage.mutex.Lock()
	read, refused := stage.reads.TakeRead(time.Duration(getUptime(time.Now())))
	stage.turnCount--
	stage.mutex.Unlock()
	if len(refused) > 0 {
		r.inbox.postJobs(refused...)
	}
	if read == nil {
		return
	}
	result, err := r.engine.ExecuteIndexedQuery(&engine.IndexedQuery{
		Read: read.Read, Copies: read.Scope.Copies, OmittedShardNumbers: read.Scope.OmittedShardNumbers, IsBounded: stage == &r.small,
		Deadline: getQueryDeadline(read),
	})
	if stage == &r.small && errors.Is(err, engine.ErrNeedsScan) {
		r.large.submitRead(read)
		return
	}
	r.finishQuery(read, result, err)
	r.inbox.postJobs(read)
}
