package feed

import (
	"testing"

	"syncset/internal/core/protocol"
)

func TestRewindCursorIgnoresOnlyTombstonesWhoseEffectTheReaderHas(t *testing.T) {
	known, unknown := Loss{HistoryID: 4, LastSeqNo: 40, Survivor: protocol.Position{Term: 2, SeqNo: 30}}, Loss{HistoryID: 4, LastSeqNo: 40}
	reread := protocol.Cursor{HistoryID: 4, AfterSeqNo: 1, IgnoredSeqNo: 40}
	for name, test := range map[string]struct {
		afterSeqNo, throughSeqNo, settleSeqNo, omissionSeqNo uint64
		loss                                                 Loss
		expected                                             protocol.Cursor
		expectedSeqNo                                        uint64
	}{
		"unread":               {loss: known, expectedSeqNo: 30},
		"behind":               {afterSeqNo: 20, loss: known, expected: protocol.Cursor{HistoryID: 4, AfterSeqNo: 20, Term: 2}, expectedSeqNo: 30},
		"ahead":                {afterSeqNo: 35, loss: known, expected: protocol.Cursor{HistoryID: 4, AfterSeqNo: 30, Term: 2}, expectedSeqNo: 30},
		"open first window":    {throughSeqNo: 20, loss: known, expected: reread},
		"unsettled first pass": {afterSeqNo: 20, settleSeqNo: 24, loss: known, expected: reread},
		"unknown survivor":     {afterSeqNo: 20, loss: unknown, expected: reread},
		"no progress":          {afterSeqNo: 20},
		"lost removal": {
			afterSeqNo: 20, omissionSeqNo: 31, loss: known, expected: protocol.Cursor{HistoryID: 4, AfterSeqNo: 1, Term: 2, IgnoredSeqNo: 20}, expectedSeqNo: 30,
		},
	} {
		cursor := protocol.ShardCursor{Number: 7, Cursor: protocol.Cursor{AfterSeqNo: test.afterSeqNo, ThroughSeqNo: test.throughSeqNo, Term: 2}, SettleSeqNo: test.settleSeqNo}
		cursor.OmissionSeqNo = test.omissionSeqNo
		rewound, seqNo := RewindCursor(&cursor, &test.loss)
		if rewound != (protocol.ShardCursor{Number: 7, Cursor: test.expected}) || seqNo != test.expectedSeqNo {
			t.Errorf("%s: rewound=%+v survivingSeqNo=%d, expected %+v and %d", name, rewound, seqNo, test.expected, test.expectedSeqNo)
		}
	}
}

func TestRewindCursorKeepsASurvivingOmission(t *testing.T) {
	cursor := protocol.ShardCursor{Cursor: protocol.Cursor{AfterSeqNo: 30, Term: 2}, OmissionSeqNo: 30}
	if rewound, _ := RewindCursor(&cursor, &Loss{Survivor: protocol.Position{Term: 2, SeqNo: 30}}); rewound != cursor {
		t.Errorf("rewound=%+v, expected %+v", rewound, cursor)
	}
}
