package protocol

// MinTimestampVersion is below the current Unix time in seconds, and above any plausible count of a document's writes.
const MinTimestampVersion = 1 << 30

// VersionFlags describe the version of a record. They are zero before cluster version 6, and for a count of writes.
type VersionFlags uint8

// The values are stored on disk.
const (
	// VersionTypeInverted marks an external version below MinTimestampVersion, or an internal one at or above it.
	VersionTypeInverted VersionFlags = 1 << iota
	// VersionWasLowered is set if this write, or an earlier one since the key last had no record, has lowered the version.
	VersionWasLowered
	// VersionWasNeverForced is set if an external write stored the key while it had no record, and no force, page or merge
	// has followed. Only this flag rules out a repair, which a record from an earlier release or another log does not show.
	VersionWasNeverForced
	// VersionFlagLimit exceeds every combination.
	VersionFlagLimit
)

// NewVersionFlags returns the flags for which Document.HasExternalVersion reports isExternal.
func NewVersionFlags(version uint64, isExternal bool) VersionFlags {
	if isExternal != (version >= MinTimestampVersion) {
		return VersionTypeInverted
	}
	return 0
}

// HasExternalVersion reports whether a client has set the version. Otherwise the shard has incremented the previous one.
func (d *Document) HasExternalVersion() bool {
	return (d.Version >= MinTimestampVersion) != (d.VersionFlags&VersionTypeInverted != 0)
}

// SetCopiedVersionFlags gives a change of a standby's page the flags that its record has at the source. They are the
// SeqNo of an IfPosition without a term, which release 0.5.0 ignores.
func (w *Write) SetCopiedVersionFlags(flags VersionFlags) {
	w.IfPosition = Position{SeqNo: uint64(flags)}
}

// GetCopiedVersionFlags returns zero for any write but such a change.
func (w *Write) GetCopiedVersionFlags() VersionFlags {
	if w.Condition != ConditionForce || w.IfPosition.Term != 0 {
		return 0
	}
	return VersionFlags(w.IfPosition.SeqNo % uint64(VersionFlagLimit))
}
