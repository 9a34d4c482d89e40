package document

import (
	"testing"

	"syncset/internal/core/protocol"
)

func TestUpdateOfAMalformedDocumentIsNotApplied(t *testing.T) {
	write := &protocol.Write{Action: protocol.ActionUpdate, Source: []byte(`{"a":1}`)}
	for _, merges := range []MergeCache{nil, {}} {
		result, _, hasEntry := Evaluate(write, &protocol.Document{IsLive: true, Source: []byte(`{"a":`)}, merges)
		if hasEntry || result.Outcome != protocol.OutcomeUnavailable {
			t.Errorf("hasEntry=%t and Outcome=%d, expected no entry and OutcomeUnavailable", hasEntry, result.Outcome)
		}
	}
}
