package standby

import (
	"syncset/internal/core/lineage"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/core/recordmerge"
)

// NewTailOrigin returns the origin of the old site's record at seqNo. source starts at the term of the promoted shard's
// position. The origin must keep that term, however often the old site has restarted since the record.
func NewTailOrigin(source lineage.Lineage, seqNo uint64) protocol.Origin {
	if len(source.Terms) > recordmerge.MaxOriginTermCount {
		source = source.TruncateAfter(max(seqNo, source.Terms[0].SeqNo))
	}
	return recordmerge.NewOrigin(source, seqNo)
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
