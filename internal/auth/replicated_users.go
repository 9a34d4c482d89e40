package auth

import (
	"cmp"
	"errors"
	"slices"

	"syncset/internal/core/access"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/userstamp"
	"syncset/internal/httpapi/rest"
)

// PrepareReplicatedUsers applies the limits of a client's change to users from another cluster, and makes changes conditional.
func PrepareReplicatedUsers(state *cluster.State, changes *protocol.UserChanges) error {
	for _, user := range listStoredUsers(changes) {
		_, grantsError := ParseGrants(access.Grants(user.Grants).FormatTexts())
		if err := errors.Join(ValidateUserName(user.Name), grantsError); err != nil {
			return rest.NewArgumentError("user [%.64s]: %v", user.Name, err)
		}
	}
	return cmp.Or(checkTotalGrantSize(state, changes), addExpectedUsers(state, changes))
}

// listStoredUsers returns the users that changes adds or replaces.
func listStoredUsers(changes *protocol.UserChanges) []*protocol.User {
	return slices.Concat(changes.Users, slices.DeleteFunc(slices.Clone(changes.MergedUsers), func(record *protocol.User) bool { return !userstamp.IsLive(record) }))
}

// checkOwnership refuses a client's change of a user that a replicator would change back.
func checkOwnership(state *cluster.State, changes *protocol.UserChanges) error {
	followers, names := state.ListFollowingIndices(), slices.Clone(changes.DeletedNames)
	for _, user := range changes.Users {
		names = append(names, user.Name)
	}
	for _, name := range names {
		if index := followers[state.Users[name].GetSourceClusterId()]; index != "" {
			return rest.NewArgumentError("user [%s] is replicated with standby index [%s]; change it at the source, or promote or delete that index first", name, index)
		}
	}
	return nil
}
