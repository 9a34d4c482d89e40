package controller

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/certificates"
	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/metrics"
)

// nodeRedialTime exceeds the interval at which a node without a leader dials a stopped controller.
const nodeRedialTime = 250 * time.Millisecond

// buildStatus returns the leader's view of all controllers, nodes and shards.
func (l *leadership) buildStatus(ctx context.Context) *protocol.ControlPlaneStatus {
	status := &protocol.ControlPlaneStatus{UnhealthyNodes: l.listUnhealthyNodes()}
	for _, probe := range l.probeMembers(ctx) {
		info := probe.BuildInfo(probe.member)
		if probe.Err == nil && !probe.isPresent() {
			info = &protocol.ControllerInfo{Name: probe.member.GetName(), Address: probe.member.Address,
				Problem: fmt.Sprintf("has lost its data directory; controller %s now runs at its address", info.Name)}
		}
		info.IsVoter = probe.isVoter
		status.Controllers = append(status.Controllers, info)
	}
	slices.SortStableFunc(status.Controllers, func(a, b *protocol.ControllerInfo) int { return strings.Compare(a.Name, b.Name) })
	status.Events = l.controller.stateMachine.listEvents()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status.Waits, status.NodeProblems = l.machine.ListWaits(time.Since(l.startTime)), l.machine.GetDetector().ListNodeProblems()
	status.Gateways, status.ClockSkewsMs = l.listGateways(), l.listClockSkews()
	return status
}

func (l *leadership) listUnhealthyNodes() map[protocol.NodeID]*protocol.NodeHealth {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	unhealthyNodes := map[protocol.NodeID]*protocol.NodeHealth{}
	for id, s := range l.sessions {
		if s.health.GetIsDiskFull() || s.health.GetIsDiskStalled() {
			unhealthyNodes[id] = s.health
		}
	}
	return unhealthyNodes
}

// buildStatus returns the controller's own view, which needs no leader.
func (c *Controller) buildStatus() *wire.ControllerStatus {
	status := &wire.ControllerStatus{Member: c.self, Rack: c.options.Rack, CpuSeconds: metrics.GetCPUSeconds(), MaxClusterVersion: cluster.LatestVersion}
	c.mutex.Lock()
	status.FormatVersion = c.directory.identity.FormatVersion
	c.mutex.Unlock()
	if c.options.TLS != nil {
		status.CertificateExpiryTime = certificates.GetExpiryTime(c.options.TLS).Unix()
	}
	if m := c.getMember(); m != nil {
		m.fillStatus(status)
		if l, _ := c.getLeadership(); l != nil && l.hasStalledSessions.Load() && status.Problem == "" {
			status.Problem = "is the leader, and most nodes keep reconnecting to it; check its network and MTU"
		}
		status.SearchingNodeCount = uint32(c.countSearchingNodes())
		status.ConnectedNodeCount = uint32(countRecentTimes(&c.processFrameTimes, 2*wire.ProcessFrameInterval))
		return status
	}
	status.NodeCounts, status.IsStarting = c.collector.countNodesByCluster(), time.Since(c.startTime) < nodeRedialTime
	status.Problem = "has an empty data directory, and waits for a leader to add it; for a new cluster, run `syncset init`"
	if len(status.NodeCounts) > 0 {
		status.Problem = "has an empty data directory, and waits for a leader to add it; if no controller has its disk, run `syncset recover-cluster`"
	}
	return status
}

// fillStatus adds the member's view to status.
func (m *member) fillStatus(status *wire.ControllerStatus) {
	voters, nonVoters := m.getMembers()
	status.ClusterId, status.InitialClusterVersion = m.initialization.ClusterId, m.initialization.ClusterVersion
	status.Voters = voters
	// Raft cannot step down while its goroutine waits for the disk.
	status.IsLeader = m.raft.State() == raft.Leader && !m.store.isAppendStalled()
	status.LastIndex, status.SyncLatencyUs = m.raft.LastIndex(), uint64(m.syncs.getLatency().Microseconds())
	_, leaderID := m.raft.LeaderWithID()
	_, isRelocating := m.movedAddresses.Load(m.self.Id)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	status.IsRecovered = m.machine.IsRecovered()
	floorWait := m.describeFloorWait()
	switch storedAddress := findAddress(voters, m.self.Id); {
	case leaderID == "" && storedAddress != "" && storedAddress != m.self.Address && !isRelocating:
		status.Problem = fmt.Sprintf("has moved from %s, where the other controllers still dial it; "+
			"run `syncset relocate-controllers` with the current address of each", storedAddress)
	case m.store.isAppendStalled():
		status.Problem = fmt.Sprintf("has waited over %s for a log write; check its disk", diskCallTimeout)
	case m.isAwaitingRequest.Load():
		status.Problem = "restarted, and waits for a node to confirm that it is the only controller; start the nodes, " +
			"or run `syncset override-recovery` if all of them are lost"
	case !status.IsRecovered:
		missingCount, pending := m.machine.GetMissingReporters(m.buildLocalReport())
		for i, id := range pending {
			pending[i] = (&wire.Member{Id: id}).GetName()
		}
		status.Problem = fmt.Sprintf("restarted, and waits for %d of the controllers [%s] to confirm that its disk is current; "+
			"start them, or run `syncset override-recovery`", missingCount, strings.Join(pending, ", "))
	case floorWait != "":
		status.Problem = floorWait
	case !m.machine.IsCaughtUp():
		status.Problem = "restarted, and waits for log entries that other controllers have"
		if names := m.listReporters(m.machine.IsAwaitingLog); len(names) > 0 {
			status.Problem += fmt.Sprintf("; if this lasts, check that [%s] run, and their network and MTU", strings.Join(names, ", "))
		}
	case wire.ContainsMember(nonVoters, m.self.Id) || status.LastIndex == 0:
		status.Problem = "waits to catch up with the leader before it votes"
	case !wire.ContainsMember(voters, m.self.Id):
		status.Problem = "was removed from the cluster, and can be stopped"
	case leaderID == "":
		status.Problem = fmt.Sprintf("has no leader; an election needs %d of %d controllers", len(voters)/2+1, len(voters))
	}
}
