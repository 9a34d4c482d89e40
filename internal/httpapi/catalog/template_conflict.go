package catalog

import (
	"net/http"
	"slices"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// CheckTemplateConflict returns a 400 if two templates have the same priority, and a pattern of one covers a pattern of
// the other. Patterns that only intersect, such as a* and *b, are ordered by template name instead. The comparison takes
// quadratic time, so it ends with a 503 at deadline.
func CheckTemplateConflict(template, other *protocol.Template, deadline time.Time) error {
	if other.Name == template.Name || other.Priority != template.Priority {
		return nil
	}
	for _, pattern := range template.IndexPatterns {
		if time.Now().After(deadline) {
			return rest.NewError(http.StatusServiceUnavailable, "timeout_exception",
				"the patterns of index template [%s] were not compared within the timeout; the request was not applied", template.Name)
		}
		hasOverlap := slices.ContainsFunc(other.IndexPatterns, func(otherPattern string) bool {
			return MatchPattern(pattern, otherPattern) || MatchPattern(otherPattern, pattern)
		})
		if hasOverlap {
			return rest.NewArgumentError("index templates [%s] and [%s] have overlapping patterns and the same priority [%d]", template.Name, other.Name, other.Priority)
		}
	}
	return nil
}
