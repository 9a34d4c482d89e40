package standby

import (
	"slices"

	"syncset/internal/core/lineage"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/core/recordmerge"
)

// NewTailOrigin returns the origin of the old site's record at seqNo. source starts at the term of position, the promoted
// shard's. The origin must keep that term and its end, however many terms lie between it and the record.
func NewTailOrigin(position Position, source lineage.Lineage, seqNo uint64) protocol.Origin {
	if len(source.Terms) > recordmerge.MaxOriginTermCount {
		source = source.TruncateAfter(max(seqNo, source.Terms[0].SeqNo))
	}
	terms := slices.Clone(source.Terms)
	// A replica of release 0.4.0 has stored the term without the id that its primary has given to the standby.
	if len(terms) > 0 && terms[0].ID.IsZero() && terms[0].Position == position.SourceTerm.Position {
		terms[0] = position.SourceTerm
	}
	if omittedCount := len(terms) - recordmerge.MaxOriginTermCount; omittedCount > 0 {
		// The second term then appears to include the omitted ones. Without an id it proves no common entry.
		terms[1].ID = protocol.TermID{}
		terms = slices.Delete(terms, 2, 2+omittedCount)
	}
	return recordmerge.NewOrigin(lineage.Lineage{Terms: terms, Last: source.Last}, seqNo)
}

// DecideMerge is recordmerge.Decide for any shard. The records that pages have written store no origin, so a shard
// with a position compares the offered record with that.
func DecideMerge(write *protocol.Write, current *protocol.Document, target *partition.Summary) recordmerge.Decision {
	page := &target.LastPage
	if page.SeqNo == 0 {
		return recordmerge.Decide(write, current, target)
	}
	position, _, _ := DecodePosition(page.Cursor, page.SourceTerm) // The zero position of a malformed cursor proves nothing.
	prefix := recordmerge.CopiedPrefix{TargetSeqNo: page.SeqNo, Source: position.getSourceHistory(), SettledSeqNo: position.AfterSeqNo, KeySeqNo: position.AfterSeqNo}
	if position.SettleSeqNo != 0 {
		prefix.SettledSeqNo = position.UnsettledSeqNo
	}
	if position.ThroughSeqNo != 0 && write.Key <= position.AfterKey {
		prefix.KeySeqNo = position.ThroughSeqNo
	}
	return recordmerge.DecideAfterPrefix(write, current, target, prefix)
}
