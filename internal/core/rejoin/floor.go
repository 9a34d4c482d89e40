package rejoin

import (
	"slices"

	"syncset/internal/core/protocol"
)

// Floor identifies a committed Raft entry. Leaders send it to the nodes, which save it and report it to every
// controller. It protects that entry even if several controllers have old disks. See journal/controller-floor.md.
type Floor struct {
	Position protocol.Position
	// MemberIDs has the current and former voters, and identifies the Raft group. Controller ids are random, and
	// `syncset recover-cluster` starts a group with new ones.
	MemberIDs []string
}

// Supersedes reports whether a node that has previous must replace it with f, which its leader has sent.
func (f Floor) Supersedes(previous Floor) bool {
	return f.Position.Compare(previous.Position) >= 0 || !f.hasAnyMember(previous.MemberIDs)
}

func (f Floor) hasAnyMember(ids []string) bool {
	return slices.ContainsFunc(ids, func(id string) bool { return slices.Contains(f.MemberIDs, id) })
}

// ListFloorMembers returns Floor.MemberIDs for a leader with these voters, sorted.
func (m *Machine) ListFloorMembers(voters []string) []string {
	ids := slices.Concat(voters, m.listRecordedIDs())
	slices.Sort(ids)
	return slices.Compact(ids)
}

// RaiseFloor records the Floor that a node has reported, and reports whether it is the highest so far. It ignores
// that of another Raft group. voters are those of the local log.
func (m *Machine) RaiseFloor(reported Floor, voters []string) bool {
	if reported.Position.Compare(m.floor) <= 0 || !slices.Contains(reported.MemberIDs, m.id) && !reported.hasAnyMember(voters) {
		return false
	}
	m.floor = reported.Position
	return true
}

// GetFloor returns the position of the highest Floor.
func (m *Machine) GetFloor() protocol.Position {
	return m.floor
}

// IsBelowFloor reports whether a log that ends at last lacks a committed entry, so that its controller must not lead.
// It is false while Override suspends the floor.
func (m *Machine) IsBelowFloor(last protocol.Position) bool {
	return m.suspendedAt == nil && last.Compare(m.floor) < 0
}

// resumeFloor ends the suspension once a leader has extended the log to the floor or beyond. The first leader after
// Override does that, because GetTermFloor makes its term higher than the floor's.
func (m *Machine) resumeFloor(last protocol.Position) {
	if m.suspendedAt != nil && last != *m.suspendedAt && last.Compare(m.floor) >= 0 {
		m.suspendedAt = nil
	}
}
