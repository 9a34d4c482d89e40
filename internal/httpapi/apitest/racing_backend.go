package apitest

import (
	"context"
	"sync"

	"syncset/internal/core/protocol"
)

// RacingBackend lets a test change the cluster state between a handler's read and its write.
type RacingBackend struct {
	*Backend
	// ApplyConcurrentChange is called just before the first request that changes the cluster state.
	ApplyConcurrentChange func()
	once                  sync.Once
}

// ExecuteAdmin implements service.Backend.
func (b *RacingBackend) ExecuteAdmin(ctx context.Context, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	if !request.GetGetStateVersion() && !request.GetGetStatus() {
		b.once.Do(b.ApplyConcurrentChange)
	}
	return b.Backend.ExecuteAdmin(ctx, request)
}
