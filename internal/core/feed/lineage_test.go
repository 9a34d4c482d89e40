package feed

import (
	"testing"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

func TestCursorIsLostOnlyIfTheLineageLacksItsEntries(t *testing.T) {
	buildTerm := func(term, seqNo uint64, id byte) protocol.LineageElement {
		return protocol.LineageElement{Position: protocol.Position{Term: term, SeqNo: seqNo}, ID: protocol.TermID{id}}
	}
	own := lineage.Lineage{
		Terms: lineage.Terms{buildTerm(2, 5, 0), buildTerm(3, 10, 'a'), buildTerm(5, 20, 'b'), buildTerm(6, 30, 'c')},
		Last:  protocol.Position{Term: 6, SeqNo: 40},
	}
	for name, test := range map[string]struct {
		term, seqNo    uint64
		id             byte
		isLost         bool
		survivingSeqNo uint64
	}{
		"current term":                            {6, 40, 'c', false, 40},
		"beyond the end":                          {6, 41, 'c', true, 40},
		"before the start of its term":            {5, 7, 'b', false, 29},
		"end of an earlier term":                  {3, 19, 'a', false, 19},
		"beyond the end of an earlier term":       {3, 20, 'a', true, 19},
		"term number of another history":          {5, 25, 'x', true, 0},
		"term that the lineage lacks":             {4, 15, 'x', true, 0},
		"term before the listed ones":             {1, 4, 'x', false, 0},
		"term whose id the lineage lacks":         {2, 9, 'x', false, 9},
		"cursor of release 0.4.0":                 {5, 25, 0, false, 29},
		"cursor of release 0.4.0 in a later term": {4, 20, 0, true, 0},
		"cursor of release 0.4.0 beyond its term": {5, 30, 0, true, 29},
		"cursor without a term":                   {0, 35, 0, false, 0},
		"cursor without a term, past the end":     {0, 41, 0, true, 0},
	} {
		cursor := &protocol.Cursor{AfterSeqNo: test.seqNo, Term: test.term, TermFingerprint: protocol.TermID{test.id}.GetFingerprint()}
		if isLost, survivingSeqNo := CompareCursor(cursor, own); isLost != test.isLost || survivingSeqNo != test.survivingSeqNo {
			t.Errorf("%s: isLost=%t and survivingSeqNo=%d, expected %t and %d", name, isLost, survivingSeqNo, test.isLost, test.survivingSeqNo)
		}
	}
}

func TestResumeCursorOfARestoreKeepsATermThatTheSnapshotMustHave(t *testing.T) {
	loss := &Loss{Survivor: protocol.Position{Term: 3, SeqNo: 20}}
	for term, expected := range map[uint64]protocol.Cursor{2: {AfterSeqNo: 10, Term: 2, TermFingerprint: 7}, 4: {AfterSeqNo: 10, Term: 3}} {
		if rewound, _ := RewindCursor(&protocol.ShardCursor{Cursor: protocol.Cursor{AfterSeqNo: 10, Term: term, TermFingerprint: 7}}, loss); rewound.Cursor != expected {
			t.Errorf("a cursor of term %d is rewound to %+v, expected %+v", term, rewound.Cursor, expected)
		}
	}
}

// A page omits a key that is written again, or purged, after the page's window. The loss of that entry brings the key back.
func TestCursorIsLostWithTheEntriesThatCausedAnOmission(t *testing.T) {
	own := lineage.Lineage{
		Terms: lineage.Terms{{Position: protocol.Position{Term: 1, SeqNo: 1}}, {Position: protocol.Position{Term: 2, SeqNo: 10}}},
		Last:  protocol.Position{Term: 2, SeqNo: 20},
	}
	for seqNo, expected := range map[uint64]bool{9: false, 10: true} {
		for _, cursor := range []protocol.ShardCursor{{SettleSeqNo: seqNo}, {OmissionSeqNo: seqNo}} {
			cursor.Cursor = protocol.Cursor{AfterSeqNo: 4, Term: 1}
			if isLost, _ := CompareCursor(BuildReadCursor(&cursor), own); isLost != expected {
				t.Errorf("isLost=%t for the cursor %+v, expected %t", isLost, cursor, expected)
			}
		}
	}
}
