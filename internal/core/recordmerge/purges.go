package recordmerge

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"syncset/internal/core/lineage"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

// A deletion whose tombstone was purged has no line, so it cannot remove the document that an older copy still has. Each origin
// therefore names its copy's purges, and a shard remembers the copies that were merged into it. If the older copy comes
// second, its documents are conflicts. If it came first, or the shard continues it, the later copy's purge check reports that.
// The import then offers a deletion for each stored key that a complete file lacks, and checks the others one by one.

// purgeCheckSeqNo marks the origin of a merge that only asks about its copy's purges.
const purgeCheckSeqNo = math.MaxUint64

// NewPurgeCheck returns the origin of a merge that writes nothing. That merge is superseded if the shard may hold documents
// whose tombstones the copy of offered has purged, and is otherwise a conflict. The result is the same for all
// records of one copy, and empty if that copy has purged nothing.
func NewPurgeCheck(offered protocol.Origin) protocol.Origin {
	check := decodeOrigin(offered)
	if check.seqNo = purgeCheckSeqNo; check.purgeHorizon == 0 {
		return ""
	}
	return check.encodeOrigin()
}

// HashKey identifies a key of a salvaged file.
func HashKey(key protocol.Key) uint64 { return xxh3.HashString(string(key)) }

// GetExportID returns the same value for the origins and purge checks of one salvage command, and zero for the unknown origin.
func GetExportID(offered protocol.Origin) uint64 { return decodeOrigin(offered).exportID }

// NewRemovalOrigin returns the origin of a deletion of any key for which SelectRecords returns nothing. A copy with all its
// records has then removed every write of that key through its purge horizon. The result is empty if no such copy has purged.
func (s *Selector) NewRemovalOrigin() protocol.Origin {
	var removal origin
	for copyIndex, c := range s.copies {
		if horizon := c.Summary.PurgeHorizon; c.HasAllRecords && horizon > removal.seqNo {
			removal = origin{horizon, c.History.TruncateAfter(c.CommittedSeqNo), s.findPurgeHorizon(copyIndex), uint64(s.exportID)}
		}
	}
	if removal.seqNo == 0 {
		return ""
	}
	return removal.encodeOrigin()
}

// decideRecordCheck is decidePurgeCheck for one record, whose key the copy of check lacks. Without requiresProof it also
// selects records of other shards, if they precede the terms that check has.
func decideRecordCheck(check origin, current *protocol.Document, target *partition.Summary, requiresProof bool) Decision {
	stored := origin{seqNo: current.SeqNo, history: target.GetLineage()}
	if requiresProof && !stored.isAtOrBefore(check) && !decodeOrigin(current.Origin).isAtOrBefore(check) {
		return Conflict
	}
	isInherited := current.SeqNo <= countSharedEntries(target.GetLineage(), check.history) && current.SeqNo < check.purgeHorizon
	if current.IsLive && (isInherited || check.mayHavePurgedDeletionOf(decodeOrigin(current.Origin))) {
		return decidePurgeCheck(check, target)
	}
	return Conflict
}

func decidePurgeCheck(check origin, target *partition.Summary) Decision {
	commonSeqNo := lineage.Compare(check.history, target.GetLineage()).CommonSeqNo
	if check.purgeHorizon <= commonSeqNo {
		return Conflict // The shard has applied those deletions itself.
	}
	isOutdated := func(merged []byte) bool { return check.mayHavePurgedDeletionOf(decodeOrigin(protocol.Origin(merged))) }
	if countSharedEntries(target.GetLineage(), check.history) >= protocol.FirstWriteSeqNo || slices.ContainsFunc(target.MergedOrigins, isOutdated) {
		return Superseded
	}
	return Conflict
}

// mayLackLaterTombstone reports whether the key of offered may have had a later deletion, of which target has no record. A shard can
// get a document without its entry, from a page or an import. A standby's first copy omits the tombstones that its source has purged.
func mayLackLaterTombstone(offered origin, commonSeqNo uint64, target *partition.Summary) bool {
	return target.PurgeHorizon > commonSeqNo || commonSeqNo == 0 && target.LastPage.SeqNo != 0 || isOutdatedByMergedCopy(offered, target)
}

func isOutdatedByMergedCopy(offered origin, target *partition.Summary) bool {
	return slices.ContainsFunc(target.MergedOrigins, func(merged []byte) bool {
		return decodeOrigin(protocol.Origin(merged)).mayHavePurgedDeletionOf(offered)
	})
}

// mayHavePurgedDeletionOf reports whether the copy of o may have had the record of other, and has purged a tombstone that the
// copy of other lacks. SelectRecords has already compared the copies of one export.
func (o origin) mayHavePurgedDeletionOf(other origin) bool {
	if o.purgeHorizon == 0 || other.seqNo == 0 || o.exportID == other.exportID {
		return false
	}
	sharedSeqNo := countSharedEntries(other.history, o.history)
	return other.seqNo <= sharedSeqNo && sharedSeqNo < o.purgeHorizon
}

// countSharedEntries is an upper bound: it includes the entries of terms without ids, unless the logs are proven to differ there.
func countSharedEntries(a, b lineage.Lineage) uint64 {
	return a.Last.SeqNo - lineage.CountMissingEntries(a, a.Last.SeqNo, b)
}
