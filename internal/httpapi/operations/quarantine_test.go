package operations

import (
	"strings"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

func TestUnprovenWritesOfAllShardsGiveOneWarning(t *testing.T) {
	state := cluster.BuildState(&protocol.StateDelta{Version: 1, Nodes: []*protocol.Node{{Id: 1, Name: "a"}, {Id: 2, Name: "b"}}})
	reports := map[protocol.NodeID]*service.NodeReport{1: {Quarantine: service.QuarantineReport{SizeBytes: 100}}, 2: {}}
	if warnings, problems := findQuarantineWarnings(state, reports), findQuarantineProblems(state, reports); len(warnings)+len(problems) > 0 {
		t.Errorf("routine entries give warnings=%q and problems=%q, expected none", warnings, problems)
	}
	reports[1].Quarantine = service.QuarantineReport{UnprovenWriteCount: 30, UnprovenShardIDs: []protocol.ShardID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}}
	reports[2].Quarantine = service.QuarantineReport{UnprovenWriteCount: 1, UnprovenShardIDs: []protocol.ShardID{1}, LastError: "no space left on device"}
	if warnings := findQuarantineWarnings(state, reports); len(warnings) != 1 ||
		!strings.Contains(warnings[0].Description, "writes: 31; shard ids: 1 on a and b, 2 on a,") || !strings.Contains(warnings[0].Description, "10 on a, and 2 more") {
		t.Errorf("warnings=%q, expected one with 31 writes and the first 10 shards", warnings)
	}
	if problems := findQuarantineProblems(state, reports); len(problems) != 1 || !strings.Contains(problems[0].Description, "Node b cannot save") {
		t.Errorf("problems=%q, expected the error of node b", problems)
	}
}
