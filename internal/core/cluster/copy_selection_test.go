package cluster_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// parseReport reads a description such as "1a@1 2b@11 last=40 committed=40 write=39", where 2b@11 is term 2 with
// the id b from seq_no 11 on. The id "-" is missing. The copy id defaults to node.
func parseReport(t *testing.T, node protocol.NodeID, description string) *protocol.CopyReport {
	t.Helper()
	report := &protocol.CopyReport{ShardId: 1, CopyId: node, CommittedWriteSeqNo: new(uint64)}
	values := map[string]*uint64{"last": &report.LastSeqNo, "committed": &report.CommittedSeqNo, "write": report.CommittedWriteSeqNo, "id": &report.CopyId}
	for field := range strings.FieldsSeq(description) {
		var err error
		if name, value, isValue := strings.Cut(field, "="); isValue {
			_, err = fmt.Sscan(value, values[name])
		} else {
			start, letter := &protocol.TermStart{}, '-'
			if _, err = fmt.Sscanf(field, "%d%c@%d", &start.Term, &letter, &start.SeqNo); letter != '-' {
				start.Id = protocol.TermID{byte(letter)}.ToBytes()
			}
			report.LastTerm, report.TermStarts = start.Term, append(report.TermStarts, start)
		}
		if err != nil {
			t.Fatalf("field %q: %v", field, err)
		}
	}
	return report
}

func TestRecoveryComparesTheLineagesOfTheCopies(t *testing.T) {
	const followed = "1a@1 2b@11 last=40 committed=40 write=40"
	var manyTerms strings.Builder
	for term := 3; term < 300; term++ {
		fmt.Fprintf(&manyTerms, " %dc@%d", term, 40+term)
	}
	for name, test := range map[string]struct {
		// first describes the copies on nodes 1 and 2, and second the one on node 3.
		first, second string
		historyID     uint64
		isRestoring   bool
		// expectedNodes hold the reported copies that stay listed, the primary first.
		expectedNodes []protocol.NodeID
		expectedRisk  string
	}{
		"uncommitted entries after a failover": {first: followed, second: "1a@1 last=20 committed=10 write=10", expectedNodes: []uint64{1, 2, 3}},
		"prefix in the same term":              {first: followed, second: "1a@1 2b@11 last=20 committed=20 write=20", expectedNodes: []uint64{1, 2, 3}},
		"one committed write": {first: followed, second: "1a@1 last=20 committed=11 write=11", expectedNodes: []uint64{1, 2},
			expectedRisk: "node3 has diverged: the copy on node node1, which ends at 2:40, lacks its committed entries from seq_no 11 through 11"},
		"terms without ids": {first: "1-@1 2-@11 last=40 committed=40 write=40", second: "1-@1 last=20 committed=11 write=11", expectedNodes: []uint64{1, 2},
			expectedRisk: "node3 has diverged"},
		"fork before hundreds of terms": {first: "1a@1 2b@11" + manyTerms.String() + " last=400 committed=400 write=400", second: "1a@1 last=20 committed=20 write=20",
			expectedNodes: []uint64{1, 2}, expectedRisk: "node3 has diverged"},
		"one term number with two ids": {first: followed, second: "1a@1 2x@11 last=20 committed=20 write=20", expectedNodes: []uint64{1, 2},
			expectedRisk: "node3 has diverged"},
		"uncommitted entries under the other id": {first: followed, second: "1a@1 2x@11 last=50 committed=10 write=10", expectedNodes: []uint64{1, 2}},
		"higher term with fewer writes": {first: followed, second: "1a@1 3x@11 last=20 committed=20 write=20", expectedNodes: []uint64{1, 2},
			expectedRisk: "node3 has diverged"},
		"higher term without writes": {first: followed, second: "1a@1 3x@11 last=11 committed=11 write=10", expectedNodes: []uint64{1, 2}},
		"lower term with more writes": {first: followed, second: "1a@1 last=90 committed=90 write=90", expectedNodes: []uint64{3},
			expectedRisk: "node1 has diverged"},
		"accepted data loss": {first: followed, second: "1a@1 last=90 committed=90 write=90", historyID: 2, expectedNodes: []uint64{1, 2}},
		"earlier restore attempt that closed a partition": {first: "1a@1 3c@11 last=11 committed=11 write=10", second: "1a@1 2b@11 last=13 committed=13 write=10",
			expectedNodes: []uint64{1, 2}},
		"earlier restore attempt with writes": {first: "1a@1 3c@11 last=40 committed=40 write=40", second: "1a@1 2b@11 last=13 committed=13 write=13",
			expectedNodes: []uint64{1, 2}, expectedRisk: "node3 has diverged"},
		"earlier restore attempt with writes, under a restoring state": {first: "1a@1 3c@11 last=40 committed=40 write=40", second: "1a@1 2b@11 last=13 committed=13 write=13",
			isRestoring: true, expectedNodes: []uint64{1, 2}, expectedRisk: "node3 has diverged"},
		"one copy id on two nodes": {first: followed, second: "1a@1 2b@11 last=20 committed=20 write=20 id=2", expectedNodes: []uint64{1, 2},
			expectedRisk: "the in-sync copy on node node3 is missing"},
	} {
		t.Run(name, func(t *testing.T) {
			base := newFixture(t, 2).state
			base.GetShard(1).HistoryId, base.GetShard(1).IsRestoring, base.GetShard(1).RestoredSeqNo = test.historyID, test.isRestoring, 10
			reports := buildReports(base)
			for node, description := range map[protocol.NodeID]string{1: test.first, 2: test.first, 3: test.second} {
				reports[node].Copies[0] = parseReport(t, node, description)
			}
			recovery := cluster.RecoverState(base, reports, 0)
			if risks := strings.Join(recovery.Risks, "\n"); (risks == "") != (test.expectedRisk == "") || !strings.Contains(risks, test.expectedRisk) {
				t.Errorf("risks=%q, expected %q", risks, test.expectedRisk)
			}
			shard := recovery.State.GetShard(1)
			var nodes []protocol.NodeID
			for listed := range shard.IterateCopies {
				if listed.Id < recovery.State.GetRecoveryID() {
					nodes = append(nodes, listed.NodeId)
				}
			}
			if !slices.Equal(nodes, test.expectedNodes) || shard.GetPrimary().NodeId != nodes[0] {
				t.Errorf("shard={%v}, expected the copies on the nodes %v, and the first as the primary", shard, test.expectedNodes)
			}
			for node := protocol.NodeID(1); node <= 3; node++ {
				expected := test.expectedRisk != "" && !slices.Contains(nodes, node)
				if isKept := shard.IsCopyKept(reports[node].Copies[0].CopyId, node); isKept != expected {
					t.Errorf("isKept=%t for the copy on node %d, expected %t", isKept, node, expected)
				}
			}
		})
	}
}
