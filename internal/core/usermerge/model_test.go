package usermerge_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/access"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/standby"
	"syncset/internal/core/usermerge"
	"syncset/internal/core/userstamp"
)

// credential is a password or a grant of a user name. A revoked one must not work until a client that knows of that sets it again.
type credential struct{ name, value string }

type credentialSet map[credential]bool

// revocation is one removal of a credential by a client.
type revocation struct {
	credential
	number int
}

// revocationSet is false for a revocation that a later change has cancelled.
type revocationSet map[revocation]bool

// userSite is a cluster with one index. Its revocations are tracked apart from the records under test.
type userSite struct {
	state *cluster.State
	// revoked has what the site's clients have revoked, and what had been revoked at the sites from which it has copied.
	revoked revocationSet
	// source is the site that the index follows, or whose tail is pending.
	source       *userSite
	leadershipID uint64
}

// userExport is a site's metadata at some time. It stands for a delayed request, a snapshot and a disk image.
type userExport struct {
	site    *userSite
	state   *cluster.State
	revoked revocationSet
}

type userModel struct {
	t       *testing.T
	random  *rand.Rand
	sites   []*userSite
	exports []userExport
	// restoredNames are exempt from the checks, because include_users may bring back what was revoked.
	restoredNames map[string]bool
	// keepsAdministrators keeps each site's user "admin" an administrator, so that no revocation has to wait.
	keepsAdministrators bool
	// hasFrequentElections lets a record have more authors than it lists, which puts the older lists of grants in doubt.
	hasFrequentElections bool
	// addsNoAdministrators avoids the users that a failback at cluster version 5 leaves unchanged.
	addsNoAdministrators bool
	// relayedRevocations have reached a site that does not store their user, and so not the new list of grants. They
	// remove none of keptGrants, which a client has carried over into another list, from a concurrent list.
	relayedRevocations revocationSet
	keptGrants         credentialSet
	// recurringGrants has the grant that clients remove and set again, by the identity of its user.
	recurringGrants map[string]*protocol.Grant
	valueCount      int
	steps           []string
}

var userSeedCount = flag.Int("user-seeds", 100, "the number of runs of the model of users")

var modelUserNames = []string{"admin", "operator", "reports", "scanner"}

func (m *userModel) requireTrue(condition bool, format string, arguments ...any) {
	m.t.Helper()
	if !condition {
		m.t.Fatalf("users violated: %s, after:\n%s", fmt.Sprintf(format, arguments...), strings.Join(m.steps, "\n"))
	}
}

func (m *userModel) recordStep(format string, arguments ...any) {
	m.steps = append(m.steps, fmt.Sprintf(format, arguments...))
}

func newUserModel(t *testing.T, seed uint64, clusterVersion uint32) *userModel {
	m := &userModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), restoredNames: map[string]bool{}, recurringGrants: map[string]*protocol.Grant{}, steps: []string{fmt.Sprint("seed ", seed)}}
	m.relayedRevocations, m.keptGrants = revocationSet{}, credentialSet{}
	for _, id := range []string{"east", "west", "north"} {
		site := &userSite{state: cluster.BuildState(&protocol.StateDelta{ClusterId: id, Version: 1, ClusterVersion: clusterVersion}), revoked: revocationSet{}}
		m.sites = append(m.sites, site)
		m.putUser(site, &protocol.User{Name: "admin", PasswordHash: m.newPassword(), Grants: access.AllGrants})
	}
	return m
}

func (m *userModel) newPassword() []byte {
	m.valueCount++
	return fmt.Append(nil, "password-", m.valueCount)
}

func (m *userModel) newGrant() *protocol.Grant {
	m.valueCount++
	return &protocol.Grant{Role: access.RoleWrite, IndexPattern: fmt.Sprint("index-", m.valueCount)}
}

// listCredentials omits the grants that several lists have.
func listCredentials(user *protocol.User) credentialSet {
	credentials := credentialSet{}
	for _, hash := range userstamp.ListHashes(user) {
		credentials[credential{user.Name, string(hash)}] = true
	}
	for _, grant := range user.GetGrants() {
		if grant.Role == access.RoleWrite {
			credentials[credential{user.Name, grant.IndexPattern}] = true
		}
	}
	return credentials
}

