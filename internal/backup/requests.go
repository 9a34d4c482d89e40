package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"syncset/internal/backup/repository"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/timeutil"
)

const (
	// probeTimeout bounds each node's part in the verification of a repository.
	probeTimeout = 20 * time.Second
	// checkTimeout ends the search for missing files before a large restore. Each file is checked again when it is read.
	checkTimeout      = time.Minute
	maxNameRetryDelay = 200 * time.Millisecond
)

// HandleRequest answers service.Backend.CallRepository.
func (s *Service) HandleRequest(ctx context.Context, request *service.RepositoryRequest) *service.RepositoryResponse {
	response := &service.RepositoryResponse{}
	err := s.useRepository(request.Repository, func(r *repository.Repository) error { return s.executeRequest(ctx, r, request, response) })
	if err != nil {
		if request.Operation == service.RepositoryList {
			s.reportListingFailure(ctx, request.Repository, err)
		}
		return &service.RepositoryResponse{Failure: s.describeFailure(err), IsNameInUse: errors.Is(err, repository.ErrNameInUse)}
	}
	return response
}

func (s *Service) executeRequest(ctx context.Context, r *repository.Repository, request *service.RepositoryRequest, response *service.RepositoryResponse) (err error) {
	snapshot, operation := cmp.Or(request.Snapshot, &service.Backup{}), request.Operation
	if r.Settings.IsReadOnly && (operation == service.RepositoryStart || operation == service.RepositoryDelete) {
		return errors.New("the repository is read-only")
	}
	if err := checkShardCounts(snapshot, request.Metadata.GetIndices()); err != nil {
		return err
	}
	switch operation {
	case service.RepositoryVerify:
		err = r.Verify(ctx, func(probeName string) error { return s.checkProbeOnAllNodes(ctx, request, probeName) })
		if err == nil && !r.Settings.IsReadOnly {
			err = s.initializeLocation(ctx, r, request.Repository.Name)
		}
	case service.RepositoryReadClock:
		response.WallClock = time.Now()
	case service.RepositoryCheckSuccessor:
		err = s.checkSuccessorShard(ctx, r, snapshot, request.ShardNumber)
	case service.RepositoryCheckManifest:
		var manifest *repository.ShardManifest
		if manifest, err = r.ReadManifest(ctx, snapshot.ID, repository.Shard{IndexUUID: request.Name, Number: request.ShardNumber}); err == nil {
			err = s.checkSpace(request.CopyID, manifest)
		}
	case service.RepositoryCheckProbe:
		// The node also writes a probe of its own, since its mount or its credentials may be read-only.
		if err = r.CheckProbe(ctx, request.Name); err == nil {
			err = r.Verify(ctx, func(probeName string) error { return r.CheckProbe(ctx, probeName) })
		}
	case service.RepositoryList:
		if response.Snapshots, err = r.ListSnapshots(ctx, request.Name); err == nil && len(response.Snapshots) == 0 {
			err = checkLocation(ctx, s.Node.GetState(), r, request.Repository.Name)
		}
		if request.Name == "" {
			removeIndexDetails(response.Snapshots)
		}
	case service.RepositoryStart:
		response.Snapshots, err = []*service.Backup{snapshot}, s.startSnapshot(ctx, r, request.Repository.Name, snapshot, request.Metadata.GetIndices())
	case service.RepositoryCountPending:
		var shards []repository.Shard
		shards, err = r.ListPendingShards(ctx, snapshot)
		response.PendingCounts = map[string]uint32{}
		for _, shard := range shards {
			response.PendingCounts[shard.IndexUUID]++
		}
	case service.RepositoryDelete:
		err = r.DeleteSnapshot(ctx, snapshot.ID)
	case service.RepositoryPrepareRestore:
		if response.Metadata, err = r.ReadMetadata(ctx, snapshot.ID); err == nil {
			if !snapshot.IncludesGlobalState {
				response.Metadata.Users, response.Metadata.UserTombstones, response.Metadata.Templates = nil, nil, nil
			}
			err = checkFiles(ctx, r, snapshot)
		}
		if err == nil {
			response.RetentionClock, err = s.Node.ReadRetentionClock(ctx)
		}
	default:
		err = fmt.Errorf("unknown operation %q", operation)
	}
	return err
}

