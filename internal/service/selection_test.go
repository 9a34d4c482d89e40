package service

import (
	"strings"
	"testing"

	"syncset/internal/core/protocol"
)

func TestAliasSelectsItsIndicesAndExcludesNone(t *testing.T) {
	indices := map[string]*protocol.Index{
		"depots": {Name: "depots"}, "reports-2027": {Name: "reports-2027"}, "scans": {Name: "scans", Aliases: []*protocol.Alias{{Name: "reports-source"}}},
	}
	for expression, expected := range map[string]string{
		"*,-reports*": "depots,scans", "-reports*": "depots,scans", "*,-reports-source": "depots,reports-2027,scans",
		"-reports-source,-depots": "reports-2027,scans", "reports*": "reports-2027,scans", "reports-source": "scans", "reports*,-scans": "reports-2027",
	} {
		selected, missingName := SelectIndices(indices, strings.Split(expression, ","))
		var names []string
		for _, index := range selected {
			names = append(names, index.Name)
		}
		if strings.Join(names, ",") != expected || missingName != "" {
			t.Errorf("%s: names=%q and missingName=%q, expected %s", expression, names, missingName, expected)
		}
	}
}
