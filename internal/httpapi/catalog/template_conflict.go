package catalog

import (
	"slices"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// CheckTemplateConflict returns an error if the priorities do not decide which of two templates applies to an index.
func CheckTemplateConflict(template, other *protocol.Template) error {
	if other.Name != template.Name && other.Priority == template.Priority && hasOverlappingPatterns(template, other) {
		return rest.NewArgumentError("index templates [%s] and [%s] have overlapping patterns and the same priority [%d]", template.Name, other.Name, other.Priority)
	}
	return nil
}

// hasOverlappingPatterns reports whether a pattern of one template covers a pattern of the other.
// Patterns that only intersect, such as a* and *b, are ordered by template name instead.
func hasOverlappingPatterns(left, right *protocol.Template) bool {
	return slices.ContainsFunc(left.IndexPatterns, func(pattern string) bool {
		return slices.ContainsFunc(right.IndexPatterns, func(other string) bool {
			return MatchPattern(pattern, other) || MatchPattern(other, pattern)
		})
	})
}
