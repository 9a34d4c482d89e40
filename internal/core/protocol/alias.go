package protocol

import (
	"slices"
	"strings"
)

// CompareAliasName orders Index.Aliases.
func CompareAliasName(alias *Alias, name string) int {
	return strings.Compare(alias.GetName(), name)
}

// FindAlias returns the index's alias with this name, or nil. x may be nil.
func (x *Index) FindAlias(name string) *Alias {
	if position, exists := slices.BinarySearchFunc(x.GetAliases(), name, CompareAliasName); exists {
		return x.Aliases[position]
	}
	return nil
}
