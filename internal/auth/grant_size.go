package auth

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/userstamp"
	"syncset/internal/httpapi/rest"
)

const (
	// maxTotalGrantSize bounds the memory of all users' grants, which every process decodes.
	maxTotalGrantSize = 160 << 20
	// grantOverheadSize approximates a decoded protocol.Grant without its strings.
	grantOverheadSize = 128
	// maxEncodedUserSize leaves room for the index metadata and the shards in the one frame of 64 MiB
	// that carries the whole state to a new controller.
	maxEncodedUserSize = 40 << 20
)

// userSizes counts a list of grants that several users share once.
type userSizes struct {
	decodedGrants, encodedGrants, encodedUsers int
}

func computeUserSizes(state *cluster.State) (sizes userSizes) {
	for user, source := range state.IterateGrantLists(maps.Values(state.Users)) {
		if source != nil {
			sizes.encodedUsers += proto.Size(&protocol.User{Name: user.Name, PasswordHash: user.PasswordHash, OldPasswordHashes: user.OldPasswordHashes,
				Stamp: user.Stamp, Revocations: user.Revocations}) + maxUserNameLength
			continue
		}
		for _, grant := range user.Grants {
			sizes.decodedGrants += grantOverheadSize + proto.Size(grant)
		}
		sizes.encodedGrants += proto.Size(&protocol.User{Grants: user.Grants})
		sizes.encodedUsers += proto.Size(user)
	}
	for _, tombstone := range state.UserTombstones {
		sizes.encodedUsers += proto.Size(tombstone)
	}
	return sizes
}

// checkTotalGrantSize refuses only more users or larger grants, so that a cluster above a limit can change passwords and remove grants.
func checkTotalGrantSize(state *cluster.State, changes *protocol.UserChanges) error {
	users := listStoredUsers(changes)
	if !slices.ContainsFunc(users, func(user *protocol.User) bool {
		return !userstamp.AreGrantsEqual(user.Grants, state.Users[user.Name].GetGrants())
	}) {
		return nil
	}
	next := state.PreviewUsers(users)
	sizes := computeUserSizes(next)
	if sizes.encodedUsers <= maxEncodedUserSize && sizes.decodedGrants <= maxTotalGrantSize {
		return nil
	}
	previous := computeUserSizes(state)
	if sizes.encodedUsers > maxEncodedUserSize && (sizes.encodedGrants > previous.encodedGrants || len(next.Users) > len(state.Users)) {
		return rest.NewArgumentError("the names, password hashes and grants of all users, with the records of deleted ones, would take %d bytes, expected at most %d; use fewer or shorter grants", sizes.encodedUsers, maxEncodedUserSize)
	}
	if sizes.decodedGrants > max(maxTotalGrantSize, previous.decodedGrants) {
		return rest.NewArgumentError("the grants of all users would take %d bytes, expected at most %d; use patterns in place of lists of indices", sizes.decodedGrants, maxTotalGrantSize)
	}
	return nil
}
