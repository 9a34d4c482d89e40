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
		for member := f.findPrimary(1).findFollower(2); !member.hasFailed && f.now < time.Minute; {
			f.advanceClock(timeout / 10)
		}
		if f.now != expected {
			t.Errorf("isCongested=%t: the member failed after %s, expected %s", isCongested, f.now, expected)
		}
	}
}

func TestCongestionExtendsNoTimeoutForASilentNode(t *testing.T) {
	f, state := newHostFixture(), buildStateOfThreeNodes(1, func(delta *protocol.StateDelta) {
		delta.Shards[0].InSync = append(delta.Shards[0].InSync, &protocol.Copy{Id: 2, NodeId: 2, VerifiedIncarnation: 2})
	})
	f.SetCongested(true)
	f.SetSilentNodes([]protocol.NodeID{2})
	f.ApplyState(state, 1, nil, true)
	f.Flush()
	f.completeSync()
	for range 20 {
		f.advanceClock(NewDefaultOptions().FailureTimeout / 10)
	}
	if silent, queued := f.findPrimary(1).findFollower(2), f.findPrimary(1).findFollower(3); !silent.hasFailed || queued.hasFailed {
		t.Errorf("hasFailed is %t on the silent node and %t on the other, expected true and false", silent.hasFailed, queued.hasFailed)
	}
}