func isAdministrator(user *protocol.User) bool {
	return access.Grants(user.GetGrants()).IsAdministrator()
}

func countAdministrators(state *cluster.State) int {
	return len(slices.DeleteFunc(slices.Collect(maps.Values(state.Users)), func(user *protocol.User) bool { return !isAdministrator(user) }))
}

// applyChange also passes the state through its delta or its snapshot, as nodes receive it.
func (m *userModel) applyChange(site *userSite, change *protocol.Change) {
	m.t.Helper()
	if site.leadershipID == 0 || m.hasFrequentElections && m.random.IntN(3) == 0 {
		site.leadershipID = m.random.Uint64() | 1
	}
	next, delta, results := cluster.Apply(site.state, &protocol.Command{Changes: []*protocol.Change{change}, LeadershipId: site.leadershipID})
	m.requireTrue(results[0].Error == protocol.AdminError_ADMIN_ERROR_NONE, "%v is refused: %v", change, results[0])
	if delta == nil || m.random.IntN(8) == 0 {
		delta = next.BuildSnapshot()
	}
	var err error
	site.state, _, err = cluster.ApplyDelta(site.state, delta)
	m.requireTrue(err == nil && countAdministrators(site.state) > 0, "%s has no administrator, or the error %v", next.ClusterID, err)
}

func (m *userModel) changeUsers(site *userSite, changes *protocol.UserChanges) {
	m.applyChange(site, &protocol.Change{Operation: &protocol.Change_Admin{Admin: &protocol.AdminRequest{Operation: &protocol.AdminRequest_ChangeUsers{ChangeUsers: changes}}}})
}

func (m *userModel) putUser(site *userSite, user *protocol.User) {
	previous := site.state.Users[user.Name]
	m.recordStep("%s sets %s to %v", site.state.ClusterID, user.Name, slices.Collect(maps.Keys(listCredentials(user))))
	if userstamp.IsLive(user) {
		user.ChangeVersion, user.CreationVersion = site.state.Version+1, site.state.Version+1
		m.changeUsers(site, &protocol.UserChanges{Users: []*protocol.User{user}})
	} else {
		m.changeUsers(site, &protocol.UserChanges{DeletedNames: []string{user.Name}})
	}
	credentials, previousCredentials := listCredentials(user), listCredentials(previous)
	m.valueCount++
	for replaced := range previousCredentials {
		if !credentials[replaced] {
			site.revoked[revocation{replaced, m.valueCount}] = true
		}
	}
	for known := range site.revoked {
		isImplied := known.name == user.Name && isAdministrator(user) && !strings.HasPrefix(known.value, "password") // admin:* includes every grant.
		if isImplied || credentials[known.credential] && !previousCredentials[known.credential] {
			site.revoked[known] = false
		}
	}
}

const recurringGrantPrefix = "recurring-"

// changeGrants returns the grants of user with one more or one less. Half of the changes lead to a list that it may have had.
func (m *userModel) changeGrants(user *protocol.User) access.Grants {
	stamp := userstamp.GetStamp(user)
	identity := fmt.Sprint(user.Name, stamp.CreatorId, stamp.CreationNumber)
	if m.recurringGrants[identity] == nil {
		m.recurringGrants[identity] = &protocol.Grant{Role: access.RoleWrite, IndexPattern: recurringGrantPrefix + m.newGrant().IndexPattern}
	}
	toggled := []*protocol.Grant{m.recurringGrants[identity], m.recurringGrants[identity], m.newGrant(), user.Grants[m.random.IntN(len(user.Grants))]}[m.random.IntN(4)]
	if toggled.Role != access.RoleWrite {
		return user.Grants
	} else if listCredentials(user)[credential{user.Name, toggled.IndexPattern}] && len(user.Grants) > 1 {
		return slices.DeleteFunc(slices.Clone(user.Grants), func(grant *protocol.Grant) bool { return proto.Equal(grant, toggled) })
	}
	return append(slices.Clone(user.Grants), toggled)
}

