package replication

import (
	"syncset/internal/core/protocol"
)

// BuildReport describes the copy at process start. isLogIntact means that no entry after Entries can have been lost.
func (r *RecoveredCopy) BuildReport(isLogIntact bool) *protocol.CopyReport {
	last := r.Applied
	if len(r.Entries) > 0 {
		last = r.Entries[len(r.Entries)-1].Position
	}
	return &protocol.CopyReport{
		ShardId: r.Shard, CopyId: r.Copy, LastTerm: last.Term, LastSeqNo: last.SeqNo,
		IsDamaged: r.IsDamaged, IsPositionUnknown: r.IsDamaged && (!isLogIntact || last.SeqNo == 0),
	}
}

// StopServing ends the incarnation and all roles, and returns the copies' final positions. They are usable only
// if isDurable is set; until then the caller repeats the call. The next ApplyState must have a new incarnation.
// initialReports come from BuildReport, because a CopyManager does not know whether the log of a damaged copy is complete.
func (m *CopyManager) StopServing(initialReports []*protocol.CopyReport) (reports []*protocol.CopyReport, isDurable bool) {
	initialByID := map[protocol.CopyID]*protocol.CopyReport{}
	for _, report := range initialReports {
		initialByID[report.CopyId] = report
	}
	m.incarnation, isDurable = 0, true
	for _, c := range m.orderedCopies {
		c.stepDown()
		last := c.log.getLast()
		isDurable = isDurable && (c.isDamaged || c.persisted == last.SeqNo)
		report := &protocol.CopyReport{ShardId: c.shardID, CopyId: c.id, LastTerm: last.Term, LastSeqNo: last.SeqNo, CommittedSeqNo: c.committed, IsDamaged: c.isDamaged}
		report.CommittedWriteSeqNo, report.UnmarkedWriteSeqNo = new(c.getCommittedWriteSeqNo()), c.getUnmarkedWriteSeqNo()
		if c.partialLog != nil {
			report.LogStart = c.partialLog.Start.EncodeLogStart()
		}
		for _, start := range c.getLineage().Terms {
			report.TermStarts = append(report.TermStarts, &protocol.TermStart{Term: start.Term, SeqNo: start.SeqNo, Id: start.ID.ToBytes()})
		}
		if initial := initialByID[c.id]; c.isDamaged && initial.GetIsDamaged() && initial.GetPosition().Compare(last) >= 0 {
			report = initial
		}
		reports = append(reports, report)
	}
	return reports, isDurable
}

// IsServing is false before the first state, and from StopServing until the next incarnation.
func (m *CopyManager) IsServing() bool {
	return !m.isStopped()
}

// isStopped is true before the first state, and after StopServing.
func (m *CopyManager) isStopped() bool {
	return m.incarnation == 0
}
