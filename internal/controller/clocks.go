package controller

import (
	"time"

	"syncset/internal/controller/wire"
)

// addTime lets the receiver of frame compare its clock with the leader's.
func (l *leadership) addTime(frame *wire.LeaderFrame) *wire.LeaderFrame {
	frame.TimeMs = time.Now().UnixMilli()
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
