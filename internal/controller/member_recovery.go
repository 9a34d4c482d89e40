package controller

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/channels"
	"syncset/internal/controller/wire"
	"syncset/internal/core/protocol"
	"syncset/internal/core/rejoin"
)

const (
	recoveryRetryInterval = 50 * time.Millisecond
	// caughtUpPollInterval is how often a recovered member checks whether it must recover again.
	caughtUpPollInterval = time.Second
	// catchUpTimeout is how long a recovered member waits for the newest reported log. It covers the slowest election.
	catchUpTimeout = maxElectionTimeout
	// disabledTimeout keeps Raft's election timer from expiring.
	disabledTimeout = 365 * 24 * time.Hour
)

// runRecovery drives the rejoin.Machine until the member stops.
func (m *member) runRecovery() {
	var pendingCalls sync.Map // of rejoin.Request
	replied := make(chan struct{}, 1)
	// A sole voter has no reporter to ask, so only an unsolicited report can show that the group has grown.
	if m.isSoleVoter() && m.checkRecovered() != nil && !m.waitForUnsolicitedReports() {
		return
	}
	var floorLog floorWaitLog
	for {
		m.mutex.Lock()
		wasRecovered := m.machine.IsRecovered()
		if report := m.unsolicitedReport.Load(); report != nil && (!wasRecovered || m.isSoleVoter()) {
			m.machine.HandleUnsolicitedReport(m.convertReport(0, report))
		}
		requests := m.machine.Tick(m.buildLocalReport())
		isRecovered, isCaughtUp := m.machine.IsRecovered(), m.machine.IsCaughtUp()
		if isRecovered && !wasRecovered {
			m.catchUpStartTime = time.Now()
		}
		for _, request := range requests {
			if _, isPending := pendingCalls.LoadOrStore(request, true); !isPending {
				reporter := &wire.Member{Id: request.To, Address: m.addresses[request.To].address}
				go func() {
					defer pendingCalls.Delete(request)
					if m.requestReport(reporter, request.Round) && !isRecovered {
						channels.SendSignal(replied)
					}
				}()
			}
		}
		floorWait := m.describeFloorWait()
		m.mutex.Unlock()
		floorLog.recordWait(m.options.Logger, floorWait)
		// checkRecovered persists the term floor, even if no Raft message arrives.
		if isRecovered && m.checkRecovered() == nil && !wasRecovered {
			m.options.Logger.Info("controller recovered")
		}
		m.updateElectionTimer()

		interval := recoveryRetryInterval
		if isCaughtUp {
			interval = caughtUpPollInterval
		}
		select {
		case <-m.ctx.Done():
			return
		case <-replied:
		case <-time.After(interval):
		}
	}
}

func (m *member) isSoleVoter() bool {
	voters, _ := m.getMembers()
	return len(voters) == 1 && voters[0].Id == m.self.Id
}

// updateElectionTimer disables the timer of a sole voter until it has caught up and reached the floor. Its election
// sends no message, so checkVote cannot prevent it.
func (m *member) updateElectionTimer() {
	m.elections.backoff.mutex.Lock()
	defer m.elections.backoff.mutex.Unlock()
	m.mutex.Lock()
	canLead := m.machine.IsCaughtUp() && !m.machine.IsBelowFloor(m.getLastPosition()) && m.raft.CurrentTerm() >= m.machine.GetTermFloor()
	m.mutex.Unlock()
	config, timeout := m.raft.ReloadableConfig(), m.options.ElectionTimeout
	if !canLead && m.isSoleVoter() {
		timeout = disabledTimeout
	}
	if config.HeartbeatTimeout != timeout {
		config.HeartbeatTimeout, config.ElectionTimeout = timeout, timeout
		_ = m.raft.ReloadConfig(config) // Both timeouts are at least LeaderLeaseTimeout, which NewRaft has validated.
	}
}

