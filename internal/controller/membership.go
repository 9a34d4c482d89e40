package controller

import (
	"context"
	"slices"
	"time"

	"github.com/hashicorp/raft"
	"google.golang.org/protobuf/proto"

	"syncset/internal/controller/wire"
	"syncset/internal/timeutil"
)

const membershipInterval = 300 * time.Millisecond

// memberProbe pairs a member of the Raft configuration with the status from its address.
type memberProbe struct {
	wire.StatusResult
	member  *wire.Member
	isVoter bool
}

// isPresent reports whether the address answered with the member's data directory.
func (p memberProbe) isPresent() bool {
	return p.Status.GetMember().GetId() == p.member.Id
}

func (l *leadership) probeMembers(ctx context.Context) []memberProbe {
	voters, nonVoters := l.member.getMembers()
	members := slices.Concat(voters, nonVoters)
	probes := make([]memberProbe, len(members))
	for i, result := range l.controller.management.GetStatuses(ctx, wire.ListAddresses(members), wire.StatusTimeout) {
		probes[i] = memberProbe{StatusResult: result, member: members[i], isVoter: i < len(voters)}
	}
	return probes
}

// runMembership replaces controllers whose disk is empty, and promotes non-voters. Each step follows
// from the configuration and the probes alone, so the next leader continues where this one stops.
func (l *leadership) runMembership() {
	var reachability reachabilityHistory
	for {
		l.publishAddresses()
		commitIndex := l.member.raft.CommitIndex()
		probes := l.probeMembers(l.ctx)
		l.membershipMutex.Lock()
		l.completeVoterChanges()
		if err := l.storeMovedAddresses(); err != nil && l.ctx.Err() == nil {
			l.controller.options.Logger.Warn("address change failed", "error", err)
		}
		for _, probe := range probes {
			if err := l.reconcileMember(probe, commitIndex); err != nil && l.ctx.Err() == nil {
				l.controller.options.Logger.Warn("membership change failed", "member", probe.member.Id, "error", err)
			}
		}
		l.membershipMutex.Unlock()
		l.publishAddresses()
		l.transferIfUnreachable(probes, &reachability)
		l.transferIfDiskIsSlow(probes)
		l.transferIfSessionsStall(probes)
		if !timeutil.SleepFor(l.ctx, membershipInterval) {
			return
		}
	}
}

func (l *leadership) reconcileMember(probe memberProbe, commitIndex uint64) error {
	voters, nonVoters := l.member.getMembers()
	members := slices.Concat(voters, nonVoters)
	if !probe.isPresent() {
		delete(l.announcedIDs, probe.member.Id) // Recoveries must not wait for an unreachable non-voter.
	}
	if probe.Err != nil || l.ctx.Err() != nil || !wire.ContainsMember(members, probe.member.Id) {
		return nil
	}
	// An early announcement lets the promotion commit even if a voter fails while the non-voter catches up.
	// It follows the initialization, without which the non-voter could not answer a recovering voter.
	if probe.isPresent() && probe.Status.ClusterId != "" && wire.ContainsMember(nonVoters, probe.member.Id) {
		if err := l.announceVoterChange(probe.member.Id); err != nil {
			return err
		}
	}
	found := &wire.Member{Id: probe.Status.GetMember().GetId(), Address: probe.member.Address}
	switch {
	case found.GetName() != probe.member.GetName():
	case !wire.ContainsMember(members, found.Id):
		// The log of another Raft group could match this one by index and term, and keep its own entries.
		if probe.Status.ClusterId == "" || slices.ContainsFunc(append(listIDs(probe.Status.Voters), found.Id), l.member.isKnownMember) {
			return l.addNonVoter(found)
		}
	case !probe.isPresent():
		if !probe.isVoter {
			return l.removeMember(probe.member)
		}
	case probe.Status.ClusterId == "":
		ctx, cancel := context.WithTimeout(l.ctx, diskCallTimeout)
		defer cancel()
		initialization := &wire.Initialization{TargetId: found.Id, ClusterId: l.member.initialization.ClusterId, Voters: voters,
			ClusterVersion: l.controller.stateMachine.getState().RequiredVersion}
		_, err := l.controller.management.Manage(ctx, found.Address, &wire.ManagementRequest{Initialization: initialization})
		if err == nil && wire.ContainsMember(nonVoters, found.Id) {
			return l.announceVoterChange(found.Id)
		}
		return err
	case !probe.isVoter && probe.Status.IsRecovered && probe.Status.LastIndex >= commitIndex:
		for _, member := range members {
			if member.GetName() == found.GetName() && member.Id != found.Id {
				if err := l.removeMember(member); err != nil {
					return err
				}
			}
		}
		return l.changeVoter(found.Id, func() raft.IndexFuture {
			l.controller.options.Logger.Info("promoting a controller to voter", "member", found.Id)
			return l.member.raft.AddVoter(raft.ServerID(found.Id), formatRaftAddress(found), 0, 0)
		})
	}
	return nil
}

func (l *leadership) addNonVoter(member *wire.Member) error {
	l.controller.options.Logger.Info("adding a controller, or changing its address", "member", member.Id, "address", member.Address)
	defer l.pauseReplication(member)()
	return waitForFuture(l.ctx, l.member.raft.AddNonvoter(raft.ServerID(member.Id), formatRaftAddress(member), 0, 0))
}

func (l *leadership) removeMember(member *wire.Member) error {
	l.controller.options.Logger.Info("removing a controller", "member", member.Id, "address", member.Address)
	appendRemoval := func() raft.IndexFuture { return l.member.raft.RemoveServer(raft.ServerID(member.Id), 0, 0) }
	if voters, _ := l.member.getMembers(); wire.ContainsMember(voters, member.Id) {
		return l.changeVoter(member.Id, appendRemoval)
	}
	delete(l.announcedIDs, member.Id)
	return waitForFuture(l.ctx, appendRemoval())
}

// publishAddresses sends the members' addresses and the voters to all nodes if they have changed.
func (l *leadership) publishAddresses() {
	l.updateFloorMembers()
	addresses, report := wire.ListAddresses(slices.Concat(l.member.getMembers())), l.member.buildRecoveryReport()
	isEqual := func(a, b *wire.Member) bool { return proto.Equal(a, b) }
	if slices.Equal(addresses, l.publishedAddresses) && slices.EqualFunc(report.Voters, l.publishedVoters, isEqual) {
		return
	}
	l.publishedAddresses, l.publishedVoters = addresses, report.Voters
	l.controllerAddresses.Store(new(wire.EncodeMessage(&wire.LeaderFrame{ControllerAddresses: addresses, VoterReport: report})))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.notifySessions()
}
