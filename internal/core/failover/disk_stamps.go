package failover

import (
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// StampInterval is the time between two Raft entries with the nodes' disk stamps. An old disk is detected if it lacks
// more than this, plus a heartbeat and a commit.
const StampInterval = 2 * time.Second

const (
	// PeerStampInterval separates the messages that give a node the stamps of others. Each costs that node one sync.
	PeerStampInterval = 4 * time.Second
	// maxPeerStampCount is the number of nodes that keep each stamp. A recovery misses an old disk only if all of theirs are old too.
	maxPeerStampCount = 32
)

// sentPeerStamps describes the last such message to one node.
type sentPeerStamps struct {
	time        time.Duration
	changeCount uint64
}

// stampTracker holds the highest stamp in each node's heartbeats until it is committed. Only a write or a restart raises a
// stamp, so an idle cluster commits nothing. The zero value is ready to use.
type stampTracker struct {
	// pending has the reported stamps that are not known to be committed. committed has those of this leadership,
	// because an entry with stamps produces no delta and so does not update the Leader's state.
	pending, committed map[protocol.NodeID]*protocol.DiskStamp
	// proposed are the stamps in the outstanding proposal.
	proposed []*protocol.NodeStamp
	nextTime time.Duration
	// changeCount rises with each higher stamp.
	changeCount    uint64
	sentPeerStamps map[protocol.NodeID]sentPeerStamps
}

func (q *proposalQueue) queueStamp(node protocol.NodeID, stamp *protocol.DiskStamp) {
	t := &q.stamps
	if t.pending == nil {
		t.pending, t.committed = map[protocol.NodeID]*protocol.DiskStamp{}, map[protocol.NodeID]*protocol.DiskStamp{}
		t.sentPeerStamps = map[protocol.NodeID]sentPeerStamps{}
	}
	if cluster.CompareStamps(stamp, q.getLatestStamp(node)) > 0 {
		t.pending[node] = stamp
		t.changeCount++
	}
	q.hasNewWork = q.hasNewWork || t.isDue(q.now)
}

// hastenStamp commits the last stamp of a node whose process may have ended, so that it precedes the next registration.
func (q *proposalQueue) hastenStamp(node protocol.NodeID) {
	if q.stamps.pending[node] != nil {
		q.stamps.nextTime, q.hasNewWork = q.now, true
	}
}

func (t *stampTracker) isDue(now time.Duration) bool {
	return len(t.pending) > 0 && now >= t.nextTime
}

// collectStamps returns the change for the next proposal, if one is due.
func (t *stampTracker) collectStamps(now time.Duration) []*protocol.Change {
	if !t.isDue(now) {
		return nil
	}
	t.nextTime = now + StampInterval
	for _, node := range listSortedKeys(t.pending) {
		t.proposed = append(t.proposed, &protocol.NodeStamp{NodeId: node, Stamp: t.pending[node]})
	}
	return []*protocol.Change{{Operation: &protocol.Change_RecordStamps{RecordStamps: &protocol.NodeStamps{Stamps: t.proposed}}}}
}

func (t *stampTracker) finishProposal(isCommitted bool) {
	if isCommitted {
		for _, entry := range t.proposed {
			if t.committed[entry.NodeId] = entry.Stamp; t.pending[entry.NodeId] == entry.Stamp {
				delete(t.pending, entry.NodeId)
			}
		}
	}
	t.proposed = nil
}

// getLatestStamp returns the highest stamp of node that this leader knows, or nil.
func (q *proposalQueue) getLatestStamp(node protocol.NodeID) *protocol.DiskStamp {
	return slices.MaxFunc([]*protocol.DiskStamp{q.state.GetRecordedStamp(node), q.stamps.committed[node], q.stamps.pending[node]}, cluster.CompareStamps)
}

// sendPeerStamps gives node the stamps of the nodes that follow it by id, so that a recovery finds old disks without the controllers.
func (l *Leader) sendPeerStamps(node protocol.NodeID) {
	t := &l.proposals.stamps
	sent, wasSent := t.sentPeerStamps[node]
	if wasSent && (l.now-sent.time < PeerStampInterval || sent.changeCount == t.changeCount) || l.proposals.getLatestStamp(node) == nil {
		return
	}
	t.sentPeerStamps[node] = sentPeerStamps{l.now, t.changeCount}
	ids, stamps := listSortedKeys(l.state.Nodes), &protocol.NodeStamps{}
	ownIndex, _ := slices.BinarySearch(ids, node)
	for offset := 1; offset < len(ids) && offset <= maxPeerStampCount; offset++ {
		id := ids[(ownIndex+offset)%len(ids)]
		if stamp := l.proposals.getLatestStamp(id); stamp != nil {
			stamps.Stamps = append(stamps.Stamps, &protocol.NodeStamp{NodeId: id, Stamp: stamp})
		}
	}
	l.effects.SendToNode(node, &protocol.ControllerMessage{PeerStamps: stamps})
}
