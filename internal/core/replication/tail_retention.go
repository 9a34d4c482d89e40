package replication

// A primary keeps applied entries in its tail, so that a follower or a consumer of the feed can switch to it from the log on
// disk. Those entries count toward the node's budget of pending writes, and give way to them.
const (
	// Tails grow while less than 1/retainedBudgetDivisor of the budget is used.
	retainedBudgetDivisor = 2
	// They can always share 1/minRetainedBudgetDivisor of it equally.
	minRetainedBudgetDivisor = 8
)

// trimTail drops applied entries, except the retained ones and those that a running lookup may have missed.
func (p *primary) trimTail() {
	through := p.updateFeedFloor()
	for _, f := range p.followers {
		if f.isStreaming() && f.sent.SeqNo < through && f.isNearTail() && p.canRetainEntries() {
			through = f.sent.SeqNo
		}
	}
	isRetaining := through < p.applied.SeqNo
	if p.lookupCount > 0 {
		through = min(through, p.lookupFloor)
	}
	if through > p.log.base.SeqNo {
		trimmed := p.log.getRange(p.log.base.SeqNo, through)
		for i := range trimmed {
			if entry := &trimmed[i]; p.latestSeqNos[entry.Key] == entry.SeqNo {
				delete(p.latestSeqNos, entry.Key)
			}
		}
		p.log.trimThrough(through)
	}
	if isRetaining && p.isActive() {
		p.setRetainedSize(p.estimateAppliedSize())
	} else {
		p.setRetainedSize(0)
	}
}

// isNearTail reports whether at most a window of the log on disk separates the follower from the tail.
func (f *follower) isNearTail() bool {
	p := f.primary
	return f.sent.SeqNo+uint64(p.manager.options.WindowSize/max(f.meanEntrySize, 1)) >= p.log.base.SeqNo
}

func (p *primary) estimateAppliedSize() int {
	return max(p.log.size-p.pendingSize, 0)
}

func (p *primary) canRetainEntries() bool {
	m := p.manager
	return p.log.size < m.options.WindowSize &&
		(p.estimateAppliedSize() <= m.options.MaxPendingSize/(minRetainedBudgetDivisor*max(m.primaryCount, 1)) || m.budget.Reserve(0, m.budget.TotalSize/retainedBudgetDivisor))
}

func (p *primary) setRetainedSize(size int) {
	if size != p.retainedSize {
		p.manager.budget.Charge(int64(size - p.retainedSize))
		p.retainedSize = size
	}
}
