package recordmerge

import (
	"syncset/internal/core/cluster"
	"syncset/internal/core/lineage"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

// VersionRecordFlags is the cluster version from which records have protocol.VersionFlags.
const VersionRecordFlags = cluster.Version6

// ComputeVersionFlags returns the flags of the record with version that write stores over current.
func ComputeVersionFlags(write *protocol.Write, current *protocol.Document, version uint64) protocol.VersionFlags {
	isExternal := write.Condition.IsExternal()
	switch {
	case write.IsMerge():
		isExternal = write.HasMergeOption(protocol.MergeHasExternalVersion)
	case write.Action == protocol.ActionUpdate && version == current.Version: // An update that changes nothing can be logged.
		isExternal = current.HasExternalVersion()
	case write.Condition == protocol.ConditionForce: // Pages and imports also force internal versions. A page has the flags that correct this.
		isExternal = version >= protocol.MinTimestampVersion
	}
	flags := protocol.NewVersionFlags(version, isExternal) | write.GetCopiedVersionFlags() | current.VersionFlags&protocol.VersionWasLowered
	if version < current.Version {
		flags |= protocol.VersionWasLowered
	}
	switch {
	case write.IsMerge() || write.Condition == protocol.ConditionForce:
	case current.IsStored():
		flags |= current.VersionFlags & protocol.VersionWasNeverForced
	case isExternal:
		flags |= protocol.VersionWasNeverForced
	}
	return flags
}

// ApplyOptions returns the final decision about write, for which the lineages alone have given d.
func (d Decision) ApplyOptions(write *protocol.Write, current *protocol.Document, target *partition.Summary) Decision {
	switch {
	case decodeOrigin(write.Origin).seqNo == purgeCheckSeqNo:
	case d == Conflict && write.Action == protocol.ActionDelete && !current.IsLive:
		d = compareDeletions(write, current)
	case d != Apply && current.IsStored() && write.Flags&protocol.FlagStoresMissing != 0:
		d = d.compareRestoredVersion(write, current, target)
	case d == Conflict && current.IsStored() && write.HasMergeOption(protocol.MergePrefersHigherVersion):
		d = compareVersions(write, current)
	}
	isKept := current.IsLive && write.HasMergeOption(protocol.MergeKeepsExisting)
	if d == Apply && (isKept || write.Version < current.Version && !write.HasMergeOption(protocol.MergeMayLowerVersion)) {
		return Conflict
	}
	return d
}

// compareDeletions decides about a deletion of a key that has no document. It can only add its version, which refuses late writes.
func compareDeletions(write *protocol.Write, current *protocol.Document) Decision {
	switch {
	case current.IsStored() && write.Version <= current.Version, !current.IsStored() && !write.HasMergeOption(protocol.MergeHasExternalVersion):
		return Superseded
	case write.HasMergeOption(protocol.MergePrefersHigherVersion) && current.VersionFlags&protocol.VersionWasLowered == 0:
		return raiseTombstone
	default:
		return Conflict
	}
}

// compareVersions orders two records of different histories if clients have set both versions. Each history
// increments the internal ones independently. A version that was lowered is a repair, which no higher one may undo.
func compareVersions(write *protocol.Write, current *protocol.Document) Decision {
	switch {
	case !write.HasMergeOption(protocol.MergeHasExternalVersion) || !current.HasExternalVersion():
		return Conflict
	case write.Version < current.Version:
		return Superseded
	case write.Version > current.Version && current.VersionFlags&protocol.VersionWasLowered == 0:
		return Apply
	default:
		return Conflict
	}
}

// compareRestoredVersion decides about a restored document whose key has a record that does not precede it.
func (d Decision) compareRestoredVersion(write *protocol.Write, current *protocol.Document, target *partition.Summary) Decision {
	offered, targetHistory := decodeOrigin(write.Origin), target.GetLineage()
	isSameRecord := origin{seqNo: current.SeqNo, history: targetHistory}.isAtOrBefore(offered) || decodeOrigin(current.Origin).isAtOrBefore(offered)
	commonSeqNo := lineage.Compare(offered.history, targetHistory).CommonSeqNo
	// A later write has a lower version either as a repair, or because it arrived while the restored document was missing.
	mayHaveBeenMissing := target.ExpiryHorizon >= min(offered.seqNo, commonSeqNo+1) || target.PurgeHorizon > commonSeqNo
	hasTimestamps := min(write.Version, current.Version) >= protocol.MinTimestampVersion
	switch {
	case !current.IsLive || offered.seqNo == 0:
		return d
	case isSameRecord && write.Version > current.Version: // The line was edited.
		return Apply
	case !hasTimestamps && !write.HasMergeOption(protocol.MergePrefersHigherVersion):
		return d
	case d == Conflict && (write.Version < current.Version || write.HasMergeOption(protocol.MergePrefersHigherVersion)):
		return compareVersions(write, current)
	case current.VersionFlags&protocol.VersionWasNeverForced == 0: // The stored version may be a repair of the line's.
		return d
	case (d == Conflict || mayHaveBeenMissing) && compareVersions(write, current) == Apply:
		return Apply
	default:
		return d
	}
}
