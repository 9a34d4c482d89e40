package apitest

import (
	"context"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// CheckPrimaries implements service.Backend. No primary contradicts the state.
func (b *Backend) CheckPrimaries(context.Context, protocol.NodeID, []protocol.NodeID, []protocol.ShardID) ([]cluster.PrimaryReport, error) {
	return nil, nil
}
