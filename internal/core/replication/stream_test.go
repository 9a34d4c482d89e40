package replication

import (
	"testing"

	"syncset/internal/core/protocol"
)

func TestOnlyLagReductionOfUnneededFollowerIsThrottled(t *testing.T) {
	p := &primary{shardCopy: &shardCopy{config: &protocol.Shard{}}}
	f := &follower{primary: p}
	for _, step := range []struct {
		name                 string
		lastSeqNo, sentSeqNo uint64
		minInSyncCopies      uint32
		member               *protocol.Copy
		expectedCount        int
	}{
		{"first read", 1000, 0, 1, nil, 1},
		{"new writes are exempt", 1030, 100, 1, nil, 70},
		{"lag grows", 2000, 200, 1, nil, 0},
		{"lag returns to its minimum", 2000, 1070, 1, nil, 0},
		{"shard is below its minimum", 2000, 1200, 2, nil, 0},
		{"follower is a member", 2000, 1300, 1, &protocol.Copy{}, 0},
		{"follower is not needed", 2000, 1400, 1, nil, 100},
	} {
		p.log.base.SeqNo, p.config.MinInSyncCopies = step.lastSeqNo, step.minInSyncCopies
		f.sent.SeqNo, f.member = step.sentSeqNo, step.member
		if gainedCount := f.updateMinLag(); gainedCount != step.expectedCount {
			t.Fatalf("%s: gainedCount=%d, expected %d", step.name, gainedCount, step.expectedCount)
		}
	}
}
