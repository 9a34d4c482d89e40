package controller

import (
	"slices"

	"syncset/internal/channels"
	"syncset/internal/controller/wire"
	"syncset/internal/core/protocol"
	"syncset/internal/core/rejoin"
)

type reportedAddress struct {
	address        string
	reportPosition protocol.Position
}

func (m *member) buildRecoveryReport() *wire.RecoveryReport {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.buildReportLocked()
}

// buildReportLocked requires m.mutex.
func (m *member) buildReportLocked() *wire.RecoveryReport {
	last := m.getLastPosition()
	voters, others := m.getMembers()
	for _, uncertain := range m.listUncertainVoters(listIDs(voters)) {
		if !wire.ContainsMember(voters, uncertain.Id) && !wire.ContainsMember(others, uncertain.Id) {
			others = append(others, uncertain)
		}
	}
	return &wire.RecoveryReport{LastTerm: last.Term, LastIndex: last.SeqNo, Voters: voters, OtherMembers: others}
}

// listUncertainVoters omits those without a known address. It requires m.mutex.
func (m *member) listUncertainVoters(voterIDs []string) (uncertain []*wire.Member) {
	for _, id := range m.machine.ListUncertainVoters(voterIDs) {
		if address := m.addresses[id].address; address != "" {
			uncertain = append(uncertain, &wire.Member{Id: id, Address: address})
		}
	}
	return uncertain
}

// buildLocalReport requires m.mutex.
func (m *member) buildLocalReport() rejoin.Report {
	return m.convertReport(m.raft.CurrentTerm(), m.buildReportLocked())
}

// convertReport also records the members' addresses, unless a newer report has named them. It requires m.mutex.
func (m *member) convertReport(term uint64, report *wire.RecoveryReport) rejoin.Report {
	last := getReportPosition(report)
	for _, listed := range slices.Concat(report.OtherMembers, report.Voters) {
		if last.Compare(m.addresses[listed.Id].reportPosition) >= 0 {
			m.addresses[listed.Id] = reportedAddress{listed.Address, last}
		}
	}
	return rejoin.Report{Term: term, Last: last, Voters: listIDs(report.Voters)}
}

func getReportPosition(report *wire.RecoveryReport) protocol.Position {
	return protocol.Position{Term: report.GetLastTerm(), SeqNo: report.GetLastIndex()}
}

func listIDs(members []*wire.Member) []string {
	ids := make([]string, len(members))
	for i, listed := range members {
		ids[i] = listed.Id
	}
	return ids
}

// isKnownMember reports whether id is or was a member of this Raft group. The cluster id cannot tell, because
// `syncset recover-cluster` starts a group with the same cluster id and an unrelated log.
func (m *member) isKnownMember(id string) bool {
	voters, nonVoters := m.getMembers()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return wire.ContainsMember(slices.Concat(voters, nonVoters, m.initialization.Voters), id) || m.machine.GetVoterStatus(id) != rejoin.StatusUnrecorded
}

// recordUnsolicitedReport keeps the newest report, from a node or a peer, that lists this member and other voters.
// report may be nil.
func (m *member) recordUnsolicitedReport(report *wire.RecoveryReport) {
	defer channels.SendSignal(m.hasRequest)
	hasOtherVoter := slices.ContainsFunc(report.GetVoters(), func(voter *wire.Member) bool { return voter.Id != m.self.Id })
	if !hasOtherVoter || !wire.ContainsMember(slices.Concat(report.Voters, report.OtherMembers), m.self.Id) {
		return
	}
	for {
		previous := m.unsolicitedReport.Load()
		if getReportPosition(report).Compare(getReportPosition(previous)) <= 0 || m.unsolicitedReport.CompareAndSwap(previous, report) {
			return
		}
	}
}
