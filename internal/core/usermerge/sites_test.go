package usermerge_test

import (
	"fmt"
	"slices"
	"testing"

	"syncset/internal/core/access"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/standby"
	"syncset/internal/core/userstamp"
)

func buildReader(name, password string) *protocol.User {
	return &protocol.User{Name: name, PasswordHash: []byte(password), Grants: access.Grants{access.SplitGrant("read:scans")}}
}

func TestLastAdministratorIsNamedAndRevokedOnceThereIsAnother(t *testing.T) {
	m := newUserModel(t, 0, cluster.VersionUserStamps)
	east, west := m.sites[0], m.sites[1]
	m.putUser(east, &protocol.User{Name: "operator", PasswordHash: m.newPassword(), Grants: access.AllGrants})
	m.putUser(east, buildReader("stolen", "first"))
	m.followSite(west, east)
	m.requireMirror(west)
	m.putUser(west, &protocol.User{Name: "admin"})
	m.putUser(east, &protocol.User{Name: "stolen"})
	m.putUser(east, &protocol.User{Name: "operator"})
	m.putUser(west, buildReader("admin", "own"))
	plan := m.copyUsers(west, east.exportUsers(), unlimitedCommandCount)
	m.requireTrue(plan.RetainedName == "operator" && west.state.Users["stolen"] == nil, "the plan is %v, expected to retain only operator", plan)
	m.putUser(west, &protocol.User{Name: "second", PasswordHash: m.newPassword(), Grants: access.AllGrants})
	plan = m.copyUsers(west, east.exportUsers(), unlimitedCommandCount)
	m.requireTrue(plan.RetainedName == "" && west.state.Users["operator"] == nil, "the plan is %v, expected the deletion of operator", plan)
}

// The failover happens while west is at version 5, so its revocations leave no record.
func TestFailbackAfterAnUpgradeTakesOverTheRevocationsOfVersion5(t *testing.T) {
	for finalizedStep := range 3 {
		m := newUserModel(t, 0, cluster.Version5)
		east, west := m.sites[0], m.sites[1]
		finalizeAtStep := func(site *userSite, step int) {
			if step == finalizedStep {
				m.finalizeSite(site)
			}
		}
		finalizeAtStep(east, 0)
		for _, name := range modelUserNames[1:] {
			m.putUser(east, buildReader(name, "first"))
		}
		m.followSite(west, east)
		m.requireMirror(west)
		m.promoteSite(west)
		m.putUser(east, &protocol.User{Name: "operator"})
		m.putUser(west, &protocol.User{Name: "reports"})
		m.putUser(west, buildReader("scanner", "second"))
		m.finalizeSite(west)
		finalizeAtStep(east, 1)
		m.copyUsers(west, east.exportUsers(), unlimitedCommandCount)
		finalizeAtStep(east, 2)
		m.followSite(east, west)
		m.requireMirror(east)
		m.checkRevocations()
		m.requireTrue(len(east.state.Users) == 2 && string(east.state.Users["scanner"].GetPasswordHash()) == "second", "east has %v, expected admin and scanner", east.state.Users)
	}
}

func TestTailAddsNoUserWhoseNameTheNewSiteHasDeleted(t *testing.T) {
	m := newUserModel(t, 0, cluster.VersionUserStamps)
	east, west := m.sites[0], m.sites[1]
	m.putUser(west, &protocol.User{Name: "second", PasswordHash: m.newPassword(), Grants: access.AllGrants})
	m.followSite(west, east)
	m.requireMirror(west)
	m.promoteSite(west)
	m.putUser(east, buildReader("scanner", "first"))
	m.putUser(west, buildReader("scanner", "second"))
	m.putUser(west, &protocol.User{Name: "scanner"})
	m.putUser(west, &protocol.User{Name: "admin"})
	plan := m.copyUsers(west, east.exportUsers(), unlimitedCommandCount)
	m.requireTrue(len(west.state.Users) == 1 && slices.Equal(plan.ShadowedNames, []string{"admin"}), "west has %v after %v, expected only second", west.state.Users, plan)
	m.followSite(east, west)
	m.requireMirror(east)
}

