package protocol

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Cursor is a reader's position in one shard. It means the same on every copy, so no node keeps state
// for a reader. The zero Cursor precedes all documents.
type Cursor struct {
	// HistoryID is the Shard.history_id under which the seq_nos were read.
	HistoryID uint64
	// All changes through AfterSeqNo have been returned.
	AfterSeqNo uint64
	// ThroughSeqNo, unless zero, ends a window of seq_nos that is being read in key order.
	ThroughSeqNo uint64
	// AfterKey is the last key that was returned in key order.
	AfterKey Key
	// IsCaughtUp means that the page before the cursor reached the shard's last committed entry.
	IsCaughtUp bool
}

// ShardCursor is one shard's Cursor. Number counts within the index in a feed cursor, and is a ShardID in a scroll id.
type ShardCursor struct {
	Number uint64
	Cursor
}

// CursorToken is the content of a feed cursor or a scroll id. It comes from the client, so it grants nothing.
type CursorToken struct {
	IndexName, IndexUUID string
	Shards               []ShardCursor
	// Scroll holds the search that a scroll repeats. It is empty in a feed cursor.
	Scroll []byte
}

const (
	cursorTokenVersion        = 1
	cursorTokenChecksumSize   = 4
	minEncodedShardCursorSize = 6
)

// Encode ends with a checksum, so that an altered token is refused instead of skipping changes.
func (t *CursorToken) Encode() []byte {
	encoded := appendText(appendText(appendText([]byte{cursorTokenVersion}, t.IndexName), t.IndexUUID), t.Scroll)
	encoded = AppendUvarints(encoded, uint64(len(t.Shards)))
	for i := range t.Shards {
		encoded = appendCursor(AppendUvarints(encoded, t.Shards[i].Number), &t.Shards[i].Cursor)
	}
	return binary.LittleEndian.AppendUint32(encoded, uint32(xxh3.Hash(encoded)))
}

// DecodeCursorToken returns a token that refers to encoded, or ErrMalformed.
func DecodeCursorToken(encoded []byte) (CursorToken, error) {
	size := len(encoded) - cursorTokenChecksumSize
	if size < 1 || encoded[0] != cursorTokenVersion || binary.LittleEndian.Uint32(encoded[size:]) != uint32(xxh3.Hash(encoded[:size])) {
		return CursorToken{}, ErrMalformed
	}
	input := decoder{remaining: encoded[1:size]}
	token := CursorToken{
		IndexName: input.readString(), IndexUUID: input.readString(), Scroll: input.readBytes(),
		Shards: readSlice(&input, minEncodedShardCursorSize, func(d *decoder) ShardCursor { return ShardCursor{d.readUvarint(), *d.readCursor()} }),
	}
	return token, input.getError()
}

func appendCursor(buffer []byte, cursor *Cursor) []byte {
	buffer = AppendUvarints(append(buffer, encodeBool(cursor.IsCaughtUp)), cursor.HistoryID, cursor.AfterSeqNo, cursor.ThroughSeqNo)
	return appendText(buffer, cursor.AfterKey)
}

func (d *decoder) readCursor() *Cursor {
	cursor := &Cursor{IsCaughtUp: d.readBool(), HistoryID: d.readUvarint(), AfterSeqNo: d.readUvarint(), ThroughSeqNo: d.readUvarint(), AfterKey: d.readKey(false)}
	if len(cursor.AfterKey) > routingLengthSize+MaxRoutingLength+MaxIDLength {
		d.markFailed()
	}
	return cursor
}
