package rest

import (
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// GetRequester returns the call's user as it was authenticated, or nil if the Principal has no method GetUserRecord.
func (c *Call) GetRequester() *protocol.Requester {
	if stored, isStored := c.Principal.(interface{ GetUserRecord() *protocol.User }); isStored && c.requester == nil {
		c.requester = cluster.BuildRequester(stored.GetUserRecord())
	}
	return c.requester
}

// UpdateRequester follows a change of the users that the call itself has made. A deleted user stays refused.
func (c *Call) UpdateRequester(state *cluster.State) {
	if user := state.Users[c.GetRequester().GetName()]; user != nil {
		c.requester = cluster.BuildRequester(user)
	}
}
