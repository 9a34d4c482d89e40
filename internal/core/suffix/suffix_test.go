package suffix

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestSuffixStartsAtItsFirstWrite(t *testing.T) {
	noop := protocol.Entry{Position: protocol.Position{Term: 2, SeqNo: 5}, Operation: protocol.OperationNoop}
	deletion := protocol.Entry{Position: protocol.Position{Term: 2, SeqNo: 6}, Operation: protocol.OperationDelete, Key: protocol.NewKey("", "a")}
	if saved := New(1, 1, []protocol.Entry{noop}); saved != nil {
		t.Errorf("a no-op gives %+v, expected no suffix", saved)
	}
	if saved := New(1, 1, []protocol.Entry{noop, deletion}); saved.First != deletion.Position || saved.WriteCount != 1 || len(saved.Entries) != 2 {
		t.Errorf("the suffix is %+v, expected both entries, and one write at %s", saved, deletion.Position)
	}
}

func TestClassDependsOnThePromotionsSinceTheFirstTerm(t *testing.T) {
	const currentIncarnation = 9
	for name, test := range map[string]struct {
		replacingTerm, unverifiedTerm, verifiedIncarnation uint64
		expected                                           Class
	}{
		"verified promotion":             {3, 2, 1, Routine},
		"unverified promotion":           {3, 3, 1, Unproven},
		"state before the promotion":     {4, 3, 1, Pending},
		"torn batch before verification": {0, 2, 1, Pending},
		"torn batch of one restart":      {0, 2, currentIncarnation, Routine},
		"torn batch of an outage":        {0, 3, currentIncarnation, Unproven},
	} {
		state := cluster.BuildState(&protocol.StateDelta{
			Version: 1, LastShardId: 1, Nodes: []*protocol.Node{{Id: 1, Incarnation: currentIncarnation}},
			Shards: []*protocol.Shard{{
				Id: 1, PrimaryTerm: 3, UnverifiedTerm: test.unverifiedTerm, InSync: []*protocol.Copy{{Id: 1, NodeId: 1, VerifiedIncarnation: test.verifiedIncarnation}},
			}},
		})
		header := Header{Shard: 1, Copy: 1, First: protocol.Position{Term: 2, SeqNo: 7}, ReplacingTerm: test.replacingTerm}
		if class := header.Classify(state).Class; class != test.expected {
			t.Errorf("%s: class=%d, expected %d", name, class, test.expected)
		}
	}
}

func TestClassOfATornBatchAfterAnUnverifiedPromotion(t *testing.T) {
	verified, other := []*protocol.Copy{{Id: 1, NodeId: 1, VerifiedIncarnation: 1}}, []*protocol.Copy{{Id: 2, NodeId: 2}}
	for name, test := range map[string]struct {
		shard    *protocol.Shard
		expected Class
	}{
		"no replicas":     {&protocol.Shard{TargetCopyCount: 1, InSync: verified}, Routine},
		"verified member": {&protocol.Shard{TargetCopyCount: 2, InSync: verified}, Unproven},
		"recovering copy": {&protocol.Shard{TargetCopyCount: 2, InSync: other, Recovering: []*protocol.Copy{{Id: 1, NodeId: 1}}}, Pending},
		"unlisted copy":   {&protocol.Shard{TargetCopyCount: 2, InSync: other}, Unproven},
	} {
		test.shard.Id, test.shard.PrimaryTerm, test.shard.UnverifiedTerm = 1, 3, 3
		state := cluster.BuildState(&protocol.StateDelta{
			Version: 1, LastShardId: 1, Nodes: []*protocol.Node{{Id: 1, Incarnation: 1}, {Id: 2}}, Shards: []*protocol.Shard{test.shard},
		})
		header := Header{Shard: 1, Copy: 1, First: protocol.Position{Term: 2, SeqNo: 7}}
		if class := header.Classify(state).Class; class != test.expected {
			t.Errorf("%s: class=%d, expected %d", name, class, test.expected)
		}
	}
}
