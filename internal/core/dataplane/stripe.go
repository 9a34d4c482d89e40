package dataplane

import (
	"slices"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
)

const (
	// A stripe does not encode an Append above 1/largeAppendDivisor of MaxAppendSize, which saves a copy of it.
	largeAppendDivisor = 32
	// Between iterations a stripe keeps its share of maxTotalStripeCapacity, or more while all together stay within that.
	maxTotalStripeCapacity = 4 << 20
)

// stripe implements replication.Effects for one share of the node's copies. Stripes are flushed concurrently, so
// each collects the effects that concern the whole node, and drainStripe then performs them on the Plane's goroutine.
// The peers and the log see one node: one frame per peer and one sync, whatever the number of stripes.
type stripe struct {
	Storage
	// plane is read-only while stripes run.
	plane  *Plane
	copies *replication.StripeManager

	// messages holds the encoded messages to all peers, in the order of segments.
	messages link
	segments []segment
	// deferredReplies need more of the Plane than a link.
	deferredReplies []deferredReply
	latencies       []latencySample
	// jobs are LookupJobs and ReadJobs. The first triedJobCount of them could not be finished at once.
	jobs          []replication.Job
	triedJobCount int
}

// segment is a message of a stripe, which ends at offset end, or else is largeAppend.
type segment struct {
	peer         protocol.NodeID
	end          int
	expectsReply bool
	largeAppend  *protocol.Append
}

type deferredReply struct {
	peer  protocol.NodeID
	reply protocol.AttemptReply
}

type latencySample struct {
	node    protocol.NodeID
	latency time.Duration
}

// flushStripes emits everything that the copies' inputs have made due.
func (p *Plane) flushStripes() {
	p.dueStripes = p.dueStripes[:0]
	for _, s := range p.stripes {
		if s.copies.NeedsFlush() || len(s.jobs) > 0 {
			p.dueStripes = append(p.dueStripes, s)
		}
	}
	p.effects.RunTasks(len(p.dueStripes), p.flushDueStripe)
	p.Copies.Flush()
	for _, s := range p.stripes {
		p.drainStripe(s)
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
	if len(s.segments)+len(s.deferredReplies)+len(s.latencies)+len(s.jobs) == 0 {
		return
	}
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
		l := p.prepareLink(segment.peer, FrameMessages, segment.expectsReply)
		l.frame, start = append(l.frame, s.messages.frame[start:segment.end]...), segment.end
		if segment.largeAppend != nil {
			l.frame = segment.largeAppend.AppendTo(l.frame)
		}
	}
	for i := range s.deferredReplies {
		p.deliverAttemptReply(s.deferredReplies[i].peer, &s.deferredReplies[i].reply)
	}
	for _, sample := range s.latencies {
		p.linkMonitor.ObserveLatency(sample.node, sample.latency)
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
	s.messages.frame, s.segments = buffer, append(s.segments, segment{to, len(buffer), expectsReply, nil})
}

func (s *stripe) SendAppend(to protocol.NodeID, message *protocol.Append) {
	size := 0
	for i := range message.Entries {
		size += message.Entries[i].GetSize()
	}
	if size > s.plane.options.Replication.MaxAppendSize/largeAppendDivisor {
		large := *message
		large.Entries = slices.Clone(message.Entries)
		s.segments = append(s.segments, segment{to, len(s.messages.frame), true, &large})
		return
	}
	s.addMessage(to, message.AppendTo(s.messages.frame), message.NeedsReply || len(message.Entries) > 0)
}

func (s *stripe) SendAppendReply(to protocol.NodeID, message *protocol.AppendReply) {
	s.addMessage(to, message.AppendTo(s.messages.frame), false)
}

func (s *stripe) SendChangeNotice(to protocol.NodeID, shard protocol.ShardID) {
	s.addMessage(to, protocol.AppendChangeNotice(s.messages.frame, shard), false)
}

func (s *stripe) SendAttemptReply(to protocol.NodeID, message *protocol.AttemptReply) {
	if s.plane.isPlainReply(to, message) {
		s.addMessage(to, message.AppendTo(s.messages.frame), false)
	} else {
		s.deferredReplies = append(s.deferredReplies, deferredReply{to, *message})
	}
}

func (s *stripe) ObserveLatency(node protocol.NodeID, latency time.Duration) {
	s.latencies = append(s.latencies, latencySample{node, latency})
}

// SendToController is called only by CopyManager.Flush.
func (s *stripe) SendToController(message *protocol.NodeMessage) {
	s.plane.effects.SendToController(message)
}

func (s *stripe) StartLookup(job *replication.LookupJob) {
	s.jobs = append(s.jobs, job)
}

func (s *stripe) StartRead(job *replication.ReadJob) {
	s.jobs = append(s.jobs, job)
}
