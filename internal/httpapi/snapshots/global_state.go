package snapshots

import (
	"iter"
	"maps"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/usermerge"
	"syncset/internal/core/userstamp"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

const (
	// maxBatchSize is a quarter of the limit of a request to the control plane, because a user's name is sent twice.
	maxBatchSize = 512 << 10
	// maxConcurrentRequests lets the leader commit several requests in one Raft entry.
	maxConcurrentRequests = 16
	// settingRestoringUsers is a cluster setting that names the source cluster until the last batch of its users is
	// restored. A repeated request then continues, although the cluster no longer has just its first user.
	settingRestoringUsers = "syncset.restoring_users_of_cluster"
	// settingUsersRestored exists once the cluster has had all users of another cluster's snapshot. It is then no longer new.
	settingUsersRestored = cluster.InternalSettingPrefix + "users_restored"
)

// iterateBatches divides records into slices of at most maxBatchSize bytes. A larger record is a batch by itself.
func iterateBatches[Record proto.Message](records []Record) iter.Seq[[]Record] {
	return func(yield func([]Record) bool) {
		start, size := 0, 0
		for i, record := range records {
			size += proto.Size(record)
			if size > maxBatchSize && i > start {
				if !yield(records[start:i]) {
					return
				}
				start, size = i, proto.Size(record)
			}
		}
		if start < len(records) {
			yield(records[start:])
		}
	}
}

// sendConcurrently returns the first error, after it has sent all requests.
func (r *request) sendConcurrently(requests []*protocol.AdminRequest) error {
	var senders errgroup.Group
	senders.SetLimit(maxConcurrentRequests)
	deadline := r.GetDeadline()
	for _, request := range requests {
		request.Requester = r.GetRequester()
		senders.Go(func() error {
			_, err := r.catalog.SendAdminRequest(deadline, request)
			return err
		})
	}
	return senders.Wait()
}

// restoreGlobalState restores what options select of the users, templates and cluster settings. It checks the limits
// first, and returns the counts of users.
func (r *request) restoreGlobalState(metadata *protocol.StateDelta, options *restoreOptions) (map[string]int, error) {
	state := r.catalog.GetState()
	users, counts := selectUsers(state, metadata, options.includesUsers)
	var userRequests, requests []*protocol.AdminRequest
	if options.excludesUsers {
		counts["restored"], counts["skipped"] = 0, counts["skipped"]+counts["restored"]
	} else {
		userRequests = buildUserRequests(state, users, metadata.ClusterId)
	}
	if state.ClusterID != metadata.ClusterId && len(state.Users)+counts["restored"] > 1 && counts["skipped"] == 0 {
		userRequests = append(userRequests, newSettingsChange(map[string]string{settingUsersRestored: "true"}))
	}
	templateCount := len(state.Templates)
	if options.includesGlobalState {
		if err := r.checkRestoredTemplates(state, metadata.Templates); err != nil {
			return nil, err
		}
		for _, template := range metadata.Templates {
			if state.Templates[template.Name] == nil {
				templateCount++
			}
			requests = append(requests, &protocol.AdminRequest{Operation: &protocol.AdminRequest_PutTemplate{PutTemplate: template}})
		}
		settings := cluster.BuildState(&protocol.StateDelta{Settings: metadata.Settings}).GetPublicSettings()
		delete(settings, settingRestoringUsers)
		delete(settings, settingRestoringIndices)
		requests = append(requests, newSettingsChange(settings))
	}
	if userCount := len(state.Users) + counts["restored"]; userCount > cluster.MaxUserCount {
		return nil, r.newRestoreError("the cluster would have %d users: the limit is %d", userCount, cluster.MaxUserCount)
	} else if templateCount > cluster.MaxNamedRecordCount {
		return nil, r.newRestoreError("the cluster would have %d templates: the limit is %d", templateCount, cluster.MaxNamedRecordCount)
	}
	// The users go first, because a gateway's request to change them is refused.
	for _, request := range userRequests {
		if err := r.catalog.SendChange(r.Call, request); err != nil {
			return nil, err
		}
	}
	return counts, r.sendConcurrently(requests)
}

// checkRestoredTemplates returns an error if one of restored conflicts with a template that the restore does not replace.
func (r *request) checkRestoredTemplates(state *cluster.State, restored []*protocol.Template) error {
	remaining := maps.Clone(state.Templates)
	for _, template := range restored {
		delete(remaining, template.Name)
	}
	for _, other := range remaining {
		for _, template := range restored {
			err := catalog.CheckTemplateConflict(template, other, r.GetDeadline())
			if err != nil && rest.ToError(err).Status == http.StatusBadRequest {
				return r.newRestoreError("%s; change or delete the existing template, or omit [include_global_state]", rest.ToError(err).Reason)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// selectUsers never selects an existing user, so a restore can neither bring back an old password nor lock anybody out.
// A missing user may have been revoked, so it is added only on request, or to a new cluster with just its first user.
// The result also has the snapshot's tombstones then, so that no other site brings their users back.
func selectUsers(state *cluster.State, metadata *protocol.StateDelta, isRequested bool) (users []*protocol.User, counts map[string]int) {
	counts = map[string]int{"restored": 0, "existing": 0, "skipped": 0}
	isNewCluster := state.ClusterID != metadata.ClusterId && (len(state.Users) <= 1 && state.Settings[settingUsersRestored] == "" || state.Settings[settingRestoringUsers] == metadata.ClusterId)
	for _, saved := range slices.Concat(cluster.ExpandUsers(metadata), metadata.UserTombstones) {
		var record *protocol.User
		if state.Users[saved.Name] == nil && (isRequested || isNewCluster) {
			record = usermerge.RestoreRecord(state, saved, isRequested)
		}
		if record != nil {
			users = append(users, record)
		}
		switch {
		case !userstamp.IsLive(saved):
		case state.Users[saved.Name] != nil:
			counts["existing"]++
		case userstamp.IsLive(record):
			counts["restored"]++
		default:
			counts["skipped"]++
		}
	}
	return users, counts
}

func newSettingsChange(values map[string]string) *protocol.AdminRequest {
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_PutClusterSettings{PutClusterSettings: &protocol.ClusterSettings{Values: values}}}
}

// buildUserRequests returns the requests that add users, in the order in which they must be applied.
func buildUserRequests(state *cluster.State, users []*protocol.User, sourceClusterID string) (requests []*protocol.AdminRequest) {
	for batch := range iterateBatches(users) {
		changes := &protocol.UserChanges{Users: batch}
		if state.HasVersion(cluster.VersionUserStamps) {
			changes = &protocol.UserChanges{MergedUsers: batch}
		}
		for _, user := range batch {
			changes.ExpectedUsers = append(changes.ExpectedUsers, state.GetExpectedUser(user.Name))
		}
		requests = append(requests, &protocol.AdminRequest{Operation: &protocol.AdminRequest_ChangeUsers{ChangeUsers: changes}})
	}
	isMarked := state.Settings[settingRestoringUsers] == sourceClusterID
	if len(requests) > 1 && len(state.Users) <= 1 {
		requests, isMarked = slices.Insert(requests, 0, newSettingsChange(map[string]string{settingRestoringUsers: sourceClusterID})), true
	}
	if isMarked {
		requests = append(requests, newSettingsChange(map[string]string{settingRestoringUsers: ""}))
	}
	return requests
}
