package standby

import (
	"math/rand/v2"
	"testing"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/core/recordmerge"
)

// decideTail offers the last record of source to a shard that has copied the entries of copied.
func decideTail(copied, source shardLog, removesTermID bool) recordmerge.Decision {
	sourceTerm := copied.computeSummary().GetLineage().GetLastTerm()
	position := Position{protocol.ShardCursor{Cursor: protocol.Cursor{AfterSeqNo: uint64(len(copied)), Term: sourceTerm.Term}}, sourceTerm}
	var target shardLog
	target.startTerm(rand.New(rand.NewPCG(2, 0)))
	target.appendEntry(copied[len(copied)-1])
	page := protocol.StandbyPosition{Cursor: EncodeCursor("scans", "uuid", position.ShardCursor), SourceTerm: sourceTerm}
	target.appendEntry(protocol.Entry{Operation: protocol.OperationSetPosition, Source: page.AppendTo(nil)})

	history, record := source.computeSummary().GetLineage(), source[len(source)-1].ToDocument()
	if removesTermID {
		history.Terms[0].ID = protocol.TermID{}
	}
	write, current := convertToWrite(&record), target.listRecords()[record.Key]
	write.SetMerge(record.Version, NewTailOrigin(position, history, record.SeqNo))
	return DecideMerge(&write, &current, target.computeSummary())
}

func TestTailOriginProvesOnlyTheCommonHistory(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	extendLog := func(log shardLog, termCount, writeCount int) shardLog {
		for range termCount {
			log.startTerm(random)
		}
		for range writeCount {
			write := convertToWrite(&protocol.Document{Key: protocol.NewKey("", "state"), Version: uint64(len(log)), IsLive: true})
			_, entry, _ := document.Evaluate(&write, &protocol.Document{}, nil)
			log.appendEntry(entry)
		}
		return log
	}
	first := extendLog(nil, 1, 1)
	second := extendLog(first, 1, 1)
	const manyTermCount = 3 * recordmerge.MaxOriginTermCount
	for name, test := range map[string]struct {
		copied, source shardLog
		removesTermID  bool
		expected       recordmerge.Decision
	}{
		"many terms after the position":         {first, extendLog(first, manyTermCount, 1), false, recordmerge.Apply},
		"a primary that lacks the term's id":    {first, extendLog(first, 1, 1), true, recordmerge.Apply},
		"a fork before the position":            {extendLog(first, 0, 2), extendLog(first, manyTermCount, 1), false, recordmerge.Conflict},
		"a fork in the origin's shortened term": {extendLog(second, 0, 2), extendLog(second, manyTermCount, 1), false, recordmerge.Conflict},
	} {
		if decision := decideTail(test.copied, test.source, test.removesTermID); decision != test.expected {
			t.Errorf("%s: decision=%d, expected %d", name, decision, test.expected)
		}
	}
}
