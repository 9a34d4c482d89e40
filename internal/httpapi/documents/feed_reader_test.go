package documents

import (
	"testing"

	"syncset/internal/core/protocol"
)

// A read without a confirmation can come from a deposed primary, which lacks the discarded changes.
func TestDiscardedPageLosesItsConfirmations(t *testing.T) {
	f := &feedReader{feedRequest: &feedRequest{pageSize: 10}, space: pageSpace{documentCount: 10}, shards: []feedShard{{cursor: &protocol.ShardCursor{}}}}
	readToEnd := func(flags protocol.FeedFlags, documentCount int) {
		result := protocol.ReadResult{Documents: make([]protocol.Document, documentCount), Cursor: &protocol.Cursor{AfterSeqNo: uint64(documentCount), IsCaughtUp: true}}
		result.Outcome = protocol.OutcomeOK
		if !f.takeResult(&f.shards[0], &protocol.Request{Read: &protocol.Read{FeedFlags: flags}, ReadResult: result}, true) {
			t.Fatalf("the result with %d documents was not taken", documentCount)
		}
	}
	if readToEnd(0, 2); !f.isCaughtUp() {
		t.Fatal("isCaughtUp=false after a confirmed read, expected true")
	}
	f.shards[0].discardChanges()
	if readToEnd(protocol.FeedSkipsConfirmation, 1); f.isCaughtUp() {
		t.Error("isCaughtUp=true from the confirmation of a discarded page, expected false")
	}
}
