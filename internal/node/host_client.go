package node

import (
	"context"
	"time"

	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
)

// barrierPollInterval separates the checks of ReadRetentionClock.
const barrierPollInterval = 5 * time.Millisecond

// hostClient calls the event loop's replication.CopyManager for the recovery and backup services. It is safe for concurrent use.
type hostClient struct {
	inbox *inbox
}

func (c hostClient) GetCommittedConfigVersion(id protocol.CopyID) uint64 {
	return queryPlane(c.inbox, func(plane *dataplane.Plane) uint64 { return plane.Copies.GetCommittedConfigVersion(id) })
}

func (c hostClient) BeginInstall(id protocol.CopyID, term uint64) bool {
	return queryPlane(c.inbox, func(plane *dataplane.Plane) bool { return plane.Copies.BeginInstall(id, term) })
}

func (c hostClient) FindIntactPredecessor(id protocol.CopyID) protocol.CopyID {
	return queryPlane(c.inbox, func(plane *dataplane.Plane) protocol.CopyID { return plane.Copies.FindIntactPredecessor(id) })
}

func (c hostClient) BeginRestore(id protocol.CopyID) bool {
	return queryPlane(c.inbox, func(plane *dataplane.Plane) bool { return plane.Copies.BeginRestore(id) })
}

func (c hostClient) EndInstall(id protocol.CopyID, applied protocol.Position) {
	c.inbox.postFunction(func(plane *dataplane.Plane) { plane.Copies.EndInstall(id, applied) })
}

func (c hostClient) ReadRetentionClock(ctx context.Context) (time.Duration, error) {
	barrierID := queryPlane(c.inbox, func(plane *dataplane.Plane) uint64 { return plane.Copies.GetNextBarrierID() })
	isConfirmed := func(plane *dataplane.Plane) bool {
		plane.Copies.RequestBarrier()
		return plane.Copies.GetConfirmedBarrierID() >= barrierID
	}
	for !queryPlane(c.inbox, isConfirmed) {
		if !timeutil.SleepFor(ctx, barrierPollInterval) {
			return 0, ctx.Err()
		}
	}
	return queryPlane(c.inbox, func(plane *dataplane.Plane) time.Duration { return plane.Copies.GetRetentionClock() }), c.inbox.ctx.Err()
}
