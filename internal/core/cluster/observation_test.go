package cluster_test

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// The shard is in term 2, with its primary on node 1 and its other member on node 2.
func TestClassifyShard(t *testing.T) {
	var (
		nothing   = cluster.ShardService{}
		primary   = cluster.ShardService{HasPrimary: true}
		reads     = cluster.ShardService{HasPrimary: true, ServesReads: true}
		all       = cluster.ShardService{HasPrimary: true, ServesReads: true, ServesWrites: true}
		reported  = cluster.ShardService{HasPrimary: true, ServesReads: true, ServesWrites: true, IsReportedByPrimary: true}
		readsOnly = cluster.ShardService{HasPrimary: true, ServesReads: true, IsReportedByPrimary: true}
		accepting = cluster.PrimaryReport{Term: 2, AcceptsWrites: true}
	)
	for name, test := range map[string]struct {
		downNodeID    protocol.NodeID
		lacksLeader   bool
		replicaHealth *protocol.NodeHealth
		report        cluster.PrimaryReport
		expected      cluster.ShardService
	}{
		"healthy":                        {expected: all},
		"no leader":                      {lacksLeader: true, expected: all},
		"full disk":                      {replicaHealth: &protocol.NodeHealth{IsDiskFull: true}, report: accepting, expected: reads},
		"replica down":                   {downNodeID: 2, expected: reads},
		"replica down without a leader":  {downNodeID: 2, lacksLeader: true, expected: primary},
		"primary down":                   {downNodeID: 1, expected: nothing},
		"replica cut off":                {downNodeID: 2, report: accepting, expected: reported},
		"primary cut off":                {downNodeID: 1, report: accepting, expected: reported},
		"report of an earlier term":      {downNodeID: 1, report: cluster.PrimaryReport{Term: 1, AcceptsWrites: true}, expected: nothing},
		"primary refuses writes":         {downNodeID: 2, report: cluster.PrimaryReport{Term: 2}, expected: readsOnly},
		"replica replies with hung disk": {downNodeID: 2, replicaHealth: &protocol.NodeHealth{IsDiskStalled: true}, report: accepting, expected: readsOnly},
	} {
		view := &cluster.Observation{
			State: cluster.BuildState(&protocol.StateDelta{
				Version: 1, LastShardId: 1, Nodes: []*protocol.Node{{Id: 1, IsAlive: test.downNodeID != 1}, {Id: 2, IsAlive: test.downNodeID != 2}},
				Shards: []*protocol.Shard{{Id: 1, PrimaryTerm: 2, PrimaryCopyId: 1, MinInSyncCopies: 2, InSync: []*protocol.Copy{{Id: 1, NodeId: 1}, {Id: 2, NodeId: 2}}}},
			}),
			HasLeader:      !test.lacksLeader,
			UnhealthyNodes: map[protocol.NodeID]*protocol.NodeHealth{2: test.replicaHealth},
			PrimaryReports: map[protocol.ShardID]cluster.PrimaryReport{1: test.report},
		}
		if service := view.ClassifyShard(view.GetShard(1)); service != test.expected {
			t.Errorf("%s: the service is %+v, expected %+v", name, service, test.expected)
		}
		if shardIDs := view.ListShardsInDoubt(); (len(shardIDs[1]) == 1) != (test.downNodeID != 0) {
			t.Errorf("%s: the shards in doubt are %v", name, shardIDs)
		}
	}
}
