package lineage

import "syncset/internal/core/protocol"

// PartialLog describes the committed entries of a log copy, which has no engine to do so.
type PartialLog struct {
	// Start is the lineage of the entry that precedes the stored ones, and Lineage that of the last committed entry.
	Start, Lineage Lineage
	// LastWriteSeqNo is that of the last committed document or tombstone after Start, or zero.
	LastWriteSeqNo uint64
}

// NewPartialLog returns an empty log that begins after logStart, which is the output of EncodeLogStart.
func NewPartialLog(logStart []byte) (*PartialLog, error) {
	var start Lineage
	if err := start.UnmarshalBinary(logStart); err != nil {
		return nil, err
	}
	return &PartialLog{Start: start, Lineage: start}, nil
}

// EncodeLogStart returns the value of protocol.Shard.LogStart for log copies that begin after l.Last.
func (l Lineage) EncodeLogStart() []byte {
	encoded, _ := New(l.GetLastTerm(), l.Last).AppendBinary(nil) // It never fails.
	return encoded
}

// AppendCommitted adds entries, which must follow p.Lineage.Last.
func (p *PartialLog) AppendCommitted(entries []protocol.Entry) {
	p.Lineage = p.Lineage.AppendEntries(entries)
	for i := range entries {
		if entries[i].Operation.HasKey() {
			p.LastWriteSeqNo = entries[i].SeqNo
		}
	}
}
