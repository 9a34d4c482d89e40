// Package userstamp gives users, their passwords and their grants stamps that mean the same in every cluster, and records
// which of them have been revoked. See journal/user-stamps.md.
//
// A record is a protocol.User with a password hash, a tombstone without one, or nil. No function modifies a record.
package userstamp

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"syncset/internal/core/protocol"
)

// IsLive reports whether record is a user that can log in.
func IsLive(record *protocol.User) bool {
	return len(record.GetPasswordHash()) > 0
}

// ListHashes returns the password hashes that record accepts, the current one first.
func ListHashes(record *protocol.User) [][]byte {
	if !IsLive(record) {
		return nil
	}
	return append([][]byte{record.PasswordHash}, record.OldPasswordHashes...)
}

// The fingerprints are stored and compared between clusters, so their encoding must never change.
func computeFingerprint(value []byte) uint64 {
	digest := sha256.Sum256(value)
	return binary.BigEndian.Uint64(digest[:])
}

func computeGrantsFingerprint(grants []*protocol.Grant) uint64 {
	var text []byte
	for _, grant := range grants {
		text = fmt.Appendf(text, "%s:%s:%s\n", grant.GetRole(), grant.GetIndexPattern(), grant.GetIdPrefix())
	}
	return computeFingerprint(text)
}

// GetStamp returns the whole stamp of a live user. That of a user from before cluster version 6 is derived from its password
// hash and grants, so all clusters that have the user agree on it, whenever each is upgraded.
func GetStamp(user *protocol.User) *protocol.UserStamp {
	if len(user.Stamp.GetPasswords()) == 1+len(user.OldPasswordHashes) && user.Stamp.Grants != nil {
		return user.Stamp
	}
	stamp, changeNumber := &protocol.UserStamp{CreatorId: GetCreatorID(user), CreationNumber: user.Stamp.GetCreationNumber()}, uint64(1)
	if user.Stamp == nil {
		changeNumber = 0
	}
	stamp.Grants = &protocol.ValueStamp{Fingerprint: computeGrantsFingerprint(user.Grants), ChangeNumber: changeNumber}
	for _, hash := range ListHashes(user) {
		stamp.Passwords = append(stamp.Passwords, &protocol.ValueStamp{Fingerprint: computeFingerprint(hash), ChangeNumber: changeNumber})
	}
	return stamp
}

// GetCreatorID returns the creator_id of GetStamp, without the cost of the other fields.
func GetCreatorID(user *protocol.User) uint64 {
	if user.Stamp == nil {
		return computeFingerprint(user.PasswordHash)
	}
	return user.Stamp.CreatorId
}

// CompactStamp returns stamp as a record stores it. That of a user who has never been changed omits the values.
func CompactStamp(stamp *protocol.UserStamp) *protocol.UserStamp {
	isChanged := func(value *protocol.ValueStamp) bool {
		return value.GetChangeNumber() != 1 || value.GetGeneration() != 0
	}
	if isChanged(stamp.Grants) || slices.ContainsFunc(stamp.Passwords, isChanged) {
		return stamp
	}
	return &protocol.UserStamp{CreatorId: stamp.CreatorId, CreationNumber: stamp.CreationNumber}
}

// FindValue returns the element of values with fingerprint, or nil.
func FindValue(values []*protocol.ValueStamp, fingerprint uint64) *protocol.ValueStamp {
	if i := slices.IndexFunc(values, func(value *protocol.ValueStamp) bool { return value.GetFingerprint() == fingerprint }); i >= 0 {
		return values[i]
	}
	return nil
}

// JoinValues returns the later of two stamps of one value. b may be nil.
func JoinValues(a, b *protocol.ValueStamp) *protocol.ValueStamp {
	return &protocol.ValueStamp{Fingerprint: a.GetFingerprint(), ChangeNumber: max(a.GetChangeNumber(), b.GetChangeNumber()), Generation: max(a.GetGeneration(), b.GetGeneration())}
}

// Author identifies who makes a change. A cluster's id alone would not, because its history forks at a return to disk images.
type Author struct {
	ClusterID string
	// LeadershipID is that of the command that commits the change. If it is zero, the change gets an id of its own.
	LeadershipID uint64
}

// StampChange is StampCommittedChange for a change of the cluster with clusterID that a later command will store.
func StampChange(previous, next *protocol.User, clusterID string) *protocol.User {
	return StampCommittedChange(previous, next, Author{ClusterID: clusterID})
}

// StampCommittedChange returns the record after author has replaced previous with the passwords and grants of next.
// Whatever next lacks is revoked, and a next without a password deletes the user.
func StampCommittedChange(previous, next *protocol.User, author Author) *protocol.User {
	revocations := Revocations(previous.GetRevocations())
	stamp := &protocol.UserStamp{CreatorId: computeFingerprint([]byte(author.ClusterID))}
	stamp.CreationNumber = revocations.findCreator(stamp.CreatorId).GetMinCreationNumber()
	var previousPasswords, previousGrants []*protocol.ValueStamp
	if IsLive(previous) {
		previousStamp := GetStamp(previous)
		stamp.CreatorId, stamp.CreationNumber = previousStamp.CreatorId, previousStamp.CreationNumber
		previousPasswords, previousGrants = previousStamp.Passwords, []*protocol.ValueStamp{previousStamp.Grants}
	}
	if !IsLive(next) {
		if IsLive(previous) {
			revocations = revocations.RevokeUser(GetStamp(previous)).compactValues(stamp)
		}
		return &protocol.User{Name: next.GetName(), Revocations: revocations}
	}
	for _, hash := range ListHashes(next) {
		stamp.Passwords = append(stamp.Passwords, revocations.stampPassword(stamp.CreatorId, computeFingerprint(hash), previousPasswords))
	}
	if IsLive(previous) && AreGrantsEqual(previous.Grants, next.Grants) {
		stamp.Grants = previousGrants[0]
	} else {
		stamp.Grants = revocations.StampGrants(stamp.CreatorId, author, next.Grants, previousGrants)
	}
	return &protocol.User{
		Name: next.Name, PasswordHash: next.PasswordHash, OldPasswordHashes: next.OldPasswordHashes, Grants: next.Grants, Stamp: CompactStamp(stamp),
		Revocations: revocations.RevokeReplaced(stamp, previousPasswords, previousGrants).compactValues(stamp),
	}
}
