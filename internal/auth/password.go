package auth

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"golang.org/x/crypto/bcrypt"

	"syncset/internal/core/protocol"
)

const (
	minPasswordLength = 8
	// maxPasswordLength is bcrypt's limit, in bytes.
	maxPasswordLength = 72
	// maxOldPasswordCount bounds the bcrypt comparisons that one wrong password causes.
	maxOldPasswordCount = 3

	generatedPasswordPrefix = "ssk_"
	// fastHashPrefix precedes a raw SHA-256 digest. A bcrypt hash starts with "$2".
	fastHashPrefix = "$s"
)

var generatedPasswordPattern = regexp.MustCompile(`^` + generatedPasswordPrefix + `[A-Z2-7]{26,}$`)

// GeneratePassword returns a password with at least 128 random bits. No search can find it from its
// hash, so it needs no slow hash, and a whole fleet can log in at once. Its form marks it as such.
func GeneratePassword() string {
	return generatedPasswordPrefix + rand.Text()
}

func computeFastHash(credentials []byte) (hash [len(fastHashPrefix) + sha256.Size]byte) {
	sum := sha256.Sum256(credentials)
	copy(hash[copy(hash[:], fastHashPrefix):], sum[:])
	return hash
}

func isFastHash(hash []byte) bool {
	return bytes.HasPrefix(hash, []byte(fastHashPrefix))
}

// computeSlowHash validates password and returns its bcrypt hash.
func computeSlowHash(password string) ([]byte, error) {
	if len(password) < minPasswordLength || len(password) > maxPasswordLength {
		return nil, fmt.Errorf("password must have %d to %d bytes", minPasswordLength, maxPasswordLength)
	}
	if hasNULByte([]byte(password)) {
		return nil, errors.New("password must not contain a NUL byte")
	}
	return bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost)
}

// hasNULByte detects the passwords that bcrypt confuses with others: it repeats the NUL-terminated password to fill its key.
func hasNULByte(password []byte) bool {
	return bytes.IndexByte(password, 0) >= 0
}

func isGeneratedPassword(password string) bool {
	return len(password) <= maxPasswordLength && generatedPasswordPattern.MatchString(password)
}

// hasHashWhere reports whether condition holds for a hash that user accepts. user may be nil.
func hasHashWhere(user *protocol.User, condition func(hash []byte) bool) bool {
	return user != nil && (condition(user.PasswordHash) || slices.ContainsFunc(user.OldPasswordHashes, condition))
}

// matchesFastHash takes credentials as "name:password".
func matchesFastHash(user *protocol.User, credentials []byte) bool {
	if !hasHashWhere(user, isFastHash) {
		return false
	}
	expected := computeFastHash(credentials)
	return hasHashWhere(user, func(hash []byte) bool { return subtle.ConstantTimeCompare(hash, expected[:]) == 1 })
}
