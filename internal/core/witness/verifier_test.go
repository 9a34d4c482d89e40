package witness_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/core/witness"
)

const (
	origin = 7
	// catalogVersion is that of buildState(1).
	catalogVersion = 2
)

// fixture records a Verifier's effects.
type fixture struct {
	*witness.Verifier
	// Effects is nil, because a Host without copies calls only SendToController.
	replication.Effects
	host                       *replication.CopyManager
	t                          *testing.T
	probedNodes, comparedNodes []protocol.NodeID
	lastProbe                  protocol.CatalogProbe
	lastMessage                *protocol.NodeMessage
	results                    map[any]bool
}

func buildState(lastShardID uint64) *cluster.State {
	return cluster.BuildState(&protocol.StateDelta{Version: 10 * lastShardID, LastShardId: lastShardID, Witnesses: &protocol.WitnessLayout{
		Epoch: 1, Groups: []*protocol.WitnessGroup{{NodeIds: []uint64{1, 2, 3, 4, 5, 6}}},
	}})
}

// newFixture returns a Verifier whose first round runs the check "first".
func newFixture(t *testing.T, nodeID protocol.NodeID, state *cluster.State) *fixture {
	f := &fixture{t: t, results: map[any]bool{}}
	f.host = replication.NewCopyManager(nodeID, replication.NewDefaultOptions(), []replication.Effects{f}, nil)
	f.Verifier = witness.NewVerifier(nodeID, f, f.host)
	f.host.ApplyState(state, origin, nil, true)
	f.ApplyState(state, origin)
	f.StartCheck("first", time.Second)
	f.Flush()
	return f
}

func (f *fixture) SendCatalogProbe(to protocol.NodeID, probe protocol.CatalogProbe) {
	f.probedNodes, f.lastProbe = append(f.probedNodes, to), probe
}

func (f *fixture) SendToController(message *protocol.NodeMessage) { f.lastMessage = message }
func (f *fixture) CompareStates(peers []protocol.NodeID)          { f.comparedNodes = peers }
func (f *fixture) CompleteCheck(owner any, isConfirmed bool)      { f.results[owner] = isConfirmed }

func (f *fixture) HandleControllerMessage(message *protocol.ControllerMessage) {
	f.host.HandleControllerMessage(message)
	f.Verifier.HandleControllerMessage(message)
}

func (f *fixture) deliverReplies(round, version uint64, nodes ...protocol.NodeID) {
	for _, node := range nodes {
		f.HandleProbe(node, protocol.CatalogProbe{IsReply: true, Origin: origin, Round: round, IndexListVersion: version})
	}
	f.Flush()
}

func (f *fixture) advanceClock(now time.Duration) {
	f.SetTime(now)
	f.Tick()
	f.host.Flush()
}

func (f *fixture) expectProbes(expected ...protocol.NodeID) {
	f.t.Helper()
	if slices.Sort(f.probedNodes); !slices.Equal(f.probedNodes, expected) {
		f.t.Fatalf("probed nodes=%v, expected %v", f.probedNodes, expected)
	}
	f.probedNodes = nil
}

func (f *fixture) expectResults(expected map[any]bool) {
	f.t.Helper()
	if !maps.Equal(f.results, expected) {
		f.t.Fatalf("results=%v, expected %v", f.results, expected)
	}
	clear(f.results)
}

func TestCheckNeedsReadQuorumThatAnswersAfterItsStart(t *testing.T) {
	f := newFixture(t, 5, buildState(1))
	f.StartCheck("second", time.Second)
	f.StartCheck("third", time.Second)
	f.deliverReplies(1, catalogVersion, 6, 6, 1, 99)
	f.HandleProbe(2, protocol.CatalogProbe{IsReply: true, Origin: origin - 1, Round: 1})
	f.expectProbes(1, 2, 6)
	f.expectResults(nil)
	f.deliverReplies(1, catalogVersion-1, 2)
	f.deliverReplies(1, catalogVersion, 1, 2, 3, 4, 6)
	f.expectResults(map[any]bool{"first": true})
	f.deliverReplies(2, catalogVersion, 1, 2, 6)
	f.expectResults(map[any]bool{"second": true, "third": true})
}

