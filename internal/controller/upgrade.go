package controller

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
)

const (
	upgradePollInterval = 20 * time.Millisecond
	// resumptionTimeout bounds how long resumeFinalization delays changes of the membership.
	resumptionTimeout  = 2 * diskCallTimeout
	resumptionInterval = time.Second
)

// finalizeUpgrade raises the cluster version in three steps, so that no data directory holds a new format
// while the previous release would still open it:
//  1. Every controller fsyncs its new format_version.
//  2. The required version is committed. Older nodes can no longer register, and each node fsyncs its new
//     format_version before it reports that state as applied.
//  3. Once all live nodes have reported it, the cluster version is committed.
//
// Each step is idempotent, so a repeated request completes an interrupted one.
func (l *leadership) finalizeUpgrade(ctx context.Context) (*protocol.AdminResponse, error) {
	// No controller may be added between its check and the commit.
	l.membershipMutex.Lock()
	defer l.membershipMutex.Unlock()
	state := l.controller.stateMachine.getState()
	if state.HasVersion(cluster.LatestVersion) {
		return &protocol.AdminResponse{StateVersion: state.Version}, nil
	}
	probes := l.probeMembers(ctx)
	var obstacles []string
	for _, probe := range probes {
		if !probe.isPresent() {
			obstacles = append(obstacles, "controller "+probe.member.GetName()+" does not answer")
		} else if probe.Status.MaxClusterVersion < cluster.LatestVersion {
			obstacles = append(obstacles, "controller "+probe.member.GetName()+" runs the previous release")
		}
	}
	for _, name := range state.ListOutdatedNodes(cluster.LatestVersion) {
		obstacles = append(obstacles, "node "+name+" last ran the previous release")
	}
	l.mutex.Lock()
	for _, s := range l.gateways { // Unlike listGateways, these include a paused gateway.
		if s.gateway.MaxClusterVersion < cluster.LatestVersion {
			obstacles = append(obstacles, "gateway "+s.gateway.Name+" runs the previous release")
		}
	}
	l.mutex.Unlock()
	if len(obstacles) == 0 {
		// A new leader needs a heartbeat of each live node first.
		if !l.waitUntilLiveNodesApply(ctx, 1) {
			return nil, errOutcomeUnknown
		}
		obstacles = l.describeReportedGateways()
	}
	if len(obstacles) > 0 {
		return refuseAdmin(protocol.AdminError_ADMIN_ERROR_INVALID, "upgrade or remove these processes first: %s", strings.Join(obstacles, "; "))
	}
	for _, probe := range probes {
		callContext, cancel := context.WithTimeout(ctx, diskCallTimeout)
		status, err := l.controller.management.Manage(callContext, probe.member.Address, &wire.ManagementRequest{RaisesFormatVersion: true})
		cancel()
		if err != nil || status.GetMember().GetId() != probe.member.Id || status.MaxClusterVersion < cluster.LatestVersion {
			return nil, errOutcomeUnknown // The repeated request names the controller.
		}
	}
	response, err := l.submitAdminChange(ctx, buildVersionChange(cluster.LatestVersion, true))
	if err != nil || response.Error != protocol.AdminError_ADMIN_ERROR_NONE {
		return response, err
	}
	if !l.waitUntilLiveNodesApply(ctx, response.StateVersion) {
		return nil, errOutcomeUnknown
	}
	return l.submitAdminChange(ctx, buildVersionChange(cluster.LatestVersion, false))
}

// resumeFinalization completes a finalization that was interrupted after its first step had begun, which rules out a rollback.
func (l *leadership) resumeFinalization() {
	hasLatestFormat := func(probe memberProbe) bool {
		return probe.isPresent() && probe.Status.FormatVersion >= cluster.LatestVersion
	}
	for timeutil.SleepFor(l.ctx, resumptionInterval) {
		state := l.controller.stateMachine.getState()
		if state.HasVersion(cluster.LatestVersion) {
			return
		}
		if len(state.Nodes) > 0 && slices.ContainsFunc(l.probeMembers(l.ctx), hasLatestFormat) {
			ctx, cancel := context.WithTimeout(l.ctx, resumptionTimeout)
			_, _ = l.finalizeUpgrade(ctx) // The status names the processes that prevent it.
			cancel()
		}
	}
}

// convertCluster raises an older cluster to cluster.PreviousVersion. This controller leads one only after --convert-data,
// or after a finalization by release 0.5.0 was interrupted, and either rules out a return to the older version.
func (l *leadership) convertCluster(ctx context.Context) {
	for ctx.Err() == nil {
		state := l.controller.stateMachine.getState()
		if state.HasVersion(cluster.PreviousVersion) {
			return
		}
		// The ordinary change is refused while a node has last registered with an older release.
		change := buildVersionChange(cluster.PreviousVersion, false)
		if len(state.ListOutdatedNodes(cluster.PreviousVersion)) > 0 {
			change.Operation = &protocol.Change_ConvertToVersion{ConvertToVersion: cluster.PreviousVersion}
		}
		_, _ = l.submitChange(ctx, change)
	}
}

func buildVersionChange(version uint32, isPreparation bool) *protocol.Change {
	return &protocol.Change{Operation: &protocol.Change_RaiseVersion{
		RaiseVersion: &protocol.VersionChange{Version: version, IsPreparation: isPreparation},
	}}
}

// describeReportedGateways lists the gateways of a previous release that are connected to live nodes. A gateway
// serves without a session at the leader.
func (l *leadership) describeReportedGateways() (descriptions []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for id, s := range l.sessions {
		if host := s.health.GetOutdatedGatewayHost(); host != "" && l.state.Nodes[id].GetIsAlive() {
			descriptions = append(descriptions, "a gateway at "+host+" runs the previous release")
		}
	}
	slices.Sort(descriptions)
	return slices.Compact(descriptions)
}

// waitUntilLiveNodesApply returns false if ctx ends first.
func (l *leadership) waitUntilLiveNodesApply(ctx context.Context, stateVersion uint64) bool {
	for !l.haveLiveNodesApplied(stateVersion) {
		if !timeutil.SleepFor(ctx, upgradePollInterval) {
			return false
		}
	}
	return true
}

func (l *leadership) haveLiveNodesApplied(stateVersion uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for id, node := range l.state.Nodes {
		if s := l.sessions[id]; node.IsAlive && (s == nil || s.stateVersion < stateVersion) {
			return false
		}
	}
	return true
}

// updateIdentity stores a changed identity durably. It requires c.mutex.
func (c *Controller) updateIdentity(update func(*wire.Identity)) error {
	identity := proto.CloneOf(c.directory.identity)
	update(identity)
	err := c.directory.store.saveRecord(identityKey, identity)
	if err == nil {
		c.directory.identity = identity
	}
	return err
}

// raiseFormatVersion makes the previous release refuse the data directory.
func (c *Controller) raiseFormatVersion() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.updateIdentity(func(identity *wire.Identity) { identity.FormatVersion = cluster.LatestVersion })
}
