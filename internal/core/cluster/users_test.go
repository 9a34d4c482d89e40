package cluster

import (
	"testing"

	"syncset/internal/core/protocol"
)

func TestVersionsOfAUserAreThoseOfTheCommit(t *testing.T) {
	const plannedVersion, committedVersion = 3, 8
	for clusterVersion, expectedVersion := range map[uint32]uint64{Version5: plannedVersion, VersionUserStamps: committedVersion} {
		state := BuildState(&protocol.StateDelta{ClusterId: "east", Version: committedVersion - 1, ClusterVersion: clusterVersion})
		changes := &protocol.UserChanges{Users: []*protocol.User{{Name: "scanner", PasswordHash: []byte("hash"), ChangeVersion: plannedVersion, CreationVersion: plannedVersion}}}
		request := &protocol.AdminRequest{Operation: &protocol.AdminRequest_ChangeUsers{ChangeUsers: changes}}
		state, _, _ = Apply(state, &protocol.Command{Changes: []*protocol.Change{{Operation: &protocol.Change_Admin{Admin: request}}}})
		user := state.Users["scanner"]
		if user.ChangeVersion != expectedVersion || user.CreationVersion != expectedVersion || (user.Stamp != nil) != (clusterVersion == VersionUserStamps) {
			t.Errorf("cluster version %d stores %v, expected the versions %d, and a stamp only from version %d on", clusterVersion, user, expectedVersion, VersionUserStamps)
		}
	}
}