// changeRandomUser makes a change that the API allows.
func (m *userModel) changeRandomUser(site *userSite) {
	name := modelUserNames[m.random.IntN(len(modelUserNames))]
	existing := site.state.Users[name]
	if site.state.ListFollowingIndices()[existing.GetSourceClusterId()] != "" {
		return
	}
	user := &protocol.User{Name: name, PasswordHash: existing.GetPasswordHash(), OldPasswordHashes: existing.GetOldPasswordHashes(), Grants: existing.GetGrants()}
	grants := access.Grants{{Role: access.RoleRead, IndexPattern: "*"}, m.newGrant()}
	if m.random.IntN(3) == 0 && !m.addsNoAdministrators {
		grants = append(grants, access.AllGrants...)
	}
	switch choice := m.random.IntN(12); {
	case existing == nil:
		user.PasswordHash, user.Grants = m.newPassword(), grants
	case choice >= 5 && !isAdministrator(existing):
		changeCount := []int{1, 1, 1, 2, 2, 3, 8}[m.random.IntN(7)]
		if m.hasFrequentElections && m.random.IntN(16) == 0 {
			changeCount = 60
		}
		for range changeCount {
			changed := proto.CloneOf(user)
			changed.Grants = m.changeGrants(site.state.Users[name])
			maps.Copy(m.keptGrants, listCredentials(&protocol.User{Name: name, Grants: changed.Grants}))
			m.putUser(site, changed)
		}
		return
	case choice == 0:
		user = &protocol.User{Name: name}
	case choice == 1:
		user.Grants = grants
	case choice == 2 && len(existing.OldPasswordHashes) < 3:
		user.PasswordHash, user.OldPasswordHashes = m.newPassword(), userstamp.ListHashes(existing)
	case choice == 3:
		user.OldPasswordHashes = nil
	default:
		user.PasswordHash, user.OldPasswordHashes = m.newPassword(), nil
	}
	if !isAdministrator(existing) || isAdministrator(user) || countAdministrators(site.state) > 1 && (name != "admin" || !m.keepsAdministrators) {
		m.putUser(site, user)
	}
}

func (m *userModel) setIndex(site *userSite, index *protocol.Index) {
	next := *site.state
	next.Indices = map[string]*protocol.Index{index.Name: index}
	site.state = &next
}

// followSite replaces the index with a new standby, which abandons any tail.
func (m *userModel) followSite(site, source *userSite) {
	m.recordStep("%s follows %s", site.state.ClusterID, source.state.ClusterID)
	settings := &protocol.IndexSettings{ShardCount: 1, RoutingShardCount: 1, MinInSyncCopies: 1, OtherSettings: map[string]string{cluster.SettingStandby: "true"}}
	m.setIndex(site, &protocol.Index{Name: "scans", Uuid: "uuid", Settings: settings})
	site.source = source
}

func (m *userModel) promoteSite(site *userSite) {
	m.recordStep("%s is promoted", site.state.ClusterID)
	index := proto.CloneOf(site.state.Indices["scans"])
	index.Settings.OtherSettings, index.StandbyPromotion = nil, &protocol.StandbyPromotion{Phase: protocol.StandbyPromotion_TAIL_PENDING, StateVersion: site.state.Version}
	m.setIndex(site, index)
}

func (s *userSite) exportUsers() userExport {
	return userExport{site: s, state: s.state, revoked: maps.Clone(s.revoked)}
}

