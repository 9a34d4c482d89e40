package standby

import (
	"fmt"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func buildUser(name, password, role, owner string, changeVersion uint64) *protocol.User {
	return &protocol.User{
		Name: name, PasswordHash: []byte(password), Grants: []*protocol.Grant{{Role: role, IndexPattern: "*"}}, SourceClusterId: owner, ChangeVersion: changeVersion,
	}
}

func buildFollower(sourceClusterID string) *protocol.Index {
	return &protocol.Index{
		Name: sourceClusterID, Settings: &protocol.IndexSettings{OtherSettings: map[string]string{cluster.SettingStandby: "true"}},
		StandbyMetadata: &protocol.StandbyMetadata{SourceClusterId: sourceClusterID, HasAllUsers: true},
	}
}

func TestPlanChangesOnlyTheUsersThatTheSourceOwns(t *testing.T) {
	const noChange, replaced, deleted, shadowed = "[] [] []", `[] ["new" "west"] []`, "[a] [] []", "[] [] [a]"
	offered := buildUser("a", "new", "write", "", 0)
	for name, test := range map[string]struct {
		own, offered *protocol.User
		isFailback   bool
		expected     string
	}{
		"new":                          {nil, offered, false, replaced},
		"unchanged":                    {buildUser("a", "new", "write", "west", 0), offered, false, noChange},
		"new password":                 {buildUser("a", "old", "write", "west", 0), offered, false, replaced},
		"fewer grants":                 {buildUser("a", "new", "admin", "west", 0), offered, false, replaced},
		"revoked":                      {buildUser("a", "old", "write", "west", 0), nil, false, deleted},
		"own":                          {buildUser("a", "old", "write", "", 0), nil, false, noChange},
		"own of the same name":         {buildUser("a", "old", "write", "", 0), offered, false, shadowed},
		"own and equal":                {buildUser("a", "new", "write", "", 0), offered, false, replaced},
		"own and equal administrator":  {buildUser("a", "new", "admin", "", 0), buildUser("a", "new", "admin", "", 0), false, noChange},
		"of another source":            {buildUser("a", "new", "write", "north", 0), offered, true, noChange},
		"copied from this cluster":     {nil, buildUser("a", "new", "write", "east", 0), false, noChange},
		"taken over by both":           {buildUser("a", "new", "write", "west", 0), buildUser("a", "new", "write", "east", 0), false, `[] ["new" ""] []`},
		"revoked during the failover":  {buildUser("a", "old", "write", "", 7), nil, true, deleted},
		"changed during the failover":  {buildUser("a", "old", "write", "", 7), offered, true, replaced},
		"created after the last copy":  {buildUser("a", "old", "write", "", 8), nil, true, noChange},
		"administrator after failover": {buildUser("a", "old", "admin", "", 7), nil, true, noChange},
	} {
		state := &cluster.State{ClusterID: "east", Users: map[string]*protocol.User{}, Indices: map[string]*protocol.Index{"other": buildFollower("north")}}
		source := &protocol.SourceMetadata{ClusterId: "west"}
		if test.own != nil {
			state.Users["a"] = test.own
		}
		if test.offered != nil {
			source.Users = []*protocol.User{test.offered}
		}
		if test.isFailback {
			source.FormerSource = &protocol.StandbyMetadata{SourceClusterId: "east", SourceStateVersion: 7, HasAllUsers: true}
		}
		plan := planVersion5Copy(state, &protocol.Index{}, source)
		var stored []string
		for _, user := range plan.Users {
			stored = append(stored, string(user.PasswordHash), user.SourceClusterId)
		}
		if actual := fmt.Sprintf("%s %q %s", plan.DeletedNames, stored, plan.ShadowedNames); actual != test.expected {
			t.Errorf("%s: the deleted, stored and shadowed users are %s, expected %s", name, actual, test.expected)
		}
	}
}

func TestExportNamesAnOwnerOnlyWhileItIsFollowed(t *testing.T) {
	state := &cluster.State{
		Users:   map[string]*protocol.User{"a": buildUser("a", "", "write", "north", 0), "b": buildUser("b", "", "write", "west", 0)},
		Indices: map[string]*protocol.Index{"other": buildFollower("north")},
	}
	source := &protocol.SourceMetadata{}
	ExportUsers(state, source)
	if users := source.Users; users[0].SourceClusterId != "north" || users[1].SourceClusterId != "" || state.Users["b"].SourceClusterId != "west" {
		t.Errorf("the exported users are %v, expected only the owner north, and an unchanged state", users)
	}
}
