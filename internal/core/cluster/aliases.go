package cluster

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

// An alias change has two steps, like a deletion. The first raises the alias_version of every index that had or gets
// the alias, and lists it among the unfenced_aliases of those that had it. The second clears that list, once the index's
// primaries have applied the first. A request is acknowledged only while none of its aliases is unfenced anywhere.

// MaxAliasCount is the largest number of pairs of an index and an alias.
const MaxAliasCount = 20_000

// VersionDeletionChangesAliases is the cluster version from which the deletion of an index with aliases raises the catalog version.
const VersionDeletionChangesAliases = Version6

// AliasProblem is the rule that an AliasError reports.
type AliasProblem uint8

// The rules of CheckAliases.
const (
	AliasHasIndexName AliasProblem = iota
	IndexHasAliasName
	AliasHasTwoWriteIndices
	AliasCountExceeded
)

// AliasError is a refusal of CheckAliases.
type AliasError struct {
	Problem AliasProblem
	Reason  string
}

// Error implements error.
func (e *AliasError) Error() string {
	return e.Reason
}

// GetOpenIndex returns the index with this name, or nil if it is missing or being deleted.
func (s *State) GetOpenIndex(name string) *protocol.Index {
	if index := s.Indices[name]; index.GetDeletion() == nil {
		return index
	}
	return nil
}

// ListAliasIndices returns the open indices that have the alias, in name order. It scans all indices.
func (s *State) ListAliasIndices(alias string) []*protocol.Index {
	return s.selectIndices(func(index *protocol.Index) bool { return index.Deletion == nil && index.FindAlias(alias) != nil })
}

// selectIndices returns the indices that satisfy isSelected, in name order.
func (s *State) selectIndices(isSelected func(*protocol.Index) bool) (indices []*protocol.Index) {
	for _, index := range s.Indices {
		if isSelected(index) {
			indices = append(indices, index)
		}
	}
	slices.SortFunc(indices, func(left, right *protocol.Index) int { return strings.Compare(left.Name, right.Name) })
	return indices
}

// GroupIndicesByAlias returns the result of ListAliasIndices for every alias.
func (s *State) GroupIndicesByAlias() map[string][]*protocol.Index {
	groups := map[string][]*protocol.Index{}
	for _, index := range s.selectIndices(func(index *protocol.Index) bool { return index.Deletion == nil && len(index.Aliases) > 0 }) {
		for _, alias := range index.Aliases {
			groups[alias.Name] = append(groups[alias.Name], index)
		}
	}
	return groups
}

// FindWriteIndex returns the one of an alias's indices that takes its writes, or nil.
func FindWriteIndex(alias string, indices []*protocol.Index) *protocol.Index {
	for _, index := range indices {
		if record := index.FindAlias(alias); record.GetIsWriteIndex() || record.IsWriteIndex == nil && len(indices) == 1 {
			return index
		}
	}
	return nil
}

// CheckAliases returns an *AliasError if the state would be invalid with replacements, which are new indices or the next
// records of existing ones.
func (s *State) CheckAliases(replacements []*protocol.Index) error {
	next := &State{Indices: make(map[string]*protocol.Index, len(s.Indices))}
	maps.Copy(next.Indices, s.Indices)
	for _, index := range replacements {
		next.Indices[index.Name] = index
	}
	groups, aliasCount := next.GroupIndicesByAlias(), 0
	for _, index := range replacements {
		if s.Indices[index.Name] == nil && len(groups[index.Name]) > 0 {
			return &AliasError{IndexHasAliasName, fmt.Sprintf("Invalid index name [%s], an alias has that name", index.Name)}
		}
	}
	for _, alias := range slices.Sorted(maps.Keys(groups)) {
		var writeIndexNames []string
		for _, index := range groups[alias] {
			if aliasCount++; index.FindAlias(alias).GetIsWriteIndex() {
				writeIndexNames = append(writeIndexNames, index.Name)
			}
		}
		switch {
		case next.GetOpenIndex(alias) != nil:
			return &AliasError{AliasHasIndexName, fmt.Sprintf("Invalid alias name [%s], an index has that name", alias)}
		case len(writeIndexNames) > 1:
			return &AliasError{AliasHasTwoWriteIndices, fmt.Sprintf("alias [%s] would have the write indices %s, expected at most one", alias, writeIndexNames)}
		case aliasCount > MaxAliasCount:
			return &AliasError{AliasCountExceeded, fmt.Sprintf("the indices would have more than %d aliases in total", MaxAliasCount)}
		}
	}
	return nil
}

// AliasScope is what an alias change affects.
type AliasScope struct {
	// Aliases are those that some index gains, loses or redefines, in order.
	Aliases []string
	// Indices are the open ones that have one of those aliases before the change, in name order.
	Indices []*protocol.Index
}

// GetAliasScope returns the scope of replacements, which are as in CheckAliases.
func (s *State) GetAliasScope(replacements []*protocol.Index) (scope AliasScope) {
	for _, index := range replacements {
		current := s.GetOpenIndex(index.Name)
		for _, alias := range slices.Concat(index.Aliases, current.GetAliases()) {
			if !proto.Equal(index.FindAlias(alias.Name), current.FindAlias(alias.Name)) {
				scope.Aliases = append(scope.Aliases, alias.Name)
			}
		}
	}
	if len(scope.Aliases) == 0 {
		return scope
	}
	scope.Aliases = slices.Compact(slices.Sorted(slices.Values(scope.Aliases)))
	scope.Indices = s.selectIndices(func(index *protocol.Index) bool { return index.Deletion == nil && len(scope.listAliasesOf(index)) > 0 })
	return scope
}

