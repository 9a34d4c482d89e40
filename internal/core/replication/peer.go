package replication

import (
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

const (
	// An acknowledgement reveals a queue if it takes 1/queueDelayDivisor of FailureTimeout.
	queueDelayDivisor = 4
	// A queue extends a follower's timeout by queueTimeoutFactor times FailureTimeout.
	queueTimeoutFactor = 8
)

// peer is what all followers on one node have in common: their messages wait in the same queues.
type peer struct {
	// queueEndTime is FailureTimeout after the latest sign of a queue, so a silent node gets no allowance.
	queueEndTime time.Duration
	// These cover the followers that shared the window at the last Tick. The lagging ones had unsent entries, and the
	// others only unacknowledged ones.
	laggingCount, otherCount, inFlightSize int
}

func (m *CopyManager) getPeer(node protocol.NodeID) *peer {
	if m.peers[node] == nil {
		m.peers[node] = &peer{}
	}
	return m.peers[node]
}

// HandlePeerQueue reports that the replies of node may be waiting behind its other messages.
func (m *CopyManager) HandlePeerQueue(node protocol.NodeID) {
	m.getPeer(node).queueEndTime = m.now + m.options.FailureTimeout
}

func (f *follower) observeLatency(latency time.Duration) {
	m := f.primary.manager
	m.effects.ObserveLatency(f.node, latency)
	if latency >= m.options.FailureTimeout/queueDelayDivisor && !slices.Contains(m.queuedNodes, f.node) {
		m.queuedNodes = append(m.queuedNodes, f.node)
	}
}

// getQueueAllowance returns how long the follower's messages may wait behind those of other shards.
func (f *follower) getQueueAllowance() time.Duration {
	if m := f.primary.manager; m.now < f.peer.queueEndTime {
		return queueTimeoutFactor * m.options.FailureTimeout
	}
	return 0
}

// sharesWindow is false if writes wait until the follower has caught up.
func (f *follower) sharesWindow() bool {
	return !f.isRequired() && f.primary.hasEnoughHealthyMembers()
}

// getWindowSize divides one window among the copies that catch up on the same node. With a window each, they would
// queue seconds of entries ahead of the members' entries.
func (f *follower) getWindowSize() int {
	size, shareCount := f.primary.manager.options.WindowSize, f.peer.laggingCount
	if f.peer.inFlightSize >= size {
		shareCount += f.peer.otherCount
	}
	if shareCount <= 1 || !f.sharesWindow() {
		return size
	}
	return max(1, size/shareCount)
}

func (m *CopyManager) countWindowShares() {
	for _, peer := range m.peers {
		peer.laggingCount, peer.otherCount, peer.inFlightSize = 0, 0, 0
	}
	for c := range m.iterateTimedCopies {
		if c.primary == nil {
			continue
		}
		for _, f := range c.primary.followers {
			if f.mode > modeProbing || !f.sharesWindow() {
				continue
			}
			f.peer.inFlightSize += f.inFlightSize
			if f.mode == modeProbing || f.sent.SeqNo < c.log.getLast().SeqNo {
				f.peer.laggingCount++
			} else if f.inFlightSize > 0 {
				f.peer.otherCount++
			}
		}
	}
}
