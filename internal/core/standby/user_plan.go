package standby

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/access"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/usermerge"
	"syncset/internal/core/userstamp"
)

// maxUserChangeSize bounds the encoded users of one command, including the expected ones.
const maxUserChangeSize = 512 << 10

// UserRequest offers a source's users to the cluster of Index.
type UserRequest struct {
	Index *protocol.Index
	// Source has expanded grants, and was exported from the state with SourceStateVersion.
	Source             *protocol.SourceMetadata
	SourceStateVersion uint64
	// IsTail means that Index has been promoted.
	IsTail bool
}

// UserPlan is the result of PlanUsers. Its lists of names are ordered.
type UserPlan struct {
	// Records are the users and tombstones to store, in the order of their commits.
	Records []*protocol.User
	// HasStamps means that nothing but stamps decides between the two clusters once Records are stored.
	HasStamps bool
	// ShadowedNames stay different from the source's users.
	ShadowedNames []string
	// ConflictNames lose a password or a grant that no client has revoked, because both sites have changed them.
	ConflictNames []string
	// RetainedName is the cluster's last administrator, whose change waits until there is another one.
	RetainedName string
}

// PlanUsers returns the next changes of the users of state. The caller repeats it until the plan has no Records, and its
// HasStamps is recorded.
func (r *UserRequest) PlanUsers(state *cluster.State) UserPlan {
	if !r.hasVersion5Changes(state) {
		return r.mergeUsers(state, true).orderRecords(state)
	}
	plan := r.planVersion5Changes(state).orderRecords(state)
	if len(plan.Records) > 0 || plan.RetainedName != "" || !r.hasStamps(state) {
		return plan
	}
	if plan.Records = r.adoptStamps(state); len(plan.Records) > 0 {
		return plan
	} else if !r.IsTail {
		plan.HasStamps = true
		return plan
	}
	// The source may still have users that this cluster has deleted without a tombstone.
	revoked := r.mergeUsers(state, false).orderRecords(state)
	revoked.ShadowedNames, revoked.HasStamps = plan.ShadowedNames, false
	return revoked
}

func (r *UserRequest) hasStamps(state *cluster.State) bool {
	return r.Source.HasUserStamps && state.HasVersion(cluster.VersionUserStamps)
}

// mergeUsers merges the source's revocations and, if includesUsers, its users.
func (r *UserRequest) mergeUsers(state *cluster.State, includesUsers bool) UserPlan {
	plan, preference, followers := UserPlan{HasStamps: true}, usermerge.PreferOffered, state.ListFollowingIndices()
	if r.IsTail {
		preference = usermerge.PreferOwn
	}
	for _, offered := range r.listOfferedRecords(state) {
		own := state.FindUserRecord(offered.GetName())
		if r.isReplica(state.ClusterID, own, offered) || !includesUsers && len(offered.GetRevocations()) == 0 {
			continue
		} else if !includesUsers || own == nil && offered.GetSourceClusterId() == state.ClusterID { // It was deleted at version 5.
			offered = selectRevocations(own, offered)
		}
		record, hasConflict := usermerge.MergeRecords(own, offered, preference)
		if r.IsTail && userstamp.IsLive(record) && userstamp.IsLive(offered) && !isSameUser(record, offered) && r.isCreatedAfterPromotion(state, own) {
			record, hasConflict = r.revokeUnsentNamesake(state, offered, record)
		}
		isExcluded := r.IsTail && own != nil && !userstamp.IsLive(own) && userstamp.IsLive(record) && state.HasUserTombstone(own.Name)
		if isExcluded {
			record, hasConflict = r.excludeUser(state, offered, record)
		}
		if userstamp.IsLive(record) && includesUsers {
			record.SourceClusterId = r.selectOwner(state.ClusterID, followers, own, offered, record)
		} else if userstamp.IsLive(record) {
			record.SourceClusterId, record.SourceStateVersion = own.SourceClusterId, own.SourceStateVersion
		}
		if !isSameRecord(own, record) {
			plan.Records = append(plan.Records, record)
			if hasConflict {
				plan.ConflictNames = append(plan.ConflictNames, record.Name)
			}
		}
		if r.isReported(own, offered, record) || isExcluded && !hasConflict {
			plan.ShadowedNames = append(plan.ShadowedNames, record.Name)
		}
	}
	return plan
}

