package replication

import (
	"cmp"

	"syncset/internal/core/protocol"
)

// stripeInputs holds the inputs that the stripe's next FlushCopies handles. To the protocol, they are still in transit.
type stripeInputs struct {
	appends  []queuedAppend
	replies  []*protocol.AppendReply
	attempts []queuedAttempt
	jobs     []Job
	// hasInputs is set for all of the above, and for a finished log sync. isTickDue follows Tick.
	hasInputs, isTickDue bool
}

type queuedAppend struct {
	from    protocol.NodeID
	message *protocol.Append
}

type queuedAttempt struct {
	sender  caller
	attempt protocol.Attempt
}

// HandleAppend queues a message from a primary. It keeps message until Flush.
func (m *CopyManager) HandleAppend(from protocol.NodeID, message *protocol.Append) {
	s := m.findStripe(message.Shard)
	s.appends = append(s.appends, queuedAppend{from, message})
	s.markInput()
}

// HandleAppendReply queues a message from a follower. It keeps reply until Flush.
func (m *CopyManager) HandleAppendReply(reply *protocol.AppendReply) {
	s := m.findStripe(reply.Shard)
	s.replies = append(s.replies, reply)
	s.markInput()
}

// HandleAttempt queues a forwarded request. It keeps attempt.Writes and attempt.Read. All attempts of one request
// go to one stripe, which handles them in the order in which they have passed the fence.
func (m *CopyManager) HandleAttempt(from protocol.NodeID, attempt *protocol.Attempt) {
	sender := caller{from, attempt.Request.Origin, attempt.Number}
	if attempt.Read == nil {
		latest := m.latestAttempts[from]
		if cmp.Or(cmp.Compare(sender.origin, latest.origin), cmp.Compare(sender.number, latest.number)) <= 0 {
			// Drop a duplicate or overtaken attempt without a reply: the original may have been applied, so
			// neither success nor refusal is safe to report.
			return
		}
		m.latestAttempts[from] = sender
	}
	s := m.findStripe(attempt.Shard)
	s.attempts = append(s.attempts, queuedAttempt{sender, *attempt})
	s.markInput()
}

// HandleLogSynced reports that all appends before SyncLog(batch) are durable.
func (m *CopyManager) HandleLogSynced(batch uint64) {
	m.syncedBatch = batch
	for _, s := range m.stripes {
		if len(s.unsyncedWrites) > 0 && s.unsyncedWrites[0].batch <= batch {
			s.markInput()
		}
	}
}

// HandleJobDone delivers a finished job. The goroutine that flushes a stripe may call it, between two calls of
// FlushCopies, for a LookupJob or ReadJob of that stripe.
func (m *CopyManager) HandleJobDone(job Job) {
	var s *StripeManager
	switch job := job.(type) {
	case *LookupJob:
		s = job.primary.manager
	case *ReadJob:
		s = job.manager
	default:
		m.handleAllInputs()
		job.finishJob()
		return
	}
	s.jobs = append(s.jobs, job)
	s.markInput()
}

// handleAllInputs precedes the rare inputs that are not queued, so that they do not overtake earlier ones.
func (m *CopyManager) handleAllInputs() {
	for _, s := range m.stripes {
		s.handleInputs()
	}
}

func (m *StripeManager) markInput() {
	m.hasInputs = true
	m.MarkDue()
}

func (m *StripeManager) handleInputs() {
	if !m.hasInputs {
		return
	}
	m.markSyncedWrites()
	for _, queued := range m.appends {
		m.handleAppend(queued.from, queued.message)
	}
	for _, reply := range m.replies {
		m.handleAppendReply(reply)
	}
	for _, job := range m.jobs {
		job.finishJob()
	}
	for i := range m.attempts {
		m.handleAttempt(m.attempts[i].sender, &m.attempts[i].attempt)
	}
	m.appends, m.replies, m.attempts, m.jobs = dropAll(m.appends), dropAll(m.replies), dropAll(m.attempts), dropAll(m.jobs)
	m.hasInputs = false
}
