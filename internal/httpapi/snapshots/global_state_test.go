package snapshots

import (
	"fmt"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestInterruptedRestoreOfUsersContinues(t *testing.T) {
	metadata := &protocol.StateDelta{ClusterId: "source"}
	for i := range 30 {
		metadata.Users = append(metadata.Users, &protocol.User{Name: fmt.Sprint("scanner-", i), PasswordHash: make([]byte, maxBatchSize/11)})
	}
	applyRequest := func(state *cluster.State, request *protocol.AdminRequest) *cluster.State {
		state, _, results := cluster.Apply(state, &protocol.Command{Changes: []*protocol.Change{{Operation: &protocol.Change_Admin{Admin: request}}}})
		if results[0].Error != protocol.AdminError_ADMIN_ERROR_NONE {
			t.Fatal(results[0])
		}
		return state
	}
	restoreUsers := func(state *cluster.State, maxRequestCount int) *cluster.State {
		users, _ := selectUsers(state, metadata, false)
		requests := buildUserRequests(state, users, metadata.ClusterId)
		for _, request := range requests[:min(len(requests), maxRequestCount)] {
			state = applyRequest(state, request)
		}
		return state
	}
	for requestCount := range 6 {
		state := cluster.BuildState(&protocol.StateDelta{ClusterId: "target", ClusterVersion: cluster.LatestVersion, Users: []*protocol.User{{Name: "admin"}}})
		state = restoreUsers(restoreUsers(state, requestCount), 100)
		if len(state.Users) != 1+len(metadata.Users) || len(state.Settings) > 0 {
			t.Fatalf("after an interruption at request %d the cluster has %d users and the settings %v", requestCount, len(state.Users), state.Settings)
		}
		state = applyRequest(state, &protocol.AdminRequest{Operation: &protocol.AdminRequest_DeleteUser{DeleteUser: "scanner-29"}})
		if restoreUsers(state, 100).Users["scanner-29"] != nil {
			t.Fatal("a later restore has brought back a revoked user")
		}
	}
}

func TestClusterIsNewOnlyUntilItsUsersAreRestored(t *testing.T) {
	metadata := &protocol.StateDelta{ClusterId: "source", Users: []*protocol.User{{Name: "revoked"}}}
	state := cluster.BuildState(&protocol.StateDelta{ClusterId: "target", Users: []*protocol.User{{Name: "admin"}}})
	state.Settings = map[string]string{"syncset.internal.users_restored": "true"} // The name is part of the stored format.
	if users, _ := selectUsers(state, metadata, false); len(users) > 0 {
		t.Fatalf("a second restore selects %v, expected no user", users)
	}
}

func TestRestoredUserGetsTheSharedGrantsOfTheSnapshot(t *testing.T) {
	metadata := &protocol.StateDelta{Users: []*protocol.User{
		{Name: "first", Grants: []*protocol.Grant{{Role: "read", IndexPattern: "scans"}}}, {Name: "second", PasswordHash: []byte("hash"), GrantsFrom: "first"},
	}}
	state := cluster.BuildState(&protocol.StateDelta{Users: []*protocol.User{{Name: "first", Grants: []*protocol.Grant{{Role: "admin", IndexPattern: "*"}}}}})
	if users, _ := selectUsers(state, metadata, true); len(users) != 1 || users[0].GrantsFrom != "" || len(users[0].Grants) != 1 || users[0].Grants[0].Role != "read" {
		t.Errorf("the restore selects %v, expected the second user with read:scans", users)
	}
}
