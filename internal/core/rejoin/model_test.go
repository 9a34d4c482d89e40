package rejoin

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"syncset/internal/core/protocol"
)

// mutation replaces a rule of the protocol, in the model's use of the Machine.
type mutation string

const (
	noMutation mutation = "none"
	// withoutGenerations neither steps down nor drops messages of earlier processes.
	withoutGenerations mutation = "peer reports without generations"
	// storageNodeReporters answers each Request with the newest commit that a leader has published.
	storageNodeReporters mutation = "storage nodes as reporters"
	withoutTermFloor     mutation = "no term floor"
	withoutLogBound      mutation = "no log bound"
)

type messageKind uint8

const (
	voteRequest messageKind = iota
	voteResponse
	appendRequest
	appendResponse
	reporterRequest
	reporterResponse
)

// entry is unique: value is never reused.
type entry struct{ term, value uint64 }

type message struct {
	kind        messageKind
	from, to    int
	generations Generations
	term        uint64
	log         []entry // the sender's whole log
	round       Round
	reply       Reply
}

// disk is a value: its log and generations are never modified in place.
type disk struct {
	term        uint64
	hasVoted    bool
	log         []entry
	generations Generations
}

type modelController struct {
	disk
	images      []disk
	machine     *Machine
	isCandidate bool
	isLeader    bool
	votes       map[int]bool
	matchCounts map[int]int
}

// model is a minimal Raft whose messages pass through the Machine.
type model struct {
	random      *rand.Rand
	mutation    mutation
	ids         []string
	controllers []*modelController
	network     []message
	lastValue   uint64
	// oldDiskIndex is the controller whose old disk has not been repaired yet, or -1.
	oldDiskIndex int
	published    Report

	electedTerms map[uint64]bool
	committed    []entry
	violation    error
}

func newModel(seed uint64, count int, mutation mutation) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), mutation: mutation, oldDiskIndex: -1, electedTerms: map[uint64]bool{}}
	for index := range count {
		m.ids = append(m.ids, fmt.Sprint(index))
		m.controllers = append(m.controllers, &modelController{machine: New(Options{ID: m.ids[index], IsNew: true}), images: []disk{{}}})
	}
	return m
}

func getLastPosition(log []entry) protocol.Position {
	if len(log) == 0 {
		return protocol.Position{}
	}
	return protocol.Position{Term: log[len(log)-1].term, SeqNo: uint64(len(log))}
}

func hasPrefix(log, prefix []entry) bool {
	return len(log) >= len(prefix) && slices.Equal(log[:len(prefix)], prefix)
}

func (m *model) buildReport(c *modelController) Report {
	return Report{Term: c.term, Last: getLastPosition(c.log), Voters: m.ids}
}

func (m *model) sendMessage(from, to int, sent message) {
	sent.from, sent.to, sent.generations = from, to, m.controllers[from].machine.GetGenerations()
	m.network = append(m.network, sent)
}

func (m *model) broadcastMessage(from int, kind messageKind) {
	c := m.controllers[from]
	for to := range m.controllers {
		if to != from {
			m.sendMessage(from, to, message{kind: kind, term: c.term, log: c.log})
		}
	}
}

func (c *modelController) raiseTerm(term uint64, hasVoted bool) {
	if term > c.term {
		c.term, c.hasVoted, c.isCandidate, c.isLeader = term, hasVoted, false, false
	}
}

func (m *model) checkRecovered(c *modelController) bool {
	if c.machine.IsRecovered() && m.mutation != withoutTermFloor {
		c.raiseTerm(c.machine.GetTermFloor(), false)
	}
	return c.machine.IsRecovered()
}

func (m *model) canVote(c *modelController, term uint64, log []entry) bool {
	last := getLastPosition(log)
	switch m.mutation {
	case withoutTermFloor:
		term = ^uint64(0)
	case withoutLogBound:
		last.Term = ^uint64(0)
	}
	return c.machine.CanVote(term, last)
}

