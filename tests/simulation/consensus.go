package simulation

import (
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/rejoin"
)

const (
	consensusHeartbeatInterval = 100 * time.Millisecond
	minElectionTimeout         = 300 * time.Millisecond
	rejoinTickInterval         = 30 * time.Millisecond
)

// consensusEntry is one Raft entry. All logs share it, so pointer equality is log matching.
type consensusEntry struct {
	term uint64
	// command is nil for a leader's first entry, and for a change of members.
	command    *protocol.Command
	proposalID uint64
	// members is the configuration from this entry on. It is nil for the first entry of a recovered cluster.
	members *membership
	// view is what the leader knew when it proposed command.
	view leaderView

	// The checker sets these when the entry is first applied.
	state   *cluster.State
	delta   *protocol.StateDelta
	results []*protocol.ChangeResult
}

// consensusDisk is a controller's durable state. Assignment makes an image, because log elements are
// never overwritten.
type consensusDisk struct {
	term        uint64
	votedFor    *controller
	log         []*consensusEntry
	generations rejoin.Generations
}

func (d *consensusDisk) getLastPosition() protocol.Position {
	if len(d.log) == 0 {
		return protocol.Position{}
	}
	return protocol.Position{Term: d.log[len(d.log)-1].term, SeqNo: uint64(len(d.log))}
}

type consensusRole uint8

const (
	roleFollower consensusRole = iota
	roleCandidate
	roleLeader
)

// peerProgress is a candidate's or leader's record of one controller. As in hashicorp/raft,
// matchedCount never decreases within a term.
type peerProgress struct {
	hasVoted       bool
	matchedCount   int
	confirmedRound uint64
	lastHeardTime  time.Duration
	// announcementCount is the leader's count at the last append that the peer has acknowledged.
	announcementCount int
}

// consensus is a minimal Raft that changes one member at a time. An append carries the leader's whole log.
type consensus struct {
	recovery         *rejoin.Machine
	role             consensusRole
	peers            []peerProgress
	appliedCount     int
	electionDeadline time.Duration
	// quorumRound is the latest round of Effects.ConfirmQuorum.
	quorumRound uint64
	// announcedName is the controller that the leader will promote or remove, or empty.
	announcedName     string
	announcementCount int
}

// consensusMessage names a message between controllers in the trace. Heartbeats have the empty name.
type consensusMessage string

// sendToPeer follows the rules of package rejoin for every message between controllers.
func (c *controllerProcess) sendToPeer(to *controller, name consensusMessage, handle func(receiver *controllerProcess, isCurrent bool)) {
	generations, recoveryCount := c.recovery.GetGenerations(), c.world.recoveryCount
	c.world.sendMessage(c.controller.machine, to.machine, name, func() {
		if recoveryCount != c.world.recoveryCount {
			return // The receiver has a new id.
		}
		receiver := to.running
		wasCaughtUp := receiver.recovery.IsCaughtUp()
		if receiver.recovery.MergeGenerations(generations) {
			receiver.stepDown()
		}
		if wasCaughtUp && !receiver.recovery.IsCaughtUp() {
			// A late message has a generation that several old disks had forgotten. Production polls for this case.
			receiver.scheduleEvent(rejoinTickInterval, receiver.runRecovery)
		}
		to.disk.generations = receiver.recovery.GetGenerations()
		handle(receiver, receiver.recovery.IsCurrent(c.controller.name, generations))
	})
}

// sendRaftMessage calls handle if the receiver is in the sender's term after it has seen that term.
func (c *controllerProcess) sendRaftMessage(to *controller, name consensusMessage, handle func(receiver *controllerProcess)) {
	term := c.disk.term
	c.sendToPeer(to, name, func(receiver *controllerProcess, isCurrent bool) {
		if !isCurrent || !receiver.recovery.IsRecovered() {
			return
		}
		receiver.raiseTerm(term)
		if receiver.disk.term == term {
			handle(receiver)
		} else {
			receiver.sendRaftMessage(c.controller, "higher term", func(*controllerProcess) {})
		}
	})
}

