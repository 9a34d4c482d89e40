package cluster

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
	"syncset/internal/core/userstamp"
)

// VersionUserStamps adds User.stamp, User.revocations, State.UserTombstones and UserChanges.merged_users.
const VersionUserStamps = Version6

// FindUserRecord returns the user or the tombstone with name, or nil.
func (s *State) FindUserRecord(name string) *protocol.User {
	return cmp.Or(s.Users[name], s.UserTombstones[name])
}

// GetExpectedUser returns the element of UserChanges.expected_users for name that this state satisfies.
func (s *State) GetExpectedUser(name string) *protocol.User {
	return cmp.Or(s.FindUserRecord(name), &protocol.User{Name: name})
}

func (e *editor) changeUsers(changes *protocol.UserChanges) *protocol.ChangeResult {
	for _, expected := range changes.GetExpectedUsers() {
		if !proto.Equal(expected, e.GetExpectedUser(expected.GetName())) {
			return refuseConflict("the users")
		}
	}
	for _, name := range changes.GetDeletedNames() {
		if e.Users[name] == nil {
			return refuseNotFound("user [%s] does not exist", name)
		}
	}
	users, tombstones := changes.GetUsers(), []*protocol.User(nil)
	if e.HasVersion(VersionUserStamps) {
		users, tombstones = e.stampChanges(changes)
	}
	userCount := len(e.Users)
	for _, user := range users {
		if user.GetName() == "" {
			return refuseInvalid("user name is empty")
		} else if e.Users[user.Name] == nil {
			userCount++
		}
	}
	if userCount > MaxUserCount {
		return refuseInvalid("the cluster would have %d users: the limit is %d", userCount, MaxUserCount)
	}
	e.putUsers(users)
	e.users.deleteRecords(changes.GetDeletedNames()...)
	for _, user := range users {
		if e.UserTombstones[user.Name] != nil {
			e.userTombstones.deleteRecords(user.Name)
		}
	}
	for _, tombstone := range tombstones {
		if e.Users[tombstone.Name] != nil {
			e.users.deleteRecords(tombstone.Name)
		}
		if len(tombstone.Revocations) > 0 {
			e.userTombstones.putRecord(tombstone.Name, tombstone)
		}
	}
	return nil
}

// stampChanges returns the records that changes stores. It stamps those of a client against the state in which they commit.
func (e *editor) stampChanges(changes *protocol.UserChanges) (users, tombstones []*protocol.User) {
	for _, user := range changes.GetUsers() {
		record := replaceGrants(cmp.Or(user, &protocol.User{}), user.GetGrants(), "")
		stamped := userstamp.StampCommittedChange(e.FindUserRecord(record.Name), record, userstamp.Author{ClusterID: e.ClusterID, LeadershipID: e.leadershipID})
		record.Stamp, record.Revocations = stamped.Stamp, stamped.Revocations
		users = append(users, record)
	}
	for _, name := range changes.GetDeletedNames() {
		tombstones = append(tombstones, userstamp.StampChange(e.Users[name], &protocol.User{Name: name}, e.ClusterID))
	}
	for _, record := range changes.GetMergedUsers() {
		if userstamp.IsLive(record) {
			users = append(users, replaceGrants(record, record.Grants, ""))
		} else {
			tombstones = append(tombstones, &protocol.User{Name: record.GetName(), Revocations: record.GetRevocations()})
		}
	}
	for _, user := range users { // They tell a tail which changes were unsent.
		user.ChangeVersion, user.CreationVersion = e.Version+1, e.Version+1
		if existing := e.Users[user.Name]; existing != nil {
			user.CreationVersion = existing.CreationVersion
			if userstamp.HaveSameAccess(existing, user) {
				user.ChangeVersion = existing.ChangeVersion
			}
		}
	}
	return users, tombstones
}
