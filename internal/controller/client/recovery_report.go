package client

import (
	"syncset/internal/controller/wire"
	"syncset/internal/core/protocol"
)

// sendRecoveryReport stops the node for `syncset recover-cluster`. It serves again under its next incarnation,
// whether the recovery or a returning leader assigns that.
func (c *Client) sendRecoveryReport(to *connection, collectionID uint64) {
	if c.current != nil {
		_ = c.handleSessionEvent(event{err: errSilent}) // It only ends the session.
	}
	if c.incarnation != 0 {
		c.options.Logger.Warn("stopped serving for `syncset recover-cluster`")
		c.resetRegistration()
	}
	state, copies := c.options.StopServing()
	if c.ctx.Err() != nil {
		return
	}
	response := &wire.ReportResponse{CollectionId: collectionID, Report: &protocol.RecoveryReport{Node: c.buildRegistration(), Copies: copies}}
	if c.options.PeerStamps != nil {
		response.Report.PeerStamps = c.options.PeerStamps.Load()
	}
	if state != nil {
		response.StateVersion, response.State = state.Version, wire.EncodeState(state)
	}
	to.startWrite(&wire.NodeFrame{ReportResponse: response})
}
