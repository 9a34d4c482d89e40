package cluster

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

// GetExpectedUser returns the element of UserChanges.expected_users for name that this state satisfies.
func (s *State) GetExpectedUser(name string) *protocol.User {
	return cmp.Or(s.Users[name], &protocol.User{Name: name})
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
	userCount := len(e.Users)
	for _, user := range changes.GetUsers() {
		if user.GetName() == "" {
			return refuseInvalid("user name is empty")
		} else if e.Users[user.Name] == nil {
			userCount++
		}
	}
	if userCount > MaxUserCount {
		return refuseInvalid("the cluster would have %d users: the limit is %d", userCount, MaxUserCount)
	}
	e.putUsers(changes.GetUsers())
	e.users.deleteRecords(changes.GetDeletedNames()...)
	return nil
}
