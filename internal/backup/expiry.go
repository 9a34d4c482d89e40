package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"syncset/internal/backup/repository"
	"syncset/internal/backup/schedule"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/timeutil"
)

// successorCheckTimeout bounds the wait for another node's read-back of one shard. The coordinator then reads it itself.
const successorCheckTimeout = 10 * time.Minute

// expiryJob deletes the snapshots that a repository's policies have expired. A read-back can take as long as an upload,
// so no listing or deletion waits for this job.
type expiryJob struct {
	maintenanceJob
	// passedChecks has a successorCheck key for each read-back that the retry of a refused deletion need not repeat.
	passedChecks *sync.Map
}

type successorCheck struct{ indexUUID, predecessorID, successorID string }

// listing has a repository's snapshots, and a state that precedes their listing.
type listing struct {
	state     *cluster.State
	snapshots []*service.Backup
}

func (j expiryJob) runExpiries(ctx context.Context, listings <-chan listing) {
	for {
		select {
		case latest := <-listings:
			j.applyPolicies(ctx, latest.state, latest.snapshots)
		case <-ctx.Done():
			return
		}
	}
}

// applyPolicies repeats a refused deletion with a new listing.
func (j expiryJob) applyPolicies(ctx context.Context, state *cluster.State, snapshots []*service.Backup) {
	defer j.passedChecks.Clear()
	err := j.deleteExpiredSnapshots(ctx, state, snapshots)
	for err != nil && timeutil.SleepFor(ctx, time.Second) {
		state = j.Node.GetState()
		snapshots, err = j.listLiveSnapshots(ctx, state)
		if err == nil {
			err = j.deleteExpiredSnapshots(ctx, state, snapshots)
		} else {
			timeutil.SleepFor(ctx, maintenanceRetryDelay)
		}
	}
}

// listLiveSnapshots omits the snapshots whose deletion state has committed.
func (j expiryJob) listLiveSnapshots(ctx context.Context, state *cluster.State) (snapshots []*service.Backup, err error) {
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	err = j.useRepository(j.location, func(r *repository.Repository) (err error) {
		snapshots, err = r.ListSnapshots(ctx, "")
		return err
	})
	return excludeDeleting(state, snapshots), err
}

// deleteExpiredSnapshots needs a state that precedes the listing of snapshots. The deletion is refused if a policy has
// changed since, or another deletion may have removed the snapshots that the policies intend to keep.
func (j expiryJob) deleteExpiredSnapshots(ctx context.Context, state *cluster.State, snapshots []*service.Backup) error {
	if len(state.Repositories[j.location.Name].GetPolicies()) == 0 {
		return nil
	}
	now, isTimeConfirmed := j.readMajorityTime(ctx, j.location)
	ids := j.excludeLastRestorable(ctx, snapshots, j.listExpiredIDs(state, snapshots, now, isTimeConfirmed))
	if len(ids) == 0 {
		return nil
	}
	// A restore may have begun and ended meanwhile. After the barrier, the state has its index.
	if _, err := j.Node.ReadRetentionClock(ctx); err != nil {
		return err
	}
	currentIDs := j.listExpiredIDs(j.Node.GetState(), snapshots, now, isTimeConfirmed)
	ids = slices.DeleteFunc(ids, func(id string) bool { return !slices.Contains(currentIDs, id) })
	if len(ids) == 0 {
		return nil
	}
	deletion := &protocol.SnapshotDeletion{SnapshotIds: ids, ExpectedDeletionCount: new(state.SnapshotDeletionCount), LastRestoredShardId: state.GetLastRestoredShardID()}
	err := j.commitSnapshotChange(ctx, &protocol.SnapshotChange{Operation: &protocol.SnapshotChange_DeleteSnapshots{DeleteSnapshots: deletion}})
	if err == nil {
		j.Logger.Info("policies deleted expired snapshots", "repository", j.location.Name, "snapshots", ids)
	}
	return err
}

