package standby

import (
	"errors"
	"slices"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

var (
	// ErrHistoryChanged means that the source lacks entries that the standby has copied. No retry can fix it.
	ErrHistoryChanged = errors.New("the source's lineage lacks the standby's position")
	// ErrUnknownTerm means that the source's primary changed during the read, which must be repeated.
	ErrUnknownTerm = errors.New("the source's lineage lacks the term of its cursor")
)

// Position is where a standby shard is in its source's feed.
type Position struct {
	protocol.ShardCursor
	SourceTerm protocol.LineageElement
}

// EncodeCursor returns a StandbyPosition.Cursor.
func EncodeCursor(indexName, sourceUUID string, cursor protocol.ShardCursor) string {
	token := protocol.CursorToken{IndexName: indexName, IndexUUID: sourceUUID, Shards: []protocol.ShardCursor{cursor}}
	return protocol.EncodeTokenText(token.EncodeCompact())
}

// DecodePosition reverses EncodeCursor. Its only error is protocol.ErrMalformed.
func DecodePosition(cursor string, sourceTerm protocol.LineageElement) (position Position, sourceUUID string, err error) {
	token, err := protocol.DecodeTokenText(cursor)
	if err != nil || len(token.Shards) != 1 {
		return position, "", protocol.ErrMalformed
	}
	return Position{token.Shards[0], sourceTerm}, token.IndexUUID, nil
}

// getSourceHistory returns the part of the source's log on which the shard's records depend. The cursor itself has only 16 bits of the term's id.
func (p *Position) getSourceHistory() lineage.Lineage {
	lastSeqNo := max(p.GetPosition(), p.SettleSeqNo, p.OmissionSeqNo, p.SourceTerm.SeqNo)
	return lineage.New(p.SourceTerm, protocol.Position{Term: p.SourceTerm.Term, SeqNo: lastSeqNo})
}

// IsPrefix reports whether the changes through p are a prefix of the source's history. A pass in key order over
// several pages omits the keys that are written meanwhile, so it is a prefix only from SettleSeqNo on.
func (p *Position) IsPrefix() bool {
	return p.AfterSeqNo != 0 && p.ThroughSeqNo == 0 && p.SettleSeqNo == 0
}

// NextPosition returns the position after a page of the feed that continued previous, and that ended at cursor. source is the
// lineage of the shard that answered, from the term of previous on.
func NextPosition(previous Position, cursor protocol.ShardCursor, source lineage.Lineage) (Position, error) {
	if previous.SourceTerm.SeqNo != 0 {
		if relation := lineage.Compare(previous.getSourceHistory(), source).Relation; relation == lineage.Diverged || relation == lineage.Descendant {
			return previous, ErrHistoryChanged
		}
	}
	index := slices.IndexFunc(source.Terms, func(term protocol.LineageElement) bool { return term.Term == cursor.Term })
	if index < 0 {
		return previous, ErrUnknownTerm
	}
	cursor.IsCaughtUp = previous.IsCaughtUp // A change of only this hint needs no page.
	return Position{cursor, source.Terms[index]}, nil
}
