// Package usermerge merges the records that two clusters, or a cluster and a snapshot, have for one user name.
package usermerge

import (
	"slices"

	"syncset/internal/core/access"
	"syncset/internal/core/protocol"
	"syncset/internal/core/userstamp"
)

// Preference selects the passwords that stay if both sides have set different ones.
type Preference int

// The site that serves the clients is preferred.
const (
	PreferOwn Preference = iota
	PreferOffered
)

// MergeRecords returns the record that replaces own. Either argument may be a tombstone or nil, but not both nil.
//
// The result has the revocations of both sides, and nothing that they revoke. An unrelated user of the same name never
// replaces a live one. hasConflict means that the merge has revoked something that no client had revoked.
func MergeRecords(own, offered *protocol.User, preference Preference) (record *protocol.User, hasConflict bool) {
	m := &merger{revocations: userstamp.Revocations(own.GetRevocations()).AddRevocations(offered.GetRevocations())}
	ownSide, offeredSide := m.loadSide(own), m.loadSide(offered)
	var result *side
	switch {
	case ownSide != nil && offeredSide != nil && ownSide.stamp.CreatorId == offeredSide.stamp.CreatorId:
		if preference == PreferOffered {
			ownSide, offeredSide = offeredSide, ownSide
		}
		result = m.mergeSides(ownSide, offeredSide)
	case m.isUsable(offeredSide) && (!m.isUsable(ownSide) || preference == PreferOffered && userstamp.HaveSameAccess(own, offered)):
		result = offeredSide
	default:
		result = ownSide
	}
	record = &protocol.User{Name: max(own.GetName(), offered.GetName()), Revocations: m.revocations}
	if m.isUsable(result) {
		record.PasswordHash, record.OldPasswordHashes, record.Grants, record.Stamp = result.hashes[0], result.hashes[1:], result.grants, userstamp.CompactStamp(result.stamp)
	} else if result != nil { // Its passwords or grants are revoked, and their replacements are unknown.
		m.hasConflict = true
	}
	return record, m.hasConflict
}

type merger struct {
	revocations userstamp.Revocations
	hasConflict bool
}

// side is a user without its revoked passwords.
type side struct {
	// hashes is parallel to stamp.Passwords.
	hashes [][]byte
	grants access.Grants
	stamp  *protocol.UserStamp
}

// loadSide returns nil unless record is a user that neither side has deleted.
func (m *merger) loadSide(record *protocol.User) *side {
	if !userstamp.IsLive(record) {
		return nil
	}
	stamp := userstamp.GetStamp(record)
	loaded := (&side{hashes: userstamp.ListHashes(record), grants: record.Grants, stamp: stamp}).selectPasswords(func(password *protocol.ValueStamp) bool {
		return !m.revocations.IsPasswordRevoked(stamp.CreatorId, password)
	})
	if !m.revocations.IsUserDeleted(stamp) {
		return loaded
	}
	if len(loaded.hashes) > 0 || !m.revocations.AreGrantsRevoked(stamp) { // It was changed concurrently with the deletion.
		m.hasConflict = true
	}
	return nil
}

func (s *side) selectPasswords(isSelected func(*protocol.ValueStamp) bool) *side {
	selected := &side{grants: s.grants, stamp: &protocol.UserStamp{CreatorId: s.stamp.CreatorId, CreationNumber: s.stamp.CreationNumber, Grants: s.stamp.Grants}}
	for i, password := range s.stamp.Passwords {
		if isSelected(password) {
			selected.hashes, selected.stamp.Passwords = append(selected.hashes, s.hashes[i]), append(selected.stamp.Passwords, password)
		}
	}
	return selected
}

func (s *side) findPassword(password *protocol.ValueStamp) *protocol.ValueStamp {
	return userstamp.FindValue(s.stamp.Passwords, password.GetFingerprint())
}

func (s *side) hasAllPasswords(other *side) bool {
	return !slices.ContainsFunc(other.stamp.Passwords, func(password *protocol.ValueStamp) bool { return s.findPassword(password) == nil })
}

// dropUnrecordedRevocations removes the passwords from before cluster version 6 that other lacks. They were revoked without a record.
func (s *side) dropUnrecordedRevocations(other *side) *side {
	return s.selectPasswords(func(password *protocol.ValueStamp) bool {
		return password.GetChangeNumber() > 0 || other.findPassword(password) != nil
	})
}

