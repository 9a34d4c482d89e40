package document

import (
	"math"
	"slices"
	"strings"
	"testing"

	"syncset/internal/core/protocol"
)

func TestValidateWritesAcceptsExactlyTheLimitsOfTheAPI(t *testing.T) {
	type writes = []protocol.Write
	id, routing, source := strings.Repeat("i", protocol.MaxIDLength), strings.Repeat("r", protocol.MaxRoutingLength), []byte(" {} ")
	plain := protocol.Write{Key: protocol.NewKey(routing, id), Source: source, Version: math.MaxInt64}
	grouped := protocol.Write{Key: plain.Key, Source: source, Flags: protocol.FlagContinuesGroup}
	large := protocol.Write{Key: plain.Key, Source: []byte("{}" + strings.Repeat(" ", protocol.MaxGroupSize)), Flags: protocol.FlagContinuesGroup}
	buildNestedWrite := func(depth int) writes {
		return writes{{Key: plain.Key, Source: []byte(strings.Repeat(`{"{":`, depth) + "1" + strings.Repeat("}", depth))}}
	}
	for name, test := range map[string]struct {
		writes  writes
		isValid bool
	}{
		"no group":             {slices.Repeat(writes{plain}, 100), true},
		"largest group":        {append(slices.Repeat(writes{grouped}, protocol.MaxGroupWriteCount-1), plain), true},
		"deletion":             {writes{{Action: protocol.ActionDelete, Key: plain.Key}}, true},
		"checksum":             {writes{{Action: protocol.ActionChecksum, Version: math.MaxUint64}}, true},
		"too many in a group":  {append(slices.Repeat(writes{grouped}, protocol.MaxGroupWriteCount), plain), false},
		"too large a group":    {writes{large, plain}, false},
		"unterminated group":   {writes{grouped}, false},
		"write after a group":  {writes{grouped, plain, plain}, false},
		"write before a group": {writes{plain, grouped, plain}, false},
		"long id":              {writes{{Key: protocol.NewKey(routing, id+"i"), Source: source}}, false},
		"long routing":         {writes{{Key: protocol.NewKey(routing+"r", id), Source: source}}, false},
		"empty id":             {writes{{Key: protocol.NewKey(routing, ""), Source: source}}, false},
		"high version":         {writes{{Key: plain.Key, Source: source, Version: math.MaxInt64 + 1}}, false},
		"invalid upsert":       {writes{{Action: protocol.ActionUpdate, Key: plain.Key, Source: source, Upsert: []byte("[]")}}, false},
		"deepest nesting":      {buildNestedWrite(100), true},
		"too deep nesting":     {buildNestedWrite(101), false},
		"duplicate name":       {writes{{Key: plain.Key, Source: []byte(`{"a":1,"a":2}`)}}, false},
	} {
		if err := ValidateWrites(test.writes); (err == nil) != test.isValid {
			t.Errorf("%s: error=%v, expected isValid=%t", name, err, test.isValid)
		}
	}
}
