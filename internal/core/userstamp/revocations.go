package userstamp

import (
	"cmp"
	"fmt"
	"slices"

	"syncset/internal/core/protocol"
)

// A change leaves this many revoked passwords, and authors of revoked lists of grants, listed. RevokedValues.min_change_number
// covers the older ones, and also revokes a value that another cluster has set concurrently with them.
const (
	maxListedPasswordCount = 4
	maxListedAuthorCount   = 16
)

// Revocations is what has been revoked under one user name. It only grows.
type Revocations []*protocol.UserRevocations

func (r Revocations) findCreator(creatorID uint64) *protocol.UserRevocations {
	if i := slices.IndexFunc(r, func(entry *protocol.UserRevocations) bool { return entry.GetCreatorId() == creatorID }); i >= 0 {
		return r[i]
	}
	return nil
}

// IsUserDeleted reports whether the user with stamp has been deleted.
func (r Revocations) IsUserDeleted(stamp *protocol.UserStamp) bool {
	return stamp.CreationNumber < r.findCreator(stamp.CreatorId).GetMinCreationNumber()
}

// IsPasswordRevoked reports whether a password of a user with creatorID has been revoked, also for another user of the name.
func (r Revocations) IsPasswordRevoked(creatorID uint64, password *protocol.ValueStamp) bool {
	return isRevoked(r.findCreator(creatorID).GetPasswords(), password) || password.GetGeneration() < r.getNextPasswordGeneration(password.GetFingerprint())
}

// AreGrantsRevoked reports whether the list of grants of the user with stamp may have been replaced.
func (r Revocations) AreGrantsRevoked(stamp *protocol.UserStamp) bool {
	return isRevoked(r.findCreator(stamp.CreatorId).GetGrants(), stamp.Grants)
}

// AreGrantsReplaced reports whether a cluster has received the list of grants of the user with stamp, and has then replaced it.
func (r Revocations) AreGrantsReplaced(stamp *protocol.UserStamp) bool {
	return stamp.Grants.Generation < getNextGeneration(r.findCreator(stamp.CreatorId).GetGrants(), stamp.Grants.Fingerprint)
}

func isRevoked(revoked *protocol.RevokedValues, value *protocol.ValueStamp) bool {
	return value.GetChangeNumber() < revoked.GetMinChangeNumber() || value.GetGeneration() < getNextGeneration(revoked, value.GetFingerprint())
}

// getNextGeneration returns the lowest generation of fingerprint that revoked does not list.
func getNextGeneration(revoked *protocol.RevokedValues, fingerprint uint64) uint64 {
	if listed := FindValue(revoked.GetValues(), fingerprint); listed != nil {
		return listed.Generation + 1
	}
	return 0
}

func (r Revocations) getNextPasswordGeneration(fingerprint uint64) (generation uint64) {
	for _, entry := range r {
		generation = max(generation, getNextGeneration(entry.GetPasswords(), fingerprint))
	}
	return generation
}

func (r Revocations) stampPassword(creatorID, fingerprint uint64, current []*protocol.ValueStamp) *protocol.ValueStamp {
	number := getNextChangeNumber(r.findCreator(creatorID).GetPasswords(), current)
	return cmp.Or(FindValue(current, fingerprint), &protocol.ValueStamp{Fingerprint: fingerprint, ChangeNumber: number, Generation: r.getNextPasswordGeneration(fingerprint)})
}

// StampGrants returns the stamp of grants, a list with which author replaces those in replaced. One author's lists follow
// each other, so the revocation of one covers the earlier ones, and never an equal list that another cluster has set.
func (r Revocations) StampGrants(creatorID uint64, author Author, grants []*protocol.Grant, replaced []*protocol.ValueStamp) *protocol.ValueStamp {
	revoked, fingerprint := r.findCreator(creatorID).GetGrants(), computeGrantsFingerprint(grants)
	if revoked == nil && len(replaced) == 0 {
		return &protocol.ValueStamp{Fingerprint: fingerprint, ChangeNumber: 1}
	}
	number, authorID := getNextChangeNumber(revoked, replaced), author.LeadershipID
	if authorID == 0 {
		text := fmt.Appendf(nil, "%s:%d:%d", author.ClusterID, fingerprint, number)
		for _, value := range replaced {
			text = fmt.Appendf(text, ":%d:%d", value.Fingerprint, value.Generation)
		}
		authorID = computeFingerprint(text)
	}
	return &protocol.ValueStamp{Fingerprint: authorID, ChangeNumber: number, Generation: number}
}

func getNextChangeNumber(revoked *protocol.RevokedValues, current []*protocol.ValueStamp) uint64 {
	lastNumber := revoked.GetMinChangeNumber()
	for _, value := range slices.Concat(current, revoked.GetValues()) {
		lastNumber = max(lastNumber, value.GetChangeNumber())
	}
	return lastNumber + 1
}

