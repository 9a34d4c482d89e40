// Package auth authenticates and authorizes HTTP clients against the users in the cluster state.
package auth

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"syncset/internal/core/access"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

const (
	maxUserNameLength = 64
	maxGrantCount     = 100
)

var userNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.@-]*$`)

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
	grant := &protocol.Grant{Role: access.RoleAdmin, IndexPattern: access.AllIndices}
	return &protocol.User{Name: name, PasswordHash: passwordHash, Grants: []*protocol.Grant{grant}}, nil
}

// ParseGrants parses texts of the form ROLE:INDEX_PATTERN or create:INDEX_PATTERN:ID_PREFIX.
func ParseGrants(texts []string) (access.Grants, error) {
	if len(texts) == 0 || len(texts) > maxGrantCount {
		return nil, fmt.Errorf("expected 1 to %d grants, such as write:scans-*", maxGrantCount)
	}
	var grants access.Grants
	for _, text := range texts {
		grant, hasIDPrefix := access.SplitGrant(text), strings.Count(text, ":") > 1
		isPrefixValid := grant.IdPrefix != "" && len(grant.IdPrefix) <= protocol.MaxIDLength && !strings.ContainsFunc(grant.IdPrefix, isInvalidPrefixCharacter)
		if hasIDPrefix && (grant.Role != access.RoleCreate || !isPrefixValid) {
			return nil, fmt.Errorf("grant %q must be create:PATTERN:ID_PREFIX, where ID_PREFIX has 1 to %d bytes and no wildcard or control character", text, protocol.MaxIDLength)
		}
		if !access.IsRole(grant.Role) || !catalog.IsValidIndexPattern(grant.IndexPattern) {
			return nil, fmt.Errorf("grant %q must be ROLE:PATTERN, where ROLE is create, read, write or admin and PATTERN is an index name with optional * wildcards", text)
		}
		grants = append(grants, grant)
	}
	return grants, nil
}

func isInvalidPrefixCharacter(character rune) bool {
	return character == '*' || unicode.IsControl(character)
}

// principal is an authenticated user.
type principal protocol.User

// IsAllowed implements rest.Principal. Any grant allows reading the cluster's general information,
// which stock clients do to check a node's health. Other roles on the cluster need access.AllIndices.
func (p *principal) IsAllowed(role rest.Role, index string) bool {
	if index == "" && role == rest.RoleRead {
		return len(p.Grants) > 0
	}
	return access.Grants(p.Grants).AllowsRole(string(role), cmp.Or(index, access.AllIndices))
}

// GetUserRecord lets the control plane check the user again when a change commits.
func (p *principal) GetUserRecord() *protocol.User { return (*protocol.User)(p) }

// IsCreationAllowed implements rest.Principal.
func (p *principal) IsCreationAllowed(index, id string, isExternallyVersioned bool) bool {
	return p.IsAllowed(rest.RoleWrite, index) || access.Grants(p.Grants).AllowsCreation(index, id, isExternallyVersioned)
}

// IsAllowedOnAnyIndex implements rest.Principal.
func (p *principal) IsAllowedOnAnyIndex(role rest.Role) bool {
	return slices.ContainsFunc(p.Grants, func(grant *protocol.Grant) bool {
		return role == rest.RoleWrite && grant.Role == access.RoleCreate || access.Grants{grant}.AllowsRole(string(role), grant.IndexPattern)
	})
}

func isAdministrator(user *protocol.User) bool {
	return access.Grants(user.GetGrants()).IsAdministrator()
}
