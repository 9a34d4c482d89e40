package cluster

import (
	"bytes"
	"fmt"
	"slices"

	"syncset/internal/core/protocol"
)

// A handler checks a request in one state, and the control plane applies it to a later one. So the request carries what the
// checks depended on, and is refused if that has changed.

// VersionPreconditions is the cluster version from which the state machine checks a request's requester, config versions and incarnations.
const VersionPreconditions = Version6

// BuildRequester describes the user for whom a request was authorized.
func BuildRequester(user *protocol.User) *protocol.Requester {
	requester := &protocol.Requester{Name: user.Name}
	for _, hash := range append(slices.Clip(user.OldPasswordHashes), user.PasswordHash) {
		if len(hash) > 0 {
			requester.PermissionDigests = append(requester.PermissionDigests, hashFields([]string{fmt.Sprintf("password %x", hash)}))
		}
	}
	for _, grant := range user.Grants {
		requester.PermissionDigests = append(requester.PermissionDigests, hashFields([]string{fmt.Sprintf("grant %x %x %x", grant.Role, grant.IndexPattern, grant.IdPrefix)}))
	}
	slices.SortFunc(requester.PermissionDigests, bytes.Compare)
	return requester
}

// CheckRequester refuses a requester who has lost a password or a grant in s. It accepts nil.
func (s *State) CheckRequester(requester *protocol.Requester) *protocol.ChangeResult {
	if requester == nil {
		return nil
	}
	user := s.Users[requester.Name]
	if user == nil {
		return &protocol.ChangeResult{Error: protocol.AdminError_ADMIN_ERROR_REQUESTER_DELETED, ErrorReason: fmt.Sprintf("user [%s] has been deleted", requester.Name)}
	}
	currentDigests := BuildRequester(user).PermissionDigests
	for _, digest := range requester.PermissionDigests {
		if _, isFound := slices.BinarySearchFunc(currentDigests, digest, bytes.Compare); !isFound {
			return &protocol.ChangeResult{Error: protocol.AdminError_ADMIN_ERROR_REQUESTER_CHANGED,
				ErrorReason: fmt.Sprintf("user [%s] has lost a password or a grant during the request", requester.Name)}
		}
	}
	return nil
}

// ExpectNode makes request conditional on the node being down, or alive under its present incarnation, as it is in s.
func (s *State) ExpectNode(request *protocol.AdminRequest, id protocol.NodeID) {
	if request.ExpectedIncarnations == nil {
		request.ExpectedIncarnations = map[uint64]uint64{}
	}
	request.ExpectedIncarnations[id] = s.getLiveIncarnation(id)
}

// ExpectShard makes request conditional on the shard's configuration, and on ExpectNode for each of its copies.
func (s *State) ExpectShard(request *protocol.AdminRequest, id protocol.ShardID) {
	shard := s.GetShard(id)
	request.ExpectedConfigVersions = map[uint64]uint64{id: shard.GetConfigVersion()}
	for _, listed := range slices.Concat(shard.GetInSync(), shard.GetBaseCopies(), shard.GetRecovering()) {
		s.ExpectNode(request, listed.NodeId)
	}
}

func (s *State) getLiveIncarnation(id protocol.NodeID) uint64 {
	if !s.IsNodeAlive(id) {
		return 0
	}
	return s.Nodes[id].Incarnation
}

// CheckPreconditions returns nil if s has the requester, the aliases, the config versions and the incarnations that request expects.
func (s *State) CheckPreconditions(request *protocol.AdminRequest) *protocol.ChangeResult {
	if refusal := s.CheckRequester(request.GetRequester()); refusal != nil {
		return refusal
	}
	if created := request.GetCreateIndex(); created != nil && request.MaxAliasVersion != 0 &&
		hasAliasChange(s.GetAliasScope([]*protocol.Index{created}).Indices, request.MaxAliasVersion) {
		return refuseConflict("the aliases or their indices")
	}
	for id, expected := range request.GetExpectedConfigVersions() {
		if s.GetShard(id).GetConfigVersion() != expected {
			return refuseConflict("the shard's copies")
		}
	}
	for id, expected := range request.GetExpectedIncarnations() {
		if s.getLiveIncarnation(id) != expected {
			return refuseConflict("which nodes are alive")
		}
	}
	return nil
}