// Random runs rarely have a source without any record of a name.
func TestModelKeepsAndReleasesAUserThatTheSourceHasLost(t *testing.T) {
	m := newUserModel(t, 0, cluster.VersionUserStamps)
	east, west := m.sites[0], m.sites[1]
	image := east.exportUsers()
	m.putUser(east, buildReader("scanner", "first"))
	m.followSite(west, east)
	m.requireMirror(west)
	request := standby.UserRequest{Index: west.state.Indices["scans"], Source: &protocol.SourceMetadata{ClusterId: "east"}}
	standby.ExportUsers(image.state, request.Source)
	names := request.PlanUsers(west.state).ShadowedNames
	m.copyUsers(west, image, unlimitedCommandCount)
	m.requireTrue(west.state.Users["scanner"] != nil && slices.Contains(names, "scanner"), "west has %v and names %v, expected scanner in both", west.state.Users, names)
}

func TestPasswordThatAClientSetsAgainIsReplicated(t *testing.T) {
	m := newUserModel(t, 0, cluster.VersionUserStamps)
	east, west := m.sites[0], m.sites[1]
	m.followSite(west, east)
	for range 300 {
		if password := []string{"", "a", "b", "c", "d", "e", "f", "g"}[m.random.IntN(8)]; password != "" {
			m.putUser(east, buildReader("scanner", password))
		} else if east.state.Users["scanner"] != nil {
			m.putUser(east, &protocol.User{Name: "scanner"})
		}
		if m.random.IntN(3) == 0 {
			m.requireMirror(west)
		}
	}
	revoked := west.state.FindUserRecord("scanner").Revocations
	m.requireTrue(len(revoked) == 1 && len(revoked[0].Passwords.Values) <= 4, "the revocations are %v, expected at most 4 passwords", revoked)
}

func BenchmarkPlanOfOneChange(b *testing.B) {
	records := &protocol.StateDelta{ClusterId: "west", ClusterVersion: cluster.VersionUserStamps}
	for number := range cluster.MaxUserCount {
		name := fmt.Sprint("scanner-", number)
		user := userstamp.StampChange(userstamp.StampChange(nil, buildReader(name, "first"), "east"), buildReader(name, "second"), "east")
		user.SourceClusterId = "east"
		records.Users = append(records.Users, user)
	}
	state, source := cluster.BuildState(records), &protocol.SourceMetadata{ClusterId: "east", HasUserStamps: true, Users: slices.Clone(records.Users)}
	source.Users[0] = userstamp.StampChange(source.Users[0], buildReader("scanner-0", "third"), "east")
	for b.Loop() {
		if plan := (&standby.UserRequest{Index: &protocol.Index{}, Source: source}).PlanUsers(state); len(plan.Records) != 1 {
			b.Fatalf("the plan has %d records, expected 1", len(plan.Records))
		}
	}
}

func TestTailRevokesAnUnsentUserThatTheNewSiteHasCreatedAgain(t *testing.T) {
	m := newUserModel(t, 0, cluster.VersionUserStamps)
	east, west := m.sites[0], m.sites[1]
	m.followSite(west, east)
	m.requireMirror(west)
	m.putUser(east, buildReader("scanner", "first"))
	m.promoteSite(west)
	m.putUser(west, buildReader("scanner", "second"))
	m.copyUsers(west, east.exportUsers(), unlimitedCommandCount)
	m.followSite(east, west)
	m.requireMirror(east)
	m.putUser(west, &protocol.User{Name: "scanner"})
	m.requireMirror(east)
}

// Random runs rarely have a revocation beside more leaderships than a record lists.
func TestModelIntersectsAListThatIsTooOldToBeListed(t *testing.T) {
	m := newUserModel(t, 0, cluster.VersionUserStamps)
	east, west := m.sites[0], m.sites[1]
	user := buildReader("scanner", "first")
	user.Grants = append(user.Grants, m.newGrant())
	m.putUser(east, user)
	m.followSite(west, east)
	m.requireMirror(west)
	m.putUser(east, buildReader("scanner", "first"))
	m.promoteSite(west)
	for range 40 {
		west.leadershipID = 0
		m.putUser(west, &protocol.User{Name: user.Name, PasswordHash: user.PasswordHash, Grants: append(slices.Clone(user.Grants), m.newGrant())})
	}
	m.copyUsers(west, east.exportUsers(), unlimitedCommandCount)
	m.checkRevocations()
}
