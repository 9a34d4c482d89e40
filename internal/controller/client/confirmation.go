package client

import (
	"slices"
	"sync/atomic"

	"syncset/internal/controller/wire"
)

// recordConfirmations never revokes a confirmation, so an election or the loss of the majority does not affect a running gateway.
func (c *Client) recordConfirmations(frame *wire.LeaderFrame) {
	unconfirmed := c.options.UnconfirmedNodes
	if unconfirmed == nil {
		return
	}
	switch previous := unconfirmed.incarnations.Load(); {
	case frame.Welcome != nil && c.newestState == nil:
		unconfirmed.incarnations.Store(&frame.UnconfirmedIncarnations)
	case frame.Welcome != nil: // It precedes the deltas with the new addresses.
	case previous == nil, len(*previous) == 0, frame.IsSessionEnd, frame.DeltaChunk != nil, frame.ControllerAddresses != nil:
	default:
		isConfirmed := func(incarnation uint64) bool { return !slices.Contains(frame.UnconfirmedIncarnations, incarnation) }
		unconfirmed.incarnations.Store(new(slices.DeleteFunc(slices.Clone(*previous), isConfirmed)))
	}
}

// UnconfirmedNodes has the registered processes that have never connected to any of a gateway's leaders. In a cloned
// cluster, these are the original's nodes. It is empty on a node, and safe for concurrent use.
type UnconfirmedNodes struct {
	incarnations atomic.Pointer[[]uint64]
}

// HasIncarnation reports whether the process with incarnation is unconfirmed.
func (u *UnconfirmedNodes) HasIncarnation(incarnation uint64) bool {
	incarnations := u.incarnations.Load()
	return incarnations != nil && slices.Contains(*incarnations, incarnation)
}
