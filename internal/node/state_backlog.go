package node

import (
	"context"
	"sync/atomic"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

const (
	// backlogThreshold is how long the application of one state may hide later ones from authentication.
	backlogThreshold = 100 * time.Millisecond
	// backlogConfirmationTimeout ends a backlog without a control plane, so that the last known users apply.
	backlogConfirmationTimeout = time.Second
	// backlogWaitTimeout lets a node with a slow disk answer late instead of refusing.
	backlogWaitTimeout = 2 * time.Second
)

// stateBacklog tracks whether states may be queued. A node applies them in order, so while its disk hangs in
// one, it does not see the deletion of a user in the next.
type stateBacklog struct {
	// received is the state that is being applied, or nil.
	received atomic.Pointer[cluster.State]
	// ended is nil without a backlog, and is closed at its end.
	ended atomic.Pointer[chan struct{}]
}

// beginState returns the function to call once state is applied. If that takes backlogThreshold, a backlog
// begins, and lasts until confirmVersion, which is called after the application, returns.
func (b *stateBacklog) beginState(state *cluster.State, confirmVersion func()) (endState func()) {
	b.received.Store(state)
	applied, ended := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(backlogThreshold, func() {
		b.ended.Store(&ended)
		<-applied
		confirmVersion()
		b.ended.CompareAndSwap(&ended, nil)
		close(ended)
	})
	return func() {
		timer.Stop()
		b.received.Store(nil)
		close(applied)
	}
}

// waitForEnd reports whether every backlog has ended within backlogWaitTimeout.
func (b *stateBacklog) waitForEnd() bool {
	timeout := time.After(backlogWaitTimeout)
	for ended := b.ended.Load(); ended != nil; ended = b.ended.Load() {
		select {
		case <-*ended:
		case <-timeout:
			return false
		}
	}
	return true
}

// confirmStateVersion returns once the node has applied every committed state, or the control plane has not answered.
func (n *Node) confirmStateVersion() {
	ctx, cancel := context.WithTimeout(n.tasks.ctx, backlogConfirmationTimeout)
	defer cancel()
	_, _ = n.control.ExecuteAdmin(ctx, &protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStateVersion{GetStateVersion: true}})
}

// GetReceivedState implements frontend.UserSource.
func (n *Node) GetReceivedState() *cluster.State {
	if state := n.backlog.received.Load(); state != nil {
		return state
	}
	return n.GetState()
}

// WaitForStateBacklog implements frontend.UserSource.
func (n *Node) WaitForStateBacklog() bool {
	return n.backlog.ended.Load() == nil || !n.IsStateBlocked() && n.backlog.waitForEnd()
}