// copyUsers replicates export, or recovers it as a tail. It may end after maxCommandCount commands.
func (m *userModel) copyUsers(site *userSite, export userExport, maxCommandCount int) (plan standby.UserPlan) {
	m.recordStep("%s copies version %d of %s with at most %d commands", site.state.ClusterID, export.state.Version, export.state.ClusterID, maxCommandCount)
	source := &protocol.SourceMetadata{ClusterId: export.state.ClusterID}
	if index := export.state.Indices["scans"]; cluster.WasPromoted(index) {
		source.FormerSource = index.StandbyMetadata
	}
	standby.ExportUsers(export.state, source)
	site.receiveCancellations(export, maxCommandCount < unlimitedCommandCount)
	for range maxCommandCount {
		index := site.state.Indices["scans"]
		request := standby.UserRequest{Index: index, Source: source, SourceStateVersion: export.state.Version, IsTail: cluster.IsTailPending(index)}
		plan = request.PlanUsers(site.state)
		changes, isLast := plan.BuildNextChanges(site.state)
		isRecorded := index.StandbyMetadata.GetHasAllUsers() && index.StandbyMetadata.HasUserStamps == plan.HasStamps
		m.applyChange(site, &protocol.Change{Operation: &protocol.Change_Admin{Admin: &protocol.AdminRequest{Operation: &protocol.AdminRequest_ReplicateMetadata{ReplicateMetadata: &protocol.MetadataReplication{
			IndexUuid: index.Uuid, SourceClusterId: source.ClusterId, ReadStateVersion: site.state.Version, SourceStateVersion: export.state.Version, IsTail: request.IsTail,
			ExpectedSettings: index.Settings, Settings: index.Settings, UserChanges: changes, HasAllUsers: isLast, HasUserStamps: plan.HasStamps,
		}}}}})
		if changes == nil && isRecorded {
			for revoked := range export.revoked {
				if _, isKnown := site.revoked[revoked]; !isKnown && revoked.name != plan.RetainedName {
					own, offered := site.state.Users[revoked.name], export.state.Users[revoked.name]
					if offered != nil && (own == nil || userstamp.GetCreatorID(own) != userstamp.GetCreatorID(offered)) {
						m.relayedRevocations[revoked] = true
					}
					site.revoked[revoked] = true
				}
			}
			m.checkDifferences(site, export, plan)
			return plan
		}
	}
	m.requireTrue(maxCommandCount < unlimitedCommandCount, "the copy does not end: %v", plan)
	return plan
}

// receiveCancellations also cancels the revocations of a recurring grant that both sites lack, because either may then set it again.
// With isPartial, the site may or may not receive a revocation, and so may or may not cancel it later.
func (s *userSite) receiveCancellations(export userExport, isPartial bool) {
	for _, revocations := range []revocationSet{export.revoked, s.revoked} {
		for known, isInForce := range revocations {
			if !isInForce || strings.HasPrefix(known.value, recurringGrantPrefix) && (isPartial && !s.revoked[known] ||
				!listCredentials(s.state.Users[known.name])[known.credential] && !listCredentials(export.state.Users[known.name])[known.credential]) {
				s.revoked[known] = false
			}
		}
	}
}

const unlimitedCommandCount = 20

// checkDifferences requires that a standby names each of its source's users that it does not have, and that its
// clients can delete a user that the source lacks.
func (m *userModel) checkDifferences(site *userSite, export userExport, plan standby.UserPlan) {
	for name, offered := range export.state.Users {
		isExplained := slices.Contains(plan.ShadowedNames, name) || name == plan.RetainedName || offered.SourceClusterId == site.state.ClusterID || cluster.IsTailPending(site.state.Indices["scans"])
		m.requireTrue(isExplained || userstamp.HaveSameAccess(site.state.Users[name], offered), "%s lacks the source's %s, and does not name it", site.state.ClusterID, name)
	}
	for name, own := range site.state.Users {
		isLocked := site.state.ListFollowingIndices()[own.SourceClusterId] != ""
		m.requireTrue(!isLocked || export.state.Users[name] != nil || name == plan.RetainedName, "neither site can delete %s at %s", name, site.state.ClusterID)
	}
}

