package userstamp

import (
	"bytes"
	"slices"

	"syncset/internal/core/protocol"
)

// A standby compares all users after each change at its source, which proto.Equal makes several times slower.

// HaveSameAccess reports whether two records accept the same passwords, and have the same grants.
func HaveSameAccess(a, b *protocol.User) bool {
	return bytes.Equal(a.GetPasswordHash(), b.GetPasswordHash()) && slices.EqualFunc(a.GetOldPasswordHashes(), b.GetOldPasswordHashes(), bytes.Equal) &&
		AreGrantsEqual(a.GetGrants(), b.GetGrants())
}

// AreGrantsEqual reports whether two lists have the same grants in the same order.
func AreGrantsEqual(a, b []*protocol.Grant) bool {
	return slices.EqualFunc(a, b, func(a, b *protocol.Grant) bool {
		return a.GetRole() == b.GetRole() && a.GetIndexPattern() == b.GetIndexPattern() && a.GetIdPrefix() == b.GetIdPrefix()
	})
}

// AreStampsEqual reports whether two stamps, which may be nil, are equal.
func AreStampsEqual(a, b *protocol.UserStamp) bool {
	return a.GetCreatorId() == b.GetCreatorId() && a.GetCreationNumber() == b.GetCreationNumber() &&
		areValuesEqual(a.GetGrants(), b.GetGrants()) && slices.EqualFunc(a.GetPasswords(), b.GetPasswords(), areValuesEqual)
}

// HaveSameRevocations reports whether two records revoke the same.
func HaveSameRevocations(a, b *protocol.User) bool {
	return slices.EqualFunc(a.GetRevocations(), b.GetRevocations(), func(a, b *protocol.UserRevocations) bool {
		return a.GetCreatorId() == b.GetCreatorId() && a.GetMinCreationNumber() == b.GetMinCreationNumber() &&
			areRevokedValuesEqual(a.GetPasswords(), b.GetPasswords()) && areRevokedValuesEqual(a.GetGrants(), b.GetGrants())
	})
}

func areRevokedValuesEqual(a, b *protocol.RevokedValues) bool {
	return a.GetMinChangeNumber() == b.GetMinChangeNumber() && slices.EqualFunc(a.GetValues(), b.GetValues(), areValuesEqual)
}

func areValuesEqual(a, b *protocol.ValueStamp) bool {
	return a.GetFingerprint() == b.GetFingerprint() && a.GetChangeNumber() == b.GetChangeNumber() && a.GetGeneration() == b.GetGeneration()
}
