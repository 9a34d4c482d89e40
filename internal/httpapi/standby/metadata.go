package standby

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"syncset/internal/auth"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/standby"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

// maxUserChangeSize bounds the encoded users of one command.
const maxUserChangeSize = 256 << 10

// siteSettingPatterns match the index settings that each site has for itself: they depend on its machines or repositories, or
// control the move between the sites.
var siteSettingPatterns = []string{
	catalog.SettingReplicaCount, catalog.SettingMinInSyncCopies, catalog.SettingDeferredMinInSyncCopies, cluster.SettingStandby, "index.blocks.*", "index.log_archive.*",
}

func isSiteSetting(name, _ string) bool {
	return slices.ContainsFunc(siteSettingPatterns, func(pattern string) bool { return catalog.MatchPattern(pattern, name) })
}

// Metadata is the response of GET _metadata. The body of PUT _metadata has the Content of the source, and the rest of the standby.
type Metadata struct {
	IndexUUID    string `json:"index_uuid"`
	StateVersion uint64 `json:"state_version"`
	// SourceStateVersion is the StateVersion that came with Content.
	SourceStateVersion uint64 `json:"source_state_version,omitempty"`
	// Digest identifies Content, which is an encoded protocol.SourceMetadata. A response omits the Content with known_digest.
	Digest  string `json:"digest,omitempty"`
	Content []byte `json:"content,omitempty"`
}

// metadataCache keeps each poll of a replicator from encoding all users again.
type metadataCache struct {
	mutex sync.Mutex
	// stateVersion is that of the elements of digests, which are by index uuid.
	stateVersion uint64
	digests      map[string]string
}

// checkUserAccess refuses a gateway of a secure cluster, which lacks the administrators' password hashes and may change no user.
func (h *handlers) checkUserAccess(call *rest.Call) error {
	if call.Principal != nil && protocol.IsGateway(h.catalog.GetNodeID()) {
		return rest.NewArgumentError("a gateway cannot replicate users; give `syncset replicate` the URLs of nodes")
	}
	return nil
}

func (h *handlers) handleGetMetadata(call *rest.Call) error {
	if err := h.checkUserAccess(call); err != nil {
		return err
	}
	if _, err := h.findCurrentIndex(call); err != nil {
		return err
	}
	state := h.catalog.GetState()
	index := state.Indices[call.GetVariable("index")]
	if index == nil {
		return catalog.NewIndexNotFoundError(call.GetVariable("index"), "; it was deleted")
	}
	response := h.metadata.describeIndex(state, index, call.GetParameter("known_digest"), call.Principal != nil)
	if !call.GetBool("content", true) {
		response.Content = nil
	}
	if err := call.GetParameterError(); err != nil {
		return err
	}
	return call.WriteJSON(response)
}

func (c *metadataCache) describeIndex(state *cluster.State, index *protocol.Index, knownDigest string, hasUsers bool) Metadata {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stateVersion != state.Version || c.digests == nil {
		c.stateVersion, c.digests = state.Version, map[string]string{}
	}
	result := Metadata{IndexUUID: index.Uuid, StateVersion: state.Version, Digest: c.digests[index.Uuid]}
	if knownDigest != "" && result.Digest == knownDigest {
		return result
	}
	source := &protocol.SourceMetadata{ClusterId: state.ClusterID, Settings: catalog.FormatIndexSettings(index.Settings), Mappings: index.Settings.Mappings}
	maps.DeleteFunc(source.Settings, isSiteSetting)
	if state.ListFollowingIndices()[index.StandbyMetadata.GetSourceClusterId()] == "" {
		source.FormerSource = index.StandbyMetadata
	}
	if hasUsers {
		source.Users = standby.ExportUsers(state)
	}
	content, _ := proto.MarshalOptions{Deterministic: true}.Marshal(source) // The state's strings are valid UTF-8.
	digest := sha256.Sum256(content)
	result.Digest = hex.EncodeToString(digest[:])
	if c.digests[index.Uuid] = result.Digest; result.Digest != knownDigest {
		result.Content = content
	}
	return result
}

