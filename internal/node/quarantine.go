package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"syncset/internal/channels"
	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/core/suffix"
	"syncset/internal/datadir"
	"syncset/internal/quarantine"
	"syncset/internal/service"
	"syncset/internal/wal"
)

// quarantineInterval separates the attempts to save a suffix, and the checks for obsolete ones.
const quarantineInterval = time.Second

var errQuarantineBusy = errors.New("discarded log entries are still being saved; repeat the request")

// quarantineService saves the suffixes of the node's copies on a goroutine of its own, so that the log never waits for it.
type quarantineService struct {
	environment
	store  *quarantine.Store
	wakeup chan struct{}

	mutex sync.Mutex
	// jobs includes those that are being saved.
	jobs []*replication.QuarantineJob
	// lastError is that of the latest attempt to save them, or empty.
	lastError string
}

func openQuarantine(env environment) (*quarantineService, error) {
	store, err := quarantine.Open(datadir.FileSystem, env.options.DataDirectory, quarantine.DefaultMaxRoutineSize)
	if err != nil {
		return nil, fmt.Errorf("open the quarantine: %w", err)
	}
	return &quarantineService{environment: env, store: store, wakeup: make(chan struct{}, 1)}, nil
}

// saveTornEntries implements wal.Options.SaveTornEntries.
func (q *quarantineService) saveTornEntries(torn []wal.TornEntries) error {
	var suffixes []*suffix.Suffix
	for _, cut := range torn {
		if saved := suffix.New(cut.Shard, cut.Copy, cut.Entries); saved != nil {
			suffixes = append(suffixes, saved)
		}
	}
	return q.store.Save(suffixes)
}

// MarkCommitted implements dataplane.Storage. A marked entry raises an alarm where an unmarked one would be quarantined.
func (s *storage) MarkCommitted(copyID protocol.CopyID, seqNo uint64) {
	s.log.MarkCommitted(copyID, seqNo)
}

// StartQuarantine implements dataplane.Storage.
func (s *storage) StartQuarantine(job *replication.QuarantineJob) {
	q := s.quarantine
	q.mutex.Lock()
	q.jobs = append(q.jobs, job)
	q.mutex.Unlock()
	channels.SendSignal(q.wakeup)
}

func (q *quarantineService) listJobs() []*replication.QuarantineJob {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Clone(q.jobs)
}

// runMaintenance returns once the node is closed.
func (q *quarantineService) runMaintenance() {
	ticker := time.NewTicker(quarantineInterval)
	defer ticker.Stop()
	var appliedState *cluster.State
	var warnedCount uint64
	for {
		select {
		case <-q.tasks.ctx.Done():
			return
		case <-q.wakeup:
			appliedState = nil
			q.finishJobs()
			continue
		case <-ticker.C:
		}
		if hasSaved, state := q.finishJobs(), q.states.GetState(); state != nil && (hasSaved || state != appliedState) {
			if err := q.store.ApplyState(state, q.getLineage); err != nil {
				q.options.Logger.Warn("cannot update the quarantine", "error", err)
			} else {
				appliedState = state
			}
		}
		warnedCount = q.logUnprovenWrites(warnedCount)
	}
}

func (q *quarantineService) getLineage(id protocol.CopyID) lineage.Lineage {
	return queryPlane(q.inbox, func(plane *dataplane.Plane) lineage.Lineage { return plane.Copies.GetLineage(id) })
}

// finishJobs leaves the jobs queued if their suffixes cannot be saved.
func (q *quarantineService) finishJobs() (hasSaved bool) {
	jobs := q.listJobs()
	if len(jobs) == 0 {
		return false
	}
	suffixes, finished := make([]*suffix.Suffix, len(jobs)), make([]replication.Job, len(jobs))
	for i, job := range jobs {
		suffixes[i], finished[i] = job.Suffix, job
	}
	if err := q.store.Save(suffixes); err != nil {
		q.options.Logger.Error("cannot save discarded log entries; their copies wait until that succeeds", "copy_count", len(jobs), "error", err)
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.lastError, _, _ = strings.Cut(err.Error(), "\n")
		return false
	}
	q.mutex.Lock()
	q.jobs, q.lastError = slices.Delete(q.jobs, 0, len(jobs)), ""
	q.mutex.Unlock()
	q.inbox.postJobs(finished...)
	return true
}

// logUnprovenWrites logs one line for all shards if there are more unproven suffixes than previousCount, and returns their number.
func (q *quarantineService) logUnprovenWrites(previousCount uint64) uint64 {
	report := q.buildReport()
	if report.UnprovenSuffixCount > previousCount {
		q.options.Logger.Warn("the quarantine holds writes that were acknowledged only if several nodes started with old disks; see `syncset status`",
			"write_count", report.UnprovenWriteCount, "shard_count", len(report.UnprovenShardIDs))
	}
	return report.UnprovenSuffixCount
}

func (q *quarantineService) buildReport() (report service.QuarantineReport) {
	for _, file := range q.store.ListFiles() {
		if report.SizeBytes += uint64(file.Size); file.Class == suffix.Unproven {
			report.UnprovenSuffixCount++
			report.UnprovenWriteCount += file.WriteCount
			report.UnprovenShardIDs = append(report.UnprovenShardIDs, file.Shard)
		}
	}
	slices.Sort(report.UnprovenShardIDs)
	report.UnprovenShardIDs = slices.Compact(report.UnprovenShardIDs)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	report.LastError = q.lastError
	return report
}

// discardShards deletes the suffixes of shardIDs, and those of deleted indices. With keepsUnproven it deletes only those that
// cannot have been acknowledged, and fails if others remain.
func (q *quarantineService) discardShards(shardIDs []protocol.ShardID, keepsUnproven bool) error {
	state := q.states.GetState()
	if state == nil {
		return errUnregistered
	}
	isSelected := func(header suffix.Header) bool {
		return slices.Contains(shardIDs, header.Shard) || header.IsObsolete(state)
	}
	q.mutex.Lock()
	isBusy := slices.ContainsFunc(q.jobs, func(job *replication.QuarantineJob) bool { return isSelected(job.Suffix.Header) })
	q.mutex.Unlock()
	if isBusy {
		return errQuarantineBusy
	}
	var keptError error
	err := q.store.Discard(func(file *quarantine.File) bool {
		if keepsUnproven && isSelected(file.Header) && file.Class != suffix.Routine && !file.IsObsolete(state) {
			keptError = service.NewUnprovenWritesError(file.Shard)
			return false
		}
		return isSelected(file.Header)
	})
	return cmp.Or(err, keptError)
}

// DiscardQuarantine implements service.Backend.
func (q *queryService) DiscardQuarantine(ctx context.Context, node protocol.NodeID, shardIDs []protocol.ShardID, keepsUnproven bool) error {
	shardIDs = append([]protocol.ShardID{}, shardIDs...) // A nil slice would arrive as no query.
	_, err := q.queryNode(ctx, node, nodeQuery{DiscardedShardIDs: &shardIDs, KeepsUnproven: keepsUnproven})
	return err
}
