package node

import (
	"cmp"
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
	// current is the latest period, or nil if that has ended.
	current atomic.Pointer[backlogPeriod]
}

// backlogPeriod is the backlog that one slow state or one pause of the process causes.
type backlogPeriod struct {
	ended chan struct{}
	// isConfirmed is set before ended is closed, if the node has applied every state that preceded the period.
	isConfirmed bool
}

// beginState returns the function to call once state is applied. If that takes backlogThreshold, a backlog
// begins, and lasts until confirmVersion, which is called after the application, returns.
func (b *stateBacklog) beginState(state *cluster.State, confirmVersion func() (isConfirmed bool)) (endState func()) {
	b.received.Store(state)
	applied := make(chan struct{})
	timer := time.AfterFunc(backlogThreshold, func() {
		period := &backlogPeriod{ended: make(chan struct{})}
		b.current.Store(period)
		<-applied
		period.isConfirmed = confirmVersion()
		b.current.CompareAndSwap(period, nil)
		close(period.ended)
	})
	return func() {
		timer.Stop()
		b.received.Store(nil)
		close(applied)
	}
}

// waitForEnd reports whether, within backlogWaitTimeout, every period has ended or one that began after the call
// was confirmed. Periods overlap for as long as slow states keep arriving.
func (b *stateBacklog) waitForEnd() bool {
	timeout := time.After(backlogWaitTimeout)
	first := b.current.Load()
	for period := first; period != nil; period = b.current.Load() {
		select {
		case <-period.ended:
			if period != first && period.isConfirmed {
				return true
			}
		case <-timeout:
			return false
		}
	}
	return true
}

// confirmStateVersion returns true once the node has applied every committed state, or false after a timeout.
func (n *Node) confirmStateVersion() bool {
	ctx, cancel := context.WithTimeout(n.tasks.ctx, backlogConfirmationTimeout)
	defer cancel()
	_, err := n.control.ExecuteAdmin(ctx, &protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStateVersion{GetStateVersion: true}})
	return err == nil
}

// GetReceivedState implements frontend.UserSource.
func (n *Node) GetReceivedState() *cluster.State {
	fetched := n.fetched.Load() // It is cleared after the publication, so it is read first.
	state := cmp.Or(n.backlog.received.Load(), n.GetState())
	if fetched != nil && fetched.Version > state.Version {
		return fetched
	}
	return state
}

// WaitForStateBacklog implements frontend.UserSource.
func (n *Node) WaitForStateBacklog() bool {
	if n.pauses != nil {
		n.pauses.waitForConfirmation()
	}
	return n.backlog.current.Load() == nil || !n.IsStateBlocked() && n.backlog.waitForEnd()
}