func TestNodeOutsideTheGroupsDoesNotCountItself(t *testing.T) {
	f := newFixture(t, 9, buildState(1))
	f.deliverReplies(1, catalogVersion, 1, 2, 3)
	f.expectResults(nil)
	f.deliverReplies(1, catalogVersion, 4)
	f.expectResults(map[any]bool{"first": true})
}

func TestSilentWitnessDelaysOnlyOneRound(t *testing.T) {
	f := newFixture(t, 1, buildState(1))
	f.expectProbes(2, 3, 4)
	f.deliverReplies(1, catalogVersion, 3, 4)
	f.advanceClock(10 * time.Millisecond)
	f.expectProbes(2, 5, 6)
	f.StartCheck("second", time.Second)
	f.deliverReplies(1, catalogVersion, 6)
	f.expectProbes(3, 4, 6)
	if f.lastMessage != nil {
		t.Fatalf("sent {%v} to the control plane, expected nothing", f.lastMessage)
	}
}

func TestNewerWitnessCountsOnceTheNodeHasCaughtUp(t *testing.T) {
	f := newFixture(t, 1, buildState(1))
	f.deliverReplies(1, catalogVersion, 2, 3)
	f.deliverReplies(1, catalogVersion+1, 4)
	f.advanceClock(40 * time.Millisecond)
	if f.expectResults(nil); !slices.Equal(f.comparedNodes, []protocol.NodeID{4}) {
		t.Fatalf("compared states with %v, expected node 4", f.comparedNodes)
	}
	f.ApplyState(buildState(2), origin)
	f.expectResults(map[any]bool{"first": true})
}

func TestBarrierConfirmsOnlyItsOwnRound(t *testing.T) {
	f := newFixture(t, 1, &cluster.State{Version: 10})
	f.StartCheck("second", time.Second)
	f.advanceClock(40 * time.Millisecond)
	barrierID := f.lastMessage.GetBarrierId()
	f.HandleControllerMessage(&protocol.ControllerMessage{BarrierId: barrierID, BarrierStateVersion: 11})
	f.expectResults(nil)
	reply := &protocol.ControllerMessage{BarrierId: barrierID, BarrierStateVersion: 10}
	f.HandleControllerMessage(reply)
	f.Flush()
	f.advanceClock(80 * time.Millisecond)
	f.HandleControllerMessage(reply)
	f.advanceClock(time.Second)
	if f.expectResults(map[any]bool{"first": true, "second": false}); f.HasTimers() {
		t.Fatal("HasTimers=true without a pending check")
	}
}

func TestAwaitedStateVersionIsReportedOnceApplied(t *testing.T) {
	f := newFixture(t, 1, buildState(1))
	if f.HandleControllerMessage(&protocol.ControllerMessage{AwaitedStateVersion: 11}); f.lastMessage != nil {
		t.Fatalf("sent {%v} at state version 10, expected nothing", f.lastMessage)
	}
	if f.ApplyState(buildState(2), origin); f.lastMessage.GetAppliedStateVersion() != 20 {
		t.Fatalf("sent {%v}, expected applied_state_version=20", f.lastMessage)
	}
}

func TestEpochReissuedByClusterRecoveryReplacesThePeers(t *testing.T) {
	f := newFixture(t, 1, buildState(1))
	f.expectProbes(2, 3, 4)
	recovered := buildState(2)
	recovered.Witnesses.Groups[0].NodeIds = []uint64{1, 7, 8}
	f.ApplyState(recovered, origin)
	f.advanceClock(10 * time.Millisecond)
	f.expectProbes(7, 8)
	f.deliverReplies(1, recovered.GetIndexListVersion(), 7)
	f.expectResults(map[any]bool{"first": true})
}
