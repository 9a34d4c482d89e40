// Package rejoin is the recovery of a restarted controller, whose disk may be old and may lack
// Raft entries that it acknowledged and votes that it cast.
//
// The controller learns its highest generation from k reporters, has k reporters persist the next
// one, and takes a term floor and a log bound from their reports. The caller places the Machine
// between Raft and the network, and follows these rules:
//
//   - Every message between controllers carries GetGenerations, read after the message's effects.
//   - Every received message passes through MergeGenerations first. If that returns true, the
//     caller persists GetGenerations before it sends anything but a heartbeat, and a candidate or leader steps down.
//   - A Raft message is dropped unless IsRecovered and IsCurrent hold.
//   - Once IsRecovered holds, Raft's term is raised to GetTermFloor before Raft handles a message.
//   - Vote and pre-vote requests, sent or received, are dropped unless CanVote holds.
//   - Every Floor from a node passes through RaiseFloor. A leader steps down if IsBelowFloor then holds for its log.
//   - A Request is always answered, with BuildReply, even during the controller's own recovery.
//   - A leader changes one voter at a time, between BeginVoterChange and CompleteVoterChange. It sends a
//     controller its own removal only after the commit, and counts no response of one that lacks its own promotion.
package rejoin

import (
	"slices"

	"syncset/internal/core/protocol"
)

// Report describes a controller's durable Raft state.
type Report struct {
	Term uint64
	// Last is the position of the last log entry. SeqNo is the Raft index.
	Last protocol.Position
	// Voters holds the ids of the voters in the log's latest configuration.
	Voters []string
}

// Round identifies one set of requests, so that late replies to earlier ones are ignored.
type Round struct {
	Nonce  uint64
	Number uint64
}

// Request asks the reporter To for a Reply.
type Request struct {
	To    string
	Round Round
}

// Reply is a reporter's answer to a Request.
type Reply struct {
	From   string
	Round  Round
	Report Report
}

// Options configures a Machine.
type Options struct {
	ID string
	// Nonce is random, and differs for each start of the process.
	Nonce uint64
	// Generations is the persisted value.
	Generations Generations
	// IsNew is true if this process created ID, which therefore has nothing to forget.
	IsNew bool
}

type phase uint8

const (
	phaseLearning   phase = iota // collects the highest generation
	phaseAnnouncing              // has the next generation persisted, and collects reports
	phaseCatchingUp              // takes part in Raft, with a log older than bound or a term below termFloor
	phaseCaughtUp
)

// Machine is one controller's recovery state. It is not safe for concurrent use.
type Machine struct {
	id          string
	generations Generations
	phase       phase
	round       Round
	replies     []Reply // of round, one per reporter
	// successorReport is the newest report of round from a controller that replaced a reporter.
	successorReport Report

	// termFloor is the highest term in which the controller may have voted.
	termFloor uint64
	// bound is at least as new as every committed entry that the controller acknowledged.
	bound        protocol.Position
	isOverridden bool

	// floor is the position of the highest Floor. Unlike bound it is known to be committed, so nothing lowers it.
	floor protocol.Position
	// suspendedAt is the end of the local log when Override suspended the floor, or nil.
	suspendedAt *protocol.Position
}

// New returns the Machine of a starting controller.
func New(options Options) *Machine {
	m := &Machine{id: options.ID, generations: options.Generations, round: Round{Nonce: options.Nonce}}
	if options.IsNew {
		m.phase = phaseCaughtUp
	}
	return m
}

// GetGenerations returns all known generations.
func (m *Machine) GetGenerations() Generations {
	return m.generations
}

// MergeGenerations records the generations of a received message, and reports whether any was new.
func (m *Machine) MergeGenerations(received Generations) bool {
	ownGeneration := m.generations[m.id]
	var isChanged bool
	m.generations, isChanged = m.generations.mergeCounters(received)
	if m.phase != phaseLearning && m.generations[m.id] > ownGeneration {
		// An interrupted recovery left a higher generation on a minority. Its holders would ignore
		// this process forever.
		m.announceNextGeneration()
	}
	return isChanged
}

