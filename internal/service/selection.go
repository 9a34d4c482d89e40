package service

import (
	"slices"
	"strings"

	"syncset/internal/core/access"
	"syncset/internal/core/protocol"
)

// SelectByName returns the records that match terms: names, patterns and -exclusions. Without terms it returns
// all. missingName is the first name that no record has.
func SelectByName[Record any](records []Record, getName func(Record) string, terms []string) (selected []Record, missingName string) {
	for _, term := range terms {
		name := strings.TrimPrefix(term, "-")
		if missingName == "" && !IsNamePattern(name) && !slices.ContainsFunc(records, func(record Record) bool { return getName(record) == name }) {
			missingName = name
		}
	}
	return slices.DeleteFunc(slices.Clone(records), func(record Record) bool {
		isSelected := len(terms) == 0 || strings.HasPrefix(terms[0], "-")
		for _, term := range terms {
			if pattern, isExclusion := strings.CutPrefix(term, "-"); pattern == "_all" || access.MatchPattern(pattern, getName(record)) {
				isSelected = !isExclusion
			}
		}
		return !isSelected
	}), missingName
}

// IsNamePattern reports whether term can match more than one name.
func IsNamePattern(term string) bool {
	return term == "_all" || strings.Contains(term, "*")
}

// SelectIndices is SelectByName for the indices that are not being deleted, in name order. An alias selects its indices,
// and excludes none, so that a new alias never removes an index from the snapshots of a policy.
func SelectIndices(indices map[string]*protocol.Index, terms []string) (selected []*protocol.Index, missingName string) {
	for _, index := range indices {
		if index.Deletion == nil {
			selected = append(selected, index)
		}
	}
	slices.SortFunc(selected, func(a, b *protocol.Index) int { return strings.Compare(a.Name, b.Name) })
	var expandedTerms []string
	if len(terms) > 0 && strings.HasPrefix(terms[0], "-") {
		expandedTerms = []string{"_all"}
	}
	for _, term := range terms {
		expandedTerms = append(expandedTerms, expandAliasTerm(selected, term)...)
	}
	return SelectByName(selected, (*protocol.Index).GetName, expandedTerms)
}

// expandAliasTerm returns terms without aliases that have the same effect as term.
func expandAliasTerm(indices []*protocol.Index, term string) (terms []string) {
	pattern, isExclusion := strings.CutPrefix(term, "-")
	isAlias := false
	for _, index := range indices {
		if slices.ContainsFunc(index.Aliases, func(alias *protocol.Alias) bool { return access.MatchPattern(pattern, alias.Name) }) {
			if isAlias = true; !isExclusion {
				terms = append(terms, index.Name)
			}
		}
	}
	if !isAlias || IsNamePattern(pattern) {
		terms = append(terms, term)
	}
	return terms
}

// BuildTask returns the task that makes the nodes upload the shards of a started snapshot.
func (s *Backup) BuildTask() *protocol.SnapshotTask {
	task := &protocol.SnapshotTask{SnapshotId: s.ID, SnapshotName: s.Name, StartTimeMs: s.StartTime.UnixMilli(), ParentIds: map[string]string{}}
	for _, index := range s.Indices {
		task.ParentIds[index.UUID] = index.ParentID
	}
	return task
}
