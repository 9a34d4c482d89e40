package standby

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
)

// listAliasIndices returns SourceMetadata.AliasIndices.
func listAliasIndices(state *cluster.State, index *protocol.Index) (indices []*protocol.Index) {
	for _, name := range slices.Sorted(maps.Keys(state.Indices)) {
		if other := state.GetOpenIndex(name); name == index.Name || len(other.GetAliases()) > 0 {
			indices = append(indices, &protocol.Index{Name: name, Aliases: other.GetAliases()})
		}
	}
	return indices
}

// aliasReplication gives the aliases that one standby has at either site to all standbys of its source, in one change. So an
// alias moves atomically, and also leaves an index whose replicator has stopped.
type aliasReplication struct {
	state *cluster.State
	// members are the standbys, by name. sourceAliases has the aliases of the source's indices by the same key.
	members       map[string]*protocol.Index
	sourceAliases map[string][]*protocol.Alias
	// isCopied selects aliases by name.
	isCopied map[string]bool
}

// planAliases returns nil if no alias must change. An alias that conflicts with another index stays as it is, and the error names the first one.
func planAliases(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata) (_ *protocol.AliasChange, conflict error) {
	r := aliasReplication{state: state, members: map[string]*protocol.Index{}, sourceAliases: map[string][]*protocol.Alias{}, isCopied: map[string]bool{}}
	for _, other := range source.AliasIndices {
		r.sourceAliases[other.GetName()] = other.GetAliases()
	}
	for name, other := range state.Indices {
		if len(source.AliasIndices) > 0 && isStandbyOf(other, source.ClusterId) {
			r.members[name] = other
		}
	}
	r.members[index.Name], r.sourceAliases[index.Name] = index, source.Aliases
	for _, alias := range slices.Concat(index.Aliases, source.Aliases) {
		r.isCopied[alias.GetName()] = true
	}
	conflict = r.excludeConflicts()
	replacements := r.buildReplacements(true)
	if err := catalog.CheckAliases(state, replacements...); err != nil { // The indices still lose the aliases that the source has removed.
		replacements, conflict = r.buildReplacements(false), err
	}
	if len(replacements) == 0 {
		return nil, conflict
	}
	change := &protocol.AliasChange{BaseStateVersion: state.Version}
	for _, next := range replacements {
		change.Indices = append(change.Indices, &protocol.Index{Uuid: next.Uuid, Aliases: next.Aliases})
	}
	return change, conflict
}

// isStandbyOf includes a restored standby that no replicator has reached yet, because it has the aliases of its snapshot.
func isStandbyOf(index *protocol.Index, sourceClusterID string) bool {
	id := index.StandbyMetadata.GetSourceClusterId()
	return cluster.IsUnpromotedStandby(index) && index.Deletion == nil && (id == sourceClusterID || id == "" && index.Origin != nil)
}

func (r *aliasReplication) excludeConflicts() (first error) {
	aliasIndices := r.state.GroupIndicesByAlias()
	for _, indexName := range slices.Sorted(maps.Keys(r.members)) {
		for _, alias := range r.sourceAliases[indexName] {
			if !r.isCopied[alias.GetName()] || proto.Equal(alias, r.members[indexName].FindAlias(alias.GetName())) {
				continue
			}
			if err := r.findConflict(alias, aliasIndices[alias.GetName()]); err != nil {
				first, r.isCopied[alias.GetName()] = cmp.Or(first, err), false
			}
		}
	}
	return first
}

// findConflict returns why no member can get alias, whose current indices are aliasIndices, or nil.
func (r *aliasReplication) findConflict(alias *protocol.Alias, aliasIndices []*protocol.Index) error {
	name := alias.GetName()
	if r.state.GetOpenIndex(name) != nil {
		return fmt.Errorf("alias [%s] has the name of an index of this cluster", name)
	}
	hasMember := slices.ContainsFunc(aliasIndices, func(index *protocol.Index) bool { return r.members[index.Name] != nil })
	for _, other := range aliasIndices {
		switch {
		case r.members[other.Name] != nil:
		case !hasMember && !cluster.IsStandby(other) && !cluster.WasPromoted(other):
			return fmt.Errorf("alias [%s] belongs to this cluster's own index [%s]", name, other.Name)
		case alias.GetIsWriteIndex() && other.FindAlias(name).GetIsWriteIndex():
			return fmt.Errorf("alias [%s] still has the write index [%s]", name, other.Name)
		}
	}
	return nil
}

// buildReplacements returns the next records of the members that change, in name order. Without allowsAdditions, they only lose aliases.
func (r *aliasReplication) buildReplacements(allowsAdditions bool) (replacements []*protocol.Index) {
	for _, name := range slices.Sorted(maps.Keys(r.members)) {
		member := r.members[name]
		aliases := slices.DeleteFunc(slices.Clone(member.Aliases), func(alias *protocol.Alias) bool { return r.isCopied[alias.Name] })
		for _, alias := range r.sourceAliases[name] {
			if !allowsAdditions {
				alias = member.FindAlias(alias.GetName())
			}
			if alias != nil && r.isCopied[alias.Name] {
				aliases = catalog.PutAlias(aliases, alias)
			}
		}
		if !slices.EqualFunc(aliases, member.Aliases, func(a, b *protocol.Alias) bool { return proto.Equal(a, b) }) {
			replacements = append(replacements, &protocol.Index{Name: name, Uuid: member.Uuid, Aliases: aliases})
		}
	}
	return replacements
}
