package backup

import (
	"context"
	"slices"
	"sync"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

const (
	// A node compares its clock with those of maxClockPeerCount others, and waits clockReadTimeout for them.
	maxClockPeerCount = 6
	clockReadTimeout  = 2 * time.Second
)

// readMajorityTime returns the local time, unless most nodes agree on one that differs by more than cluster.MaxClockSkew.
// isConfirmed is false if no majority agrees. A node without responding peers has only the control-plane leader's clock to compare.
func (s *Service) readMajorityTime(ctx context.Context, location *protocol.Repository) (now time.Time, isConfirmed bool) {
	ctx, cancel := context.WithTimeout(ctx, clockReadTimeout)
	defer cancel()
	peerIDs := slices.DeleteFunc(s.Node.GetState().ListLiveNodeIDs(), func(id protocol.NodeID) bool { return id == s.Node.GetNodeID() })
	readings := make([]time.Time, 1+min(len(peerIDs), maxClockPeerCount))
	var calls sync.WaitGroup
	for i, id := range peerIDs[:len(readings)-1] {
		calls.Go(func() {
			response, err := s.Node.CallRepository(ctx, id, &service.RepositoryRequest{Operation: service.RepositoryReadClock, Repository: location})
			if err == nil {
				readings[1+i] = response.WallClock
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
			return candidate, agreeingCount > 1 || !s.Node.IsClockSkewed()
		}
	}
	return readings[0], false
}
