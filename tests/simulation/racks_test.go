package simulation

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestDroppedRacksAreJudgedByTheLeadersView(t *testing.T) {
	// The placement drops the copy on node 4, whose rack only the member on node 1 shares. The other members share a rack.
	buildState := func(isDraining bool, recovering ...*protocol.Copy) *cluster.State {
		return cluster.BuildState(&protocol.StateDelta{
			Version: 1, LastShardId: 1,
			Nodes: []*protocol.Node{{Id: 1, Rack: "a", IsDraining: isDraining}, {Id: 2, Rack: "b"}, {Id: 3, Rack: "b"}, {Id: 4, Rack: "a"}, {Id: 5, Rack: "c"}, {Id: 6, Rack: "a"}},
			Shards: []*protocol.Shard{{
				Id: 1, TargetCopyCount: 3, InSync: []*protocol.Copy{{Id: 1, NodeId: 1}, {Id: 2, NodeId: 2}, {Id: 3, NodeId: 3}}, Recovering: recovering,
			}},
		})
	}
	for name, test := range map[string]struct{ wasDraining, isDraining, wasDiskFull, isDiskFull, expectsViolation bool }{
		"the member stays":              {},
		"a drain in the same entry":     {isDraining: true},
		"a drain before the plan":       {wasDraining: true, isDraining: true, expectsViolation: true},
		"a drain that ends in it":       {wasDraining: true, expectsViolation: true},
		"a disk that fills after it":    {isDiskFull: true},
		"a disk that was full for it":   {wasDiskFull: true, isDiskFull: true, expectsViolation: true},
		"a disk that is freed after it": {wasDiskFull: true, expectsViolation: true},
	} {
		previous := buildState(test.wasDraining, &protocol.Copy{Id: 4, NodeId: 4})
		w := &world{nodesByID: map[protocol.NodeID]*node{1: {isDiskFull: test.isDiskFull, hasReportedFullDisk: test.isDiskFull}, 2: {}, 3: {}, 4: {}}}
		entry := &consensusEntry{
			view: leaderView{previous, map[protocol.NodeID]bool{1: test.wasDiskFull}},
			command: &protocol.Command{Changes: []*protocol.Change{
				{Operation: &protocol.Change_Place{Place: &protocol.Placement{ShardId: 1, DroppedCopyIds: []protocol.CopyID{4}}}},
			}},
			results: []*protocol.ChangeResult{{}},
		}
		func() {
			defer func() {
				if violation := recover(); (violation != nil) != test.expectsViolation {
					t.Errorf("%s: violation=%v, expectsViolation=%t", name, violation, test.expectsViolation)
				}
			}()
			(&checker{world: w, state: buildState(test.isDraining)}).checkDroppedRacks(previous, entry)
		}()
	}
}
