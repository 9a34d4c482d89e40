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
		"no progress":          {afterSeqNo: 20, expected: protocol.Cursor{AfterSeqNo: 1}},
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

func TestAcceptedExpiryDoesNotAcceptALaterPurge(t *testing.T) {
	cursor := protocol.ShardCursor{Cursor: protocol.Cursor{AfterSeqNo: 5, Term: 2}}
	IgnoreRemovals(&cursor, &protocol.FeedProgress{RemovedSeqNo: 10, PurgeHorizon: 10})
	expiry, purge := protocol.FeedProgress{RemovedSeqNo: 20, PurgeHorizon: 10}, protocol.FeedProgress{RemovedSeqNo: 20, PurgeHorizon: 11}
	IgnoreRemovals(&cursor, &expiry)
	advanced := cursor
	AdvanceCursor(&advanced, &protocol.ReadResult{Cursor: &protocol.Cursor{AfterSeqNo: 5, ThroughSeqNo: 30}, Progress: &expiry})
	rewound, _ := RewindCursor(&cursor, &Loss{Survivor: protocol.Position{Term: 2, SeqNo: 25}})
	for _, resumed := range []protocol.ShardCursor{cursor, advanced, rewound} {
		if HasUnacceptedRemoval(&resumed, &expiry) || !HasUnacceptedRemoval(&resumed, &purge) {
			t.Errorf("cursor=%+v, expected it to accept purges exactly through seq_no 10", resumed)
		}
		IgnoreRemovals(&resumed, &purge)
		if HasUnacceptedRemoval(&resumed, &purge) {
			t.Errorf("cursor=%+v, expected it to accept the reported purge", resumed)
		}
	}
}

func TestFirstPassWithoutProgressIsRepeatedAfterARestore(t *testing.T) {
	unfinalized := protocol.ShardCursor{Cursor: protocol.Cursor{AfterSeqNo: 20}}
	finalized := unfinalized
	AdvanceCursor(&finalized, &protocol.ReadResult{Cursor: &unfinalized.Cursor, Progress: &protocol.FeedProgress{Term: 2, LastSeqNo: 20, RemovedSeqNo: 10}})
	for _, cursor := range []protocol.ShardCursor{unfinalized, finalized} {
		if rewound, _ := RewindCursor(&cursor, &Loss{Survivor: protocol.Position{Term: 2, SeqNo: 10}}); rewound.AfterSeqNo != 1 {
			t.Errorf("cursor=%+v is rewound to AfterSeqNo=%d, expected 1", cursor, rewound.AfterSeqNo)
		}
	}
}
