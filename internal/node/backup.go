package node

import (
	"context"
	"time"

	"syncset/internal/backup"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/timeutil"
)

// barrierPollInterval separates the checks of ReadRetentionClock.
const barrierPollInterval = 5 * time.Millisecond

// backupNode implements backup.Node.
type backupNode struct{ *Node }

func (n *Node) newBackupService() *backup.Service {
	return backup.NewService(backup.Options{
		Node: backupNode{n}, Engine: n.engine, Config: &n.options.Repositories, ReserveSpace: n.recovery.ReserveSpace, Logger: n.options.Logger,
	})
}

// CallRepository implements service.Backend.
func (n *Node) CallRepository(ctx context.Context, node protocol.NodeID, request *service.RepositoryRequest) (*service.RepositoryResponse, error) {
	answer, err := n.queryNode(ctx, node, nodeQuery{Repository: request})
	return answer.Repository, err
}

func (n backupNode) GetCommittedConfigVersion(id protocol.CopyID) uint64 {
	return queryLoop(n.loop, func() uint64 { return n.loop.plane.Host.GetCommittedConfigVersion(id) })
}

func (n backupNode) BeginRestore(id protocol.CopyID) bool {
	return queryLoop(n.loop, func() bool { return n.loop.plane.Host.BeginRestore(id) })
}

func (n backupNode) EndInstall(id protocol.CopyID, applied protocol.Position) {
	n.loop.postFunction(func() { n.loop.plane.Host.EndInstall(id, applied) })
}

func (n backupNode) ReadRetentionClock(ctx context.Context) (time.Duration, error) {
	host := n.loop.plane.Host
	barrierID := queryLoop(n.loop, host.GetNextBarrierID)
	isConfirmed := func() bool {
		host.RequestBarrier()
		return host.GetConfirmedBarrierID() >= barrierID
	}
	for !queryLoop(n.loop, isConfirmed) {
		if !timeutil.SleepFor(ctx, barrierPollInterval) {
			return 0, ctx.Err()
		}
	}
	return queryLoop(n.loop, host.GetRetentionClock), n.ctx.Err()
}