// RevokeUser returns r with the deletion of the user with stamp.
func (r Revocations) RevokeUser(stamp *protocol.UserStamp) Revocations {
	return r.AddRevocations(Revocations{{
		CreatorId: stamp.CreatorId, MinCreationNumber: stamp.CreationNumber + 1,
		Passwords: &protocol.RevokedValues{Values: stamp.Passwords}, Grants: &protocol.RevokedValues{Values: []*protocol.ValueStamp{stamp.Grants}},
	}})
}

// RevokeReplaced returns r with those of passwords and grants that stamp no longer has.
func (r Revocations) RevokeReplaced(stamp *protocol.UserStamp, passwords, grants []*protocol.ValueStamp) Revocations {
	selectReplaced := func(values []*protocol.ValueStamp, revokesGenerations bool, kept ...*protocol.ValueStamp) *protocol.RevokedValues {
		return &protocol.RevokedValues{Values: slices.DeleteFunc(slices.Clone(values), func(value *protocol.ValueStamp) bool {
			successor := FindValue(kept, value.GetFingerprint())
			return successor != nil && (!revokesGenerations || successor.Generation <= value.Generation)
		})}
	}
	return r.AddRevocations(Revocations{{CreatorId: stamp.CreatorId, Passwords: selectReplaced(passwords, false, stamp.Passwords...), Grants: selectReplaced(grants, true, stamp.Grants)}})
}

// AddRevocations returns the union of r and added, in a form that does not depend on their order.
func (r Revocations) AddRevocations(added Revocations) (union Revocations) {
	for _, entry := range slices.Concat(r, added) {
		joined := union.findCreator(entry.GetCreatorId())
		if joined == nil {
			joined = &protocol.UserRevocations{CreatorId: entry.GetCreatorId()}
			union = append(union, joined)
		}
		joined.MinCreationNumber = max(joined.MinCreationNumber, entry.GetMinCreationNumber())
		joined.Passwords, joined.Grants = joinRevoked(joined.Passwords, entry.GetPasswords()), joinRevoked(joined.Grants, entry.GetGrants())
	}
	slices.SortFunc(union, func(a, b *protocol.UserRevocations) int { return cmp.Compare(a.CreatorId, b.CreatorId) })
	return slices.DeleteFunc(union, func(entry *protocol.UserRevocations) bool {
		return entry.MinCreationNumber == 0 && entry.Passwords == nil && entry.Grants == nil
	})
}

// joinRevoked returns nil if nothing is revoked. The values of the result are ordered by change_number.
func joinRevoked(a, b *protocol.RevokedValues) *protocol.RevokedValues {
	joined := &protocol.RevokedValues{MinChangeNumber: max(a.GetMinChangeNumber(), b.GetMinChangeNumber())}
	for _, value := range slices.Concat(a.GetValues(), b.GetValues()) {
		if value.GetChangeNumber() >= joined.MinChangeNumber {
			listed := FindValue(joined.Values, value.GetFingerprint())
			joined.Values = append(slices.DeleteFunc(joined.Values, func(other *protocol.ValueStamp) bool { return other == listed }), JoinValues(value, listed))
		}
	}
	if joined.MinChangeNumber == 0 && len(joined.Values) == 0 {
		return nil
	}
	slices.SortFunc(joined.Values, func(a, b *protocol.ValueStamp) int {
		return cmp.Or(cmp.Compare(a.ChangeNumber, b.ChangeNumber), cmp.Compare(a.Fingerprint, b.Fingerprint))
	})
	return joined
}

// compactValues returns r with shorter lists for the creator of stamp, and revokes none of the values in stamp.
func (r Revocations) compactValues(stamp *protocol.UserStamp) Revocations {
	entry := r.findCreator(stamp.CreatorId)
	return r.AddRevocations(Revocations{{
		CreatorId: stamp.CreatorId, Passwords: computeCompaction(entry.GetPasswords(), maxListedPasswordCount, stamp.Passwords...),
		Grants: computeCompaction(entry.GetGrants(), maxListedAuthorCount, stamp.Grants),
	}})
}

func computeCompaction(revoked *protocol.RevokedValues, maxListedCount int, kept ...*protocol.ValueStamp) *protocol.RevokedValues {
	excessCount := len(revoked.GetValues()) - maxListedCount
	if excessCount <= 0 {
		return nil
	}
	minNumber := revoked.Values[excessCount-1].ChangeNumber + 1
	for _, value := range kept {
		if value != nil {
			minNumber = min(minNumber, value.ChangeNumber)
		}
	}
	return &protocol.RevokedValues{MinChangeNumber: minNumber}
}
