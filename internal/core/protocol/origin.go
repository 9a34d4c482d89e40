package protocol

// Origin identifies the write that first stored a record, possibly in another history. Package recordmerge encodes it.
// It is empty for a record that a client wrote to this shard, and needs cluster version 5 otherwise.
type Origin string

// MaxOriginSize bounds an Origin, in bytes.
const MaxOriginSize = 640

// AppendOrigin appends origin as a text.
func AppendOrigin(buffer []byte, origin Origin) []byte {
	return appendText(buffer, origin)
}

// ReadOrigin reads the output of AppendOrigin. The result shares no memory with the input.
func (d *Decoder) ReadOrigin() Origin {
	encoded := d.readBytes()
	if len(encoded) > MaxOriginSize {
		d.markFailed()
		return ""
	}
	return Origin(encoded)
}

// SetMerge makes w a merge of a record that has version. origin is empty if it is not known.
//
// A merge is an external write with an IfPosition that precedes every write. Release 0.4.0 takes that for the last
// position that it may replace, so it can evaluate a merge without an origin before finalize-upgrade.
func (w *Write) SetMerge(version uint64, origin Origin) {
	w.Condition, w.Version, w.Origin = ConditionExternal, version, origin
	w.IfPosition = Position{Term: 1, SeqNo: FirstWriteSeqNo - 1}
}

// IsMerge reports whether package recordmerge decides the write, instead of its version.
func (w *Write) IsMerge() bool {
	return w.Condition.IsExternal() && w.IfPosition.Term != 0
}

// IsFirstVersion reports whether the write can only store version 1 under a key that has no record.
func (w *Write) IsFirstVersion() bool {
	return w.Action == ActionIndex && w.IsMerge() && w.Origin == "" && w.Version == 1
}
