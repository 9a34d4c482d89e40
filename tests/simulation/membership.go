package simulation

import (
	"slices"
	"strings"
	"time"
)

const (
	// membershipSeedInterval selects the seeds that also simulate a second cluster, whose controllers change.
	membershipSeedInterval = 11
	membershipTickInterval = 60 * time.Millisecond
	membershipFaultPeriod  = 15 * time.Second
	// minVoterCount excludes a single controller, whose old disk is outside the fault model.
	minVoterCount = 2
)

// membership is an immutable Raft configuration, by controller name.
type membership struct {
	voters, nonVoters []string
	// entryCount is the length of the log through the entry that introduced it.
	entryCount int
}

// drawMembershipOptions restricts the faults to those that act on the control plane or make it commit.
func drawMembershipOptions(s *scheduler) options {
	o := drawOptions(s)
	o.controllerCount, o.changesMembership = drawElement(s, 3, 4, 5), true
	o.faultPeriod, o.faultInterval, o.shortFaultRate, o.controllerTriggerRate = membershipFaultPeriod, time.Second, 0.8, 0
	o.faults = slices.DeleteFunc(slices.Clone(allFaults), func(f fault) bool { return !strings.Contains(f.name, "controller") })
	return o
}

func (c *controllerProcess) getMembership() *membership {
	if log := c.disk.log; len(log) > 0 && log[len(log)-1].members != nil {
		return log[len(log)-1].members
	}
	return &c.world.initialMembership
}

func (m *membership) hasMember(name string) bool {
	return slices.Contains(m.voters, name) || slices.Contains(m.nonVoters, name)
}

// runMembership changes the configuration while the controller leads in term.
func (c *controllerProcess) runMembership(term uint64) {
	c.scheduleEvent(c.world.drawDuration(membershipTickInterval), func() {
		if c.leader == nil || c.disk.term != term {
			return
		}
		if members := c.getMembership(); members.entryCount <= c.appliedCount {
			c.advanceMembership(members)
		}
		c.runMembership(term)
	})
}

// advanceMembership takes one step of a random change. After the faults, it makes every controller a voter again.
func (c *controllerProcess) advanceMembership(members *membership) {
	w := c.world
	if name := c.announcedName; name != "" {
		if c.hasQuorum(func(peer *peerProgress) bool { return peer.announcementCount >= c.announcementCount }) {
			c.announcedName = ""
			c.changeMember(members, name)
		}
		return
	}
	for _, name := range c.recovery.ListUncertainVoters(members.voters) {
		c.recovery.CompleteVoterChange(c.disk.term, name, members.voters)
	}
	target := drawElement(w.scheduler, w.controllers...)
	canPromote := slices.Contains(members.nonVoters, target.name) && c.peers[target.voterIndex].matchedCount >= c.appliedCount
	canRemove := slices.Contains(members.voters, target.name) && w.isInjectingFaults && target != c.controller && len(members.voters) > minVoterCount
	switch {
	case !members.hasMember(target.name):
		c.changeMember(members, target.name)
	case canPromote || canRemove:
		isRecorded := c.recovery.BeginVoterChange(c.disk.term, target.name)
		if isRecorded {
			c.announcedName = target.name
			c.announcementCount++
			c.broadcastLog("voter announcement")
		}
	}
	c.disk.generations = c.recovery.GetGenerations()
}

// changeMember removes a voter, promotes a non-voter, or adds any other controller as a non-voter.
func (c *controllerProcess) changeMember(members *membership, name string) {
	w := c.world
	removeName := func(names []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(other string) bool { return other == name })
	}
	next := &membership{voters: removeName(members.voters), nonVoters: removeName(members.nonVoters), entryCount: len(c.disk.log) + 1}
	switch {
	case slices.Contains(members.voters, name):
		w.countEvent("voter removed")
	case slices.Contains(members.nonVoters, name):
		w.countEvent("voter promoted")
		next.voters = append(next.voters, name)
	default:
		next.nonVoters = append(next.nonVoters, name)
	}
	w.writeTrace("%s appends voters=%v non_voters=%v", c.controller.name, next.voters, next.nonVoters)
	if w.isInjectingFaults && members.hasMember(name) && w.drawBool(0.3) {
		w.interruptVoterChange(c.controller)
	}
	c.appendEntry(&consensusEntry{members: next})
}

// interruptVoterChange keeps a change from some controllers, and later gives one controller the disk from before it.
func (w *world) interruptVoterChange(leader *controller) {
	duration, old := w.drawDuration(time.Second), drawElement(w.scheduler, leader, drawElement(w.scheduler, w.controllers...))
	old.image = old.disk
	splitControllers := func(duration time.Duration) {
		machines := slices.Clone(w.listControllerMachines())
		w.random.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
		boundary := 1 + w.random.IntN(len(machines)/2)
		w.partitionSides(machines[:boundary], machines[boundary:], duration)
	}
	splitControllers(duration)
	w.scheduleRepair(duration+w.latency, func() {
		w.rollBackController(old)
		splitControllers(w.drawDuration(2 * time.Second))
	})
}

func (w *world) findMembershipProblem() string {
	return describeIf(slices.ContainsFunc(w.controllers, func(c *controller) bool {
		return len(c.running.getMembership().voters) < len(w.controllers)
	}), "a controller is not a voter")
}
