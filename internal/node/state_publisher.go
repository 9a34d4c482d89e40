package node

import (
	"context"
	"sync/atomic"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

// statePublisher gives every goroutine the latest cluster state that the event loop has applied.
type statePublisher struct {
	latest atomic.Pointer[publishedState]
	// fetched is the newest state from another node, until a state of at least its version is published. A removed
	// node never applies such a state, but must stop admitting the users that it deletes.
	fetched atomic.Pointer[cluster.State]
}

type publishedState struct {
	state *cluster.State
	// changed is closed when the next state is published.
	changed chan struct{}
}

func newStatePublisher() *statePublisher {
	p := &statePublisher{}
	p.latest.Store(&publishedState{changed: make(chan struct{})})
	return p
}

func (p *statePublisher) publishState(state *cluster.State) {
	close(p.latest.Swap(&publishedState{state, make(chan struct{})}).changed)
	if fetched := p.fetched.Load(); fetched != nil && fetched.Version <= state.Version {
		p.fetched.CompareAndSwap(fetched, nil)
	}
}

// recordFetchedState may lose a race to an older state, which the next poll corrects.
func (p *statePublisher) recordFetchedState(state *cluster.State) {
	if fetched := p.fetched.Load(); fetched == nil || fetched.Version < state.Version {
		p.fetched.CompareAndSwap(fetched, state)
	}
}

// GetState implements service.Backend.
func (p *statePublisher) GetState() *cluster.State {
	return p.latest.Load().state
}

// GetStateChanged implements service.Backend.
func (p *statePublisher) GetStateChanged() <-chan struct{} {
	return p.latest.Load().changed
}

// waitForState reports whether a published state satisfied isExpected before ctx ended.
func (p *statePublisher) waitForState(ctx context.Context, isExpected func(*cluster.State) bool) bool {
	_, isSatisfied := service.WaitForState(ctx, p, isExpected)
	return isSatisfied
}

func (p *statePublisher) resolveAddress(id protocol.NodeID) string {
	if state := p.GetState(); state != nil {
		return state.Nodes[id].GetTransportAddress()
	}
	return ""
}
