package operations

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

func TestKeptCopyOfAnUnavailableShardIsNotCalledDamaged(t *testing.T) {
	state := cluster.BuildState(&protocol.StateDelta{
		Version: 1, LastShardId: 1, Nodes: []*protocol.Node{{Id: 1, Name: "n1"}, {Id: 2, Name: "n2"}},
		Indices: []*protocol.Index{{Name: "scans", FirstShardId: 1, Settings: &protocol.IndexSettings{ShardCount: 1}}},
		Shards:  []*protocol.Shard{{Id: 1, PrimaryCopyId: 3, LastKeptCopyId: 2, InSync: []*protocol.Copy{{Id: 3, NodeId: 1}}}},
	})
	problems := findSalvageableCopies(state, map[protocol.NodeID]*service.NodeReport{
		1: {Copies: []service.CopyReport{{Shard: 1, Copy: 1}}}, // An empty rebuild has nothing to salvage.
		2: {Copies: []service.CopyReport{{Shard: 1, Copy: 2, LastSeqNo: 1}}},
	})
	if len(problems) != 1 || !strings.Contains(problems[0].Description, "keeps copies from before accept-data-loss on n2.") {
		t.Errorf("problems=%v, expected the kept copy on n2", problems)
	}
}

func TestDamagedKeptCopyWithoutAPositionIsReported(t *testing.T) {
	state := cluster.BuildState(&protocol.StateDelta{
		Version: 1, LastShardId: 1, Nodes: []*protocol.Node{{Id: 1, Name: "n1"}, {Id: 2, Name: "n2", IsAlive: true}},
		Indices: []*protocol.Index{{Name: "scans", FirstShardId: 1, Settings: &protocol.IndexSettings{ShardCount: 1}}},
		Shards:  []*protocol.Shard{{Id: 1, PrimaryCopyId: 3, LastKeptCopyId: 2, InSync: []*protocol.Copy{{Id: 3, NodeId: 1}}}},
	})
	problems := findSalvageableCopies(state, map[protocol.NodeID]*service.NodeReport{2: {Copies: []service.CopyReport{{Shard: 1, Copy: 2, IsDamaged: true}}}})
	if len(problems) != 1 || !strings.HasSuffix(problems[0].Description, "keeps copies from before accept-data-loss on n2.") {
		t.Errorf("problems=%v, expected the kept copy on n2", problems)
	}
}

func TestKeptCopyWithTheIDOfAnotherNodesCopyIsReported(t *testing.T) {
	for _, isMemberDamaged := range []bool{false, true} {
		state := cluster.BuildState(&protocol.StateDelta{
			Version: 1, LastShardId: 1, Nodes: []*protocol.Node{{Id: 1, Name: "n1"}, {Id: 2, Name: "n2"}, {Id: 3, Name: "n3"}},
			Indices: []*protocol.Index{{Name: "scans", FirstShardId: 1, Settings: &protocol.IndexSettings{ShardCount: 1}}},
			Shards: []*protocol.Shard{{Id: 1, PrimaryCopyId: 1, LastKeptCopyId: 2, InSync: []*protocol.Copy{
				{Id: 1, NodeId: 1}, {Id: 2, NodeId: 3, IsDamaged: isMemberDamaged},
			}}},
		})
		problems := findSalvageableCopies(state, map[protocol.NodeID]*service.NodeReport{
			1: {Copies: []service.CopyReport{{Shard: 1, Copy: 1}}},
			2: {Copies: []service.CopyReport{{Shard: 1, Copy: 2, LastSeqNo: 1}}},
			3: {Copies: []service.CopyReport{{Shard: 1, Copy: 3, LastSeqNo: 1}, {Shard: 9, Copy: 1, LastSeqNo: 1}}}, // An obsolete copy, and one of an unknown shard.
		})
		if len(problems) != 1 || !strings.HasSuffix(problems[0].Description, "keeps copies from before accept-data-loss on n2.") {
			t.Errorf("isMemberDamaged=%t: problems=%v, expected only the kept copy on n2", isMemberDamaged, problems)
		}
	}
}

