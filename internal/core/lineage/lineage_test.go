package lineage

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"

	"syncset/internal/core/protocol"
)

func TestEncodingRoundTripsAndRefusesTruncation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 100 {
		for _, log := range generateLogs(random) {
			expected := degradeLineage(random, Lineage{}.AppendEntries(log))
			text, _ := json.Marshal(expected)
			var actual Lineage
			if err := json.Unmarshal(text, &actual); err != nil || actual.Last != expected.Last || !slices.Equal(actual.Terms, expected.Terms) {
				t.Fatalf("%s decodes to %v with error %v, expected %v", text, actual, err, expected)
			}
			encoded, _ := expected.AppendBinary(nil)
			for length := range encoded {
				if actual.UnmarshalBinary(encoded[:length]) == nil {
					t.Fatalf("the first %d bytes of %x were accepted", length, encoded)
				}
			}
		}
	}
}

func TestDecodingRefusesUnorderedTerms(t *testing.T) {
	first, second := protocol.Position{Term: 1, SeqNo: 1}, protocol.Position{Term: 2, SeqNo: 5}
	for _, invalid := range []Lineage{
		{Terms: Terms{{Position: second}, {Position: first}}, Last: first},
		{Terms: Terms{{Position: first}}, Last: second},
		{Terms: Terms{{Position: second}}, Last: protocol.Position{Term: 2, SeqNo: 4}},
	} {
		if encoded, _ := invalid.AppendBinary(nil); new(Lineage).UnmarshalBinary(encoded) == nil {
			t.Errorf("lineage %v was accepted", invalid)
		}
	}
}
