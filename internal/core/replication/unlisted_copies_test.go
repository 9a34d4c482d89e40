package replication

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

// unlistedFixture is node 1 with copy 1, which has committed a write in term 1. The only member is on node 2.
type unlistedFixture struct {
	*summaryFixture
	alarms []string
}

func (f *unlistedFixture) RaiseAlarm(description string) { f.alarms = append(f.alarms, description) }

func newUnlistedFixture() *unlistedFixture {
	noop := protocol.NewNoop(protocol.TermID{7})
	noop.Position = protocol.Position{Term: 1, SeqNo: 1}
	write := protocol.Entry{Position: protocol.Position{Term: 1, SeqNo: 2}, Operation: protocol.OperationCreate, Key: protocol.NewKey("parcel", "scan")}
	f := &unlistedFixture{summaryFixture: &summaryFixture{hostFixture: &hostFixture{}, summary: partition.Summary{}}}
	f.CopyManager = NewCopyManager(1, NewDefaultOptions(), f, []RecoveredCopy{{Shard: 1, Copy: 1, Entries: []protocol.Entry{noop, write}, Committed: 2}})
	return f
}

// isKeptAfter applies a state that change has edited, and waits for the liveness check.
func (f *unlistedFixture) isKeptAfter(change func(*protocol.Shard)) bool {
	shard := &protocol.Shard{
		Id: 1, ConfigVersion: 1, PrimaryTerm: 2, PrimaryCopyId: 2, PrimaryIncarnation: 2, MinInSyncCopies: 1, TargetCopyCount: 1,
		InSync: []*protocol.Copy{{Id: 2, NodeId: 2, VerifiedIncarnation: 2}},
	}
	change(shard)
	f.ApplyState(cluster.BuildState(&protocol.StateDelta{
		Version: 1, LastShardId: 1, LastCopyId: 2, Shards: []*protocol.Shard{shard},
		Nodes: []*protocol.Node{{Id: 1, Incarnation: 3, IsAlive: true}, {Id: 2, Incarnation: 2, IsAlive: true}},
	}), 3, nil, true)
	f.finishLivenessCheck()
	return f.copies[1] != nil
}

func TestUnlistedCopyStaysUntilThePrimaryHasItsWritesOrTheOperatorDiscardsIt(t *testing.T) {
	for _, hasMissingWrites := range []bool{false, true} {
		f := newUnlistedFixture()
		if !f.isKeptAfter(func(s *protocol.Shard) { s.DiscardCount = 1 }) || len(f.lineageChecks) == 0 {
			t.Fatalf("the copy was dropped without an answer, or has sent no request: %+v", f.lineageChecks)
		}
		reply := f.lineageChecks[0]
		if expected := (protocol.Position{Term: 1, SeqNo: 2}); reply.LastWrite != expected || reply.LastWriteTerm.ID != (protocol.TermID{7}) {
			t.Errorf("the request is %#v, expected the write at %s and its term's id", reply, expected)
		}
		reply.IsReply, reply.HasMissingWrites = true, hasMissingWrites
		f.HandleLineageCheck(2, reply)
		isKept := f.isKeptAfter(func(s *protocol.Shard) { s.DiscardCount = 1 })
		if isKept != hasMissingWrites || (len(f.alarms) == 1) != hasMissingWrites || isKept && !f.ListCopies()[0].HasDiverged {
			t.Errorf("isKept=%t and alarms=%q after hasMissingWrites=%t", isKept, f.alarms, hasMissingWrites)
		}
		if f.isKeptAfter(func(s *protocol.Shard) { s.DiscardCount = 2 }) {
			t.Error("the copy remains after discard-kept-copies")
		}
	}
}

// The followed history has issued the id 1 to the member on node 2.
func TestCopyWhoseIDIsListedOnAnotherNodeIsKeptUntilItIsDiscarded(t *testing.T) {
	f := newUnlistedFixture()
	for _, lastKeptCopyID := range []protocol.CopyID{2, 0} {
		isKept := f.isKeptAfter(func(s *protocol.Shard) {
			s.PrimaryCopyId, s.InSync[0].Id, s.HistoryId, s.LastKeptCopyId = 1, 1, 2, lastKeptCopyID
			if lastKeptCopyID == 0 {
				s.DiscardCount = 1
			}
		})
		if isKept != (lastKeptCopyID != 0) {
			t.Errorf("isKept=%t with last_kept_copy_id=%d", isKept, lastKeptCopyID)
		}
	}
}

// answerLastCheck replies to the copy's latest request.
func (f *unlistedFixture) answerLastCheck(t *testing.T, hasMissingWrites bool) {
	t.Helper()
	if len(f.lineageChecks) == 0 {
		t.Fatal("the copy has sent no request")
	}
	reply := f.lineageChecks[len(f.lineageChecks)-1]
	reply.IsReply, reply.HasMissingWrites, f.lineageChecks = true, hasMissingWrites, nil
	f.HandleLineageCheck(2, reply)
}

func TestCopyWithLostWritesIsKeptWhateverElseHappensToIt(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T, *unlistedFixture) (historyID uint64){
		"recovery without its node": func(*testing.T, *unlistedFixture) uint64 { return 3 },
		"damage": func(_ *testing.T, f *unlistedFixture) uint64 {
			f.MarkDamaged(1)
			return 0
		},
		"earlier primary that had the writes": func(t *testing.T, f *unlistedFixture) uint64 {
			f.isKeptAfter(func(s *protocol.Shard) { s.TargetCopyCount = 2 })
			f.answerLastCheck(t, false)
			return 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newUnlistedFixture()
			historyID := prepare(t, f)
			isKeptAfterDiscards := func(discardCount uint64) bool {
				return f.isKeptAfter(func(s *protocol.Shard) { s.PrimaryTerm, s.HistoryId, s.DiscardCount = 3, historyID, discardCount })
			}
			if !isKeptAfterDiscards(0) {
				t.Fatal("the copy was dropped without an answer of the term 3 primary")
			}
			if f.answerLastCheck(t, true); !isKeptAfterDiscards(0) || !f.ListCopies()[0].HasDiverged {
				t.Fatalf("copies=%+v, expected one that has diverged", f.ListCopies())
			}
			if isKeptAfterDiscards(1) {
				t.Error("the copy remains after discard-kept-copies")
			}
		})
	}
}
