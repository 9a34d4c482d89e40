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

// MergeOptions are the boolean options of a merge. Release 0.5.0 ignores them, and decides by the origin alone.
type MergeOptions uint8

// The values are sent on the wire.
const (
	// MergeHasExternalVersion is the result of HasExternalVersion for the offered record.
	MergeHasExternalVersion MergeOptions = 1 << iota
	// MergePrefersHigherVersion resolves a conflict by the versions, if both are external.
	MergePrefersHigherVersion
	// MergeKeepsExisting replaces no live document.
	MergeKeepsExisting
	// MergeMayLowerVersion needs the same role as ConditionForce, because a client can construct any origin.
	MergeMayLowerVersion
	// MergeChecksRecord makes a purge check ask about the record of its key, instead of the whole shard.
	MergeChecksRecord
	// MergeRequiresProof limits MergeChecksRecord to a record that the checked copy is proven to have had.
	MergeRequiresProof
)

// SetMerge makes w a merge of a record that has version. origin is empty if it is not known.
// A merge is an external write whose IfPosition has a term. The bits of that term above the lowest are the MergeOptions.
func (w *Write) SetMerge(version uint64, origin Origin) {
	w.Condition, w.Version, w.Origin = ConditionExternal, version, origin
	w.IfPosition = Position{Term: 1, SeqNo: FirstWriteSeqNo - 1}
}

// SetMergeOption sets or clears an option of a merge.
func (w *Write) SetMergeOption(option MergeOptions, isSet bool) {
	if w.IfPosition.Term &^= uint64(option) << 1; isSet {
		w.IfPosition.Term |= uint64(option) << 1
	}
}

// HasMergeOption reports whether w is a merge with option.
func (w *Write) HasMergeOption(option MergeOptions) bool {
	return w.IsMerge() && MergeOptions(w.IfPosition.Term>>1)&option != 0
}

// IsMerge reports whether package recordmerge decides the write, instead of its version.
func (w *Write) IsMerge() bool {
	return w.Condition.IsExternal() && w.IfPosition.Term != 0
}

// IsFirstVersion reports whether the write can only store version 1 under a key that has no record.
func (w *Write) IsFirstVersion() bool {
	return w.Action == ActionIndex && w.IsMerge() && w.Origin == "" && w.Version == 1 &&
		!w.HasMergeOption(MergeHasExternalVersion|MergePrefersHigherVersion)
}