func (m *member) requestReport(reporter *wire.Member, round rejoin.Round) bool {
	response, err := m.callPeer(reporter, &wire.PeerRequest{Call: wire.PeerCall_PEER_CALL_GET_REPORT, Report: m.buildRecoveryReport()}, callTimeout)
	if response.GetReport() == nil || (err != nil && response.Error == "") {
		return false
	}
	if err := m.checkForMovedCopy(response.Report); err != nil {
		m.store.onFailure(fmt.Errorf("data directory %s: %w", m.options.DataDirectory, err))
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if response.Error != "" {
		m.machine.HandleSuccessorReport(round, m.convertReport(response.Term, response.Report))
		return false
	}
	report := m.convertReport(response.Term, response.Report)
	m.reportedPositions[reporter.Id] = report.Last
	if m.isReportDropped(report.Last) {
		return false
	}
	m.machine.HandleReply(rejoin.Reply{From: reporter.Id, Round: round, Report: report})
	return true
}

// isReportDropped is true for the replies that sustain the bound, in every second period of catchUpTimeout. Their
// senders may be unable to replicate the awaited entries. To the machine this is message loss: it lowers the bound
// only if the other reporters suffice. It requires m.mutex.
func (m *member) isReportDropped(last protocol.Position) bool {
	return m.machine.IsAwaitingLog(last) && time.Since(m.catchUpStartTime)/catchUpTimeout%2 == 1
}

// listReporters returns the sorted names of the reporters whose last log position satisfies isSelected. It requires m.mutex.
func (m *member) listReporters(isSelected func(protocol.Position) bool) (names []string) {
	for id, last := range m.reportedPositions {
		if isSelected(last) {
			names = append(names, (&wire.Member{Id: id}).GetName())
		}
	}
	slices.Sort(names)
	return names
}

// updateGenerations persists the generations if update returns true, and returns that result.
func (m *member) updateGenerations(update func() bool) (bool, error) {
	m.mutex.Lock()
	isChanged := update()
	m.hasUnsavedGenerations = m.hasUnsavedGenerations || isChanged
	m.mutex.Unlock()
	return isChanged, m.saveGenerations()
}

// saveGenerations returns nil once all earlier changes of the generations are durable. It also stores the addresses
// of uncertain voters, which a removal takes out of the configuration.
func (m *member) saveGenerations() error {
	m.saveMutex.Lock()
	defer m.saveMutex.Unlock()
	m.mutex.Lock()
	if !m.hasUnsavedGenerations {
		m.mutex.Unlock()
		return m.ctx.Err() // A failed write has ended ctx.
	}
	table := &wire.GenerationTable{Generations: m.machine.GetGenerations(), UncertainVoters: m.listUncertainVoters(m.buildLocalReport().Voters)}
	m.hasUnsavedGenerations = false
	m.mutex.Unlock()
	return m.store.saveGenerationTable(table)
}

// saveGenerationsForCall exempts a heartbeat, which acknowledges nothing. Waiting for a slow disk would end the
// leader's lease at each announcement, so that no change of voters could complete.
func (m *member) saveGenerationsForCall(request *wire.PeerRequest) error {
	if isHeartbeatCall(request) {
		return nil
	}
	return m.saveGenerations()
}

// mergeGenerations processes the generations that sender has sent in request, or in its response to request.
func (m *member) mergeGenerations(request *wire.PeerRequest, sender string, generations rejoin.Generations) error {
	m.mutex.Lock()
	if m.machine.MergeGenerations(generations) {
		m.fencedTerm, m.hasUnsavedGenerations = m.raft.CurrentTerm(), true
	}
	m.mutex.Unlock()
	if err := m.saveGenerationsForCall(request); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.machine.IsCurrent(sender, generations) {
		return fmt.Errorf("%w: sender=%s", errOldGeneration, sender)
	}
	return nil
}

func (m *member) getGenerations() rejoin.Generations {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.machine.GetGenerations()
}

// isFenced reports whether a response to a request of term must be dropped. A leader of that term
// starts the next election at once, so that a peer's restart costs milliseconds.
func (m *member) isFenced(term uint64) bool {
	m.mutex.Lock()
	isFenced := term <= m.fencedTerm
	m.mutex.Unlock()
	if isFenced && m.isLeaderIn(term) && m.isSteppingDown.CompareAndSwap(false, true) {
		go func() {
			defer m.isSteppingDown.Store(false)
			if m.isLeaderIn(term) {
				m.options.Logger.Info("starting an election because a controller restarted", "term", term)
				_, _ = m.deliverToRaft(&raft.TimeoutNowRequest{RPCHeader: localHeader}, nil) // Fails only at shutdown.
			}
		}()
	}
	return isFenced
}

// checkRecovered returns nil if Raft may send and receive. It raises Raft's term to the floor
// first, with an empty append that names no leader.
func (m *member) checkRecovered() error {
	m.mutex.Lock()
	isRecovered, termFloor := m.machine.IsRecovered(), m.machine.GetTermFloor()
	m.mutex.Unlock()
	if !isRecovered {
		return errRecovering
	}
	if m.raft.CurrentTerm() >= termFloor {
		return nil
	}
	_, err := m.deliverToRaft(&raft.AppendEntriesRequest{RPCHeader: localHeader, Term: termFloor}, nil)
	return err
}

// checkVote applies the vote filter to a sent or received vote or pre-vote request.
func (m *member) checkVote(term, lastTerm, lastIndex uint64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.machine.CanVote(term, protocol.Position{Term: lastTerm, SeqNo: lastIndex}) {
		return fmt.Errorf("%w: no vote in term %d for a log that ends at %d:%d", errRecovering, term, lastTerm, lastIndex)
	}
	return nil
}

func (m *member) overrideRecovery() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if last := m.getLastPosition(); !m.machine.IsCaughtUp() || m.machine.IsBelowFloor(last) {
		m.options.Logger.Warn("an operator overrode the recovery; committed entries can be lost")
		m.machine.Override(last)
	}
}
