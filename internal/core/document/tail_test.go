package document

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"syncset/internal/core/protocol"
)

func TestEvaluateTail(t *testing.T) {
	const promotedSeqNo, version, source, otherSource = 10, 5, `{"a":1}`, `{"a":2}`
	buildRecord := func(seqNo, version uint64, source string) protocol.Document {
		return protocol.Document{Position: protocol.Position{Term: 1, SeqNo: seqNo}, Version: version, IsLive: source != "", Source: []byte(source)}
	}
	for name, test := range map[string]struct {
		action                     protocol.Action
		current                    protocol.Document
		removedSeqNo               uint64
		expected, expectedExternal protocol.Outcome
	}{
		"absent":                      {removedSeqNo: 10, expected: protocol.OutcomeCreated, expectedExternal: protocol.OutcomeCreated},
		"possibly expired since":      {removedSeqNo: 11, expected: protocol.OutcomeMissing, expectedExternal: protocol.OutcomeMissing},
		"replicated higher version":   {current: buildRecord(10, 9, otherSource), removedSeqNo: 11, expected: protocol.OutcomeUpdated, expectedExternal: protocol.OutcomeUpdated},
		"identical":                   {current: buildRecord(11, 5, source), expected: protocol.OutcomeNoop, expectedExternal: protocol.OutcomeNoop},
		"other line breaks":           {current: buildRecord(10, 5, "{\r\n\"a\":1} \n"), expected: protocol.OutcomeUpdated, expectedExternal: protocol.OutcomeUpdated},
		"lower version since":         {current: buildRecord(11, 4, otherSource), expected: protocol.OutcomeConflict, expectedExternal: protocol.OutcomeUpdated},
		"equal version since":         {current: buildRecord(11, 5, otherSource), expected: protocol.OutcomeConflict, expectedExternal: protocol.OutcomeConflict},
		"higher version since":        {current: buildRecord(11, 6, otherSource), expected: protocol.OutcomeConflict, expectedExternal: protocol.OutcomeSuperseded},
		"deleted since":               {current: buildRecord(11, 4, ""), expected: protocol.OutcomeMissing, expectedExternal: protocol.OutcomeCreated},
		"deletion of a replicated id": {action: protocol.ActionDelete, current: buildRecord(9, 4, source), expected: protocol.OutcomeDeleted, expectedExternal: protocol.OutcomeDeleted},
		"deletion of a rewritten id":  {action: protocol.ActionDelete, current: buildRecord(11, 5, source), expected: protocol.OutcomeConflict, expectedExternal: protocol.OutcomeConflict},
		"repeated deletion":           {action: protocol.ActionDelete, current: buildRecord(11, 5, ""), expected: protocol.OutcomeNoop, expectedExternal: protocol.OutcomeNoop},
	} {
		for condition, expected := range map[protocol.Condition]protocol.Outcome{protocol.ConditionTail: test.expected, protocol.ConditionExternalTail: test.expectedExternal} {
			write := protocol.Write{Action: test.action, Condition: condition, Version: version, Source: []byte(source)}
			result, entry, hasEntry := EvaluateTail(&write, &test.current, promotedSeqNo, test.removedSeqNo)
			if result.Outcome != expected || hasEntry != (expected <= protocol.OutcomeDeletedAbsent) || hasEntry && entry.Version != version ||
				expected == protocol.OutcomeConflict && !bytes.Equal(result.Source, test.current.Source) {
				t.Errorf("%s, condition=%d: got %+v and entry %+v, expected outcome %d", name, condition, result, entry, expected)
			}
		}
	}
}

func TestValidatePage(t *testing.T) {
	buildPage := func(changeCount, sourceSize int, cursor string) []protocol.Write {
		change := protocol.Write{Key: protocol.NewKey("", "id"), Source: []byte("{" + strings.Repeat(" ", sourceSize-2) + "}")}
		return protocol.NewPageWrites(slices.Repeat([]protocol.Write{change}, changeCount), "", protocol.StandbyPosition{Cursor: cursor})
	}
	conditional, twoPages := buildPage(1, 2, "c"), append(buildPage(1, 2, "c"), buildPage(1, 2, "d")...)
	conditional[0].Condition = protocol.ConditionExternal
	protocol.MarkGroup(twoPages)
	ungrouped := buildPage(1, 2, "c")
	ungrouped[0].Flags = 0
	for name, test := range map[string]struct {
		writes  []protocol.Write
		isValid bool
	}{
		"empty":              {buildPage(0, 2, "c"), true},
		"most changes":       {buildPage(protocol.MaxPageChangeCount, 2, "c"), true},
		"largest documents":  {buildPage(2, protocol.MaxSourceSize, "c"), true},
		"too many changes":   {buildPage(protocol.MaxPageChangeCount+1, 2, "c"), false},
		"too many bytes":     {buildPage(3, protocol.MaxSourceSize, "c"), false},
		"too large document": {buildPage(1, protocol.MaxSourceSize+1, "c"), false},
		"no cursor":          {buildPage(1, 2, ""), false},
		"conditional change": {conditional, false},
		"two positions":      {twoPages, false},
		"no atomic group":    {ungrouped, false},
	} {
		if err := ValidateWrites(test.writes); (err == nil) != test.isValid {
			t.Errorf("%s: got error %v, expected isValid=%t", name, err, test.isValid)
		}
	}
}
