package replication

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/core/suffix"
)

// newUnmarkedFixture is newUnlistedFixture after a crash that has lost the write's commit mark.
func newUnmarkedFixture() *unlistedFixture {
	f := newUnlistedFixture()
	noop := protocol.NewNoop(protocol.TermID{7})
	noop.Position = protocol.Position{Term: 1, SeqNo: 1}
	write := protocol.Entry{Position: protocol.Position{Term: 1, SeqNo: 2}, Operation: protocol.OperationCreate, Key: protocol.NewKey("parcel", "scan")}
	f.summaryFixture = &summaryFixture{hostFixture: &hostFixture{}}
	f.CopyManager = NewCopyManager(1, NewDefaultOptions(), f, []RecoveredCopy{{Shard: 1, Copy: 1, Entries: []protocol.Entry{noop, write}, Committed: 1}})
	return f
}

func TestUnlistedCopyIsDroppedOnlyAfterItsUnmarkedWritesAreSaved(t *testing.T) {
	for name, test := range map[string]struct {
		unverifiedTerm, historyID, discardCount uint64
		isAsked, hasMissingWrites               bool
		expected                                suffix.Class
	}{
		"verified promotion":                    {0, 0, 0, false, false, suffix.Routine},
		"unverified primary that has the write": {2, 0, 0, true, false, suffix.Routine},
		"unverified primary that lacks it":      {2, 0, 0, true, true, suffix.Unproven},
		"accepted data loss":                    {2, 2, 1, false, false, suffix.Routine},
		"recovery without the node":             {2, 2, 0, true, true, suffix.Unproven},
	} {
		t.Run(name, func(t *testing.T) {
			f := newUnmarkedFixture()
			isKept := f.isKeptAfter(func(s *protocol.Shard) {
				s.UnverifiedTerm, s.HistoryId, s.DiscardCount = test.unverifiedTerm, test.historyID, test.discardCount
			})
			if !isKept || (len(f.lineageChecks) > 0) != test.isAsked {
				t.Fatalf("isKept=%t and checks=%+v, expected a kept copy and isAsked=%t", isKept, f.lineageChecks, test.isAsked)
			}
			if test.isAsked {
				reply := f.lineageChecks[0]
				reply.IsReply, reply.HasMissingWrites = true, test.hasMissingWrites
				f.HandleLineageCheck(2, reply)
			}
			if len(f.jobs) != 1 || f.copies[1] == nil || len(f.alarms) > 0 {
				t.Fatalf("jobs=%v, copies=%v and alarms=%q, expected one job of a kept copy, and no alarm", f.jobs, f.copies, f.alarms)
			}
			if saved := f.jobs[0].(*QuarantineJob).Suffix; saved.Class != test.expected || saved.WriteCount != 1 {
				t.Errorf("the suffix is %+v, expected one write and class=%d", saved.Header, test.expected)
			}
			if f.completeJob(); f.copies[1] != nil {
				t.Error("the copy remains after its suffix was saved")
			}
		})
	}
}

func TestFinalCheckpointProvesOnlyTheLaterEntriesOfItsTermAgainstTheNextTerm(t *testing.T) {
	f := newFixtureWithCommittedWrite()
	if checkpoints := f.ListFinalCheckpoints(); len(checkpoints) > 0 {
		t.Errorf("checkpoints=%v, expected none for a committed log", checkpoints)
	}
	f.deliverAttempt(2, protocol.Attempt{Writes: []protocol.Write{{Key: protocol.NewKey("", "id")}}})
	f.completeJob()
	c := f.copies[1]
	c.adoptTerm(2)
	if checkpoint, expected := f.ListFinalCheckpoints()[1], (protocol.Position{Term: 1, SeqNo: 2}); checkpoint != expected {
		t.Fatalf("checkpoint=%s, expected %s", checkpoint, expected)
	}
	committed, uncommitted := protocol.Position{Term: 1, SeqNo: 2}, protocol.Position{Term: 1, SeqNo: 3}
	if !c.isProvenUnacknowledged(uncommitted, 2) || c.isProvenUnacknowledged(uncommitted, 3) || c.isProvenUnacknowledged(committed, 2) {
		t.Error("expected a proof only for the uncommitted entry, and only if term 2 replaces it")
	}
}

func TestReplicaIsNotReadyUntilItHasSavedTheWriteOfATermThatWasIssuedTwice(t *testing.T) {
	f := newUnmarkedFixture()
	c := f.copies[1]
	c.resetTo(protocol.Position{})
	lost := protocol.NewNoop(protocol.TermID{7})
	lost.Position = protocol.Position{Term: 2, SeqNo: 1}
	c.log.appendEntries([]protocol.Entry{lost, {Position: protocol.Position{Term: 2, SeqNo: 2}, Operation: protocol.OperationCreate, Key: protocol.NewKey("", "id")}})
	f.summary = partition.Summary{}
	f.ApplyState(buildStateOfThreeNodes(2, func(d *protocol.StateDelta) {
		d.ClusterVersion, d.Shards[0].Recovering = cluster.Version5, []*protocol.Copy{{Id: 1, NodeId: 1}}
	}), 1, nil, true)
	noop := protocol.NewNoop(protocol.TermID{8})
	noop.Position = lost.Position
	message := &protocol.Append{Shard: 1, Copy: 1, Term: 2, ConfigVersion: 2, Entries: []protocol.Entry{noop}}
	for range 2 {
		if status := c.acceptAppend(2, message); status != protocol.AppendNotReady || c.log.getLast().SeqNo != 2 || len(f.jobs) != 1 {
			t.Fatalf("status=%d, last=%s and jobs=%v, expected AppendNotReady, the whole log and one job", status, c.log.getLast(), f.jobs)
		}
	}
	if class := f.jobs[0].(*QuarantineJob).Suffix.Class; class != suffix.Unproven {
		t.Errorf("class=%d, expected Unproven", class)
	}
	f.completeJob()
	if status := c.acceptAppend(2, message); status != protocol.AppendAccepted || c.log.getLast().SeqNo != 1 {
		t.Errorf("status=%d and last=%s after the job, expected a truncation", status, c.log.getLast())
	}
}

// newFixtureWithCommittedWrite returns a primary whose member, copy 3, has fsynced a write at seq_no 2.
func newFixtureWithCommittedWrite() *hostFixture {
	f := newHostFixture()
	f.ApplyState(buildStateOfThreeNodes(1, func(*protocol.StateDelta) {}), 1, nil, true)
	f.deliverAttempt(1, protocol.Attempt{Writes: []protocol.Write{{Key: protocol.NewKey("", "id")}}})
	f.completeJob()
	f.completeSync()
	f.HandleAppendReply(&protocol.AppendReply{Shard: 1, Copy: 3, Term: 1, Round: f.appends[len(f.appends)-1].Round, Incarnation: 3, LocalCheckpoint: 2})
	f.Flush()
	return f
}