// listExpiredIDs applies max_age only if isTimeConfirmed.
func (j expiryJob) listExpiredIDs(state *cluster.State, snapshots []*service.Backup, now time.Time, isTimeConfirmed bool) (ids []string) {
	for _, policy := range state.Repositories[j.location.Name].GetPolicies() {
		definition, err := schedule.DecodeDefinition(policy)
		if err != nil || !policy.IsEnabled {
			continue
		}
		if definition.MaxAge > 0 && !isTimeConfirmed {
			definition.MaxAge = math.MaxInt64
		}
		ids = append(ids, definition.ListExpiredIDs(state, policy.Name, snapshots, now)...)
	}
	return ids
}

// indexExpiry lists the complete snapshots of one index, oldest first, from its first expired snapshot on.
type indexExpiry struct {
	index                    service.SnapshotIndex
	expiredIDs, successorIDs []string
	// isLastExpired means that an expired snapshot is newer than successorIDs, which the next successor then replaces.
	isLastExpired bool
}

// groupExpiriesByIndex counts the source of a restored index as its first snapshot, although that has another uuid.
// A snapshot from after a data loss replaces none from before it, so each history of an index also has a group of its own.
func groupExpiriesByIndex(state *cluster.State, snapshots []*service.Backup, expiredIDs []string) map[string]indexExpiry {
	expiries := map[string]indexExpiry{}
	for _, index := range state.Indices {
		if id := index.Origin.GetSnapshotId(); slices.Contains(expiredIDs, id) {
			firstHistories := slices.Repeat([]uint64{schedule.FirstHistoryNumber}, int(index.GetSettings().GetShardCount()))
			for _, key := range listExpiryKeys(index.Uuid, firstHistories) {
				expiries[key] = indexExpiry{index: service.SnapshotIndex{UUID: index.Uuid}, expiredIDs: []string{id}}
			}
		}
	}
	for _, snapshot := range snapshots {
		if !snapshot.IsComplete() {
			continue
		}
		isExpired := slices.Contains(expiredIDs, snapshot.ID)
		for _, index := range snapshot.Indices {
			for _, key := range listExpiryKeys(index.UUID, snapshot.Result.HistoryNumbers[index.UUID]) {
				if expiry, exists := expiries[key]; exists || isExpired {
					expiry.addSnapshot(snapshot.ID, index, isExpired)
					expiries[key] = expiry
				}
			}
		}
	}
	maps.DeleteFunc(expiries, func(key string, expiry indexExpiry) bool {
		whole := expiries[expiry.index.UUID]
		return key != expiry.index.UUID && slices.Equal(expiry.expiredIDs, whole.expiredIDs) && slices.Equal(expiry.successorIDs, whole.successorIDs)
	})
	return expiries
}

// listExpiryKeys returns the key of all snapshots of an index, and that of the snapshots with these historyNumbers.
func listExpiryKeys(indexUUID string, historyNumbers []uint64) []string {
	return []string{indexUUID, fmt.Sprint(indexUUID, historyNumbers)}
}

func (e *indexExpiry) addSnapshot(id string, index service.SnapshotIndex, isExpired bool) {
	switch {
	case isExpired:
		e.expiredIDs = append(e.expiredIDs, id)
	case e.isLastExpired:
		e.successorIDs = []string{id}
	default:
		e.successorIDs = append(e.successorIDs, id)
	}
	e.index, e.isLastExpired = index, isExpired
}

