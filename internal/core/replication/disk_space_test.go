package replication

import (
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// buildStateOfThreeNodes gives shard 1 a target of three copies, and members on primaryID and on node 3.
func buildStateOfThreeNodes(primaryID uint64, change func(*protocol.StateDelta)) *cluster.State {
	delta := &protocol.StateDelta{Version: 2, LastShardId: 1, LastCopyId: 9, Shards: []*protocol.Shard{{
		Id: 1, ConfigVersion: 2, PrimaryTerm: primaryID, PrimaryCopyId: primaryID, PrimaryIncarnation: primaryID, MinInSyncCopies: 1, TargetCopyCount: 3,
		InSync: []*protocol.Copy{{Id: primaryID, NodeId: primaryID, VerifiedIncarnation: primaryID}, {Id: 3, NodeId: 3, VerifiedIncarnation: 3}},
	}}}
	for id := uint64(1); id <= 3; id++ {
		delta.Nodes = append(delta.Nodes, &protocol.Node{Id: id, Incarnation: id, IsAlive: true})
	}
	change(delta)
	return cluster.BuildState(delta)
}

func TestOversizedCopyIsDroppedOnlyIfItsShardCanSpareIt(t *testing.T) {
	for name, change := range map[string]func(*protocol.StateDelta){
		"dropped":           func(*protocol.StateDelta) {},
		"listed":            func(d *protocol.StateDelta) { d.Shards[0].Recovering = []*protocol.Copy{{Id: 1, NodeId: 1}} },
		"rebuilt elsewhere": func(d *protocol.StateDelta) { d.Shards[0].Recovering = []*protocol.Copy{{Id: 4, NodeId: 3}} },
		"dead member":       func(d *protocol.StateDelta) { d.Nodes[2].IsAlive = false },
		"unverified member": func(d *protocol.StateDelta) { d.Nodes[2].Incarnation = 4 },
		"damaged member":    func(d *protocol.StateDelta) { d.Shards[0].InSync[1].IsDamaged = true },
	} {
		f := newHostFixture()
		f.ApplyState(buildStateOfThreeNodes(2, func(d *protocol.StateDelta) {
			d.Shards[0].ConfigVersion++ // The node has missed a configuration.
			change(d)
		}), 1, nil, true)
		f.DropOversizedCopies([]protocol.CopyID{1})
		if f.copies[1] == nil {
			t.Fatalf("%s: the copy was dropped before the liveness check ended", name)
		}
		f.finishLivenessCheck()
		f.DropOversizedCopies(nil)
		if f.copies[1] == nil {
			t.Fatalf("%s: a copy that is not oversized was dropped", name)
		}
		f.DropOversizedCopies([]protocol.CopyID{1})
		if isDropped := f.copies[1] == nil; isDropped != (name == "dropped") {
			t.Errorf("%s: isDropped=%t", name, isDropped)
		}
	}
}

func TestBusyRecoveringCopyIsReplacedAfterAnExpiry(t *testing.T) {
	f := newHostFixture()
	f.ApplyState(buildStateOfThreeNodes(1, func(d *protocol.StateDelta) { d.Shards[0].Recovering = []*protocol.Copy{{Id: 2, NodeId: 2}} }), 1, nil, true)
	f.Flush()
	p := f.findPrimary(1)
	for index, step := range []struct {
		delay                  time.Duration
		expiryHorizon          uint64
		isBusy, expectsRebuild bool
	}{
		{0, 0, true, false},
		{time.Minute, 0, true, false},
		{0, 1, false, false},
		{0, 1, true, false},
		{time.Second, 2, true, false},
		{time.Minute, 2, true, true},
	} {
		f.SetTime(f.now + step.delay)
		p.retention.logged.ExpiryHorizon = step.expiryHorizon
		f.HandleAppendReply(&protocol.AppendReply{Shard: 1, Copy: 2, Term: 1, Incarnation: 2, Round: p.round, LocalCheckpoint: 1, IsBusy: step.isBusy})
		f.handleAllInputs()
		if isRebuilt := p.findFollower(2).mode == modeRebuild; isRebuilt != step.expectsRebuild {
			t.Fatalf("step %d: isRebuilt=%t", index, isRebuilt)
		}
	}
}

func TestRemovedMemberOfAnIdleShardIsAddedOnlyAfterItReportsSpace(t *testing.T) {
	f := newHostFixture()
	f.ApplyState(buildStateOfThreeNodes(1, func(*protocol.StateDelta) {}), 1, nil, true)
	f.Flush()
	p := f.findPrimary(1)
	deliverReply := func(isBusy bool) {
		f.HandleAppendReply(&protocol.AppendReply{Shard: 1, Copy: 3, Term: 1, Incarnation: 3, Round: p.round, LocalCheckpoint: 1, IsBusy: isBusy})
		f.advanceClock(f.options.RetryInterval)
	}
	requireAddition := func(step string, expectsAddition bool) {
		t.Helper()
		if stage := p.findFollower(3).addition.stage; (stage != stageNone) != expectsAddition {
			t.Fatalf("%s: stage=%d, expectsAddition=%t", step, stage, expectsAddition)
		}
	}
	deliverReply(false)
	f.ApplyState(buildStateOfThreeNodes(1, func(d *protocol.StateDelta) {
		d.Version++
		d.Shards[0].ConfigVersion++
		d.Shards[0].InSync, d.Shards[0].Recovering = d.Shards[0].InSync[:1], []*protocol.Copy{{Id: 3, NodeId: 3}}
	}), 1, nil, true)
	f.Flush()
	requireAddition("after the removal", false)
	deliverReply(true)
	requireAddition("after a busy reply", false)
	deliverReply(false)
	requireAddition("after a reply with space", true)
}
