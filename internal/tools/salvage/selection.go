package salvage

import (
	"slices"

	"github.com/tidwall/gjson"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
)

// record is one version of a key in one copy.
type record struct {
	protocol.Position
	copyID qualifiedCopyID
	// line is an export or deletion line, or empty for an expired document.
	line string
}

func (r record) getVersion() uint64 { return gjson.Get(r.line, "_version").Uint() }

// getSource returns "" for a tombstone.
func (r record) getSource() string { return gjson.Get(r.line, "_source").Raw }

func (r record) hasTimestamp() bool {
	return r.getVersion() >= document.MinTimestampVersion && r.getSource() != ""
}

func (r record) isIdentical(other record) bool {
	return r.Position == other.Position && r.line == other.line && r.line != ""
}

// hasRecord reports whether one of records is from copyID and identical to expected.
func hasRecord(records []record, copyID qualifiedCopyID, expected record) bool {
	return slices.ContainsFunc(records, func(r record) bool { return r.copyID == copyID && r.isIdentical(expected) })
}

// addCommonRecords updates commonEnds with the records of one key, which are ordered by position.
func (t *timeline) addCommonRecords(records []record) {
	for i, first := range records {
		for _, second := range records[i+1:] {
			if second.Position != first.Position {
				break
			}
			if pair := [2]qualifiedCopyID{first.copyID, second.copyID}; first.isIdentical(second) && first.Compare(t.commonEnds[pair]) > 0 {
				t.commonEnds[pair], t.commonEnds[[2]qualifiedCopyID{second.copyID, first.copyID}] = first.Position, first.Position
			}
		}
	}
}

// selectRecords takes the records of one key in descending order of position, and returns those to export: the newest,
// and then the conflicting writes of other histories, which an import lists as rejected.
func (t *timeline) selectRecords(records []record) []record {
	newest := t.findNewest(records)
	if newest.line == "" {
		return nil
	}
	selected := []record{newest}
	var seenCopyIDs []qualifiedCopyID
	for _, candidate := range records {
		if slices.Contains(seenCopyIDs, candidate.copyID) {
			continue
		}
		seenCopyIDs = append(seenCopyIDs, candidate.copyID)
		if candidate.line == "" || candidate.Term >= t.recoveryTerm || candidate.copyID == newest.copyID {
			continue
		}
		// The import reports a conflict with the followed history's record by itself, unless that has the higher internal version.
		isFollowed := t.isFollowed(candidate.copyID)
		if isFollowed && (t.isFollowed(newest.copyID) || candidate.getVersion() <= newest.getVersion() || candidate.hasTimestamp()) {
			continue
		}
		// That version also hides a later write of the same history, as after a purge or with version_type=force.
		if !slices.ContainsFunc(selected, func(r record) bool {
			return candidate.getSource() == r.getSource() || (!isFollowed || t.isFollowed(r.copyID)) && t.isSuperseded(candidate, r, records)
		}) {
			selected = append(selected, candidate)
		}
	}
	return selected
}

// findNewest orders by position, but applies the import's rule to two histories: the new one may have accepted
// a late write with a lower timestamp, because it lacked the newer version.
func (t *timeline) findNewest(records []record) record {
	newest, laterTerm, hasSeenKeptCopy := records[0], uint64(0), false
	for _, r := range records {
		isKept := t.isKeptSinceRecovery(r.copyID)
		if (t.startsHistoryBetween(r.Term, laterTerm) || isKept && !hasSeenKeptCopy) && newest.hasTimestamp() && r.getVersion() > newest.getVersion() {
			newest = r
		}
		laterTerm, hasSeenKeptCopy = r.Term, hasSeenKeptCopy || isKept
	}
	return newest
}

// isSuperseded reports whether selected makes the line of candidate redundant: timestamps order
// the two, or candidate is an earlier write of its history.
func (t *timeline) isSuperseded(candidate, selected record, records []record) bool {
	commonEnd := t.commonEnds[[2]qualifiedCopyID{candidate.copyID, selected.copyID}]
	isOrderedByTime := candidate.getVersion() >= document.MinTimestampVersion && candidate.getVersion() < selected.getVersion() && selected.hasTimestamp()
	return isOrderedByTime ||
		candidate.Term == 1 && candidate.SeqNo <= t.firstTermEnds[selected.copyID] ||
		candidate.Compare(commonEnd) <= 0 && commonEnd.Compare(selected.Position) < 0 ||
		hasRecord(records, selected.copyID, candidate)
}
