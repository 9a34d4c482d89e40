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
