package cluster

import (
	"encoding/binary"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

// Users with equal lists of grants share one slice, and a large snapshot has that list once.

const (
	// AdminRole is the Grant.Role whose users' password hashes are withheld from gateways. Those users share no
	// list, so that each one's record shows the role.
	AdminRole = "admin"
	// minSharedGrantCount is the length from which MaxUserCount separate lists would exceed the limit of all grants.
	minSharedGrantCount = 8
	// minSharedGrantSize is the bytes of text from which they could exceed the limit of the encoded users.
	minSharedGrantSize = 128
	// maxRepeatedGrantSize is the encoded size up to which a snapshot repeats lists. Earlier releases can restore such a backup.
	maxRepeatedGrantSize = 4 << 20
)

// grantListID identifies a non-empty slice by the address of its first element.
type grantListID **protocol.Grant

func isLongList(grants []*protocol.Grant) bool {
	if len(grants) >= minSharedGrantCount {
		return true
	}
	size := 0
	for _, grant := range grants {
		size += len(grant.GetRole()) + len(grant.GetIndexPattern()) + len(grant.GetIdPrefix())
	}
	return size >= minSharedGrantSize
}

func isShareable(grants []*protocol.Grant) bool {
	return isLongList(grants) && !slices.ContainsFunc(grants, func(grant *protocol.Grant) bool { return grant.GetRole() == AdminRole })
}

func appendGrantsKey(key []byte, grants []*protocol.Grant) []byte {
	for _, grant := range grants {
		for _, text := range [...]string{grant.GetRole(), grant.GetIndexPattern(), grant.GetIdPrefix()} {
			key = append(binary.AppendUvarint(key, uint64(len(text))), text...)
		}
	}
	return key
}

func replaceGrants(user *protocol.User, grants []*protocol.Grant, grantsFrom string) *protocol.User {
	return &protocol.User{
		Name: user.Name, PasswordHash: user.PasswordHash, OldPasswordHashes: user.OldPasswordHashes, Grants: grants, GrantsFrom: grantsFrom,
		SourceClusterId: user.SourceClusterId, ChangeVersion: user.ChangeVersion, CreationVersion: user.CreationVersion, SourceStateVersion: user.SourceStateVersion,
		Stamp: user.Stamp, Revocations: user.Revocations,
	}
}

// putUsers stores users in order, so each grants_from must name an earlier one. It does not modify them.
func (e *editor) putUsers(users []*protocol.User) {
	var key []byte
	lists := map[string][]*protocol.Grant{}
	for _, user := range users {
		if isShareable(user.GetGrants()) {
			key = appendGrantsKey(key[:0], user.Grants)
			lists[string(key)] = user.Grants
		}
	}
	if len(lists) > 0 {
		isVisited := map[grantListID]bool{}
		for _, user := range e.Users {
			if isLongList(user.GetGrants()) && !isVisited[&user.Grants[0]] {
				isVisited[&user.Grants[0]] = true
				if key = appendGrantsKey(key[:0], user.Grants); lists[string(key)] != nil {
					lists[string(key)] = user.Grants
				}
			}
		}
	}
	for _, user := range users {
		if source := user.GetGrantsFrom(); source != "" {
			user = replaceGrants(user, e.Users[source].GetGrants(), "")
		} else if isShareable(user.GetGrants()) {
			key = appendGrantsKey(key[:0], user.Grants)
			user = replaceGrants(user, lists[string(key)], "")
		}
		e.users.putRecord(user.GetName(), user)
	}
}

// PreviewUsers returns s with users added or replaced.
func (s *State) PreviewUsers(users []*protocol.User) *State {
	e := newEditor(s)
	e.putUsers(users)
	return e.State
}

// ExpandUsers returns the users of a snapshot in order, each with its grants.
func ExpandUsers(snapshot *protocol.StateDelta) []*protocol.User {
	return listRecords(new(State).PreviewUsers(snapshot.Users).Users)
}

// IterateGrantLists yields each user with the first user that has the same shared list, or with nil if a snapshot
// must have the user's own list. It follows the order of users.
func (s *State) IterateGrantLists(users iter.Seq[*protocol.User]) iter.Seq2[*protocol.User, *protocol.User] {
	return func(yield func(user, source *protocol.User) bool) {
		sources := map[grantListID]*protocol.User{}
		for user := range users {
			var source *protocol.User
			if isLongList(user.Grants) {
				if source = sources[&user.Grants[0]]; source == nil && isShareable(user.Grants) {
					sources[&user.Grants[0]] = user
				}
			}
			if !yield(user, source) {
				return
			}
		}
	}
}

// listSnapshotUsers returns the users in order. It uses grants_from if the repeated lists exceed maxRepeatedGrantSize.
func (s *State) listSnapshotUsers() []*protocol.User {
	users, repeatedSize := listRecords(s.Users), 0
	for _, source := range s.IterateGrantLists(slices.Values(users)) {
		if source != nil && repeatedSize <= maxRepeatedGrantSize {
			repeatedSize += proto.Size(&protocol.User{Grants: source.Grants})
		}
	}
	if repeatedSize <= maxRepeatedGrantSize {
		return users
	}
	compacted := make([]*protocol.User, 0, len(users))
	for user, source := range s.IterateGrantLists(slices.Values(users)) {
		if source != nil {
			user = replaceGrants(user, nil, source.Name)
		}
		compacted = append(compacted, user)
	}
	return compacted
}
