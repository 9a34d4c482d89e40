// Package election decides when the controllers replace their Raft leader before Raft's own timeout. It has pure
// state machines. A wrong decision costs one election, and nothing that is safe in Raft depends on them.
// See journal/leader-change.md and journal/leader-faults.md.
package election

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"syncset/internal/core/jitter"
	"syncset/internal/core/protocol"
)

const (
	// jitterFactor times the recent lateness of the leader's heartbeats extends the tolerated silence.
	jitterFactor = 3
	// A gap of more than outageFactor election timeouts was an outage, and predicts no late heartbeats.
	outageFactor = 3
	// A slow member yields for yieldFactor election timeouts. After that it may be the only one whose log can win.
	yieldFactor = 5
)

// Candidate is a member that asks for pre-votes.
type Candidate struct {
	ID           string
	LastPosition protocol.Position
	// SupporterIDs have granted it their pre-votes, and are therefore no candidates themselves.
	SupporterIDs []string
}

// precedes orders competing candidates in the same way on all members.
func (c Candidate) precedes(other Candidate) bool {
	return cmp.Or(other.LastPosition.Compare(c.LastPosition), cmp.Compare(c.ID, other.ID)) < 0
}

// PreVoter is one member's part in a pre-vote, whose winner starts a Raft election at once. A member is a candidate
// only with evidence that the leader is needed and has failed. It supports one candidate at a time, because a split
// Raft vote costs a whole election timeout. It is not safe for concurrent use.
type PreVoter struct {
	id              string
	electionTimeout time.Duration

	// contactTime is that of the last request of a leader or a Raft candidate.
	contactTime    time.Duration
	hasContact     bool
	isLeaderClosed bool
	jitter         jitter.Peak
	// The member may be a candidate until evidenceEndTime.
	evidenceEndTime time.Duration
	isSlow          bool
	// The votes of the election that began at electionStartTime are being stored for electionDuration.
	electionStartTime, electionDuration time.Duration
	hasSeenElection                     bool

	// Only granteeID, which may be id, has this member's pre-vote until grantEndTime.
	granteeID    string
	grantEndTime time.Duration
	// requestTimes holds, for each member that supports this one, when its latest granted request was sent.
	requestTimes map[string]time.Duration
	hasWon       bool
}

// NewPreVoter returns the PreVoter of the member with id. Its delays are fractions of Raft's electionTimeout.
func NewPreVoter(id string, electionTimeout time.Duration) *PreVoter {
	return &PreVoter{id: id, electionTimeout: electionTimeout, requestTimes: map[string]time.Duration{}}
}

// getMaxHeartbeatInterval returns the longest interval of Raft's heartbeats, which is random.
func (p *PreVoter) getMaxHeartbeatInterval() time.Duration { return p.electionTimeout / 5 }

func (p *PreVoter) getGrantDuration() time.Duration { return p.electionTimeout / 3 }

// RecordContact records a request of the leader or of a Raft candidate. Counting candidates makes the jitter back
// off elections that are slow.
func (p *PreVoter) RecordContact(now time.Duration) {
	if gap := now - p.contactTime; p.hasContact && gap < outageFactor*p.electionTimeout {
		p.jitter.AddSample(now, gap-p.getMaxHeartbeatInterval())
	}
	p.contactTime, p.hasContact, p.isLeaderClosed = now, true, false
	clear(p.requestTimes)
}

// RecordClosedConnection records the end of the connection that carried the last contact.
func (p *PreVoter) RecordClosedConnection(now time.Duration) {
	p.isLeaderClosed = true
	p.RecordEvidence(now)
}

// RecordEvidence records that a failover waits for the leader.
func (p *PreVoter) RecordEvidence(now time.Duration) {
	p.evidenceEndTime = now + p.electionTimeout
}

// HasEvidence reports whether Campaign can succeed without further evidence.
func (p *PreVoter) HasEvidence(now time.Duration) bool {
	return now < p.evidenceEndTime
}

// SetSlow records whether the member's SlownessMonitor has a verdict and a successor.
func (p *PreVoter) SetSlow(isSlow bool) {
	p.isSlow = isSlow
}

