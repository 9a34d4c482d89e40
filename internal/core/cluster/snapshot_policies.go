package cluster

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
)

// maxPolicyCount bounds the policies of one repository, whose record must fit in a Raft entry twice.
const maxPolicyCount = 32

// FindSnapshotPolicy returns the policy with this name and its repository, or nil for both.
func (s *State) FindSnapshotPolicy(name string) (*protocol.Repository, *protocol.SnapshotPolicy) {
	for _, r := range s.Repositories {
		if policy := findPolicy(r, name); policy != nil {
			return r, policy
		}
	}
	return nil, nil
}

// hasPolicyChangedSince reports whether any policy was edited, or has started a run, after stateVersion.
func (s *State) hasPolicyChangedSince(stateVersion uint64) bool {
	for _, r := range s.Repositories {
		if slices.ContainsFunc(r.Policies, func(policy *protocol.SnapshotPolicy) bool { return policy.Revision > stateVersion }) {
			return true
		}
	}
	return false
}

func findPolicy(r *protocol.Repository, name string) *protocol.SnapshotPolicy {
	for _, policy := range r.Policies {
		if policy.Name == name {
			return policy
		}
	}
	return nil
}

func removePolicy(r *protocol.Repository, name string) (wasPresent bool) {
	previousCount := len(r.Policies)
	r.Policies = slices.DeleteFunc(r.Policies, func(policy *protocol.SnapshotPolicy) bool { return policy.Name == name })
	return len(r.Policies) < previousCount
}

// putPolicy keeps the result of the latest run, so that an edit hides no failure.
func (e *editor) putPolicy(r *protocol.Repository, request *protocol.SnapshotPolicy, expectedRevision uint64) *protocol.ChangeResult {
	owner, previous := e.FindSnapshotPolicy(request.GetName())
	removePolicy(r, request.GetName())
	switch {
	case request.GetName() == "":
		return refuseInvalid("policy name is empty")
	case previous.GetRevision() != expectedRevision:
		return refuseConflict("policy [" + request.Name + "]")
	case len(r.Policies) >= maxPolicyCount:
		return refuseInvalid("cannot add policy [%s]: the limit is %d per repository", request.Name, maxPolicyCount)
	case owner != nil && owner.Name != r.Name:
		owner = proto.CloneOf(owner)
		removePolicy(owner, request.Name)
		e.repositories.putRecord(owner.Name, owner)
	}
	policy := proto.CloneOf(request)
	policy.Revision = e.Version + 1
	policy.LastRun, policy.FailureCount = previous.GetLastRun(), previous.GetFailureCount()
	r.Policies = append(r.Policies, policy)
	e.SnapshotDeletionCount++
	return nil
}

func (e *editor) deletePolicy(r *protocol.Repository, name string) *protocol.ChangeResult {
	if !removePolicy(r, name) {
		return refuseNotFound("policy [%s] does not exist", name)
	}
	e.SnapshotDeletionCount++
	return nil
}

// startPolicyRun lets only one of two nodes that both act as the coordinator start a scheduled snapshot.
func (e *editor) startPolicyRun(r *protocol.Repository, task *protocol.SnapshotTask, change *protocol.SnapshotChange) *protocol.ChangeResult {
	if task.GetPolicyName() == "" {
		return nil
	}
	policy := findPolicy(r, task.PolicyName)
	if policy == nil || policy.Revision != change.ExpectedPolicyRevision {
		return refuseConflict("policy [" + task.PolicyName + "]")
	}
	policy.Revision, policy.NextTimeMs = e.Version+1, change.NextTimeMs
	return nil
}

func recordPolicyRun(r *protocol.Repository, task *protocol.SnapshotTask) {
	policy := findPolicy(r, task.PolicyName)
	if policy == nil {
		return
	}
	policy.LastRun, task.ParentIds = task, nil
	if task.Failure == "" {
		policy.FailureCount, policy.DueTimeMs = 0, policy.NextTimeMs
	} else {
		policy.FailureCount++
	}
}
