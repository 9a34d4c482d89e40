// Package auth authenticates and authorizes HTTP clients against the users in the cluster state.
package auth

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/crypto/bcrypt"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

const (
	// AllIndices is the index pattern of a grant on the whole cluster.
	AllIndices = "*"

	minPasswordLength = 8
	// maxPasswordLength is bcrypt's limit, in bytes.
	maxPasswordLength = 72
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

// HashPassword validates password and returns its salted hash.
func HashPassword(password string) ([]byte, error) {
	if len(password) < minPasswordLength || len(password) > maxPasswordLength {
		return nil, fmt.Errorf("password must have %d to %d bytes", minPasswordLength, maxPasswordLength)
	}
	return bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost)
}

// NewAdministrator returns a user with the admin role on the whole cluster.
func NewAdministrator(name, password string) (*protocol.User, error) {
	passwordHash, err := HashPassword(password)
	if err = errors.Join(ValidateUserName(name), err); err != nil {
		return nil, err
	}
	grant := &protocol.Grant{Role: string(rest.RoleAdmin), IndexPattern: AllIndices}
	return &protocol.User{Name: name, PasswordHash: passwordHash, Grants: []*protocol.Grant{grant}}, nil
}

// parseGrants parses texts of the form ROLE:INDEX_PATTERN.
func parseGrants(texts []string) ([]*protocol.Grant, error) {
	if len(texts) == 0 || len(texts) > maxGrantCount {
		return nil, fmt.Errorf("a user must have 1 to %d grants, such as write:scans-*", maxGrantCount)
	}
	var grants []*protocol.Grant
	for _, text := range texts {
		role, pattern, _ := strings.Cut(text, ":")
		if !slices.Contains(roles, rest.Role(role)) || !catalog.IsValidIndexPattern(pattern) {
			return nil, fmt.Errorf("grant %q must be ROLE:PATTERN, where ROLE is read, write or admin and PATTERN is an index name with optional * wildcards", text)
		}
		grants = append(grants, &protocol.Grant{Role: role, IndexPattern: pattern})
	}
	return grants, nil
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
	for _, grant := range p.Grants {
		if slices.Index(roles, rest.Role(grant.Role)) < requiredRank {
			continue
		}
		if index == "" && role == rest.RoleRead || catalog.MatchPattern(grant.IndexPattern, index) {
			return true
		}
	}
	return false
}

func isAdministrator(user *protocol.User) bool {
	return user != nil && (*principal)(user).IsAllowed(rest.RoleAdmin, "")
}
