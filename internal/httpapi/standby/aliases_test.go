package standby

import (
	"slices"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
)

// Index.FindAlias needs the order, and the offered list comes from a request's body.
func TestSelectedAliasesAreSortedAndValid(t *testing.T) {
	index := &protocol.Index{Name: "scans", Uuid: "u", Aliases: []*protocol.Alias{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
	state := cluster.BuildState(&protocol.StateDelta{ClusterVersion: cluster.LatestVersion, Indices: []*protocol.Index{index}})
	change, err := planAliases(state, index, &protocol.SourceMetadata{Aliases: []*protocol.Alias{{Name: "b"}, {Name: "_invalid"}, {Name: "a"}, {Name: "b"}}})
	if names := catalog.ListAliasNames(change.Indices[0].Aliases); err == nil || !slices.Equal(names, []string{"a", "b"}) {
		t.Errorf("names=%q and err=%v, expected a, b and an error", names, err)
	}
}