// handlePutMetadata commits as many commands as the users need. Each is conditional on the previous one.
func (h *handlers) handlePutMetadata(call *rest.Call) error {
	var request Metadata
	source := &protocol.SourceMetadata{}
	if json.Unmarshal(call.Body, &request) != nil || proto.Unmarshal(request.Content, source) != nil || source.ClusterId == "" {
		return rest.NewArgumentError("the body must have the [content] of the source's metadata, and the [index_uuid] and [state_version] of the standby's")
	}
	source.Users = cluster.ExpandUsers(&protocol.StateDelta{Users: source.Users})
	if err := h.checkUserAccess(call); err != nil {
		return err
	}
	if _, err := h.findCurrentIndex(call); err != nil {
		return err
	}
	for {
		index, err := h.findWritableIndex(call, request.IndexUUID, func(index *protocol.Index) error { return h.admitPages(call, index) })
		if err != nil {
			return err
		}
		state := h.catalog.GetState()
		if request.StateVersion > state.Version {
			return rest.NewArgumentError("[state_version] is %d, expected at most %d", request.StateVersion, state.Version)
		}
		var plan standby.UserPlan
		if call.Principal != nil && len(source.Users) > 0 && source.ClusterId != state.ClusterID {
			plan = standby.PlanUsers(state, index, source)
		}
		change, err := buildReplication(state, index, source, plan)
		if err != nil {
			return err
		}
		if change == nil {
			return call.WriteJSON(map[string]any{"acknowledged": true, "shadowed_users": plan.ShadowedNames})
		}
		change.ReadStateVersion, change.SourceStateVersion = request.StateVersion, request.SourceStateVersion
		_, err = h.catalog.SendAdminRequest(call.GetDeadline(), &protocol.AdminRequest{Operation: &protocol.AdminRequest_ReplicateMetadata{ReplicateMetadata: change}})
		if catalog.IsRefusal(err, protocol.AdminError_ADMIN_ERROR_CONFLICT) {
			return rest.NewError(http.StatusConflict, MetadataConflictErrorType, "the metadata has changed after [state_version]; read both sites again")
		} else if err != nil {
			return err
		}
		call.DescribeChange("users", len(plan.Users)+len(plan.DeletedNames))
		stored := h.catalog.GetState().FindIndexByUUID(index.Uuid).GetStandbyMetadata()
		if stored.GetReadStateVersion() == request.StateVersion { // Otherwise a later read has been applied, and this one must end.
			request.StateVersion = stored.StateVersion
		}
	}
}

// MetadataConflictErrorType answers a PUT of metadata that was read before the latest one committed.
const MetadataConflictErrorType = "metadata_conflict_exception"

// buildReplication returns the next command, or nil if index and the users already follow source. Deletions come first.
func buildReplication(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata, plan standby.UserPlan) (*protocol.MetadataReplication, error) {
	definition := catalog.Definition{Settings: catalog.FormatIndexSettings(index.Settings), Mappings: source.Mappings}
	maps.DeleteFunc(definition.Settings, func(name, value string) bool { return !isSiteSetting(name, value) })
	for name, value := range source.Settings {
		if !isSiteSetting(name, value) {
			definition.Settings[name] = value
		}
	}
	settings, err := definition.Resolve(state)
	if err != nil {
		return nil, err
	}
	users := &protocol.UserChanges{DeletedNames: plan.DeletedNames[:min(len(plan.DeletedNames), auth.MaxBatchSize)]}
	for size, i := 0, 0; size < maxUserChangeSize && i < len(plan.Users); i++ {
		users.Users, size = append(users.Users, plan.Users[i]), size+proto.Size(plan.Users[i])
	}
	change := &protocol.MetadataReplication{
		IndexUuid: index.Uuid, SourceClusterId: source.ClusterId, ExpectedSettings: index.Settings, Settings: settings,
		HasAllUsers: len(users.DeletedNames) == len(plan.DeletedNames) && len(users.Users) == len(plan.Users),
	}
	if len(users.DeletedNames)+len(users.Users) > 0 {
		change.UserChanges = users
		return change, auth.PrepareReplicatedUsers(state, users)
	}
	if stored := index.StandbyMetadata; stored.GetHasAllUsers() && stored.SourceClusterId == source.ClusterId && proto.Equal(settings, index.Settings) {
		return nil, nil
	}
	return change, nil
}