// isReported reports whether record, the merge of own and offered, differs from offered in a way that an operator must know.
func (r *UserRequest) isReported(own, offered, record *protocol.User) bool {
	switch {
	case !userstamp.IsLive(offered): // The source has lost a user that this cluster has replicated.
		return userstamp.IsLive(record) && own.GetSourceClusterId() == r.Source.ClusterId
	case userstamp.HaveSameAccess(record, offered):
		return false
	}
	// After a promotion, this cluster's later changes of the source's users are expected.
	return !r.IsTail || userstamp.IsLive(record) && !isSameUser(record, offered)
}

// listOfferedRecords also has an empty record for each replica that the source has lost, such as by a return to disk images.
func (r *UserRequest) listOfferedRecords(state *cluster.State) []*protocol.User {
	records := slices.Concat(r.Source.Users, r.Source.UserTombstones)
	isOffered := make(map[string]bool, len(records))
	for _, record := range records {
		isOffered[record.GetName()] = true
	}
	for name, own := range state.Users {
		if own.SourceClusterId == r.Source.ClusterId && !isOffered[name] {
			records = append(records, &protocol.User{Name: name})
		}
	}
	return records
}

// excludeUser returns the tombstone that replaces record, a user of the tail whose name a client has deleted here since the
// promotion. If its creation was unsent, that client may have meant it, so it is revoked. An older one stays at its own site.
func (r *UserRequest) excludeUser(state *cluster.State, offered, record *protocol.User) (tombstone *protocol.User, isRevoked bool) {
	tombstone = &protocol.User{Name: record.Name, Revocations: record.Revocations}
	if !r.isCreationUnsent(state, offered) {
		return tombstone, false
	}
	return userstamp.StampChange(record, tombstone, state.ClusterID), true
}

func (r *UserRequest) isCreationUnsent(state *cluster.State, offered *protocol.User) bool {
	commonVersion, _ := FindCommonVersion(FindCopiedMetadata(state, r.Index, r.Source.ClusterId), r.Source, r.SourceStateVersion)
	return offered.CreationVersion > commonVersion
}

// isCreatedAfterPromotion reports whether own is newer than the promotion of any index whose tail the source has.
func (r *UserRequest) isCreatedAfterPromotion(state *cluster.State, own *protocol.User) bool {
	for _, index := range state.Indices {
		if cluster.IsTailPending(index) && index.StandbyMetadata.GetSourceClusterId() == r.Source.ClusterId && own.GetCreationVersion() > index.StandbyPromotion.StateVersion {
			return true
		}
	}
	return false
}

// revokeUnsentNamesake returns record with the deletion of offered, another user of its name, if the creation of that was unsent.
// A client has then created the missing user again, and will not know that it must revoke two.
func (r *UserRequest) revokeUnsentNamesake(state *cluster.State, offered, record *protocol.User) (_ *protocol.User, isRevoked bool) {
	if !FindCopiedMetadata(state, r.Index, r.Source.ClusterId).GetHasAllUsers() || !r.isCreationUnsent(state, offered) {
		return record, false
	}
	merged, _ := usermerge.MergeRecords(record, userstamp.StampChange(offered, &protocol.User{Name: offered.Name}, state.ClusterID), usermerge.PreferOwn)
	if !userstamp.HaveSameAccess(merged, record) { // They share a password hash, which one revocation removes from both.
		return record, false
	}
	return merged, true
}

// isReplica reports whether own is a copy of offered, which a merge would leave as it is.
func (r *UserRequest) isReplica(clusterID string, own, offered *protocol.User) bool {
	if own == nil || !userstamp.HaveSameAccess(own, offered) || !userstamp.HaveSameRevocations(own, offered) {
		return false
	}
	if !userstamp.IsLive(own) {
		return true
	}
	stamp := offered.Stamp
	if stamp == nil {
		stamp = userstamp.GetStamp(offered)
	}
	return own.SourceClusterId == r.Source.ClusterId && offered.SourceClusterId != clusterID && userstamp.AreStampsEqual(own.Stamp, stamp)
}

