package dataplane

import (
	"slices"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
)

const (
	// A stripe does not encode a message above 1/largeMessageDivisor of MaxAppendSize, which saves a copy of it.
	largeMessageDivisor = 32
	// Between iterations a stripe keeps its share of maxTotalStripeCapacity, or more while all together stay within that.
	maxTotalStripeCapacity = 8 << 20
)

// stripe implements replication.Effects for one share of the node's copies. Stripes are flushed concurrently, so
// each collects the effects that concern the whole node, and drainStripe then performs them on the Plane's goroutine.
// The peers and the log see one node: one frame per peer and one sync, whatever the number of stripes.
type stripe struct {
	Storage
	// plane is read-only while stripes run.
	plane  *Plane
	copies *replication.StripeManager
	// isDue is set while Plane.dueStripes lists the stripe.
	isDue bool

	// messages holds the encoded messages to all peers, in the order of segments.
	messages link
	segments []segment
	// deferredReplies need more of the Plane than a link.
	deferredReplies []deferredReply
	latencies       []latencySample
	// jobs are LookupJobs and ReadJobs. The first triedJobCount of them have been offered to RunCachedJob.
	jobs          []replication.Job
	triedJobCount int
}

// segment is a stripe's messages to peer that end at offset end, or else a call of sendMessage.
type segment struct {
	peer         protocol.NodeID
	end          int
	expectsReply bool
	sendMessage  func()
}

type deferredReply struct {
	peer  protocol.NodeID
	reply protocol.AttemptReply
}

type latencySample struct {
	node    protocol.NodeID
	latency time.Duration
}

// createStripes also creates p.Copies.
func (p *Plane) createStripes(storage Storage, recovered []replication.RecoveredCopy) {
	stripeEffects := make([]replication.Effects, max(1, p.options.StripeCount))
	if storage == nil {
		stripeEffects = stripeEffects[:1]
	}
	for i := range stripeEffects {
		p.stripes = append(p.stripes, &stripe{Storage: storage, plane: p})
		stripeEffects[i] = p.stripes[i]
	}
	p.Copies = replication.NewCopyManager(p.nodeID, p.options.Replication, p.effects, recovered, stripeEffects...)
	for i, s := range p.stripes {
		s.copies = p.Copies.GetStripe(i)
	}
	p.flushDueStripe = func(index int) { p.dueStripes[index].flushCopies() }
}

// flushStripes emits everything that the copies' inputs have made due.
func (p *Plane) flushStripes() {
	for _, index := range p.Copies.ListDueStripes() {
		p.stripes[index].markDue()
	}
	for _, s := range p.dueStripes {
		s.copies.MarkDue()
	}
	p.runTasks(len(p.dueStripes), p.flushDueStripe)
	p.Copies.Flush()
	for _, s := range p.dueStripes {
		p.drainStripe(s)
		s.isDue = false
	}
	p.dueStripes = p.dueStripes[:0]
}

// markDue precedes any output. It modifies nothing in a task, because that stripe is due already.
func (s *stripe) markDue() {
	if !s.isDue {
		s.isDue, s.plane.dueStripes = true, append(s.plane.dueStripes, s)
	}
}

func (p *Plane) runTasks(taskCount int, runTask func(index int)) {
	if taskCount > 1 && p.effects.Storage != nil {
		p.effects.RunTasks(taskCount, runTask)
		return
	}
	for index := range taskCount {
		runTask(index)
	}
}

// flushCopies also finishes the jobs that need no worker, so that their results join the iteration's batch.
func (s *stripe) flushCopies() {
	for s.copies.FlushCopies(); s.triedJobCount < len(s.jobs); s.copies.FlushCopies() {
		for i := s.triedJobCount; i < len(s.jobs); i++ {
			if job := s.jobs[i]; s.RunCachedJob(job) {
				s.jobs[i] = nil
				s.copies.HandleJobDone(job)
			}
		}
		s.triedJobCount = len(s.jobs)
	}
}