func (m *userModel) restoreUsers(site *userSite, export userExport, isRequested bool) {
	m.recordStep("%s restores version %d of %s with isRequested=%t", site.state.ClusterID, export.state.Version, export.state.ClusterID, isRequested)
	snapshot, changes := export.state.BuildSnapshot(), &protocol.UserChanges{}
	for _, saved := range slices.Concat(snapshot.Users, snapshot.UserTombstones) {
		if record := usermerge.RestoreRecord(site.state, saved, isRequested); record != nil && site.state.Users[saved.Name] == nil {
			m.requireTrue(!isRequested || userstamp.HaveSameAccess(record, saved), "include_users does not restore %s", saved.Name)
			changes.MergedUsers = append(changes.MergedUsers, record)
			m.restoredNames[saved.Name] = m.restoredNames[saved.Name] || isRequested && userstamp.IsLive(saved)
		}
	}
	site.receiveCancellations(export, true)
	m.changeUsers(site, changes)
}

func (m *userModel) checkRevocations() {
	for _, site := range m.sites {
		accepted := credentialSet{}
		for _, user := range site.state.Users {
			maps.Copy(accepted, listCredentials(user))
		}
		for known, isInForce := range site.revoked {
			if isInForce && accepted[known.credential] {
				m.requireTrue(m.restoredNames[known.name] || m.relayedRevocations[known] && m.keptGrants[known.credential], "%s accepts the revoked %v", site.state.ClusterID, known)
			}
		}
	}
}

func (m *userModel) runRandomStep() {
	site, other := m.sites[m.random.IntN(len(m.sites))], m.sites[m.random.IntN(len(m.sites))]
	m.exports = append(m.exports, other.exportUsers())
	earlier := m.exports[m.random.IntN(len(m.exports))]
	switch choice := m.random.IntN(100); {
	case choice < 50:
		m.changeRandomUser(site)
	case choice < 70 && site.source != nil:
		m.copyUsers(site, site.source.exportUsers(), []int{1, unlimitedCommandCount, unlimitedCommandCount}[m.random.IntN(3)])
	case choice < 78 && earlier.site == site.source:
		m.copyUsers(site, earlier, unlimitedCommandCount)
	case choice >= 78 && choice < 86 && site != other:
		m.followSite(site, other)
	case choice >= 86 && choice < 94 && cluster.AcceptsPages(site.state.Indices["scans"]):
		m.promoteSite(site)
	case choice >= 94 && choice < 98:
		m.restoreUsers(site, earlier, m.random.IntN(8) == 0)
	case choice >= 98:
		m.recordStep("%s returns to the disk images of version %d", earlier.state.ClusterID, earlier.state.Version)
		earlier.site.state, earlier.site.revoked, earlier.site.source = earlier.state, maps.Clone(earlier.revoked), nil
		earlier.site.leadershipID = 0
		m.setIndex(earlier.site, &protocol.Index{Name: "scans"})
	}
}

// Half of the runs begin with users of cluster version 5.
func TestModelAcceptsNoCredentialAtASiteThatHasReceivedItsRevocation(t *testing.T) {
	for seed := range uint64(*userSeedCount) {
		m := newUserModel(t, seed, []uint32{cluster.Version5, cluster.VersionUserStamps}[seed%2])
		m.runUpgrade()
		m.hasFrequentElections = seed%4 < 2
		for range 200 {
			m.runRandomStep()
			m.checkRevocations()
		}
	}
}

// runUpgrade finalizes the sites in random order, while both standbys must mirror the changes of the first site.
func (m *userModel) runUpgrade() {
	source, order := m.sites[0], m.random.Perm(len(m.sites))
	m.followSite(m.sites[1], source)
	m.followSite(m.sites[2], source)
	for step := range len(order) + 1 {
		for range m.random.IntN(12) {
			m.changeRandomUser(source)
			if site := m.sites[m.random.IntN(len(m.sites))]; site != source && m.random.IntN(2) == 0 {
				m.requireMirror(site)
			}
		}
		if step < len(order) {
			m.finalizeSite(m.sites[order[step]])
		}
	}
	m.requireMirror(m.sites[1])
	m.requireMirror(m.sites[2])
}

func (m *userModel) finalizeSite(site *userSite) {
	m.recordStep("%s is finalized", site.state.ClusterID)
	m.applyChange(site, &protocol.Change{Operation: &protocol.Change_RaiseVersion{RaiseVersion: &protocol.VersionChange{Version: cluster.VersionUserStamps}}})
}

