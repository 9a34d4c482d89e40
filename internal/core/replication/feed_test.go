package replication

import (
	"testing"

	"syncset/internal/core/protocol"
)

// A new copy would otherwise receive the erased documents from the tail, and write them to its disk.
func TestForceMergeEndsTheRetentionOfEntriesForTheFeed(t *testing.T) {
	f := newHostFixture()
	f.deliverAttempt(1, protocol.Attempt{Read: &protocol.Read{Kind: protocol.ReadChanges, Cursor: &protocol.Cursor{AfterSeqNo: 1}, Limit: 1}})
	for index, step := range []struct {
		write             protocol.Write
		expectedBaseSeqNo uint64
	}{{protocol.Write{Key: protocol.NewKey("", "id")}, 1}, {protocol.Write{Action: protocol.ActionForceMerge}, 2}} {
		f.deliverAttempt(uint64(2+index), protocol.Attempt{Writes: []protocol.Write{step.write}})
		f.completeJob()
		f.completeSync()
		if baseSeqNo := f.copies[1].log.base.SeqNo; baseSeqNo != step.expectedBaseSeqNo {
			t.Fatalf("the tail starts after seq_no=%d at step %d, expected %d", baseSeqNo, index, step.expectedBaseSeqNo)
		}
	}
}