// excludeLastRestorable removes from expiredIDs the snapshots of each index that has later snapshots, of which none
// can be read back. The read-back marks a corrupt file, so the next snapshot uploads it again.
func (j expiryJob) excludeLastRestorable(ctx context.Context, snapshots []*service.Backup, expiredIDs []string) []string {
	// idleNodeIDs gives each node one shard at a time.
	nodeIDs := slices.Compact(slices.Sorted(slices.Values(append(j.Node.GetState().ListLiveNodeIDs(), j.Node.GetNodeID()))))
	idleNodeIDs := make(chan protocol.NodeID, len(nodeIDs))
	for _, id := range nodeIDs {
		idleNodeIDs <- id
	}
	// Every restore needs the metadata object, which all indices of a snapshot share.
	metadataChecks := map[string]func() error{}
	for _, snapshot := range snapshots {
		metadataChecks[snapshot.ID] = sync.OnceValue(func() error { return j.checkMetadata(ctx, snapshot.ID) })
	}
	var mutex sync.Mutex
	var checks sync.WaitGroup
	for _, expiry := range groupExpiriesByIndex(j.Node.GetState(), snapshots, expiredIDs) {
		checks.Go(func() {
			// A file that a successor shares with the oldest snapshot was inherited through the others.
			expiry.index.ParentID = expiry.expiredIDs[0]
			var err error
			for _, id := range expiry.successorIDs {
				err = metadataChecks[id]()
				if err == nil {
					err = j.checkSuccessor(ctx, &service.Backup{ID: id, Indices: []service.SnapshotIndex{expiry.index}}, idleNodeIDs)
				}
				if err == nil {
					break
				}
			}
			if err != nil {
				j.Logger.Error("expired snapshots are kept, because no later one can be read back", "repository", j.location.Name, "index", expiry.index.Name, "error", err)
				mutex.Lock()
				defer mutex.Unlock()
				expiredIDs = slices.DeleteFunc(expiredIDs, func(id string) bool { return slices.Contains(expiry.expiredIDs, id) })
			}
		})
	}
	checks.Wait()
	return expiredIDs
}

func (j expiryJob) checkMetadata(ctx context.Context, snapshotID string) error {
	return j.useRepository(j.location, func(r *repository.Repository) error {
		_, err := r.ReadMetadata(ctx, snapshotID)
		return err
	})
}

// checkSuccessor distributes the shards of the only index of successor over the nodes.
func (j expiryJob) checkSuccessor(ctx context.Context, successor *service.Backup, idleNodeIDs chan protocol.NodeID) error {
	check := successorCheck{successor.Indices[0].UUID, successor.Indices[0].ParentID, successor.ID}
	if _, hasPassed := j.passedChecks.Load(check); hasPassed {
		return nil
	}
	checks, ctx := errgroup.WithContext(ctx)
	for number := range successor.Indices[0].ShardCount {
		nodeID := <-idleNodeIDs
		checks.Go(func() error {
			defer func() { idleNodeIDs <- nodeID }()
			return j.delegateRequest(ctx, nodeID, &service.RepositoryRequest{
				Operation: service.RepositoryCheckSuccessor, Repository: j.location, Snapshot: successor, ShardNumber: number,
			})
		})
	}
	err := checks.Wait()
	if err == nil {
		j.passedChecks.Store(check, true)
	}
	return err
}

// delegateRequest executes request locally if it fails on nodeID, which may be down.
func (s *Service) delegateRequest(ctx context.Context, nodeID protocol.NodeID, request *service.RepositoryRequest) error {
	if nodeID != s.Node.GetNodeID() && ctx.Err() == nil {
		callContext, cancel := context.WithTimeout(ctx, successorCheckTimeout)
		defer cancel()
		if response, err := s.Node.CallRepository(callContext, nodeID, request); err == nil && response.Failure == "" {
			return nil
		}
	}
	if failure := s.HandleRequest(ctx, request).Failure; failure != "" {
		return errors.New(failure)
	}
	return nil
}

// checkSuccessorShard executes service.RepositoryCheckSuccessor.
func (s *Service) checkSuccessorShard(ctx context.Context, r *repository.Repository, successor *service.Backup, shardNumber uint32) error {
	if len(successor.Indices) != 1 {
		return errors.New("the request's Snapshot must have exactly one index")
	}
	index := successor.Indices[0]
	return s.readBacks.runTransfer(ctx, r, repository.Shard{IndexUUID: index.UUID, Number: shardNumber}, r.Settings.UploadRate, func(transfer repository.Transfer) error {
		return transfer.CheckSuccessor(ctx, successor.ID, index.ParentID)
	})
}