func (m *userModel) requireMirror(site *userSite) {
	ownAdministrator := site.state.Users["admin"]
	site.source.leadershipID = 0
	m.copyUsers(site, site.source.exportUsers(), unlimitedCommandCount)
	for _, name := range modelUserNames[1:] {
		m.requireTrue(userstamp.HaveSameAccess(site.state.Users[name], site.source.state.Users[name]), "%s has %v, expected %v",
			site.state.ClusterID, site.state.FindUserRecord(name), site.source.state.FindUserRecord(name))
	}
	m.requireTrue(userstamp.HaveSameAccess(site.state.Users["admin"], ownAdministrator), "%s has lost its own administrator", site.state.ClusterID)
}

// Only one site changes users at a time, so no revocation is in doubt, and the sites must end with the same users.
func TestModelLosesNoUserInFailoversAndFailbacks(t *testing.T) {
	for seed := range uint64(*userSeedCount) / 2 {
		m := newUserModel(t, seed, cluster.Version5)
		m.keepsAdministrators = true
		m.runUpgrade()
		primary := m.sites[0]
		for range 6 {
			next := m.sites[(slices.Index(m.sites, primary)+1+m.random.IntN(2))%len(m.sites)]
			for range m.random.IntN(30) {
				m.changeRandomUser(primary)
			}
			m.promoteSite(next)
			m.requireMirror(next)
			for range m.random.IntN(30) {
				m.changeRandomUser(next)
			}
			primary = next
			for _, site := range m.sites {
				if site != primary {
					m.followSite(site, primary)
					m.requireMirror(site)
				}
			}
			m.checkRevocations()
		}
	}
}

// Both sites change the same users within the lag, which the steps of runRandomStep rarely do.
func TestModelKeepsTheRevocationsOfBothSitesInAFailover(t *testing.T) {
	for seed := range uint64(*userSeedCount) {
		m := newUserModel(t, seed, cluster.Version5)
		m.runUpgrade()
		for range 8 {
			m.changeRandomUser(m.sites[0])
		}
		m.requireMirror(m.sites[1])
		m.promoteSite(m.sites[1])
		m.hasFrequentElections = seed%2 == 0
		for range 12 {
			m.changeRandomUser(m.sites[m.random.IntN(2)])
		}
		m.copyUsers(m.sites[1], m.sites[0].exportUsers(), unlimitedCommandCount)
		m.checkRevocations()
		for _, site := range []*userSite{m.sites[0], m.sites[2]} {
			m.followSite(site, m.sites[1])
			m.copyUsers(site, m.sites[1].exportUsers(), unlimitedCommandCount)
			m.checkRevocations()
		}
	}
}

// Each site is finalized before any step of two failovers, or never. An interrupted copy precedes each change.
func TestModelLosesNoUserWheneverTheSitesAreFinalized(t *testing.T) {
	for seed := range uint64(*userSeedCount) * 2 {
		m := newUserModel(t, seed, cluster.Version5)
		m.keepsAdministrators, m.addsNoAdministrators = true, true
		primary, next := m.sites[0], m.sites[1]
		changeUsers := func() {
			for range m.random.IntN(6) {
				m.changeRandomUser(primary)
			}
		}
		requireMirror := func() { m.requireMirror(next) }
		steps := []func(){
			func() { m.followSite(next, primary) }, requireMirror, changeUsers, requireMirror, changeUsers, func() { m.copyUsers(next, primary.exportUsers(), 1) }, changeUsers, requireMirror,
			changeUsers, func() { m.promoteSite(next) }, requireMirror, func() { primary, next = next, primary }, changeUsers,
		}
		steps = slices.Concat(steps, steps, steps[:4])
		finalizationSteps := []int{m.random.IntN(len(steps) / 2), m.random.IntN(len(steps) + 1)}
		for number, runStep := range steps {
			for i, finalizationStep := range finalizationSteps {
				if number == finalizationStep {
					m.finalizeSite(m.sites[(i+int(seed))%2])
				}
			}
			runStep()
		}
	}
}