func (m *model) tickController(index int) {
	c := m.controllers[index]
	for _, request := range c.machine.Tick(m.buildReport(c)) {
		if m.mutation == storageNodeReporters {
			c.machine.HandleReply(Reply{From: request.To, Round: request.Round, Report: m.published})
			continue
		}
		m.sendMessage(index, slices.Index(m.ids, request.To), message{kind: reporterRequest, round: request.Round})
	}
	if index == m.oldDiskIndex && c.machine.IsCaughtUp() {
		m.oldDiskIndex = -1
	}
}

func (m *model) startElection(index int) {
	c := m.controllers[index]
	if !c.isLeader && m.checkRecovered(c) && m.canVote(c, c.term+1, c.log) {
		c.raiseTerm(c.term+1, true)
		c.isCandidate, c.votes = true, map[int]bool{index: true}
		m.broadcastMessage(index, voteRequest)
	}
}

func (m *model) appendEntry(index int) {
	if c := m.controllers[index]; c.isLeader {
		m.lastValue++
		c.log = append(slices.Clip(c.log), entry{c.term, m.lastValue})
		m.broadcastMessage(index, appendRequest)
	}
}

func (m *model) restartController(index int) {
	c := m.controllers[index]
	if (m.oldDiskIndex == -1 || m.oldDiskIndex == index) && m.random.IntN(4) > 0 {
		m.oldDiskIndex = index
		c.disk = c.images[max(0, len(c.images)-1-m.random.IntN(4))]
	}
	c.isCandidate, c.isLeader = false, false
	c.machine = New(Options{ID: m.ids[index], Nonce: m.random.Uint64(), Generations: c.generations})
}

func (m *model) deliverMessage(received message) {
	c := m.controllers[received.to]
	if c.machine.MergeGenerations(received.generations) {
		c.generations = c.machine.GetGenerations()
		if m.mutation != withoutGenerations {
			c.isCandidate, c.isLeader = false, false
		}
	}
	switch {
	case received.kind == reporterRequest:
		m.sendMessage(received.to, received.from, message{kind: reporterResponse, reply: c.machine.BuildReply(received.round, m.buildReport(c))})
	case m.mutation != withoutGenerations && !c.machine.IsCurrent(m.ids[received.from], received.generations):
	case received.kind == reporterResponse:
		c.machine.HandleReply(received.reply)
		if !c.machine.IsRecovered() && m.random.IntN(2) == 0 {
			m.tickController(received.to)
		}
	case m.checkRecovered(c) && (received.kind != voteRequest || m.canVote(c, received.term, received.log)):
		before := c.disk
		c.raiseTerm(received.term, false)
		if received.term == c.term {
			m.handleRaftMessage(c, received)
		}
		if before.term != c.term || len(before.log) != len(c.log) {
			c.images = append(c.images, before)
		}
	}
}

func (m *model) handleRaftMessage(c *modelController, received message) {
	quorum := len(m.controllers)/2 + 1
	switch received.kind {
	case voteRequest:
		if !c.hasVoted && getLastPosition(received.log).Compare(getLastPosition(c.log)) >= 0 {
			c.hasVoted = true
			m.sendMessage(received.to, received.from, message{kind: voteResponse, term: c.term})
		}
	case voteResponse:
		if !c.isCandidate {
			return
		}
		if c.votes[received.from] = true; len(c.votes) >= quorum {
			if m.electedTerms[c.term] {
				m.violation = fmt.Errorf("two leaders in term %d", c.term)
			}
			m.electedTerms[c.term] = true
			c.isCandidate, c.isLeader, c.matchCounts = false, true, map[int]int{}
			m.appendEntry(received.to)
		}
	case appendRequest:
		c.isCandidate = false
		if !hasPrefix(c.log, received.log) {
			c.log = received.log
		}
		m.sendMessage(received.to, received.from, message{kind: appendResponse, term: c.term, log: received.log})
	case appendResponse:
		if !c.isLeader {
			return
		}
		c.matchCounts[received.from] = max(c.matchCounts[received.from], len(received.log))
		holderCount := 1
		for _, matchCount := range c.matchCounts {
			if matchCount >= len(received.log) {
				holderCount++
			}
		}
		if holderCount >= quorum {
			m.commitLog(received.log)
		}
	}
}