func (c *controllerProcess) raiseTerm(term uint64) {
	if term > c.disk.term {
		c.disk.term, c.disk.votedFor = term, nil
		c.stepDown()
	}
}

func (c *controllerProcess) buildReport() rejoin.Report {
	return rejoin.Report{Term: c.disk.term, Last: c.disk.getLastPosition(), Voters: c.getMembership().voters}
}

func (c *controllerProcess) runRecovery() {
	requests := c.recovery.Tick(c.buildReport())
	c.disk.generations = c.recovery.GetGenerations()
	c.raiseTerm(c.recovery.GetTermFloor())
	for _, request := range requests {
		reporter := c.world.controllers[slices.Index(c.world.controllerNames, request.To)]
		c.sendToPeer(reporter, "rejoin request", func(receiver *controllerProcess, _ bool) {
			reply := receiver.recovery.BuildReply(request.Round, receiver.buildReport())
			receiver.sendToPeer(c.controller, "rejoin reply", func(requester *controllerProcess, _ bool) {
				requester.recovery.HandleReply(reply)
			})
		})
	}
	if !c.recovery.IsCaughtUp() {
		c.scheduleEvent(rejoinTickInterval, c.runRecovery)
	}
}

func (c *controllerProcess) resetElectionDeadline() {
	c.electionDeadline = c.getTime() + minElectionTimeout + c.world.drawDuration(minElectionTimeout)
}

func (c *controllerProcess) runConsensusTimer() {
	delay := consensusHeartbeatInterval
	switch {
	case c.role == roleLeader && !c.hasQuorum(func(peer *peerProgress) bool { return c.getTime()-peer.lastHeardTime < c.world.options.leaderLease }):
		c.stepDown()
	case c.role == roleLeader:
		c.broadcastLog("")
	case c.getTime() >= c.electionDeadline:
		c.startElection()
	default:
		delay = min(delay, c.electionDeadline-c.getTime())
	}
	c.scheduleEvent(delay, c.runConsensusTimer)
}

// hasQuorum reports whether this controller and the peers that satisfy condition are a majority of the voters.
func (c *controllerProcess) hasQuorum(condition func(*peerProgress) bool) bool {
	count, voters := 0, c.getMembership().voters
	for i, peer := range c.world.controllers {
		if slices.Contains(voters, peer.name) && (peer == c.controller || condition(&c.peers[i])) {
			count++
		}
	}
	return 2*count > len(voters)
}

func (c *controllerProcess) startElection() {
	c.resetElectionDeadline()
	term, last := c.disk.term+1, c.disk.getLastPosition()
	voters := c.getMembership().voters
	if !c.recovery.CanVote(term, last) || !slices.Contains(voters, c.controller.name) {
		return
	}
	c.raiseTerm(term)
	c.role, c.disk.votedFor, c.peers = roleCandidate, c.controller, make([]peerProgress, len(c.world.controllers))
	for _, peer := range c.world.controllers {
		// As in production, a voter ignores a removed candidate. The simulator decides that when it sends the request.
		if p := peer.running; p != nil && !slices.Contains(p.getMembership().voters, c.controller.name) && last.Compare(p.disk.getLastPosition()) <= 0 {
			continue
		}
		if peer != c.controller && slices.Contains(voters, peer.name) {
			c.sendRaftMessage(peer, "vote request", func(voter *controllerProcess) { voter.handleVoteRequest(c.controller, last) })
		}
	}
	c.countVotes()
}