func (s *AliasScope) listAliasesOf(index *protocol.Index) (names []string) {
	for _, alias := range index.Aliases {
		if _, isChanged := slices.BinarySearch(s.Aliases, alias.Name); isChanged {
			names = append(names, alias.Name)
		}
	}
	return names
}

// ListNames returns the names on which the change needs the role admin, beside those of its own indices. An alias
// takes a name from the indices, and redirects the requests of whoever uses it.
func (s AliasScope) ListNames() []string {
	names := slices.Clone(s.Aliases)
	for _, index := range s.Indices {
		names = append(names, index.Name)
	}
	return names
}

// BuildReplacements returns the next record of each index of change, or false if one is missing or being deleted.
// That of a deleted index has an empty Deletion.
func (s *State) BuildReplacements(change *protocol.AliasChange) (replacements []*protocol.Index, areAllOpen bool) {
	namesByUUID := map[string]string{}
	for name, index := range s.Indices {
		namesByUUID[index.Uuid] = name
	}
	cloneIndex := func(uuid string) *protocol.Index {
		defer delete(namesByUUID, uuid) // An index may be listed only once.
		return proto.CloneOf(s.GetOpenIndex(namesByUUID[uuid]))
	}
	for _, request := range change.GetIndices() {
		index := cloneIndex(request.GetUuid())
		if index == nil {
			return nil, false
		}
		index.Aliases, replacements = request.Aliases, append(replacements, index)
	}
	for _, uuid := range change.GetDeletedIndexUuids() {
		index := cloneIndex(uuid)
		if index == nil {
			return nil, false
		}
		index.Deletion, replacements = &protocol.IndexDeletion{}, append(replacements, index)
	}
	return replacements, true
}

func (e *editor) changeAliases(change *protocol.AliasChange) *protocol.ChangeResult {
	replacements, areAllOpen := e.BuildReplacements(change)
	scope := e.GetAliasScope(replacements)
	if !areAllOpen || hasAliasChange(slices.Concat(replacements, scope.Indices), change.GetBaseStateVersion()) {
		return refuseConflict("the aliases or their indices")
	}
	err := e.CheckAliases(replacements)
	for i := len(change.GetIndices()); i < len(replacements) && err == nil; i++ {
		err = e.CheckDeletion(replacements[i])
	}
	if err != nil {
		return refuseInvalid("%v", err)
	}
	if e.startAliasFences(scope); len(scope.Aliases) > 0 {
		e.aliasChangeCount++
	}
	for _, index := range replacements {
		if index.Deletion != nil {
			e.deleteIndex(index.Uuid, true)
		} else if current := e.Indices[index.Name]; len(scope.listAliasesOf(current))+len(scope.listAliasesOf(index)) > 0 {
			index.AliasVersion, index.UnfencedAliases = e.Version+1, current.UnfencedAliases
			e.indices.putRecord(index.Name, index)
		}
	}
	return nil
}

// hasAliasChange reports whether an alias of one of indices has changed after baseStateVersion.
func hasAliasChange(indices []*protocol.Index, baseStateVersion uint64) bool {
	return slices.ContainsFunc(indices, func(index *protocol.Index) bool { return index.AliasVersion > baseStateVersion })
}

// startAliasFences precedes the change of the aliases themselves.
func (e *editor) startAliasFences(scope AliasScope) {
	for _, index := range scope.Indices {
		index = proto.CloneOf(index)
		index.AliasVersion = e.Version + 1
		index.UnfencedAliases = slices.Compact(slices.Sorted(slices.Values(append(index.UnfencedAliases, scope.listAliasesOf(index)...))))
		e.indices.putRecord(index.Name, index)
	}
}

// confirmAliasFences keeps the unfenced aliases of an index that has changed again, and records which changes are fenced.
func (e *editor) confirmAliasFences(fences *protocol.AliasFences) *protocol.ChangeResult {
	isListed := map[string]bool{}
	for _, uuid := range fences.GetIndexUuids() {
		isListed[uuid] = true
	}
	for _, index := range listRecords(e.Indices) {
		if isListed[index.Uuid] && index.Deletion == nil && len(index.UnfencedAliases) > 0 && index.FencedStateVersion < fences.StateVersion {
			index = proto.CloneOf(index)
			if index.FencedStateVersion = fences.StateVersion; index.AliasVersion <= fences.StateVersion {
				index.UnfencedAliases, index.FencedStateVersion = nil, 0
			}
			e.indices.putRecord(index.Name, index)
		}
	}
	return nil
}

// ListUnfencedIndices returns, in name order, the indices that may still serve a selected name with an earlier meaning.
// Every name of an index that is being deleted has an earlier meaning.
func (s *State) ListUnfencedIndices(isSelected func(name string) bool) []*protocol.Index {
	return s.selectIndices(func(index *protocol.Index) bool {
		return slices.ContainsFunc(index.UnfencedAliases, isSelected) || index.Deletion != nil &&
			(isSelected(index.Name) || slices.ContainsFunc(index.Aliases, func(alias *protocol.Alias) bool { return isSelected(alias.Name) }))
	})
}
