package protocol

// An atomic group is a Request whose writes commit as a unit. All writes but the last have
// FlagContinuesGroup, and all of their entries but the last have Entry.ContinuesGroup. No attempt, append,
// log record, checkpoint or read view ends at such a write or entry, so every log and every engine
// holds either all entries of a group or none.
const (
	// MaxGroupWriteCount and MaxGroupSize bound the items and the body of a _bulk that is a group.
	MaxGroupWriteCount = 16
	MaxGroupSize       = 1 << 20
	// MaxGroupMergeSize bounds the documents that the updates of one group produce, because its entries
	// must fit one frame. A larger group is refused as a whole with OutcomeTooLarge.
	MaxGroupMergeSize = 2 * MaxSourceSize
)

// MarkGroup makes writes, which must not be empty, one atomic group.
func MarkGroup(writes []Write) {
	for i := range len(writes) - 1 {
		writes[i].Flags |= FlagContinuesGroup
	}
}

// ContinuesGroup reports whether the next write belongs to the same atomic group.
func (w *Write) ContinuesGroup() bool {
	return w.Flags&FlagContinuesGroup != 0
}

// SelectEntryPrefix returns the shortest prefix of entries that reaches maxSize bytes and does not end
// inside an atomic group, or all entries.
func SelectEntryPrefix(entries []Entry, maxSize int) []Entry {
	for i := range entries {
		if maxSize -= entries[i].GetSize(); maxSize <= 0 && !entries[i].ContinuesGroup {
			return entries[:i+1]
		}
	}
	return entries
}
