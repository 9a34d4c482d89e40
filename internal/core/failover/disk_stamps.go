package failover

import (
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// StampInterval is the time between two Raft entries with the nodes' disk stamps. An old disk is detected if it lacks
// more than this, plus a heartbeat and a commit.
const StampInterval = 2 * time.Second

// stampTracker holds the highest stamp in each node's heartbeats until it is committed. Only a write or a restart raises a
// stamp, so an idle cluster commits nothing. The zero value is ready to use.
type stampTracker struct {
	// pending has the reported stamps that are not known to be committed. committed has those of this leadership,
	// because an entry with stamps produces no delta and so does not update the Leader's state.
	pending, committed map[protocol.NodeID]*protocol.DiskStamp
	// proposed are the stamps in the outstanding proposal.
	proposed []*protocol.NodeStamp
	nextTime time.Duration
}

func (q *proposalQueue) queueStamp(node protocol.NodeID, stamp *protocol.DiskStamp) {
	t := &q.stamps
	if cluster.CompareStamps(stamp, t.pending[node]) > 0 &&
		cluster.CompareStamps(stamp, t.committed[node]) > 0 && cluster.CompareStamps(stamp, q.state.GetRecordedStamp(node)) > 0 {
		if t.pending == nil {
			t.pending, t.committed = map[protocol.NodeID]*protocol.DiskStamp{}, map[protocol.NodeID]*protocol.DiskStamp{}
		}
		t.pending[node] = stamp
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