func (m *merger) isUsable(s *side) bool {
	return s != nil && len(s.hashes) > 0 && !m.revocations.AreGrantsRevoked(s.stamp)
}

// mergeSides merges two states of one user. It returns nil if they have no grant in common.
func (m *merger) mergeSides(preferred, other *side) *side {
	grants, grantsStamp := m.mergeGrants(preferred, other)
	allPasswords := slices.Concat(preferred.stamp.Passwords, other.stamp.Passwords)
	preferred, other = preferred.dropUnrecordedRevocations(other), other.dropUnrecordedRevocations(preferred)
	if !preferred.hasAllPasswords(other) {
		if other.hasAllPasswords(preferred) {
			preferred, other = other, preferred
		} else {
			m.hasConflict = true
		}
	}
	result := preferred.selectPasswords(func(*protocol.ValueStamp) bool { return true })
	for i, password := range result.stamp.Passwords {
		result.stamp.Passwords[i] = userstamp.JoinValues(password, other.findPassword(password))
	}
	result.grants, result.stamp.Grants = grants, grantsStamp
	m.revocations = m.revocations.RevokeReplaced(result.stamp, allPasswords, []*protocol.ValueStamp{preferred.stamp.Grants, other.stamp.Grants})
	if len(result.grants) == 0 {
		m.revocations = m.revocations.RevokeUser(result.stamp)
		return nil
	}
	return result
}

// mergeGrants returns the list that has replaced the other one. In doubt it returns their intersection, if possible with the
// stamp of a, or else of b, so that the next change at that site replaces it without a conflict.
func (m *merger) mergeGrants(a, b *side) (access.Grants, *protocol.ValueStamp) {
	isAValid, isBValid := !m.revocations.AreGrantsRevoked(a.stamp), !m.revocations.AreGrantsRevoked(b.stamp)
	switch {
	case isAValid && m.revocations.AreGrantsReplaced(b.stamp):
		return a.grants, a.stamp.Grants
	case isBValid && m.revocations.AreGrantsReplaced(a.stamp):
		return b.grants, b.stamp.Grants
	case isAValid && a.stamp.Grants.Fingerprint == b.stamp.Grants.Fingerprint && userstamp.AreGrantsEqual(a.grants, b.grants):
		return a.grants, userstamp.JoinValues(a.stamp.Grants, b.stamp.Grants)
	}
	isACovered, isBCovered := CoversGrants(b.grants, a.grants), CoversGrants(a.grants, b.grants)
	m.hasConflict = m.hasConflict || !isACovered || !isBCovered
	switch {
	case isAValid && isACovered:
		return a.grants, a.stamp.Grants
	case isBValid && isBCovered:
		return b.grants, b.stamp.Grants
	}
	common := IntersectGrants(a.grants, b.grants)
	return common, m.revocations.StampGrants(a.stamp.CreatorId, userstamp.Author{}, common, []*protocol.ValueStamp{a.stamp.Grants, b.stamp.Grants})
}

// CoversGrants reports whether grants allows everything that covered does.
func CoversGrants(grants, covered access.Grants) bool {
	return !slices.ContainsFunc(covered, func(grant *protocol.Grant) bool { return !coversGrant(grants, grant) })
}

// IntersectGrants returns the grants of either list that the other list covers. It is no longer than the longer list.
func IntersectGrants(a, b access.Grants) (common access.Grants) {
	for _, grant := range slices.Concat(a, b) {
		if coversGrant(a, grant) && coversGrant(b, grant) && !coversGrant(common, grant) && len(common) < max(len(a), len(b)) {
			common = append(common, grant)
		}
	}
	return common
}

func coversGrant(grants access.Grants, grant *protocol.Grant) bool {
	if grant.GetRole() != access.RoleCreate {
		return grants.AllowsRole(grant.GetRole(), grant.GetIndexPattern())
	}
	return grants.AllowsRole(access.RoleWrite, grant.IndexPattern) || grants.AllowsCreation(grant.IndexPattern, grant.IdPrefix, grant.IdPrefix != "")
}