// IsCurrent reports whether a message with these generations comes from the latest known process
// of sender.
func (m *Machine) IsCurrent(sender string, received Generations) bool {
	return received[sender] >= m.generations[sender]
}

// IsRecovered reports whether the controller may take part in Raft.
func (m *Machine) IsRecovered() bool {
	return m.phase >= phaseCatchingUp
}

// IsCaughtUp reports whether the recovery is complete, so that Tick sends no more requests.
func (m *Machine) IsCaughtUp() bool {
	return m.phase == phaseCaughtUp
}

// GetTermFloor returns the lowest Raft term that a recovered controller may be in.
func (m *Machine) GetTermFloor() uint64 {
	return max(m.termFloor, m.floor.Term)
}

// CanVote reports whether the controller may vote in term for a candidate, itself included, whose
// log ends at last. Raft's own conditions apply in addition.
func (m *Machine) CanVote(term uint64, last protocol.Position) bool {
	return m.IsRecovered() && term > m.GetTermFloor() && last.Compare(m.bound) >= 0 && !m.IsBelowFloor(last)
}

// BuildReply answers a request of round. local must be read after the request's generations were
// merged and persisted.
func (m *Machine) BuildReply(round Round, local Report) Reply {
	return Reply{From: m.id, Round: round, Report: local}
}

// HandleReply records a reporter's reply. The next Tick acts on it.
func (m *Machine) HandleReply(reply Reply) {
	if reply.Round == m.round && reply.From != m.id && !m.hasReplied(reply.From) {
		m.replies = append(m.replies, reply)
	}
}

// IsAwaitingLog reports whether the controller is catching up, and a log that ends at last satisfies its bound.
// A round with the reply of such a log does not lower the bound.
func (m *Machine) IsAwaitingLog(last protocol.Position) bool {
	return m.phase == phaseCatchingUp && last.Compare(m.bound) >= 0
}

// HandleSuccessorReport records the report of another controller that now has a reporter's address.
// It does not count as a reply. It lets a disk whose voters were all replaced learn the current ones.
func (m *Machine) HandleSuccessorReport(round Round, report Report) {
	if round == m.round && report.Last.Compare(m.successorReport.Last) > 0 {
		m.successorReport = report
	}
}

// HandleUnsolicitedReport records a report that a node has relayed, or that came with a peer's request. Like a
// successor's report, it only names newer voters. An override ignores it, since those voters may be gone.
func (m *Machine) HandleUnsolicitedReport(report Report) {
	if !m.isOverridden {
		m.HandleSuccessorReport(m.round, report)
	}
}

// Override makes the recovery accept replies from a majority, the controller included, instead of
// k reporters, and removes the bound. It also suspends the floor until a leader has extended the local log, which
// ends at last. If the disk is old, committed entries can be lost.
func (m *Machine) Override(last protocol.Position) {
	m.isOverridden, m.successorReport, m.suspendedAt = !m.IsCaughtUp(), Report{}, &last
}

// Tick advances the recovery and returns the requests to send. The caller calls it periodically,
// which also repeats lost requests. local is the controller's current state.
func (m *Machine) Tick(local Report) []Request {
	m.resumeFloor(local.Last)
	if m.phase != phaseCaughtUp {
		if missingCount, _ := m.GetMissingReporters(local); missingCount == 0 {
			m.completeRound(local)
		}
	}
	// The disk counts as repaired only once it has the term too. Until then the controller's own
	// reports as a reporter could hide a vote.
	if m.phase == phaseCatchingUp && local.Term >= m.termFloor && (m.isOverridden || local.Last.Compare(m.bound) >= 0) {
		m.phase, m.bound, m.isOverridden = phaseCaughtUp, protocol.Position{}, false
	}
	if m.phase == phaseCaughtUp {
		return nil
	}
	_, pending := m.GetMissingReporters(local)
	requests := make([]Request, len(pending))
	for i, id := range pending {
		requests[i] = Request{To: id, Round: m.round}
	}
	return requests
}

