package cluster_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

// buildUser returns a user with 100 grants of 0.5 KB. The one in the middle is distinctGrant.
func buildUser(name string, distinctGrant *protocol.Grant) *protocol.User {
	grants := slices.Repeat([]*protocol.Grant{{Role: "create", IndexPattern: "scans", IdPrefix: strings.Repeat("x", 500)}}, 100)
	grants[50] = distinctGrant
	return &protocol.User{Name: name, PasswordHash: []byte(name), OldPasswordHashes: [][]byte{[]byte("old " + name)}, Grants: grants}
}

func TestSnapshotHasEachSharedGrantListOnce(t *testing.T) {
	distinctGrants := []*protocol.Grant{
		{Role: "create", IndexPattern: "ab", IdPrefix: "c"}, {Role: "create", IndexPattern: "a", IdPrefix: "bc"}, {Role: "create", IndexPattern: "ab", IdPrefix: "d"},
		{Role: cluster.AdminRole, IndexPattern: "a"},
	}
	const userCount, expectedListCount, version = 200, 3 + 200/4, cluster.LatestVersion
	state, expected := &cluster.State{ClusterID: "cluster", Version: 1, ClusterVersion: version}, []*protocol.User{}
	applyChanges := func(users []*protocol.User, deletedNames ...string) {
		var err error
		state, _, err = cluster.ApplyDelta(state, &protocol.StateDelta{
			FormatVersion: cluster.FormatVersion, ClusterId: state.ClusterID, BaseVersion: state.Version, Version: state.Version + 1,
			ClusterVersion: version, Users: users, DeletedUserNames: deletedNames,
		})
		testutil.RequireNoError(t, err)
	}
	for number := range userCount {
		expected = append(expected, buildUser(fmt.Sprintf("user%03d", number), distinctGrants[number%4]))
		applyChanges([]*protocol.User{proto.CloneOf(expected[number])})
	}
	// These are the users from which others got their lists.
	expected[1] = buildUser("user001", distinctGrants[2])
	applyChanges(expected[1:2], "user000")
	expected = expected[1:]

	snapshot, listCount := proto.CloneOf(state.BuildSnapshot()), 0
	for _, user := range snapshot.Users {
		listCount += min(1, len(user.Grants))
	}
	if listCount != expectedListCount {
		t.Errorf("the snapshot has %d lists of grants, expected %d", listCount, expectedListCount)
	}
	if !slices.EqualFunc(cluster.ExpandUsers(snapshot), expected, func(left, right *protocol.User) bool { return proto.Equal(left, right) }) {
		t.Errorf("the users of the snapshot differ from those of the deltas")
	}
	decoded, _, err := cluster.ApplyDelta(nil, snapshot)
	testutil.RequireNoError(t, err)
	if !proto.Equal(decoded.BuildSnapshot(), snapshot) || &decoded.Users["user004"].Grants[0] != &decoded.Users["user008"].Grants[0] {
		t.Errorf("the decoded state has another snapshot, or does not share equal lists")
	}
}

func TestSmallSnapshotRepeatsGrantLists(t *testing.T) {
	users := []*protocol.User{buildUser("first", &protocol.Grant{}), buildUser("second", &protocol.Grant{})}
	snapshot := cluster.BuildState(&protocol.StateDelta{ClusterVersion: cluster.Version4, Users: users}).BuildSnapshot()
	if !proto.Equal(snapshot.Users[1], users[1]) {
		t.Errorf("the second user has grants_from=%q, expected its own list", snapshot.Users[1].GrantsFrom)
	}
}
