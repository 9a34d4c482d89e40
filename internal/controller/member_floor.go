package controller

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/controller/wire"
	"syncset/internal/core/protocol"
)

const (
	floorWarningDelay    = maxElectionTimeout
	floorWarningInterval = time.Minute
)

// recordFloor applies the floor that a node has reported, which may be nil. It returns once a leader below that floor
// has stepped down, so that the node's next frame cannot open a session with it.
func (c *Controller) recordFloor(floor *wire.Floor) {
	m := c.getMember()
	if m == nil || floor == nil {
		return
	}
	voters, _ := m.getMembers()
	m.mutex.Lock()
	isRaised := m.machine.RaiseFloor(wire.DecodeFloor(floor), listIDs(voters))
	m.mutex.Unlock()
	if !isRaised {
		return
	}
	term := m.raft.CurrentTerm()
	if !m.isBelowFloor() {
		return
	}
	m.updateElectionTimer()
	if m.isLeaderIn(term) {
		m.options.Logger.Warn("stepping down because a node has seen a committed Raft entry that the log lacks", "term", term,
			"entry_term", floor.Term, "entry_index", floor.Index)
		_, _ = m.deliverToRaft(&raft.AppendEntriesRequest{RPCHeader: localHeader, Term: max(floor.Term, term+1)}, nil) // Fails only at shutdown.
	}
}

func (m *member) isBelowFloor() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.machine.IsBelowFloor(m.getLastPosition())
}

// describeFloorWait returns "" unless the member lacks the floor's entry, and has no leader that could send it.
// It requires m.mutex.
func (m *member) describeFloorWait() string {
	last, floor := m.getLastPosition(), m.machine.GetFloor()
	if _, leaderID := m.raft.LeaderWithID(); leaderID != "" || !m.machine.IsBelowFloor(last) {
		return ""
	}
	hasFloor := func(reported protocol.Position) bool { return !m.machine.IsBelowFloor(reported) }
	remedy := "start the other controllers, and check their network and MTU"
	if names := m.listReporters(hasFloor); len(names) > 0 {
		remedy = fmt.Sprintf("check that [%s] run, and their network and MTU", strings.Join(names, ", "))
	} else if m.isSoleVoter() {
		remedy = "start it with its current data directory"
	}
	return fmt.Sprintf("lacks committed changes: a node has seen Raft entry %d of term %d, and its log ends at entry %d of term %d; %s. "+
		"If no disk has that entry any more, restart all controllers with empty data directories and run `syncset recover-cluster`",
		floor.SeqNo, floor.Term, last.SeqNo, last.Term, remedy)
}

// floorWaitLog logs a wait for the floor once it has outlasted the slowest election, and then every floorWarningInterval.
type floorWaitLog struct {
	// warningTime is zero unless the member waits.
	warningTime time.Time
}

// recordWait takes each result of describeFloorWait.
func (l *floorWaitLog) recordWait(logger *slog.Logger, description string) {
	switch now := time.Now(); {
	case description == "":
		l.warningTime = time.Time{}
	case l.warningTime.IsZero():
		l.warningTime = now.Add(floorWarningDelay)
	case now.After(l.warningTime):
		logger.Warn("controller " + description)
		l.warningTime = now.Add(floorWarningInterval)
	}
}

// floorSender tracks the floor that one session has sent.
type floorSender struct {
	index     uint64
	memberIDs []string
}

// buildFrames returns a frame with the leader's floor if that has risen. It covers every delta that was applied
// before the call.
func (s *floorSender) buildFrames(l *leadership) [][]byte {
	// The leadership has committed an entry of its term, so no later entry has a lower term.
	floor := &wire.Floor{Term: l.term, Index: l.member.raft.CommitIndex()}
	if floor.Index == s.index {
		return nil
	}
	s.index = floor.Index
	if ids := *l.floorMemberIDs.Load(); !slices.Equal(ids, s.memberIDs) {
		floor.MemberIds, s.memberIDs = ids, ids
	}
	return [][]byte{wire.EncodeMessage(&wire.LeaderFrame{Floor: floor})}
}

// updateFloorMembers sets floorMemberIDs from the latest configuration.
func (l *leadership) updateFloorMembers() {
	m := l.member
	voters, _ := m.getMembers()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	l.floorMemberIDs.Store(new(m.machine.ListFloorMembers(listIDs(voters))))
}
