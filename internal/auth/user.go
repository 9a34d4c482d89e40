// Package auth authenticates and authorizes HTTP clients against the users in the cluster state.
package auth

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

const (
	// AllIndices is the index pattern of a grant on the whole cluster.
	AllIndices = "*"

	// roleCreate is outside roles: it allows no read, and only some writes.
	roleCreate = "create"

	maxUserNameLength = 64
	maxGrantCount     = 100
)

var userNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.@-]*$`)

// roles is ordered: each role includes those before it.
var roles = []rest.Role{rest.RoleRead, rest.RoleWrite, rest.RoleAdmin}

// ValidateUserName returns why name cannot be a user's name.
func ValidateUserName(name string) error {
	if len(name) > maxUserNameLength || !userNamePattern.MatchString(name) {
		return fmt.Errorf("user name %q must have 1 to %d letters, digits or any of _.@- and start with a letter or digit", name, maxUserNameLength)
	}
	return nil
}

// NewAdministrator returns a user with the admin role on the whole cluster.
func NewAdministrator(name, password string) (*protocol.User, error) {
	passwordHash, err := computeSlowHash(password)
	if err = errors.Join(ValidateUserName(name), err); err != nil {
		return nil, err
	}
	grant := &protocol.Grant{Role: string(rest.RoleAdmin), IndexPattern: AllIndices}
	return &protocol.User{Name: name, PasswordHash: passwordHash, Grants: []*protocol.Grant{grant}}, nil
}

// parseGrants parses texts of the form ROLE:INDEX_PATTERN or create:INDEX_PATTERN:ID_PREFIX.
func parseGrants(texts []string) ([]*protocol.Grant, error) {
	if len(texts) == 0 || len(texts) > maxGrantCount {
		return nil, fmt.Errorf("a user must have 1 to %d grants, such as write:scans-*", maxGrantCount)
	}
	var grants []*protocol.Grant
	for _, text := range texts {
		role, pattern, _ := strings.Cut(text, ":")
		pattern, idPrefix, hasIDPrefix := strings.Cut(pattern, ":")
		if hasIDPrefix && (role != roleCreate || idPrefix == "" || len(idPrefix) > protocol.MaxIDLength || strings.ContainsFunc(idPrefix, isInvalidPrefixCharacter)) {
			return nil, fmt.Errorf("grant %q must be create:PATTERN:ID_PREFIX, where ID_PREFIX has 1 to %d bytes and no wildcard or control character", text, protocol.MaxIDLength)
		}
		if role != roleCreate && !slices.Contains(roles, rest.Role(role)) || !catalog.IsValidIndexPattern(pattern) {
			return nil, fmt.Errorf("grant %q must be ROLE:PATTERN, where ROLE is create, read, write or admin and PATTERN is an index name with optional * wildcards", text)
		}
		grants = append(grants, &protocol.Grant{Role: role, IndexPattern: pattern, IdPrefix: idPrefix})
	}
	return grants, nil
}

func isInvalidPrefixCharacter(character rune) bool {
	return character == '*' || unicode.IsControl(character)
}

func formatGrant(grant *protocol.Grant) string {
	text := grant.Role + ":" + grant.IndexPattern
	if grant.IdPrefix != "" {
		text += ":" + grant.IdPrefix
	}
	return text
}

// principal is an authenticated user.
type principal protocol.User

// IsAllowed implements rest.Principal. Any grant allows reading the cluster's general information,
// which stock clients do to check a node's health. Other roles on the cluster need AllIndices.
func (p *principal) IsAllowed(role rest.Role, index string) bool {
	requiredRank := slices.Index(roles, role)
	if requiredRank < 0 {
		return false
	}
	return slices.ContainsFunc(p.Grants, func(grant *protocol.Grant) bool {
		return index == "" && role == rest.RoleRead ||
			slices.Index(roles, rest.Role(grant.Role)) >= requiredRank && catalog.MatchPattern(grant.IndexPattern, index)
	})
}

// IsCreationAllowed implements rest.Principal.
func (p *principal) IsCreationAllowed(index, id string, isExternallyVersioned bool) bool {
	return slices.ContainsFunc(p.Grants, func(grant *protocol.Grant) bool {
		return grant.Role == roleCreate && catalog.MatchPattern(grant.IndexPattern, index) &&
			(!isExternallyVersioned || grant.IdPrefix != "" && strings.HasPrefix(id, grant.IdPrefix))
	})
}

func isAdministrator(user *protocol.User) bool {
	return user != nil && (*principal)(user).IsAllowed(rest.RoleAdmin, "")
}
