package service

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Values of Progress.Operation.
const (
	OperationVerification = "verification"
	OperationForceMerge   = "force merge"
)

// Progress describes a running request that visits many shards, such as a verification.
type Progress struct {
	Operation      string `json:"operation"`
	ShardCount     int    `json:"shard_count"`
	FinishedCount  int    `json:"finished_count"`
	ElapsedSeconds int64  `json:"elapsed_seconds"`
}

// String returns a sentence for operators.
func (p Progress) String() string {
	return fmt.Sprintf("A %s has finished %d of %d shards in %s.", p.Operation, p.FinishedCount, p.ShardCount, time.Duration(p.ElapsedSeconds)*time.Second)
}

// ProgressRegistry has the running requests of one process. Its zero value is ready for concurrent use.
type ProgressRegistry struct {
	// running has a key of type *runningOperation for each request.
	running sync.Map
}

type runningOperation struct {
	name          string
	shardCount    int
	startTime     time.Time
	finishedCount atomic.Int64
}

// TrackProgress implements Backend.
func (r *ProgressRegistry) TrackProgress(operation string, shardCount int) (finishShard, stopTracking func()) {
	running := &runningOperation{name: operation, shardCount: shardCount, startTime: time.Now()}
	r.running.Store(running, nil)
	return func() { running.finishedCount.Add(1) }, func() { r.running.Delete(running) }
}

// ListProgress returns the oldest request first.
func (r *ProgressRegistry) ListProgress() (list []Progress) {
	for key := range r.running.Range {
		running := key.(*runningOperation)
		list = append(list, Progress{running.name, running.shardCount, int(running.finishedCount.Load()), int64(time.Since(running.startTime).Seconds())})
	}
	slices.SortFunc(list, func(a, b Progress) int { return cmp.Compare(b.ElapsedSeconds, a.ElapsedSeconds) })
	return list
}