func (c *controllerProcess) handleVoteRequest(candidate *controller, last protocol.Position) {
	if (c.disk.votedFor != nil && c.disk.votedFor != candidate) || last.Compare(c.disk.getLastPosition()) < 0 ||
		!c.recovery.CanVote(c.disk.term, last) {
		return
	}
	c.disk.votedFor = candidate
	c.resetElectionDeadline()
	c.world.triggerControllerFault(c.controller)
	c.sendRaftMessage(candidate, "vote", func(receiver *controllerProcess) {
		if receiver.role == roleCandidate {
			receiver.peers[c.controller.voterIndex].hasVoted = true
			receiver.countVotes()
		}
	})
}

func (c *controllerProcess) countVotes() {
	if !c.hasQuorum(func(peer *peerProgress) bool { return peer.hasVoted }) {
		return
	}
	c.role, c.quorumRound = roleLeader, 0
	c.world.checker.checkElection(c)
	for i := range c.peers {
		c.peers[i].lastHeardTime = c.getTime()
	}
	c.Propose(0, nil)
}

func (c *controllerProcess) Propose(proposalID uint64, command *protocol.Command) {
	if command != nil {
		command.LeadershipId = uint64(c.world.recoveryCount)<<32 | c.disk.term
	}
	c.appendEntry(&consensusEntry{command: command, proposalID: proposalID, members: c.getMembership(), view: c.buildLeaderView()})
}

func (c *controllerProcess) appendEntry(entry *consensusEntry) {
	entry.term = c.disk.term
	c.disk.log = append(slices.Clip(c.disk.log), entry)
	c.world.triggerControllerFault(c.controller)
	c.broadcastLog("raft append")
}

func (c *controllerProcess) ConfirmQuorum(round uint64) {
	c.quorumRound = round
	c.broadcastLog("quorum check")
}

func (c *controllerProcess) broadcastLog(name consensusMessage) {
	log, committedCount, round, announcementCount := c.disk.log, c.appliedCount, c.quorumRound, c.announcementCount
	for _, peer := range c.world.controllers {
		if peer == c.controller || !c.getMembership().hasMember(peer.name) {
			continue
		}
		matchedCount := len(log)
		if !slices.Contains(c.getMembership().voters, peer.name) {
			matchedCount = committedCount // As in delayNonVoterResponse, the reply of a non-voter commits nothing.
		}
		c.sendRaftMessage(peer, name, func(follower *controllerProcess) {
			follower.acceptLog(log, committedCount)
			follower.sendRaftMessage(c.controller, "", func(receiver *controllerProcess) {
				if receiver.role == roleLeader {
					progress := &receiver.peers[peer.voterIndex]
					progress.matchedCount, progress.confirmedRound = max(progress.matchedCount, matchedCount), max(progress.confirmedRound, round)
					progress.announcementCount = max(progress.announcementCount, announcementCount)
					progress.lastHeardTime = receiver.getTime()
					receiver.advanceCommit()
				}
			})
		})
	}
	if len(c.peers) == 1 {
		c.scheduleEvent(c.world.latency, c.advanceCommit)
	}
}

func (c *controllerProcess) acceptLog(log []*consensusEntry, committedCount int) {
	c.stepDown()
	c.resetElectionDeadline()
	if lastIndex := len(log) - 1; lastIndex >= len(c.disk.log) || c.disk.log[lastIndex] != log[lastIndex] {
		c.disk.log = log
	}
	c.applyThrough(committedCount)
}

func (c *controllerProcess) advanceCommit() {
	for count := len(c.disk.log); count > c.appliedCount && c.disk.log[count-1].term == c.disk.term; count-- {
		if c.hasQuorum(func(peer *peerProgress) bool { return peer.matchedCount >= count }) {
			c.applyThrough(count)
		}
	}
	if c.confirmedRound < c.quorumRound && c.hasQuorum(func(peer *peerProgress) bool { return peer.confirmedRound >= c.quorumRound }) {
		c.confirmedRound = c.quorumRound
		c.leader.HandleQuorumConfirmed(c.getTime(), c.confirmedRound)
		c.scheduleLeaderTick()
	}
}
