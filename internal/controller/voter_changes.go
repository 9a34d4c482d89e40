package controller

import (
	"slices"

	"github.com/hashicorp/raft"
)

// A promotion or removal commits with a majority of the new configuration, which a recovering controller may not
// know. The leader therefore announces each one to a majority of the old configuration first. All methods in this
// file require membershipMutex.

// changeVoter calls appendChange, which promotes or removes id, after the announcement.
func (l *leadership) changeVoter(id string, appendChange func() raft.IndexFuture) error {
	if err := l.announceVoterChange(id); err != nil {
		return err
	}
	err := waitForFuture(l.ctx, appendChange())
	delete(l.announcedIDs, id)
	l.completeVoterChanges()
	return err
}

// announceVoterChange returns nil once a majority has persisted that id may be promoted or removed.
func (l *leadership) announceVoterChange(id string) error {
	if l.announcedIDs[id] {
		return nil
	}
	m := l.member
	isRecorded, err := m.updateGenerations(func() bool { return m.machine.BeginVoterChange(l.term, id) })
	if err != nil {
		return err
	}
	// Each voter persists the generations of the request before it responds.
	if !isRecorded || !l.quorum.confirmQuorum(l.ctx) {
		return raft.ErrLeadershipLost
	}
	l.announcedIDs[id] = true
	return nil
}

// completeVoterChanges records the outcome of finished and abandoned changes, also those of earlier leaders, so that
// recoveries stop waiting for a controller that is no voter.
func (l *leadership) completeVoterChanges() {
	m := l.member
	voters, _ := m.getMembers()
	voterIDs := listIDs(voters)
	m.mutex.Lock()
	ids := slices.DeleteFunc(m.machine.ListUncertainVoters(voterIDs), func(id string) bool { return l.announcedIDs[id] })
	m.mutex.Unlock()
	// The barrier proves that voters is committed.
	if len(ids) == 0 || waitForFuture(l.ctx, m.raft.Barrier(0)) != nil || !m.isLeaderIn(l.term) {
		return
	}
	for _, id := range ids {
		_, _ = m.updateGenerations(func() bool { return m.machine.CompleteVoterChange(l.term, id, voterIDs) }) // A failed write stops the controller.
	}
	l.quorum.confirmQuorum(l.ctx)
}