func (m *model) commitLog(log []entry) {
	switch {
	case hasPrefix(log, m.committed):
		m.committed = log
		m.published = Report{Term: getLastPosition(log).Term, Last: getLastPosition(log), Voters: m.ids}
	case !hasPrefix(m.committed, log):
		m.violation = fmt.Errorf("committed log %v is overwritten by %v", m.committed, log)
	}
}

// runFaults performs one action per step, then delivers the messages among a random subset of the
// controllers. The other messages are delayed, and some are lost or duplicated.
func (m *model) runFaults(stepCount int) {
	count := len(m.controllers)
	for step := 0; step < stepCount && m.violation == nil; step++ {
		index := m.random.IntN(count)
		switch choice := m.random.IntN(10); {
		case choice < 2:
			m.restartController(index)
		case choice < 5:
			m.startElection(index)
		case choice < 8:
			for index = range count {
				m.appendEntry(index)
			}
		}
		for index := range count {
			m.tickController(index)
		}
		connected := m.random.Perm(count)[:2+m.random.IntN(count-1)]
		m.deliverMessages(func(next message) (isDelivered, isRetained bool) {
			if slices.Contains(connected, next.from) && slices.Contains(connected, next.to) && m.random.IntN(20) > 0 {
				return true, m.random.IntN(30) == 0
			}
			return false, m.random.IntN(3) > 0
		})
	}
}

// deliverMessages offers each message, new ones included, to decide once, in random order.
func (m *model) deliverMessages(decide func(message) (isDelivered, isRetained bool)) {
	var retained []message
	for len(m.network) > 0 {
		position, last := m.random.IntN(len(m.network)), len(m.network)-1
		next := m.network[position]
		m.network[position] = m.network[last]
		m.network = m.network[:last]
		isDelivered, isRetained := decide(next)
		if isRetained {
			retained = append(retained, next)
		}
		if isDelivered {
			m.deliverMessage(next)
		}
	}
	m.network = append(m.network, retained...)
}

func (m *model) deliverAllMessages() {
	m.deliverMessages(func(message) (isDelivered, isRetained bool) { return true, false })
}

// checkConvergence requires a new commit, and the end of every recovery, once faults stop.
func (m *model) checkConvergence() error {
	lastValue := m.lastValue
	for attempt := range 20 * len(m.controllers) {
		for index := range m.controllers {
			m.tickController(index)
			m.appendEntry(index)
		}
		m.deliverAllMessages()
		isCaughtUp := !slices.ContainsFunc(m.controllers, func(c *modelController) bool { return !c.machine.IsCaughtUp() })
		if m.violation != nil || isCaughtUp && len(m.committed) > 0 && m.committed[len(m.committed)-1].value > lastValue {
			return m.violation
		}
		m.startElection(attempt % len(m.controllers))
		m.deliverAllMessages()
	}
	return fmt.Errorf("no commit after faults stopped")
}

const modelStepCount = 40

func getControllerCount(seed uint64) int { return 3 + 2*int(seed%2) }

func TestModelIsSafeAndConverges(t *testing.T) {
	t.Parallel()
	committedCount := 0
	for seed := range uint64(25_000) {
		m := newModel(seed, getControllerCount(seed), noMutation)
		m.runFaults(modelStepCount)
		committedCount += len(m.committed)
		if err := m.checkConvergence(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if committedCount < 4000 {
		t.Fatalf("only %d entries were committed during faults", committedCount)
	}
	t.Logf("%d entries were committed during faults", committedCount)
}

func TestModelCatchesMutations(t *testing.T) {
	for _, mutation := range []mutation{withoutGenerations, storageNodeReporters, withoutTermFloor, withoutLogBound} {
		t.Run(string(mutation), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(40_000) {
				m := newModel(seed, getControllerCount(seed), mutation)
				if m.runFaults(modelStepCount); m.violation != nil {
					t.Logf("seed %d: %v", seed, m.violation)
					return
				}
			}
			t.Fatal("no seed violates safety")
		})
	}
}
