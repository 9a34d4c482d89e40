package recordmerge

import (
	"testing"

	"syncset/internal/core/lineage"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

func TestOriginFromALogCopyNamesThePurgesOfItsBaseCopy(t *testing.T) {
	term := protocol.LineageElement{Position: protocol.Position{Term: 1, SeqNo: 1}, ID: protocol.TermID{1}}
	selector := NewSelector([]Copy{
		{History: lineage.New(term, protocol.Position{Term: 1, SeqNo: 9}), CommittedSeqNo: 9, Summary: partition.Summary{PurgeHorizon: 4}},
		{History: lineage.New(term, protocol.Position{Term: 1, SeqNo: 20}), CommittedSeqNo: 20},
	})
	selected := selector.SelectRecords([]Record{{Document: protocol.Document{Position: protocol.Position{Term: 1, SeqNo: 2}, IsLive: true}}})
	if offered := decodeOrigin(selected[0].Offered); offered.history.Last.SeqNo != 20 || offered.purgeHorizon != 4 {
		t.Errorf("the origin is %+v, expected the log copy's history and purgeHorizon=4", offered)
	}
}

// The shard has merged documents from its own earlier snapshot, and gets a file of its own history.
func TestPurgesOfTheShardItselfAreNotReported(t *testing.T) {
	term := protocol.LineageElement{Position: protocol.Position{Term: 1, SeqNo: 1}, ID: protocol.TermID{1}}
	buildHistory := func(seqNo uint64) lineage.Lineage { return lineage.New(term, protocol.Position{Term: 1, SeqNo: seqNo}) }
	target := partition.Summary{Applied: buildHistory(30).Last, TermStarts: lineage.Terms{term}, MergedOrigins: [][]byte{[]byte(NewOrigin(buildHistory(5), 2))}}
	var check protocol.Write
	check.SetMerge(1, NewPurgeCheck(origin{2, buildHistory(20), 10, 1}.encodeOrigin()))
	if decision := Decide(&check, &protocol.Document{}, &target); decision != Conflict {
		t.Errorf("decision=%d, expected Conflict, which reports nothing", decision)
	}
}

func TestPurgesAreReportedIfTermsWithoutIDsMayBeShared(t *testing.T) {
	var source modelCopy
	source.appendEntry(1, protocol.NewNoop(protocol.TermID{}), 0)
	source.appendEntry(1, protocol.Entry{Operation: protocol.OperationCreate, Key: getModelKey(0)}, 0)
	target := source.summarizeEntries(len(source.entries))
	source.appendEntry(1, protocol.Entry{Operation: protocol.OperationDelete, Key: getModelKey(0)}, 0)
	latest := source.summarizeEntries(len(source.entries))
	check := origin{seqNo: purgeCheckSeqNo, history: latest.GetLineage(), purgeHorizon: latest.Applied.SeqNo}
	if decision := decidePurgeCheck(check, &target); decision != Superseded {
		t.Errorf("decision=%d, expected the report that the shard may lack the purged deletion", decision)
	}
}
