package controller

import (
	"time"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
)

// addTime lets the receiver of frame compare its clock with the leader's, and align its heartbeats to that.
func (l *leadership) addTime(frame *wire.LeaderFrame) *wire.LeaderFrame {
	if l.controller.stateMachine.getState().HasVersion(cluster.VersionClockChecks) {
		frame.TimeMs, frame.HeartbeatIntervalMs = time.Now().UnixMilli(), l.heartbeatIntervalMs.Load()
	}
	return frame
}

// listClockSkews requires l.mutex.
func (l *leadership) listClockSkews() map[string]int64 {
	skews := map[string]int64{}
	for id, s := range l.sessions {
		if skew := s.health.GetClockSkewMs(); skew != 0 {
			skews["node "+l.state.Nodes[id].GetName()] = skew
		}
	}
	for _, s := range l.gateways {
		if skew := s.health.GetClockSkewMs(); skew != 0 {
			skews["gateway "+s.gateway.Name] = skew
		}
	}
	return skews
}
