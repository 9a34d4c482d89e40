package standby

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/standby"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

// Metadata is the response of GET _metadata. The body of PUT _metadata has the Content of the source, and the rest of the standby.
type Metadata struct {
	IndexUUID    string `json:"index_uuid"`
	StateVersion uint64 `json:"state_version"`
	// SourceStateVersion is the StateVersion that came with Content.
	SourceStateVersion uint64 `json:"source_state_version,omitempty"`
	// RetentionClockNs is set if the standby's documents age no further until a PUT returns it.
	RetentionClockNs int64 `json:"retention_clock_ns,omitempty"`
	// IsStandby is set in a response if the index refuses client writes.
	IsStandby bool `json:"standby,omitempty"`
	// IsTail selects a promoted index with a pending tail, which takes only the source's unsent changes.
	IsTail bool `json:"tail,omitempty"`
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
	response.RetentionClockNs, response.IsStandby = getUnconfirmedClock(state, index), cluster.IsStandby(index)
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
	source := &protocol.SourceMetadata{ClusterId: state.ClusterID, Settings: catalog.FormatReplicatedSettings(index.Settings), Mappings: index.Settings.Mappings, Aliases: index.Aliases}
	source.AliasIndices = listAliasIndices(state, index)
	if state.ListFollowingIndices()[index.StandbyMetadata.GetSourceClusterId()] == "" {
		source.FormerSource = index.StandbyMetadata
	}
	if hasUsers {
		standby.ExportUsers(state, source)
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
	checkMode, planChange := func(index *protocol.Index) error { return h.admitPages(call, index) }, planReplication
	response := map[string]any{}
	if request.IsTail {
		checkMode, planChange = checkTailPending, planTail
		if err := h.mergeDefinition(call, request.IndexUUID, source, response); err != nil {
			return err
		}
	}
	if call.Principal == nil {
		source.Users = nil
	}
	var report userReport
	for {
		index, err := h.findWritableIndex(call, request.IndexUUID, checkMode)
		if err != nil {
			return err
		}
		state := h.catalog.GetState()
		if request.StateVersion > state.Version {
			return rest.NewArgumentError("[state_version] is %d, expected at most %d", request.StateVersion, state.Version)
		}
		plan, err := planChange(state, index, source, &request)
		if err != nil {
			return err
		}
		change := plan.change
		report.addPlan(plan.users)
		if change == nil {
			h.catalog.FenceAliases(slices.Concat(index.UnfencedAliases, catalog.ListAliasNames(index.Aliases)), call.GetDeadline()) // A promotion confirms them in any case.
			response["acknowledged"], response["has_lost_source_state"] = plan.aliasError == nil, index.StandbyMetadata.GetHasLostSourceState()
			report.addToResponse(response)
			if plan.aliasError != nil {
				response["alias_error"] = plan.aliasError.Error()
			}
			return call.WriteJSON(response)
		}
		setStateVersions(change, &request, source)
		change.HasUserStamps, change.HasLostSourceState = plan.users.HasStamps, hasLostSourceState(state, index, source, &request)
		err = h.catalog.SendChange(call, &protocol.AdminRequest{Operation: &protocol.AdminRequest_ReplicateMetadata{ReplicateMetadata: change}})
		if catalog.IsRefusal(err, protocol.AdminError_ADMIN_ERROR_CONFLICT) {
			return rest.NewError(http.StatusConflict, MetadataConflictErrorType, "the metadata has changed after [state_version]; read both sites again")
		} else if err != nil {
			return err
		}
		call.DescribeChange("users", len(change.UserChanges.GetUsers())+len(change.UserChanges.GetDeletedNames())+len(change.UserChanges.GetMergedUsers()))
		stored := h.catalog.GetState().FindIndexByUUID(index.Uuid).GetStandbyMetadata()
		if stored.GetReadStateVersion() == request.StateVersion { // Otherwise a later read has been applied, and this one must end.
			request.StateVersion = stored.StateVersion
		}
	}
}

// setStateVersions records in change the states of both sites from which it was planned.
func setStateVersions(change *protocol.MetadataReplication, request *Metadata, source *protocol.SourceMetadata) {
	change.ReadStateVersion, change.IsTail = request.StateVersion, request.IsTail
	change.SourceStateVersion, change.SourceLeaderships = request.SourceStateVersion, source.Leaderships
}

// MetadataConflictErrorType answers a PUT of metadata that was read before the latest one committed.
const MetadataConflictErrorType = "metadata_conflict_exception"
