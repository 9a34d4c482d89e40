package replication

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// Nodes 2 and 3 got the incarnation 7 from two diverged histories, and both still use it as the origin of their requests.
func TestRetryAfterARecoveryNeverGetsTheResultOfAnotherNodesRequest(t *testing.T) {
	const recoveryID = 1000
	inherited := []protocol.Entry{
		{Position: protocol.Position{Term: 1, SeqNo: 1}, Operation: protocol.OperationNoop},
		{Position: protocol.Position{Term: 1, SeqNo: 2}, Operation: protocol.OperationCreate, Key: protocol.NewKey("", "inherited"), Request: protocol.RequestID{Origin: 7, Number: 1}},
	}
	for name, test := range map[string]struct {
		sender                                 protocol.NodeID
		requestNumber, inDoubtSince, historyID uint64
		// expectedSeqNo is 2 for the inherited entry, 4 for the later one of node 2, 5 for a new one, and zero for an unknown outcome.
		expectedSeqNo uint64
	}{
		"own entry after the recovery":                  {2, 2, recoveryID, recoveryID + 1, 4},
		"entry of another node after the recovery":      {3, 2, recoveryID, recoveryID + 1, 5},
		"entry before the recovery, request after it":   {3, 1, recoveryID, recoveryID + 1, 5},
		"request from before a recovery with data loss": {3, 1, 1, recoveryID + 1, 0},
		"request from before a recovery without a loss": {2, 1, 1, 0, 2},
	} {
		for _, laterGaps := range [][]*protocol.IdentifierGap{nil, {{LastShardId: 1, LastCopyId: 1, FirstNewId: 2 * recoveryID}}} {
			f := &hostFixture{documents: map[protocol.Key]protocol.Document{}}
			f.CopyManager = NewCopyManager(1, NewDefaultOptions(), f, []RecoveredCopy{{Shard: 1, Copy: 1, Entries: inherited}})
			snapshot := buildState(recoveryID).BuildSnapshot()
			snapshot.IdentifierGaps = append([]*protocol.IdentifierGap{{LastShardId: 1, LastCopyId: 1, FirstNewId: recoveryID}}, laterGaps...)
			snapshot.Shards[0].PrimaryTerm, snapshot.Shards[0].HistoryId = recoveryID+1, test.historyID
			f.ApplyState(cluster.BuildState(snapshot), 1, nil, true)
			sendWrite := func(sender protocol.NodeID, requestNumber, inDoubtSince uint64) protocol.WriteResult {
				f.lastAttempt++
				f.HandleAttempt(sender, &protocol.Attempt{
					Request: protocol.RequestID{Origin: 7, Number: requestNumber}, Number: f.lastAttempt, Shard: 1, Term: recoveryID + 1, PrimaryIncarnation: 1,
					InDoubtSince: inDoubtSince, Writes: []protocol.Write{{Key: protocol.NewKey("", "scan"), Source: []byte("{}")}},
				})
				f.Flush()
				f.completeAllJobs()
				f.completeSync()
				return f.replies[f.lastAttempt-1].WriteResults[0]
			}
			sendWrite(2, 2, 0)
			if result := sendWrite(test.sender, test.requestNumber, test.inDoubtSince); result.SeqNo != test.expectedSeqNo {
				t.Errorf("%s, and %d later recoveries: the retry gets %+v, expected seq_no=%d", name, len(laterGaps), result, test.expectedSeqNo)
			}
		}
	}
}