func (p *Plane) drainStripe(s *stripe) {
	for _, job := range s.jobs {
		switch job := job.(type) {
		case *replication.LookupJob:
			s.Storage.StartLookup(job)
		case *replication.ReadJob:
			s.Storage.StartRead(job)
		}
	}
	start := 0
	for _, segment := range s.segments {
		if segment.sendMessage != nil {
			segment.sendMessage()
			continue
		}
		l := p.prepareLink(segment.peer, FrameMessages, segment.expectsReply)
		l.frame, start = append(l.frame, s.messages.frame[start:segment.end]...), segment.end
	}
	for i := range s.deferredReplies {
		p.effects.SendAttemptReply(s.deferredReplies[i].peer, &s.deferredReplies[i].reply)
	}
	for _, sample := range s.latencies {
		p.effects.ObserveLatency(sample.node, sample.latency)
	}
	clear(s.jobs)
	clear(s.segments)
	clear(s.deferredReplies)
	s.jobs, s.triedJobCount, s.deferredReplies, s.latencies = s.jobs[:0], 0, s.deferredReplies[:0], s.latencies[:0]
	s.segments, s.messages.frame, s.messages.isSent = s.segments[:0], s.messages.frame[:0], true
	// A node with few shards has most of its output in one stripe, which may therefore exceed its share.
	if cap(s.messages.frame) > maxTotalStripeCapacity/len(p.stripes) && p.sumStripeCapacities() > maxTotalStripeCapacity {
		s.messages.frame = nil
	}
}

func (p *Plane) sumStripeCapacities() (totalCapacity int) {
	for _, s := range p.stripes {
		totalCapacity += cap(s.messages.frame)
	}
	return totalCapacity
}

// addMessage takes the stripe's buffer with a new message at its end.
func (s *stripe) addMessage(to protocol.NodeID, buffer []byte, expectsReply bool) {
	s.markDue()
	s.messages.frame, s.segments = buffer, append(s.segments, segment{peer: to, end: len(buffer), expectsReply: expectsReply})
}

// deferMessage leaves the encoding of a large or rare message to drainStripe.
func (s *stripe) deferMessage(sendMessage func()) {
	s.markDue()
	s.segments = append(s.segments, segment{sendMessage: sendMessage})
}

func (s *stripe) isLarge(documentSize int) bool {
	return documentSize > s.plane.options.Replication.MaxAppendSize/largeMessageDivisor
}

func (s *stripe) SendAppend(to protocol.NodeID, message *protocol.Append) {
	if !s.isLarge(sumSourceSizes(message.Entries)) {
		s.addMessage(to, message.AppendTo(s.messages.frame), isReplyExpected(message))
		return
	}
	large := *message
	large.Entries = slices.Clone(message.Entries)
	s.deferMessage(func() { s.plane.effects.SendAppend(to, &large) })
}

func (s *stripe) SendAppendReply(to protocol.NodeID, message *protocol.AppendReply) {
	s.addMessage(to, message.AppendTo(s.messages.frame), false)
}

func (s *stripe) SendChangeNotice(to protocol.NodeID, shard protocol.ShardID) {
	s.addMessage(to, protocol.AppendChangeNotice(s.messages.frame, shard), false)
}

func (s *stripe) SendLineageCheck(to protocol.NodeID, message *protocol.LineageCheck) {
	s.addMessage(to, message.AppendTo(s.messages.frame), false)
}

func (s *stripe) SendLogFetch(to protocol.NodeID, message *protocol.LogFetch) {
	s.addMessage(to, message.AppendTo(s.messages.frame), false)
}

// SendAttemptReply encodes the replies that effects.SendAttemptReply would only encode.
func (s *stripe) SendAttemptReply(to protocol.NodeID, message *protocol.AttemptReply) {
	p := s.plane
	readSize, writeSize := sumResultSizes(message)
	if p.isTimed(to, message.Number) || p.isLocalResult(to, message) || readSize >= minRefusableSize || s.isLarge(writeSize) {
		s.markDue()
		s.deferredReplies = append(s.deferredReplies, deferredReply{to, *message})
	} else {
		s.addMessage(to, message.AppendTo(s.messages.frame), false)
	}
}

func (s *stripe) ObserveLatency(node protocol.NodeID, latency time.Duration) {
	s.markDue()
	s.latencies = append(s.latencies, latencySample{node, latency})
}

func (s *stripe) StartLookup(job *replication.LookupJob) {
	s.markDue()
	s.jobs = append(s.jobs, job)
}

func (s *stripe) StartRead(job *replication.ReadJob) {
	s.markDue()
	s.jobs = append(s.jobs, job)
}
