package node

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestLoadReportCoversOnlyTheShardsLedThroughout(t *testing.T) {
	buildState := func(secondTerm uint64) *cluster.State {
		buildShard := func(id, term, nodeID uint64) *protocol.Shard {
			return &protocol.Shard{Id: id, PrimaryTerm: term, PrimaryCopyId: id, InSync: []*protocol.Copy{{Id: id, NodeId: nodeID}}}
		}
		return cluster.BuildState(&protocol.StateDelta{Shards: []*protocol.Shard{buildShard(1, 1, 7), buildShard(2, secondTerm, 7), buildShard(3, 1, 8)}})
	}
	var count uint64
	meter, now := loadMeter{getOperationCounts: func(protocol.CopyID) (uint64, uint64) { return 5000 + count, 2 * count }}, time.Now()
	if report := meter.buildReport(now, buildState(1), 7); len(report.Shards) > 0 {
		t.Fatalf("the first report is {%v}, expected no shard", report)
	}
	if report := meter.buildReport(now.Add(time.Second), buildState(1), 7); report != nil {
		t.Fatalf("the report after a second is {%v}, expected none", report)
	}
	count = 600
	expected := &protocol.LoadReport{Shards: []*protocol.ShardLoad{{ShardId: 1, WriteRate: 30, ReadRate: 60}}}
	if report := meter.buildReport(now.Add(20*time.Second), buildState(3), 7); !proto.Equal(report, expected) {
		t.Fatalf("report={%v}, expected {%v}", report, expected)
	}
}