func isSameUser(a, b *protocol.User) bool {
	return userstamp.IsLive(a) && userstamp.IsLive(b) && userstamp.GetCreatorID(a) == userstamp.GetCreatorID(b)
}

// selectOwner returns the source_cluster_id of record, which is the merge of own and offered. No merge depends on it.
func (r *UserRequest) selectOwner(clusterID string, followers map[string]string, own, offered, record *protocol.User) string {
	owner, sourceID := own.GetSourceClusterId(), r.Source.ClusterId
	switch {
	case !isSameUser(record, offered) && owner == sourceID: // The source cannot revoke it, so this cluster's clients must be able to.
		return ""
	case !isSameUser(record, offered):
		return owner
	case offered.SourceClusterId == clusterID && !slices.Contains(r.Source.TailClusterIds, clusterID):
		// Two clusters that follow each other can take over a user at the same time. The lower id keeps it.
		if owner == sourceID && clusterID < sourceID {
			return ""
		}
		return owner
	case !userstamp.IsLive(own) || followers[owner] == "":
		return sourceID
	}
	return owner
}

func isSameRecord(own, record *protocol.User) bool {
	return userstamp.HaveSameAccess(own, record) && own.GetSourceClusterId() == record.SourceClusterId &&
		userstamp.AreStampsEqual(own.GetStamp(), record.Stamp) && userstamp.HaveSameRevocations(own, record)
}

func isAdministrator(record *protocol.User) bool {
	return access.Grants(record.GetGrants()).IsAdministrator()
}

// commitStage orders the records, so that the refusal of a larger state delays no revocation, and every command leaves an administrator.
type commitStage int

const (
	stageRevocation commitStage = iota
	stageAdministrator
	stageAdministratorRemoval
	stageGrantChange
	stageAddition
)

func getCommitStage(state *cluster.State, record *protocol.User) commitStage {
	switch own := state.Users[record.Name]; {
	case isAdministrator(own) && !isAdministrator(record):
		return stageAdministratorRemoval
	case own != nil && (!userstamp.IsLive(record) || userstamp.AreGrantsEqual(own.Grants, record.Grants)):
		return stageRevocation
	case isAdministrator(record):
		return stageAdministrator
	case own != nil:
		return stageGrantChange
	}
	return stageAddition
}

// orderRecords returns p in order, and without the record that would remove the last administrator.
func (p UserPlan) orderRecords(state *cluster.State) UserPlan {
	var stages [stageAddition + 1][]*protocol.User
	for _, record := range p.Records {
		stage := getCommitStage(state, record)
		stages[stage] = append(stages[stage], record)
	}
	if removals := stages[stageAdministratorRemoval]; len(removals) > 0 && len(stages[stageAdministrator]) == 0 && countAdministrators(state) == len(removals) {
		p.RetainedName, stages[stageAdministratorRemoval] = removals[0].Name, removals[1:]
	}
	p.Records = slices.Concat(stages[:]...)
	slices.Sort(p.ShadowedNames)
	slices.Sort(p.ConflictNames)
	return p
}

func countAdministrators(state *cluster.State) (count int) {
	for _, user := range state.Users {
		if isAdministrator(user) {
			count++
		}
	}
	return count
}

// BuildNextChanges returns the first of the Records as one command without its expected users, or nil if there are none.
func (p UserPlan) BuildNextChanges(state *cluster.State) (changes *protocol.UserChanges, isLast bool) {
	size := 0
	for _, record := range p.Records {
		if size >= maxUserChangeSize || getCommitStage(state, record) != getCommitStage(state, p.Records[0]) {
			return changes, false
		}
		changes, size = cmp.Or(changes, &protocol.UserChanges{}), size+proto.Size(record)+proto.Size(state.GetExpectedUser(record.Name))
		switch {
		case state.HasVersion(cluster.VersionUserStamps):
			changes.MergedUsers = append(changes.MergedUsers, record)
		case userstamp.IsLive(record):
			changes.Users = append(changes.Users, record)
		default:
			changes.DeletedNames = append(changes.DeletedNames, record.Name)
		}
	}
	return changes, true
}
