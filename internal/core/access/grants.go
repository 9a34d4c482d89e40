// Package access decides what the grants of a user, or of a gateway's certificate, allow.
package access

import (
	"slices"
	"strings"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// The values of protocol.Grant.Role.
const (
	RoleRead  = "read"
	RoleWrite = "write"
	RoleAdmin = cluster.AdminRole
	// RoleCreate is outside rankedRoles: it allows no read, and only some writes.
	RoleCreate = "create"
)

// AllIndices is the index pattern of a grant on the whole cluster.
const AllIndices = "*"

// rankedRoles is ordered: each role includes those before it.
var rankedRoles = []string{RoleRead, RoleWrite, RoleAdmin}

// Grants allows what any of its elements allows.
type Grants []*protocol.Grant

// SplitGrant splits ROLE:PATTERN[:ID_PREFIX] without validation. A malformed grant allows nothing.
func SplitGrant(text string) *protocol.Grant {
	role, pattern, _ := strings.Cut(text, ":")
	pattern, idPrefix, _ := strings.Cut(pattern, ":")
	return &protocol.Grant{Role: role, IndexPattern: pattern, IdPrefix: idPrefix}
}

// FormatTexts returns each grant in the form that SplitGrant reads.
func (g Grants) FormatTexts() (texts []string) {
	for _, grant := range g {
		text := grant.Role + ":" + grant.IndexPattern
		if grant.IdPrefix != "" {
			text += ":" + grant.IdPrefix
		}
		texts = append(texts, text)
	}
	return texts
}

// IsRole reports whether a grant may have role.
func IsRole(role string) bool {
	return role == RoleCreate || slices.Contains(rankedRoles, role)
}

// AllowsRole reports whether a grant gives role on index. If index is a pattern, one grant must cover it as written.
func (g Grants) AllowsRole(role, index string) bool {
	requiredRank := slices.Index(rankedRoles, role)
	return requiredRank >= 0 && slices.ContainsFunc(g, func(grant *protocol.Grant) bool {
		return slices.Index(rankedRoles, grant.Role) >= requiredRank && MatchPattern(grant.IndexPattern, index)
	})
}

// AllowsCreation reports whether a grant of RoleCreate allows creating the document or, with
// isExternallyVersioned, also replacing it.
func (g Grants) AllowsCreation(index, id string, isExternallyVersioned bool) bool {
	return slices.ContainsFunc(g, func(grant *protocol.Grant) bool {
		return grant.Role == RoleCreate && MatchPattern(grant.IndexPattern, index) &&
			(!isExternallyVersioned || grant.IdPrefix != "" && strings.HasPrefix(id, grant.IdPrefix))
	})
}

// IsAdministrator reports whether the grants give RoleAdmin on the whole cluster.
func (g Grants) IsAdministrator() bool {
	return g.AllowsRole(RoleAdmin, AllIndices)
}

// ListAdminPatterns returns the index patterns of the grants of RoleAdmin.
func (g Grants) ListAdminPatterns() (patterns []string) {
	for _, grant := range g {
		if grant.Role == RoleAdmin {
			patterns = append(patterns, grant.IndexPattern)
		}
	}
	return patterns
}

// MatchPattern reports whether name matches pattern, in which * stands for any text.
func MatchPattern(pattern, name string) bool {
	prefix, pattern, hasWildcard := strings.Cut(pattern, "*")
	name, isMatch := strings.CutPrefix(name, prefix)
	if !hasWildcard {
		return isMatch && name == ""
	}
	for isMatch {
		var literal string
		if literal, pattern, hasWildcard = strings.Cut(pattern, "*"); !hasWildcard {
			return strings.HasSuffix(name, literal)
		}
		_, name, isMatch = strings.Cut(name, literal)
	}
	return false
}
