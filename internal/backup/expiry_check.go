package backup

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"syncset/internal/backup/repository"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

// checkExpiries fails an uploaded snapshot that may lack documents which its own retention keeps. It stores the settings at
// its start, but captures each shard only when that is uploaded. The node's state must be current.
func (j snapshotJob) checkExpiries(ctx context.Context, r *repository.Repository, snapshot *service.Backup, omittedUUIDs []string) error {
	metadata, err := r.ReadMetadata(ctx, snapshot.ID)
	if err != nil {
		return err
	}
	state, storedIndices := j.Node.GetState(), map[string]*protocol.Index{}
	for _, stored := range metadata.Indices {
		storedIndices[stored.Uuid] = stored
	}
	for _, index := range snapshot.OmitIndices(omittedUUIDs) {
		if !hasExpiredSooner(state, storedIndices[index.UUID]) {
			continue
		}
		for _, shard := range repository.ListShards([]service.SnapshotIndex{index}) {
			manifest, err := r.ReadManifest(ctx, snapshot.ID, shard)
			if err != nil {
				return err
			} else if manifest.Contents.Summary.ExpiryHorizon > 0 {
				return fmt.Errorf("the retention of index [%s] was shortened while the snapshot ran, so it may lack documents from before its start; take it again", index.Name)
			}
		}
	}
	return nil
}

// hasExpiredSooner reports whether more documents of the index are due in state than under the retention in stored.
func hasExpiredSooner(state *cluster.State, stored *protocol.Index) bool {
	current := state.Indices[stored.GetName()]
	if current == nil || current.Uuid != stored.Uuid {
		return false
	}
	unchanged := proto.CloneOf(current)
	unchanged.Settings.RetentionNs, unchanged.ExpiryWatermarkNs = stored.Settings.GetRetentionNs(), stored.ExpiryWatermarkNs
	return state.GetMaxExpiredStamp(current) > state.GetMaxExpiredStamp(unchanged)
}
