package partition

// GetLastWriteSeqNo returns a seq_no after which no applied entry has stored a document or a tombstone.
func (s *Summary) GetLastWriteSeqNo() uint64 {
	seqNo := max(s.Open.LastWriteSeqNo, s.LastTombstoneSeqNo, s.RemovedSeqNo)
	for _, closed := range s.Closed {
		seqNo = max(seqNo, closed.LastWriteSeqNo)
	}
	return seqNo
}
