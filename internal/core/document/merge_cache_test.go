package document

import (
	"testing"

	"syncset/internal/core/protocol"
)

func TestMergeCacheCoversConsecutiveUpdates(t *testing.T) {
	current := protocol.Document{Key: "\x00\x01ab", IsLive: true, Position: protocol.Position{Term: 1, SeqNo: 5}, Version: 1, Source: []byte(`{"a":1}`)}
	writes := []protocol.Write{
		{Action: protocol.ActionUpdate, Key: current.Key, Source: []byte(`{"b":2}`)},
		{Action: protocol.ActionUpdate, Key: current.Key, Source: []byte(`{"a":3}`)},
	}
	cache := NewMergeCache(writes, []protocol.Document{current, current})
	preparedCount := len(cache)
	for i := range writes {
		_, entry, _ := Evaluate(&writes[i], &current, cache)
		current = entry.ToDocument()
	}
	if expected := `{"a":3,"b":2}`; string(current.Source) != expected {
		t.Errorf("source=%s, expected %s", current.Source, expected)
	}
	if preparedCount != 2 || len(cache) != 2 {
		t.Errorf("the cache had %d merges before and %d after the evaluation, expected 2 and 2", preparedCount, len(cache))
	}
	current.Source = []byte(`{"c":1}`)
	if _, entry, _ := Evaluate(&writes[0], &current, cache); string(entry.Source) != `{"c":1,"b":2}` {
		t.Errorf("source=%s after a cache miss, expected a new merge", entry.Source)
	}
}
