package client

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"syncset/internal/controller/wire"
)

// recordFloor keeps the highest floor of the leader's Raft group.
func (c *Client) recordFloor(floor *wire.Floor) {
	if len(floor.MemberIds) == 0 {
		floor.MemberIds = c.current.floorMemberIDs
	}
	c.current.floorMemberIDs = floor.MemberIds
	if wire.DecodeFloor(floor).Supersedes(wire.DecodeFloor(c.voterReport.Load().GetFloor())) {
		c.setVoterReport(proto.CloneOf(c.voterReport.Load()), floor)
	}
}

// setVoterReport changes report, which may be nil.
func (c *Client) setVoterReport(report *wire.RecoveryReport, floor *wire.Floor) {
	report = cmp.Or(report, &wire.RecoveryReport{})
	report.Floor = floor
	c.voterReport.Store(report)
	if c.options.OnVoterReport != nil {
		c.options.OnVoterReport(report)
	}
}