// GetMissingReporters returns how many more replies the current round needs at least, and the possible
// voters that have not replied. The voters are those of the newest log, since the local one may be old.
//
// The controllers that have not replied, this one included, must not be a majority of any configuration that
// may be in force. The worst such configuration has each uncertain voter that has not replied, and no other.
func (m *Machine) GetMissingReporters(local Report) (missingCount int, pending []string) {
	newest := m.findNewestReport(local)
	voters := newest.Voters
	if !m.isOverridden {
		uncertain := m.ListUncertainVoters(voters)
		if newest.Last == m.findNewestReply(local).Last { // A successor's report arrives without its holder's records.
			uncertain = slices.DeleteFunc(uncertain, func(id string) bool { return m.isChangeCompletedBefore(id, newest.Last.Term) })
		}
		voters = slices.DeleteFunc(slices.Clone(voters), func(id string) bool { return slices.Contains(uncertain, id) })
		voters = append(voters, slices.DeleteFunc(uncertain, m.hasReplied)...)
	}
	otherCount := 0
	for _, id := range voters {
		if id == m.id {
			continue
		}
		otherCount++
		if !m.hasReplied(id) {
			pending = append(pending, id)
		}
	}
	requiredCount := min(CountRequiredReporters(len(voters)), otherCount)
	if m.isOverridden {
		requiredCount = min(requiredCount, len(voters)/2)
	}
	return max(requiredCount-(otherCount-len(pending)), 0), pending
}

// CountRequiredReporters returns k for a group of voterCount, which intersects every majority.
func CountRequiredReporters(voterCount int) int {
	return (voterCount + 1) / 2
}

func (m *Machine) completeRound(local Report) {
	// A reporter that is no voter in its own log holds no committed entry alone. It cannot become the leader, so
	// its position as the bound could prevent every election.
	for i, reply := range m.replies {
		if m.GetVoterStatus(reply.From) != StatusUnrecorded && !slices.Contains(reply.Report.Voters, reply.From) {
			m.replies[i].Report.Last = protocol.Position{}
		}
	}
	newest := m.findNewestReport(local).Last
	switch m.phase {
	case phaseLearning:
		m.announceNextGeneration()
		return
	case phaseAnnouncing:
		m.termFloor = max(m.termFloor, local.Term)
		for _, reply := range m.replies {
			m.termFloor = max(m.termFloor, reply.Report.Term)
		}
		m.phase, m.bound = phaseCatchingUp, newest
	case phaseCatchingUp:
		// The entry at bound may be uncommitted and its only holder gone. Every round's result is
		// a valid bound, so the lowest is kept.
		if newest.Compare(m.bound) < 0 {
			m.bound = newest
		}
	}
	m.startRound()
}

func (m *Machine) announceNextGeneration() {
	m.generations, _ = m.generations.mergeCounters(Generations{m.id: m.generations[m.id] + 1})
	m.phase = phaseAnnouncing
	m.startRound()
}

func (m *Machine) startRound() {
	m.round.Number++
	m.replies, m.successorReport = nil, Report{}
}

func (m *Machine) hasReplied(id string) bool {
	return slices.ContainsFunc(m.replies, func(reply Reply) bool { return reply.From == id })
}

func (m *Machine) findNewestReport(local Report) Report {
	if m.successorReport.Last.Compare(local.Last) > 0 {
		return m.findNewestReply(m.successorReport)
	}
	return m.findNewestReply(local)
}

// findNewestReply returns the report of the newest reply, or initial if none is newer.
func (m *Machine) findNewestReply(initial Report) Report {
	newest := initial
	for _, reply := range m.replies {
		if reply.Report.Last.Compare(newest.Last) > 0 {
			newest = reply.Report
		}
	}
	return newest
}
