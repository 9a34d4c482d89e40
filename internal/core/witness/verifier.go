// Package witness proves that a node's cluster state lists every index that accepts writes, without
// the control plane. docs/protocol.md specifies it.
//
// A Verifier is driven from one goroutine: SetTime, any input methods, then Flush, and Tick every few
// milliseconds while HasTimers is true.
package witness

import (
	"cmp"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// None of the delays affects safety.
const (
	// A round first probes only a read quorum. After wideningDelay it probes the whole group.
	wideningDelay = 10 * time.Millisecond
	// barrierDelay is when a round also asks the control plane, and how often it repeats its messages.
	barrierDelay = 40 * time.Millisecond
)

// Barriers runs the node's linearizable control-plane checks. replication.Host implements it, and must
// receive each state and controller message before the Verifier does.
type Barriers interface {
	GetNextBarrierID() uint64
	RequestBarrier()
	GetConfirmedBarrierID() uint64
}

// Effects performs a Verifier's I/O. No method may block or call back into the Verifier.
type Effects interface {
	SendCatalogProbe(to protocol.NodeID, probe protocol.CatalogProbe)
	// SendToController takes ownership of message.
	SendToController(message *protocol.NodeMessage)
	// CompareStates takes ownership of peers, which have a newer cluster state than this node.
	CompareStates(peers []protocol.NodeID)
	// CompleteCheck answers StartCheck. If isConfirmed, the state of the latest ApplyState includes the
	// creation of every index that had a placed shard at the time of StartCheck.
	CompleteCheck(owner any, isConfirmed bool)
}

// Verifier runs one node's catalog checks, one round at a time, and answers those of other nodes.
type Verifier struct {
	nodeID   protocol.NodeID
	effects  Effects
	barriers Barriers
	now      time.Duration
	// state is nil until the node has registered. origin is the process's first incarnation.
	state  *cluster.State
	origin uint64
	// awaitedVersion is the state version that the control plane waits for, or zero.
	awaitedVersion uint64

	// peers are the other nodes of the witness group, those that answered the last round first.
	// requiredCount of them complete a read quorum.
	peers         []peer
	requiredCount int

	// running holds the checks that started before the current round, and queued the later ones.
	running, queued []check
	round           uint64
	roundStartTime  time.Duration
	retryTime       time.Duration
	// barrierID is the first barrier that starts after the current round.
	barrierID uint64
}

type peer struct {
	id protocol.NodeID
	// catalogVersion is the peer's answer to round.
	round, catalogVersion uint64
}

type check struct {
	owner    any
	deadline time.Duration
}

// NewVerifier returns the Verifier of the node with this id. ApplyState must precede StartCheck.
func NewVerifier(nodeID protocol.NodeID, effects Effects, barriers Barriers) *Verifier {
	// Without a witness group, only the control plane can confirm a round.
	return &Verifier{nodeID: nodeID, effects: effects, barriers: barriers, requiredCount: 1}
}

// SetTime sets the monotonic time of the following inputs.
func (v *Verifier) SetTime(now time.Duration) {
	v.now = now
}

// ApplyState installs a newer cluster state. The node's copies must have applied it already.
func (v *Verifier) ApplyState(state *cluster.State, incarnation uint64) {
	if v.state == nil || !isSameLayout(v.state.Witnesses, state.Witnesses) {
		v.selectPeers(state.Witnesses.GetGroups())
	}
	v.state, v.origin = state, cmp.Or(v.origin, incarnation)
	v.reportStateVersion()
	v.countAnswers()
}

// isSameLayout also compares the groups, because a cluster recovery can issue an epoch number again.
func isSameLayout(a, b *protocol.WitnessLayout) bool {
	return a == b || a.GetEpoch() == b.GetEpoch() &&
		slices.EqualFunc(a.GetGroups(), b.GetGroups(), func(x, y *protocol.WitnessGroup) bool { return slices.Equal(x.NodeIds, y.NodeIds) })
}

// selectPeers uses the node's own group, or any group if it is in none. Each node starts with its
// successors, which spreads the probes evenly.
func (v *Verifier) selectPeers(groups []*protocol.WitnessGroup) {
	if len(groups) == 0 {
		return
	}
	ids, ownIndex := groups[v.nodeID%uint64(len(groups))].NodeIds, 0
	for _, group := range groups {
		if index := slices.Index(group.NodeIds, v.nodeID); index >= 0 {
			ids, ownIndex = group.NodeIds, index
		}
	}
	v.peers, v.requiredCount, v.retryTime = nil, cluster.GetReadQuorumSize(len(ids)), v.now
	for _, id := range slices.Concat(ids[ownIndex:], ids[:ownIndex]) {
		if id == v.nodeID {
			v.requiredCount--
		} else {
			v.peers = append(v.peers, peer{id: id})
		}
	}
}

// StartCheck queues a check for the next round. Effects.CompleteCheck answers it by deadline.
func (v *Verifier) StartCheck(owner any, deadline time.Duration) {
	v.queued = append(v.queued, check{owner, deadline})
}

// Flush starts a round for the queued checks, unless one is running.
func (v *Verifier) Flush() {
	if len(v.running) > 0 || len(v.queued) == 0 {
		return
	}
	v.running, v.queued = v.queued, v.running
	v.round++
	v.roundStartTime, v.retryTime, v.barrierID = v.now, v.now+wideningDelay, v.barriers.GetNextBarrierID()
	v.sendProbes(v.peers[:min(v.requiredCount, len(v.peers))])
	v.countAnswers()
}

func (v *Verifier) sendProbes(peers []peer) {
	for _, p := range peers {
		if p.round != v.round {
			v.effects.SendCatalogProbe(p.id, protocol.CatalogProbe{Origin: v.origin, Round: v.round})
		}
	}
}

// HandleProbe processes another node's probe or reply.
func (v *Verifier) HandleProbe(from protocol.NodeID, probe protocol.CatalogProbe) {
	if v.state == nil {
		return
	}
	if !probe.IsReply {
		probe.IsReply, probe.IndexListVersion = true, v.state.GetIndexListVersion()
		v.effects.SendCatalogProbe(from, probe)
		return
	}
	index := slices.IndexFunc(v.peers, func(p peer) bool { return p.id == from })
	if index >= 0 && probe.Origin == v.origin && probe.Round == v.round {
		v.peers[index].round, v.peers[index].catalogVersion = probe.Round, probe.IndexListVersion
		v.countAnswers()
	}
}

// countAnswers confirms the round by a barrier, or if a read quorum knows of no newer catalog than this node.
// The answer of a peer that does counts once this node has caught up.
func (v *Verifier) countAnswers() {
	if len(v.running) == 0 {
		return
	}
	answerCount := 0
	for index, p := range v.peers {
		if p.round == v.round && p.catalogVersion <= v.state.GetIndexListVersion() {
			v.peers[index], v.peers[answerCount] = v.peers[answerCount], p
			answerCount++
		}
	}
	if answerCount < v.requiredCount && v.barriers.GetConfirmedBarrierID() < v.barrierID {
		return
	}
	for _, confirmed := range v.running {
		v.effects.CompleteCheck(confirmed.owner, true)
	}
	clear(v.running)
	v.running = v.running[:0]
}

// HandleControllerMessage processes barrier replies and requests for the applied state version.
func (v *Verifier) HandleControllerMessage(message *protocol.ControllerMessage) {
	v.countAnswers()
	v.awaitedVersion = max(v.awaitedVersion, message.AwaitedStateVersion)
	v.reportStateVersion()
}

func (v *Verifier) reportStateVersion() {
	if v.awaitedVersion != 0 && v.state != nil && v.state.Version >= v.awaitedVersion {
		v.awaitedVersion = 0
		v.effects.SendToController(&protocol.NodeMessage{AppliedStateVersion: v.state.Version})
	}
}

// HasTimers reports whether any check is pending.
func (v *Verifier) HasTimers() bool {
	return len(v.running)+len(v.queued) > 0
}

// Tick expires the checks that are due, and repeats the messages of a slow round.
func (v *Verifier) Tick() {
	v.running, v.queued = v.expireChecks(v.running), v.expireChecks(v.queued)
	if len(v.running) == 0 || v.now < v.retryTime {
		return
	}
	v.sendProbes(v.peers)
	if v.retryTime = v.roundStartTime + barrierDelay; v.now >= v.retryTime {
		v.retryTime = v.now + barrierDelay
		v.requestNewerState()
	}
}

func (v *Verifier) expireChecks(checks []check) []check {
	return slices.DeleteFunc(checks, func(pending check) bool {
		isExpired := v.now >= pending.deadline
		if isExpired {
			v.effects.CompleteCheck(pending.owner, false)
		}
		return isExpired
	})
}

// requestNewerState asks the control plane for a barrier, and the peers that are ahead for their state.
func (v *Verifier) requestNewerState() {
	v.barriers.RequestBarrier()
	var newerPeers []protocol.NodeID
	for _, p := range v.peers {
		if p.catalogVersion > v.state.GetIndexListVersion() {
			newerPeers = append(newerPeers, p.id)
		}
	}
	if len(newerPeers) > 0 {
		v.effects.CompareStates(newerPeers)
	}
}