// The copy on n3 was reported as damaged first, so it left in_sync, and its replacement has received nothing.
// n4 has an outdated copy, and n5 only an empty one.
func TestDamagedShardNamesEveryNodeWithSalvageableData(t *testing.T) {
	state := cluster.BuildState(&protocol.StateDelta{
		Version: 1, LastShardId: 1, Indices: []*protocol.Index{{Name: "scans", FirstShardId: 1, Settings: &protocol.IndexSettings{ShardCount: 1}}},
		Nodes: []*protocol.Node{{Id: 1, Name: "n1", IsAlive: true}, {Id: 2, Name: "n2"}, {Id: 3, Name: "n3"}, {Id: 4, Name: "n4"}, {Id: 5, Name: "n5"}},
		Shards: []*protocol.Shard{{
			Id: 1, PrimaryCopyId: 1, InSync: []*protocol.Copy{{Id: 1, NodeId: 1, IsDamaged: true}, {Id: 2, NodeId: 2, IsDamaged: true}},
			Recovering: []*protocol.Copy{{Id: 4, NodeId: 3}, {Id: 5, NodeId: 2}, {Id: 6, NodeId: 4}, {Id: 7, NodeId: 5}},
		}},
	})
	problems := findSalvageableCopies(state, map[protocol.NodeID]*service.NodeReport{
		1: {Copies: []service.CopyReport{{Shard: 1, Copy: 1, IsDamaged: true}}},
		2: {Copies: []service.CopyReport{{Shard: 1, Copy: 2, IsDamaged: true}, {Shard: 1, Copy: 5, LastSeqNo: 1}}},
		3: {Copies: []service.CopyReport{{Shard: 1, Copy: 3, IsDamaged: true}, {Shard: 1, Copy: 4}}},
		4: {Copies: []service.CopyReport{{Shard: 1, Copy: 6, LastSeqNo: 1}}},
		5: {Copies: []service.CopyReport{{Shard: 1, Copy: 7}}},
	})
	const expected = "Shard scans/0 has damaged copies on n1, n2. It also has copies on n3, n4, which are not in sync, but may have documents that those have lost."
	if len(problems) != 1 || problems[0].Description != expected {
		t.Errorf("problems=%v, expected the description %q", problems, expected)
	}
}

func TestStatusAdvisesRepeatingAnAcceptanceAfterARestart(t *testing.T) {
	for verifiedIncarnation, expected := range []string{"Repeat `syncset accept-data-loss --index scans --shard 0 --node n1`.", "Start n2."} {
		state := cluster.BuildState(&protocol.StateDelta{
			Version: 1, LastShardId: 1, Nodes: []*protocol.Node{{Id: 1, Name: "n1", IsAlive: true, Incarnation: 5}, {Id: 2, Name: "n2", Incarnation: 1}},
			Indices: []*protocol.Index{{Name: "scans", FirstShardId: 1, Settings: &protocol.IndexSettings{ShardCount: 1}}},
			Shards: []*protocol.Shard{{Id: 1, PrimaryCopyId: 3, PrimaryTerm: 2, HistoryId: 2, PrimaryIncarnation: 4, InSync: []*protocol.Copy{
				{Id: 3, NodeId: 1, VerifiedIncarnation: 4}, {Id: 4, NodeId: 2, VerifiedIncarnation: uint64(verifiedIncarnation)},
			}}},
		})
		problems := (&Status{}).findUnavailableShards(&cluster.Observation{State: state, HasLeader: true},
			map[protocol.NodeID]*service.NodeReport{1: {Copies: []service.CopyReport{{Shard: 1, Copy: 3, LastTerm: 2, LastSeqNo: 9}}}})
		if len(problems) != 1 || !strings.HasPrefix(problems[0].Remedy, expected) {
			t.Errorf("verifiedIncarnation=%d: problems=%v, expected the remedy %q", verifiedIncarnation, problems, expected)
		}
	}
}

