package protocol

// SetSeqNoLimit makes a write with ConditionForce replace no record at or after seqNo. Release 0.5.0 ignores the limit.
func (w *Write) SetSeqNoLimit(seqNo uint64) {
	w.IfPosition = Position{Term: 1, SeqNo: seqNo}
}

// IsSeqNoLimitReached reports whether w has a limit that excludes current.
func (w *Write) IsSeqNoLimitReached(current *Document) bool {
	return w.Condition == ConditionForce && w.IfPosition.Term != 0 && current.SeqNo >= w.IfPosition.SeqNo
}
