package auth

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/userstamp"
)

// maxSlowHashCount bounds the bcrypt work of one request to about a second.
const maxSlowHashCount = 16

// UserUpdate is the body that creates or changes a user. An omitted member keeps its value.
type UserUpdate struct {
	Password *string `json:"password,omitempty"`
	// KeepsOldPassword, if true, leaves the passwords that Password replaces valid. False revokes them, as
	// does a Password without it.
	KeepsOldPassword *bool `json:"keep_old_password,omitempty"`
	// Grants have the form ROLE:INDEX_PATTERN or create:INDEX_PATTERN:ID_PREFIX.
	Grants []string `json:"grants,omitempty"`
}

// hashPasswords returns the hash of each new password, by user name.
func hashPasswords(updates map[string]UserUpdate) (hashes map[string][]byte, err error) {
	hashes, slowHashCount := map[string][]byte{}, 0
	for name, update := range updates {
		switch {
		case update.Password == nil:
		case isGeneratedPassword(*update.Password):
			hash := computeFastHash([]byte(name + ":" + *update.Password))
			hashes[name] = hash[:]
		case slowHashCount == maxSlowHashCount:
			return nil, fmt.Errorf("a request can set at most %d passwords that are not generated", maxSlowHashCount)
		default:
			slowHashCount++
			if hashes[name], err = computeSlowHash(*update.Password); err != nil {
				return nil, fmt.Errorf("user [%s]: %w", name, err)
			}
		}
	}
	return hashes, nil
}

// applyTo returns the user of this name after the update.
func (u *UserUpdate) applyTo(state *cluster.State, name string, newPasswordHash []byte) (*protocol.User, error) {
	existing := state.Users[name]
	// From cluster.VersionUserStamps on, the state machine replaces the versions with those of the commit.
	user := &protocol.User{Name: name, PasswordHash: existing.GetPasswordHash(), OldPasswordHashes: existing.GetOldPasswordHashes(), Grants: existing.GetGrants()}
	user.ChangeVersion, user.CreationVersion = state.Version+1, existing.GetCreationVersion()
	user.SourceStateVersion = existing.GetSourceStateVersion() // A tail reports such a user if its source has deleted it.
	if existing == nil {
		user.CreationVersion = user.ChangeVersion
	}
	var grantsErr, passwordErr error
	if u.Grants != nil || existing == nil {
		user.Grants, grantsErr = ParseGrants(u.Grants)
	}
	keepsOldPassword := u.KeepsOldPassword != nil && *u.KeepsOldPassword
	switch {
	case u.Password == nil && existing == nil:
		passwordErr = errors.New("a new user needs a password")
	case u.Password == nil && keepsOldPassword:
		passwordErr = errors.New("keep_old_password=true needs a new password")
	case keepsOldPassword:
		user.PasswordHash = newPasswordHash
		user.OldPasswordHashes = slices.DeleteFunc(userstamp.ListHashes(existing), func(hash []byte) bool { return bytes.Equal(hash, newPasswordHash) })
		if len(user.OldPasswordHashes) > maxOldPasswordCount {
			passwordErr = fmt.Errorf("at most %d old passwords can stay valid; revoke them first", maxOldPasswordCount)
		}
	case u.Password != nil:
		user.PasswordHash, user.OldPasswordHashes = newPasswordHash, nil
	case u.KeepsOldPassword != nil:
		user.OldPasswordHashes = nil
	}
	return user, errors.Join(ValidateUserName(name), grantsErr, passwordErr)
}

// describeUpdates returns what each update changes, by user name and without passwords.
func describeUpdates(updates map[string]UserUpdate) map[string][]string {
	descriptions := map[string][]string{}
	for name, update := range updates {
		description := slices.Clone(update.Grants)
		if update.Password != nil {
			description = append(description, "password")
		}
		if update.KeepsOldPassword != nil {
			description = append(description, fmt.Sprint("keep_old_password=", *update.KeepsOldPassword))
		}
		descriptions[name] = description
	}
	return descriptions
}
