package failover

import (
	"time"

	"syncset/internal/core/invariant"
	"syncset/internal/core/protocol"
)

const (
	// quorumRetryInterval is how long a quorum confirmation may be outstanding before another starts.
	quorumRetryInterval = 100 * time.Millisecond
	// maxConfirmationAge is how long after its start a confirmed round permits the seals of a primary that is down.
	maxConfirmationAge = 50 * time.Millisecond
	// maxBarrierCount bounds the unanswered barriers. Nodes repeat those that are dropped.
	maxBarrierCount = 1 << 16
)

// quorumTracker shares each quorum confirmation among all seals and barriers that wait for one.
type quorumTracker struct {
	*clusterView
	proposals *proposalQueue
	retention *retentionClock
	// neededRound is the latest round that something waits for.
	neededRound, startedRound, confirmedRound uint64
	roundStartTime                            time.Duration
	// confirmationEndTime is maxConfirmationAge after the start of a confirmed round.
	confirmationEndTime time.Duration
	barriers            []barrier
}

// barrier is a node's request for a linearizable state version.
type barrier struct {
	node        protocol.NodeID
	id          uint64
	quorumRound uint64
	// lastProposalID is the latest proposal at its arrival. That entry may have committed already,
	// so the answer waits until the Leader's state includes it.
	lastProposalID uint64
}

// reserveQuorumRound returns the number of a round that starts after this call.
func (q *quorumTracker) reserveQuorumRound() uint64 {
	q.neededRound = q.startedRound + 1
	return q.neededRound
}

// refreshConfirmation keeps a recent round confirmed, so that the seals of a verdict need not wait for one.
func (q *quorumTracker) refreshConfirmation() {
	if q.now-q.roundStartTime >= maxConfirmationAge/2 {
		q.reserveQuorumRound()
	}
}

// reserveRecentRound returns the confirmed round if it is recent, and otherwise reserves one. Safety does not depend
// on the age: the round only keeps a deposed leader from sealing shards that it cannot promote.
func (q *quorumTracker) reserveRecentRound() uint64 {
	if q.now < q.confirmationEndTime {
		return q.confirmedRound
	}
	return q.reserveQuorumRound()
}

func (q *quorumTracker) requestQuorumRound() {
	isOutstanding := q.confirmedRound < q.startedRound && q.now-q.roundStartTime < quorumRetryInterval
	if q.confirmedRound < q.neededRound && !isOutstanding {
		q.startedRound++
		q.roundStartTime = q.now
		q.effects.ConfirmQuorum(q.startedRound)
	}
}

func (q *quorumTracker) queueBarrier(node protocol.NodeID, id uint64) {
	if len(q.barriers) < maxBarrierCount {
		q.barriers = append(q.barriers, barrier{node: node, id: id, quorumRound: q.reserveQuorumRound(), lastProposalID: q.proposals.lastID})
	}
}

func (q *quorumTracker) answerBarriers() {
	for len(q.barriers) > 0 {
		next := q.barriers[0]
		if next.quorumRound > q.confirmedRound || q.proposals.isOutstanding && q.proposals.lastID == next.lastProposalID {
			return
		}
		q.barriers = q.barriers[1:]
		q.effects.SendToNode(next.node, &protocol.ControllerMessage{
			BarrierId: next.id, BarrierStateVersion: q.state.Version, BarrierRetentionClockNs: int64(q.retention.reading),
		})
	}
}

// HandleQuorumConfirmed reports the success of Effects.ConfirmQuorum.
func (l *Leader) HandleQuorumConfirmed(now time.Duration, round uint64) {
	l.advanceClock(now)
	if round > l.quorum.startedRound {
		invariant.ReportViolation("quorum round %d is confirmed, but startedRound=%d", round, l.quorum.startedRound)
	}
	if round == l.quorum.startedRound {
		l.quorum.confirmationEndTime = l.quorum.roundStartTime + maxConfirmationAge
	}
	l.quorum.confirmedRound, l.promoter.needsSealing = max(l.quorum.confirmedRound, round), true
}
