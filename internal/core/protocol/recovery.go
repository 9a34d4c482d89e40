package protocol

// GetPosition returns the last log position that the copy reported.
func (r *CopyReport) GetPosition() Position {
	return Position{Term: r.GetLastTerm(), SeqNo: r.GetLastSeqNo()}
}