// SetElectionDuration records the estimate of the member's SlownessMonitor.
func (p *PreVoter) SetElectionDuration(duration time.Duration) {
	p.electionDuration = duration
}

// RecordElection records that a candidate has this member's pre-vote, or asks for its vote. Pre-votes that no contact
// follows make the member yield only a part of the time, because their candidates may be unable to reach a majority.
func (p *PreVoter) RecordElection(now time.Duration) {
	if !p.hasSeenElection || p.contactTime > p.electionStartTime || now-p.electionStartTime >= yieldFactor*max(p.electionTimeout, p.electionDuration) {
		p.electionStartTime, p.hasSeenElection = now, true
	}
}

// IsYielding reports whether the member must leave this election, and Raft's own, to the others.
func (p *PreVoter) IsYielding(now time.Duration) bool {
	isElectionPending := p.hasSeenElection && now-p.electionStartTime < p.electionDuration
	return isElectionPending || p.isSlow && now-p.contactTime < yieldFactor*p.electionTimeout
}

func (p *PreVoter) isLeaderSilent(now, minSilence time.Duration) bool {
	return p.isLeaderClosed || now-p.contactTime >= minSilence+jitterFactor*p.jitter.GetValue(now)
}

// Campaign reports whether the member is a candidate, and should send the result to the other voters. A candidate
// needs a longer silence than its supporters.
func (p *PreVoter) Campaign(now time.Duration, lastPosition protocol.Position) (Candidate, bool) {
	if !p.HasEvidence(now) || p.IsYielding(now) || !p.isLeaderSilent(now, p.electionTimeout/4) || now < p.grantEndTime && (p.granteeID != p.id || p.hasWon) {
		return Candidate{}, false
	}
	p.granteeID, p.grantEndTime, p.hasWon = p.id, now+p.getGrantDuration(), false
	return Candidate{ID: p.id, LastPosition: lastPosition, SupporterIDs: p.listSupporters(now)}, true
}

// listSupporters returns the members whose grants last at least until the Raft vote has reached them.
func (p *PreVoter) listSupporters(now time.Duration) []string {
	maps.DeleteFunc(p.requestTimes, func(_ string, requestTime time.Duration) bool { return now-requestTime > p.getMaxHeartbeatInterval() })
	return slices.Sorted(maps.Keys(p.requestTimes))
}

// HandleRequest reports whether candidate gets the pre-vote of this member, whose log ends at lastPosition. Of two
// candidates one yields to the other, and its supporters follow it, so that three survivors of five always agree.
func (p *PreVoter) HandleRequest(now time.Duration, lastPosition protocol.Position, candidate Candidate) bool {
	isAvailable := now >= p.grantEndTime || p.granteeID == candidate.ID || slices.Contains(candidate.SupporterIDs, p.granteeID) ||
		p.granteeID == p.id && !p.hasWon && candidate.precedes(Candidate{ID: p.id, LastPosition: lastPosition})
	if !isAvailable || candidate.LastPosition.Compare(lastPosition) < 0 || !p.isLeaderSilent(now, p.getMaxHeartbeatInterval()) {
		return false
	}
	p.granteeID, p.grantEndTime = candidate.ID, now+p.getGrantDuration()
	p.RecordElection(now)
	clear(p.requestTimes)
	return true
}

// HandleGrant records that voterID has granted the request that was sent at requestTime. It returns true once, when
// the member has a majority of voterCount and must start the Raft election.
func (p *PreVoter) HandleGrant(now, requestTime time.Duration, voterID string, voterCount int) bool {
	if p.granteeID != p.id || p.hasWon || requestTime < p.contactTime {
		return false
	}
	p.requestTimes[voterID] = requestTime
	p.hasWon = len(p.listSupporters(now)) >= voterCount/2
	if p.hasWon {
		p.grantEndTime, p.evidenceEndTime = now+p.getGrantDuration(), now
		p.RecordContact(now) // Its own vote request does not reach it.
	}
	return p.hasWon
}
