package client

import (
	"errors"
	"fmt"
	"time"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// appliedState records when OnState returned for a state.
type appliedState struct {
	state *cluster.State
	time  time.Time
}

// InstallPeerState passes a state from another node to OnState, if it is newer than the last one and has
// the current incarnation. Every leader is then checked against it. Callbacks must not call it.
func (c *Client) InstallPeerState(state *cluster.State) {
	select {
	case c.peerStates <- state:
	case <-c.ctx.Done():
	}
}

func (c *Client) isGateway() bool {
	return protocol.IsGateway(c.options.Node.Id)
}

// findOwnRecord returns nil for a removed node. No state lists a gateway, and none ends its registration.
func (c *Client) findOwnRecord(state *cluster.State) *protocol.Node {
	if c.isGateway() {
		return &protocol.Node{Incarnation: c.incarnation}
	}
	return state.Nodes[c.options.Node.Id]
}

func (c *Client) handlePeerState(state *cluster.State) {
	record := c.findOwnRecord(state)
	if c.newestState != nil && state.Version > c.newestState.Version && record != nil && record.Incarnation == c.incarnation {
		c.options.Logger.Info("fetched the cluster state from another node", "state_version", state.Version)
		c.publishState(state, nil, true)
	}
}

func (c *Client) publishState(state *cluster.State, changed []protocol.ShardID, isFull bool) {
	c.newestState = state
	c.options.OnState(state, c.incarnation, changed, isFull)
	c.applied.Store(&appliedState{state, time.Now()})
}

func (c *Client) handleDeltaChunk(chunk *wire.DeltaChunk) error {
	data := append(c.current.partialDelta, chunk.Data...)
	if !chunk.IsLast {
		c.current.partialDelta = data
		return nil
	}
	c.current.partialDelta = nil
	var state *cluster.State
	var changed []protocol.ShardID
	delta, err := wire.DecodeDelta(c.sessionState, data)
	if err == nil {
		state, changed, err = cluster.ApplyDelta(c.sessionState, delta)
	}
	if errors.Is(err, cluster.ErrDeltaMismatch) {
		c.needsFullState = true
		return fmt.Errorf("%w: %w", errReconnect, err)
	}
	if err != nil {
		return fmt.Errorf("decode cluster state: %w", err)
	}
	defer c.recordEvents(c.sessionState, delta) // The node applies the change first.
	return c.handleSessionState(state, changed, delta.BaseVersion == 0)
}

func (c *Client) recordEvents(previous *cluster.State, delta *protocol.StateDelta) {
	c.eventMutex.Lock()
	defer c.eventMutex.Unlock()
	if previous != nil {
		c.eventLog.RecordDelta(time.Now().UnixMilli(), previous, delta)
	}
}

func (c *Client) handleSessionState(state *cluster.State, changed []protocol.ShardID, isFull bool) error {
	newest := c.newestState
	if newest != nil && (state.Version < c.sessionState.Version || state.Version == newest.Version && wire.HaveDiverged(state.CommandID, newest.CommandID)) {
		return errors.Join(errors.New(wire.DescribeLostChanges(state.Version, newest.Version)), c.options.OnLostChanges())
	}
	if state.IsNodeRemoved(c.options.Node.Id) {
		return RemovalError{fmt.Errorf("node %s was removed from the cluster", c.options.Node.Name)}
	}
	record := c.findOwnRecord(state)
	if record == nil || record.IsReplaced {
		return fmt.Errorf("node %s was removed from the cluster, or replaced by another node of that name", c.options.Node.Name)
	}
	c.sessionState, c.needsFullState, c.options.ClusterID = state, false, state.ClusterID
	if newest == nil || state.Version >= newest.Version {
		c.publishState(state, changed, isFull)
	}
	if record.Incarnation != c.incarnation {
		return c.registerAgain()
	}
	return nil
}