// The complete copy is on the log copy's node, and n2 has only the empty member that holds the term.
func TestStatusAdvisesRepeatingAnAcceptanceAfterARestartOfItsLogCopy(t *testing.T) {
	state := cluster.BuildState(&protocol.StateDelta{
		Version: 1, LastShardId: 1, Nodes: []*protocol.Node{{Id: 1, Name: "n1", IsAlive: true, Incarnation: 5}, {Id: 2, Name: "n2", Incarnation: 1}},
		Indices: []*protocol.Index{{Name: "scans", FirstShardId: 1, Settings: &protocol.IndexSettings{ShardCount: 1}}},
		Shards: []*protocol.Shard{{
			Id: 1, PrimaryCopyId: 5, PrimaryTerm: 2, HistoryId: 2, LogStart: lineage.Lineage{Last: protocol.Position{Term: 1, SeqNo: 5}}.EncodeLogStart(),
			InSync: []*protocol.Copy{{Id: 5, NodeId: 2}, {Id: 3, NodeId: 1, IsLogCopy: true, VerifiedIncarnation: 4}}, Recovering: []*protocol.Copy{{Id: 4, NodeId: 1}},
		}},
	})
	problems := (&Status{}).findUnavailableShards(&cluster.Observation{State: state, HasLeader: true}, map[protocol.NodeID]*service.NodeReport{
		1: {Copies: []service.CopyReport{{Shard: 1, Copy: 3, LastTerm: 1, LastSeqNo: 9}, {Shard: 1, Copy: 4, LastTerm: 1, LastSeqNo: 6}}},
	})
	const expected = "Repeat `syncset accept-data-loss --index scans --shard 0 --node n1`."
	if len(problems) != 1 || problems[0].Remedy != expected || !strings.Contains(problems[0].Description, "n1 restarted") {
		t.Errorf("problems=%v, expected the restart of n1 and the remedy %q", problems, expected)
	}
}

// accept-data-loss has chosen n1, which was lost before its fetch from n4. The copy on n2 ends before log_start, so another command
// would lose the log copy's writes. The former primary on n3 has them all.
func TestStatusNamesTheStoppedCandidatesOfAPendingFetch(t *testing.T) {
	const command = "`syncset accept-data-loss --index scans --shard 0 --node n2`"
	for logCopyIncarnation, expected := range map[uint64]string{
		4: "Start n1, n3. Only if the disks with the other copies are lost: " + command + ".",
		5: "Start n1, n3 if you can, because their copies may have more writes. The status then gives the command to repeat. Otherwise run " + command + ".",
	} {
		state := cluster.BuildState(&protocol.StateDelta{
			Version: 1, LastShardId: 1, Indices: []*protocol.Index{{Name: "scans", FirstShardId: 1, Settings: &protocol.IndexSettings{ShardCount: 1}}},
			Nodes: []*protocol.Node{{Id: 1, Name: "n1"}, {Id: 2, Name: "n2", IsAlive: true}, {Id: 3, Name: "n3"}, {Id: 4, Name: "n4", IsAlive: true, Incarnation: logCopyIncarnation}},
			Shards: []*protocol.Shard{{
				Id: 1, PrimaryCopyId: 1, PrimaryTerm: 2, HistoryId: 2, LastKeptCopyId: 4, LogStart: lineage.Lineage{Last: protocol.Position{Term: 1, SeqNo: 5}}.EncodeLogStart(),
				InSync:     []*protocol.Copy{{Id: 1, NodeId: 1}, {Id: 4, NodeId: 4, IsLogCopy: true, VerifiedIncarnation: 4}},
				Recovering: []*protocol.Copy{{Id: 2, NodeId: 2}, {Id: 3, NodeId: 3}},
			}},
		})
		problems := (&Status{}).findUnavailableShards(&cluster.Observation{State: state, HasLeader: true}, map[protocol.NodeID]*service.NodeReport{
			2: {Copies: []service.CopyReport{{Shard: 1, Copy: 2, LastTerm: 1, LastSeqNo: 3}}},
			4: {Copies: []service.CopyReport{{Shard: 1, Copy: 4, LastTerm: 1, LastSeqNo: 9}}},
		})
		if len(problems) != 1 || problems[0].Remedy != expected {
			t.Errorf("logCopyIncarnation=%d: problems=%v, expected the remedy %q", logCopyIncarnation, problems, expected)
		}
	}
}

