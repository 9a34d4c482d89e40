package snapshots

import (
	"testing"

	"syncset/internal/core/protocol"
)

func TestRestoreGivesAnExistingAliasNoWriteIndex(t *testing.T) {
	newIndex := func(name string, isWriteIndex *bool) *protocol.Index {
		return &protocol.Index{Name: name, Aliases: []*protocol.Alias{{Name: "scans", IsWriteIndex: isWriteIndex}}}
	}
	withoutWriteIndex := []*protocol.Index{newIndex("scans-2", nil), newIndex("scans-3", nil)}
	for name, test := range map[string]struct {
		existing      []*protocol.Index
		isWriteIndex  *bool
		expectedAlias string
	}{
		"write index": {withoutWriteIndex, new(true), "scans"},
		"other index": {withoutWriteIndex, nil, ""},
		"new alias":   {nil, new(true), ""},
	} {
		if alias := findDisruptedAlias(map[string][]*protocol.Index{"scans": test.existing}, newIndex("scans-1", test.isWriteIndex), "scans-1"); alias != test.expectedAlias {
			t.Errorf("%s: alias=%q, expected %q", name, alias, test.expectedAlias)
		}
	}
}
