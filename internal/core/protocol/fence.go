package protocol

// A sender's state can be arbitrarily old, so the primary enforces write blocks and alias changes in its own state.
// ActionAwaitState proves that a shard does so; docs/protocol.md has the argument.

// IsAliasOutdated reports whether an alias of the index has changed since the state with aliasVersion, which is zero
// for a request without an alias. x may be nil.
func (x *Index) IsAliasOutdated(aliasVersion uint64) bool {
	return aliasVersion != 0 && aliasVersion < x.GetAliasVersion()
}

// CheckWrite returns OutcomeOK if the index accepts write, and otherwise the refusal. x may be nil.
func (x *Index) CheckWrite(write *Write) Outcome {
	switch {
	case x.IsAliasOutdated(write.AliasVersion): // The alias may have left an index that was then blocked.
		return OutcomeAliasChanged
	case x.GetSettings().GetBlocksWrites() && write.Action.HasKey():
		return OutcomeBlocked
	default:
		return OutcomeOK
	}
}
