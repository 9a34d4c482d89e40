package backup

import (
	"context"
	"errors"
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
)

// successorCheckTimeout bounds the wait for another node's read-back of one shard. The coordinator then reads it itself.
const successorCheckTimeout = 10 * time.Minute

// deleteExpiredSnapshots needs a state that precedes the listing of snapshots. The deletion is refused if a policy has
// changed since, or another deletion may have removed the snapshots that the policies intend to keep.
func (j maintenanceJob) deleteExpiredSnapshots(ctx context.Context, state *cluster.State, snapshots []*service.Backup) error {
	if len(j.listExpiredIDs(state, snapshots, time.Now(), true)) == 0 {
		return nil
	}
	now, isTimeConfirmed := j.readMajorityTime(ctx, j.location)
	ids := j.excludeLastRestorable(ctx, snapshots, j.listExpiredIDs(state, snapshots, now, isTimeConfirmed))
	// A restore may have begun and ended meanwhile. After the barrier, the state has its index.
	if _, err := j.Node.ReadRetentionClock(ctx); err != nil {
		return err
	}
	currentIDs := j.listExpiredIDs(j.Node.GetState(), snapshots, now, isTimeConfirmed)
	ids = slices.DeleteFunc(ids, func(id string) bool { return !slices.Contains(currentIDs, id) })
	if len(ids) == 0 {
		return nil
	}
	deletion := &protocol.SnapshotDeletion{SnapshotIds: ids, ExpectedDeletionCount: new(state.SnapshotDeletionCount)}
	err := j.commitSnapshotChange(ctx, &protocol.SnapshotChange{Operation: &protocol.SnapshotChange_DeleteSnapshots{DeleteSnapshots: deletion}})
	if err == nil {
		j.Logger.Info("policies deleted expired snapshots", "repository", j.location.Name, "snapshots", ids)
	}
	return err
}

// listExpiredIDs applies max_age only if isTimeConfirmed.
func (j maintenanceJob) listExpiredIDs(state *cluster.State, snapshots []*service.Backup, now time.Time, isTimeConfirmed bool) (ids []string) {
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
}

func groupExpiriesByIndex(snapshots []*service.Backup, expiredIDs []string) map[string]indexExpiry {
	expiries := map[string]indexExpiry{}
	for _, snapshot := range snapshots {
		isExpired := slices.Contains(expiredIDs, snapshot.ID)
		for _, index := range snapshot.Indices {
			expiry, exists := expiries[index.UUID]
			switch {
			case !snapshot.IsComplete() || !isExpired && !exists:
				continue
			case isExpired:
				expiry.index, expiry.expiredIDs = index, append(expiry.expiredIDs, snapshot.ID)
			default:
				expiry.successorIDs = append(expiry.successorIDs, snapshot.ID)
			}
			expiries[index.UUID] = expiry
		}
	}
	return expiries
}

// excludeLastRestorable removes from expiredIDs the snapshots of each index that has later snapshots, of which none
// can be read back. The read-back marks a corrupt file, so the next snapshot uploads it again.
func (j maintenanceJob) excludeLastRestorable(ctx context.Context, snapshots []*service.Backup, expiredIDs []string) []string {
	// idleNodeIDs gives each node one shard at a time.
	nodeIDs := slices.Compact(slices.Sorted(slices.Values(append(j.Node.GetState().ListLiveNodeIDs(), j.Node.GetNodeID()))))
	idleNodeIDs := make(chan protocol.NodeID, len(nodeIDs))
	for _, id := range nodeIDs {
		idleNodeIDs <- id
	}
	var mutex sync.Mutex
	var checks sync.WaitGroup
	for _, expiry := range groupExpiriesByIndex(snapshots, expiredIDs) {
		checks.Go(func() {
			// A file that a successor shares with the oldest snapshot was inherited through the others.
			expiry.index.ParentID = expiry.expiredIDs[0]
			var err error
			for _, id := range expiry.successorIDs {
				err = j.checkSuccessor(ctx, &service.Backup{ID: id, Indices: []service.SnapshotIndex{expiry.index}}, idleNodeIDs)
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

// checkSuccessor distributes the shards of the only index of successor over the nodes.
func (j maintenanceJob) checkSuccessor(ctx context.Context, successor *service.Backup, idleNodeIDs chan protocol.NodeID) error {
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
	return checks.Wait()
}

// delegateRequest executes request locally if it fails on nodeID, which may be down or of an earlier release.
func (s *Service) delegateRequest(ctx context.Context, nodeID protocol.NodeID, request *service.RepositoryRequest) error {
	if nodeID != s.Node.GetNodeID() && ctx.Err() == nil {
		callContext, cancel := context.WithTimeout(ctx, successorCheckTimeout)
		defer cancel()
		go func() {
			service.WaitForState(callContext, s.Node, func(state *cluster.State) bool { return !state.Nodes[nodeID].GetIsAlive() })
			cancel()
		}()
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
