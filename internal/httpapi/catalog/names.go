package catalog

import (
	"net/http"
	"strings"
	"unicode"

	"syncset/internal/core/access"
	"syncset/internal/httpapi/rest"
)

const maxNameLength = 255

// MatchPattern reports whether name matches pattern, in which * stands for any text.
func MatchPattern(pattern, name string) bool {
	return access.MatchPattern(pattern, name)
}

// ValidateIndexName applies OpenSearch's rules, and also refuses control characters.
func ValidateIndexName(name string) error {
	problem := describeInvalidName(name)
	if problem == "" && strings.ToLower(name) != name {
		problem = "must be lowercase"
	} else if problem == "" {
		return nil
	}
	return rest.NewError(http.StatusBadRequest, "invalid_index_name_exception", "Invalid index name [%s], %s", name, problem).
		AddDetail("index", name).AddDetail("index_uuid", "_na_")
}

// describeInvalidName returns the rule for the names of indices and aliases that name breaks, or "".
func describeInvalidName(name string) string {
	switch {
	case name == "" || len(name) > maxNameLength:
		return "must have 1 to 255 bytes"
	case name == "." || name == "..":
		return "must not be '.' or '..'"
	case strings.ContainsAny(name[:1], "_-+"):
		return "must not start with '_', '-' or '+'"
	case strings.ContainsAny(name, `\/*?"<>|,#: `) || strings.ContainsFunc(name, unicode.IsControl):
		return `must not contain a space, a control character or any of \/*?"<>|,#:`
	default:
		return ""
	}
}

// IsValidIndexPattern reports whether pattern is an index name with optional * wildcards.
func IsValidIndexPattern(pattern string) bool {
	return ValidateIndexName(strings.ReplaceAll(pattern, "*", "x")) == nil
}
