package storage

import (
	"slices"

	"syncset/internal/core/protocol"
)

// isForced reports whether the copy's last OperationForceMerge waits for the merge.
func (m *merge) isForced() bool {
	return m.kind != mergeCombine && m.inputs[0].CleanSeqNo < m.state.ForceMergeSeqNo
}

// CheckForceMerge reports whether the copy has flushed the OperationForceMerge at seqNo, has merged away the
// garbage from before it, and has deleted the files that held it. It returns an error if that cannot
// happen until the disk has more space, or until a file can be deleted again.
func (s *Store) CheckForceMerge(copyID protocol.CopyID, seqNo uint64) (isFinished bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := s.copies[copyID]
	if c == nil || c.current.state.Applied.SeqNo < seqNo {
		return false, nil
	}
	isDue := func(plan mergePlan) bool {
		return plan.kind != mergeCombine && c.current.runs[plan.start].CleanSeqNo < seqNo
	}
	isRunning := func(m *merge) bool {
		return m.copyID == copyID && m.kind != mergeCombine && m.inputs[0].CleanSeqNo < seqNo
	}
	isKept := func(r *run) bool { return r.CleanSeqNo < seqNo && !r.isDeletionQueued.Load() }
	if slices.ContainsFunc(c.current.planMerges(&s.options.Tuning), isDue) {
		return false, c.spaceError
	} else if slices.ContainsFunc(s.merges.running, isRunning) || slices.ContainsFunc(c.obsoleteRuns, isKept) {
		return false, nil
	}
	return s.deleter.checkFinished()
}

// IsIdle reports whether no merge, sample or deletion is running or due.
func (s *Store) IsIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range s.copies {
		if !c.current.state.IsDamaged && (!c.isMerged || !c.current.isSampled) {
			return false
		}
	}
	isFinished, _ := s.deleter.checkFinished()
	return isFinished && len(s.merges.running) == 0
}
