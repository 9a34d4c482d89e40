package failover_test

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

func TestDowntimeAccumulatesUntilTheCopiesCatchUp(t *testing.T) {
	options := defaultOptions
	options.RebuildDelay = 5 * time.Second
	for name, test := range map[string]struct {
		uptime                        time.Duration
		blocksCatchUp, expectsRebuild bool
	}{
		"crash loop":                       {uptime: time.Second, blocksCatchUp: true, expectsRebuild: true},
		"restarts after the catch-up":      {uptime: time.Second},
		"restarts after the rebuild delay": {uptime: 6 * time.Second, blocksCatchUp: true},
	} {
		h := newHarness(t, options, 4, 4, 1)
		node, lastCopyID := h.listMemberNodes()[1], h.state.BuildSnapshot().LastCopyId
		h.blocksCatchUp = test.blocksCatchUp
		for crashCount := 1; crashCount <= 4; crashCount++ {
			h.crashNode(node)
			h.runFor(2 * time.Second)
			hasRebuild := h.state.BuildSnapshot().LastCopyId > lastCopyID
			if expected := test.expectsRebuild && crashCount >= 3; hasRebuild != expected {
				t.Errorf("%s: hasRebuild=%t after %d outages of 2s, expected %t", name, hasRebuild, crashCount, expected)
			}
			h.startNode(node.id, node.id)
			h.runFor(test.uptime)
		}
	}
}

func TestRemovalBeforeTheVerdictDoesNotResumeTheRebuildDelay(t *testing.T) {
	options := defaultOptions
	options.RebuildDelay = 5 * time.Second
	h := newHarness(t, options, 4, 4, 1)
	node, lastCopyID := h.listMemberNodes()[1], h.state.BuildSnapshot().LastCopyId
	h.crashNode(node)
	h.runFor(4 * time.Second)
	h.startNode(node.id, node.id)
	h.runFor(time.Second)
	if !h.isGreen() {
		t.Fatal("the copy has not caught up")
	}
	// A primary under load notices a crash before the leader does.
	shard := h.state.GetShard(1)
	h.crashNode(node)
	h.leader.HandleNodeMessage(h.now, shard.GetPrimary().NodeId, &protocol.NodeMessage{Changes: []*protocol.ShardChange{
		{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, PrimaryTerm: shard.PrimaryTerm, Removals: []uint64{shard.FindIntactCopy(node.id).Id}},
	}})
	if elapsed := h.runUntil(6*time.Second, "a rebuild starts", func() bool { return h.state.BuildSnapshot().LastCopyId > lastCopyID }); elapsed < options.RebuildDelay {
		t.Errorf("a rebuild starts after %s, expected %s", elapsed, options.RebuildDelay)
	}
}
