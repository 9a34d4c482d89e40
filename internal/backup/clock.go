package backup

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

// clockReadTimeout bounds the wait for the clocks of the other live nodes.
const clockReadTimeout = 2 * time.Second

// readMajorityTime returns the local time, unless most nodes agree on one that differs by more than cluster.MaxClockSkew.
// isConfirmed needs a majority of the live nodes, apart from those that refuse the request. A node without other such peers has only the control-plane leader's clock to compare.
func (s *Service) readMajorityTime(ctx context.Context, location *protocol.Repository) (now time.Time, isConfirmed bool) {
	ctx, cancel := context.WithTimeout(ctx, clockReadTimeout)
	defer cancel()
	peerIDs := slices.DeleteFunc(s.Node.GetState().ListLiveNodeIDs(), func(id protocol.NodeID) bool { return id == s.Node.GetNodeID() })
	readings := make([]time.Time, 1+len(peerIDs))
	var unansweredCount atomic.Int64
	var calls sync.WaitGroup
	for i, id := range peerIDs {
		calls.Go(func() {
			response, err := s.Node.CallRepository(ctx, id, &service.RepositoryRequest{Operation: service.RepositoryReadClock, Repository: location})
			if err == nil {
				readings[1+i] = response.WallClock
			} else {
				unansweredCount.Add(1)
			}
		})
	}
	calls.Wait()
	readings[0] = time.Now().Round(0) // Without the monotonic reading.
	readings = slices.DeleteFunc(readings, time.Time.IsZero)
	for _, candidate := range readings {
		agreeingCount := 0
		for _, reading := range readings {
			if reading.Sub(candidate).Abs() <= cluster.MaxClockSkew {
				agreeingCount++
			}
		}
		if 2*agreeingCount > len(readings) {
			return candidate, 2*agreeingCount > len(readings)+int(unansweredCount.Load()) && (agreeingCount > 1 || !s.Node.IsClockSkewed())
		}
	}
	return readings[0], false
}