// The primaries of all three shards are on n1, which is down. n2 has stale copies of the first two, and n3 has a member of the first.
func TestStatusAdvisesOnlyAcceptedCommandsAndCoversEveryShard(t *testing.T) {
	primary := func(id protocol.CopyID) *protocol.Copy { return &protocol.Copy{Id: id, NodeId: 1} }
	const (
		prefix       = "`syncset accept-data-loss --index scans --shard "
		emptyCommand = prefix + "2 --node n2 --allow-empty-primary`"
	)
	for isSilentNodeAlive, expectedCommands := range map[bool][]string{true: {prefix + "1 --node n2`", emptyCommand}, false: {prefix + "0,1 --node n2`", emptyCommand}} {
		state := cluster.BuildState(&protocol.StateDelta{
			Version: 1, LastShardId: 3,
			Nodes:   []*protocol.Node{{Id: 1, Name: "n1"}, {Id: 2, Name: "n2", IsAlive: true}, {Id: 3, Name: "n3", IsAlive: isSilentNodeAlive}},
			Indices: []*protocol.Index{{Name: "scans", FirstShardId: 1, Settings: &protocol.IndexSettings{ShardCount: 3}}},
			Shards: []*protocol.Shard{
				{Id: 1, PrimaryCopyId: 1, PrimaryTerm: 1, InSync: []*protocol.Copy{primary(1), {Id: 2, NodeId: 3}}, Recovering: []*protocol.Copy{{Id: 3, NodeId: 2}}},
				{Id: 2, PrimaryCopyId: 4, PrimaryTerm: 1, InSync: []*protocol.Copy{primary(4)}, Recovering: []*protocol.Copy{{Id: 5, NodeId: 2}}},
				{Id: 3, PrimaryCopyId: 6, PrimaryTerm: 1, InSync: []*protocol.Copy{primary(6)}},
			},
		})
		reports := map[protocol.NodeID]*service.NodeReport{2: {Copies: []service.CopyReport{{Copy: 3, LastTerm: 1, LastSeqNo: 9}, {Copy: 5, LastTerm: 1, LastSeqNo: 9}}}}
		remedy := (&Status{}).findUnavailableShards(&cluster.Observation{State: state, HasLeader: true}, reports)[0].Remedy
		if commands := regexp.MustCompile("`.*?`").FindAllString(remedy, -1); !slices.Equal(commands, expectedCommands) {
			t.Errorf("isSilentNodeAlive=%t: the commands are %q, expected %q", isSilentNodeAlive, commands, expectedCommands)
		}
	}
}

// The log copy on n4 ends at 1:20. Of the base copies, that on n2 has the entry at log_start, and that on n3 has lost it.
func TestCopiesAreComparedByThePositionAfterTheirFetch(t *testing.T) {
	logStart := lineage.New(protocol.LineageElement{Position: protocol.Position{Term: 1, SeqNo: 1}}, protocol.Position{Term: 1, SeqNo: 10}).EncodeLogStart()
	shard := &protocol.Shard{
		Id: 1, PrimaryCopyId: 1, PrimaryTerm: 1, LogStart: logStart, InSync: []*protocol.Copy{{Id: 1, NodeId: 1}, {Id: 4, NodeId: 4, IsLogCopy: true}},
		BaseCopies: []*protocol.Copy{{Id: 2, NodeId: 2}, {Id: 3, NodeId: 3}, {Id: 6, NodeId: 5}}, Recovering: []*protocol.Copy{{Id: 5, NodeId: 4}, {Id: 7, NodeId: 5}},
	}
	nodes, reports := []*protocol.Node{{Id: 1, Name: "n1"}}, map[protocol.NodeID]*service.NodeReport{}
	for id := range protocol.NodeID(4) {
		nodes, reports[id+2] = append(nodes, &protocol.Node{Id: id + 2, Name: fmt.Sprint("n", id+2), IsAlive: true}), &service.NodeReport{}
	}
	state := cluster.BuildState(&protocol.StateDelta{Version: 1, LastShardId: 1, Nodes: nodes, Shards: []*protocol.Shard{shard}})
	lastSeqNos := map[protocol.CopyID]uint64{2: 10, 3: 9, 4: 20, 5: 15, 6: 8, 7: 12}
	for _, listed := range state.ListLiveCopies(shard) {
		reports[listed.NodeId].Copies = append(reports[listed.NodeId].Copies, service.CopyReport{Copy: listed.Id, LastTerm: 1, LastSeqNo: lastSeqNos[listed.Id]})
	}
	for nodeID, expectedCopyID := range map[protocol.NodeID]protocol.CopyID{2: 2, 4: 5, 5: 7} {
		err := checkPromotedCopy(state, shard, reports, nodeID, false)
		acceptance := state.BuildDataLossRequest(shard.Id, rankLiveCopies(state, shard, reports), nodeID).GetAcceptDataLoss()
		if err != nil || acceptance.CopyId != expectedCopyID || acceptance.LogCopyId != 4 {
			t.Errorf("node %d: err=%v acceptance={%v}, expected copy_id=%d and log_copy_id=4", nodeID, err, acceptance, expectedCopyID)
		}
	}
	if err := checkPromotedCopy(state, shard, reports, 3, false); err == nil || !strings.Contains(err.Error(), "[n4] at 1:20") {
		t.Errorf("node 3: err=%v, expected a refusal that names n4 at 1:20", err)
	}
}