// checkShardCounts bounds the lists of shards that a request causes, on this node and on the coordinator.
func checkShardCounts(snapshot *service.Backup, indices []*protocol.Index) error {
	var shardCounts []uint32
	for _, index := range snapshot.Indices {
		shardCounts = append(shardCounts, index.ShardCount)
	}
	for _, index := range indices {
		shardCounts = append(shardCounts, index.GetSettings().GetShardCount())
	}
	totalCount := 0
	for _, shardCount := range shardCounts {
		if totalCount += int(shardCount); shardCount == 0 || totalCount > cluster.MaxClusterShardCount {
			return fmt.Errorf("an index has %d shards, expected 1 to %d in all indices together", shardCount, cluster.MaxClusterShardCount)
		}
	}
	return nil
}

// removeIndexDetails keeps the listing of many snapshots with thousands of indices within one frame.
func removeIndexDetails(snapshots []*service.Backup) {
	for _, snapshot := range snapshots {
		for i := range snapshot.Indices {
			snapshot.Indices[i].UUID, snapshot.Indices[i].ParentID = "", ""
		}
		if snapshot.Result != nil {
			snapshot.Result.LastTerms, snapshot.Result.Stats, snapshot.Result.HistoryNumbers = nil, nil, nil
		}
	}
}

func checkFiles(ctx context.Context, r *repository.Repository, snapshot *service.Backup) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if err := r.CheckShards(ctx, snapshot.ID, repository.ListShards(snapshot.Indices)); ctx.Err() == nil {
		return err
	}
	return nil
}

// startSnapshot takes the users from this node's state, because a gateway is not trusted to supply them.
func (s *Service) startSnapshot(ctx context.Context, r *repository.Repository, repositoryName string, snapshot *service.Backup, indices []*protocol.Index) error {
	if _, err := s.Node.ReadRetentionClock(ctx); err != nil {
		return err
	}
	state := s.Node.GetState()
	if err := checkLocation(ctx, state, r, repositoryName); err != nil {
		return err
	} else if err := s.initializeLocation(ctx, r, repositoryName); err != nil {
		return err
	}
	snapshot.FormatVersion = repository.SelectFormatVersion(state)
	all := state.BuildSnapshot()
	metadata := &protocol.StateDelta{ClusterId: all.ClusterId, Indices: indices}
	if snapshot.IncludesGlobalState {
		metadata.Templates, metadata.Users, metadata.UserTombstones, metadata.Settings = all.Templates, all.Users, all.UserTombstones, all.Settings
	}
	// Two concurrent starts with one name can each find the other and give up. They then try again, at different times.
	for {
		snapshot.ID, snapshot.Indices = "", nil
		err := r.StartSnapshot(ctx, snapshot, metadata)
		if !errors.Is(err, repository.ErrNameInUse) || !timeutil.SleepFor(ctx, rand.N(maxNameRetryDelay)) {
			return err
		}
		if others, listError := r.ListSnapshots(ctx, snapshot.Name); listError != nil || len(others) > 0 {
			return err
		}
	}
}

func (s *Service) checkProbeOnAllNodes(ctx context.Context, request *service.RepositoryRequest, probeName string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var checks errgroup.Group
	for _, id := range s.Node.GetState().ListLiveNodeIDs() {
		checks.Go(func() error {
			response, err := s.Node.CallRepository(ctx, id, &service.RepositoryRequest{
				Operation: service.RepositoryCheckProbe, Repository: request.Repository, Name: probeName,
			})
			if err == nil && response.Failure != "" {
				return errors.New(response.Failure)
			}
			return err
		})
	}
	return checks.Wait()
}
