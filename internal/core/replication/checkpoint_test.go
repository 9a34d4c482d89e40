package replication

import (
	"testing"

	"syncset/internal/core/protocol"
)

func TestOnlyChecksumEntrySendsCheckpointWithoutDelay(t *testing.T) {
	for operation, isExpected := range map[protocol.Operation]bool{protocol.OperationChecksum: true, protocol.OperationPurge: false} {
		f := newHostFixture()
		f.ApplyState(buildState(2, &protocol.Copy{Id: 2, NodeId: 2}), 1, nil, true)
		f.Flush()
		p := f.findPrimary(1)
		p.followers[0].mode = modeStreaming
		position := p.appendEntry(protocol.Entry{Operation: operation})
		p.logEntriesAfter(position.SeqNo - 1)
		p.markDirty()
		f.Flush()
		f.completeSync()
		sentCheckpoint := f.appends[len(f.appends)-1].GlobalCheckpoint
		if p.committed != position.SeqNo || (sentCheckpoint == p.committed) != isExpected {
			t.Errorf("operation=%v at seq_no %d: committed=%d, sentCheckpoint=%d", operation, position.SeqNo, p.committed, sentCheckpoint)
		}
	}
}
