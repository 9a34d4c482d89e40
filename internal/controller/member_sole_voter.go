package controller

import (
	"sync"
	"time"

	"github.com/hashicorp/raft"
	"google.golang.org/protobuf/proto"

	"syncset/internal/channels"
	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
)

// soleVoterDelay lets running nodes and peers connect to a restarted controller whose log lists no other voter.
const soleVoterDelay = 3 * nodeRedialTime

// recordLeaderQuery signals hasRequest only for a process that has had a leader. Any other cannot know of newer voters.
func (m *member) recordLeaderQuery(query *wire.NodeFrame, peerClusterID string) {
	if query.VoterReport != nil || peerClusterID != "" {
		m.recordUnsolicitedReport(query.VoterReport)
	} else if m.isAwaitingRequest.Load() { // A node repeats its query.
		channels.SendOrDrop(m.newNodeNames, query.NodeName)
	}
}

// waitForUnsolicitedReports returns false if the member has stopped. After a power cut, the nodes and peers can
// start at any later time, and nothing needs a leader until then.
func (m *member) waitForUnsolicitedReports() bool {
	earliestEndTime := time.Now().Add(soleVoterDelay)
	if m.raft.CurrentTerm() > 1 { // Term 1 is that of an interrupted `syncset init`, which precedes all nodes.
		m.waitForRequest()
	}
	return timeutil.SleepFor(m.ctx, max(time.Until(earliestEndTime), nodeRedialTime))
}

// waitForRequest also returns for a new node if no node of the log can still send a request, because each has been
// started again with an empty directory.
func (m *member) waitForRequest() {
	m.isAwaitingRequest.Store(true)
	defer m.isAwaitingRequest.Store(false)
	getAwaitedNames := sync.OnceValue(m.listLoggedNodeNames)
	for {
		select {
		case <-m.hasRequest:
			return
		case <-m.ctx.Done():
			return
		case name := <-m.newNodeNames:
			if delete(getAwaitedNames(), name); len(getAwaitedNames()) == 0 {
				return
			}
		}
	}
}

// listLoggedNodeNames replays the log, because Raft applies no entry before an election.
func (m *member) listLoggedNodeNames() map[string]bool {
	state := m.stateMachine.getState()
	for index := m.raft.AppliedIndex() + 1; index <= m.raft.LastIndex(); index++ {
		entry, command := &raft.Log{}, &protocol.Command{}
		// The store and the state machine report these errors.
		if m.store.GetLog(index, entry) == nil && entry.Type == raft.LogCommand && proto.Unmarshal(entry.Data, command) == nil {
			state, _, _ = cluster.Apply(state, command)
		}
	}
	names := map[string]bool{}
	for _, node := range state.Nodes {
		if !node.IsReplaced {
			names[node.Name] = true
		}
	}
	return names
}
