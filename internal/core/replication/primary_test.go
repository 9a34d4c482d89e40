package replication

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

func TestCongestionExtendsAMembersTimeoutUpToALimit(t *testing.T) {
	timeout := NewDefaultOptions().FailureTimeout
	for isCongested, expected := range map[bool]time.Duration{false: timeout, true: 10 * timeout} {
		f, state := newHostFixture(), buildState(2)
		shard := state.GetShard(1)
		shard.InSync = append(shard.InSync, &protocol.Copy{Id: 2, NodeId: 2, VerifiedIncarnation: 2})
		f.SetCongested(isCongested)
		f.ApplyState(state, 1, nil, true)
		f.Flush()
		f.completeSync()
		for member := f.primaries[1].findFollower(2); !member.hasFailed && f.now < time.Minute; {
			f.advanceClock(timeout / 10)
		}
		if f.now != expected {
			t.Errorf("isCongested=%t: the member failed after %s, expected %s", isCongested, f.now, expected)
		}
	}
}
