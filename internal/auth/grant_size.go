package auth

import (
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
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

func computeGrantSize(user *protocol.User) (size int) {
	for _, grant := range user.GetGrants() {
		size += grantOverheadSize + proto.Size(grant)
	}
	return size
}

// checkTotalGrantSize refuses only growth, so that a cluster above the limit can change passwords and remove grants.
func checkTotalGrantSize(state *cluster.State, changes *protocol.UserChanges) error {
	if err := checkEncodedUserSize(state, changes); err != nil {
		return err
	}
	size := 0
	for _, user := range changes.Users {
		size += computeGrantSize(user) - computeGrantSize(state.Users[user.Name])
	}
	if size <= 0 {
		return nil
	}
	for _, user := range state.Users {
		size += computeGrantSize(user)
	}
	if size > maxTotalGrantSize {
		return rest.NewArgumentError("the grants of all users would take %d bytes, expected at most %d; use patterns in place of lists of indices", size, maxTotalGrantSize)
	}
	return nil
}

// checkEncodedUserSize refuses only a change that adds users or lengthens grants.
func checkEncodedUserSize(state *cluster.State, changes *protocol.UserChanges) error {
	size, grantGrowth := 0, 0
	for _, user := range changes.Users {
		current := state.Users[user.Name]
		size += proto.Size(user) - proto.Size(current)
		grantGrowth += proto.Size(&protocol.User{Grants: user.Grants}) - proto.Size(&protocol.User{Grants: current.GetGrants()})
	}
	if grantGrowth <= 0 {
		return nil
	}
	for _, user := range state.Users {
		size += proto.Size(user)
	}
	if size > maxEncodedUserSize {
		return rest.NewArgumentError("the names, password hashes and grants of all users would take %d bytes, expected at most %d; use fewer or shorter grants", size, maxEncodedUserSize)
	}
	return nil
}
