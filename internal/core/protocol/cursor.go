package protocol

import "encoding/binary"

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

	// The remaining fields are sent only in a Read with FeedReportsProgress, and never in a result.

	// Term, unless zero, is that of the last primary that was read. No entry through the position has a higher one.
	Term uint64
	// IgnoredSeqNo is the highest seq_no whose removal by a purge or an expiry the reader has accepted.
	IgnoredSeqNo uint64
	// TermFingerprint is that of the id of Term, or zero if it is not known. It also needs FeedComparesTermID.
	TermFingerprint uint16
	// ObservedSeqNo is the last entry because of which a page may have omitted a record. It also needs FeedComparesTermID.
	ObservedSeqNo uint64
}

// GetPosition returns the highest seq_no that the reader may have received.
func (c *Cursor) GetPosition() uint64 {
	return max(c.AfterSeqNo, c.ThroughSeqNo)
}

// FeedFlags are the boolean options of a ReadChanges.
type FeedFlags uint8

// The values are sent on the wire. All but the first need cluster.VersionFeedProgress.
const (
	// FeedRequestsNotice asks for one change notice when the shard next commits an entry. Without
	// FeedReportsProgress, it applies only if the read finds no entry after its cursor.
	FeedRequestsNotice FeedFlags = 1 << iota
	// FeedReportsProgress asks for ReadResult.Progress.
	FeedReportsProgress
	// FeedSkipsConfirmation lets a primary answer although it may be deposed. The changes are committed
	// either way, but Cursor.IsCaughtUp then proves nothing.
	FeedSkipsConfirmation
	// FeedIsMemoryOnly returns no changes instead of reading the disk.
	FeedIsMemoryOnly
	// FeedComparesTermID adds the fingerprints to the cursor and to the progress.
	FeedComparesTermID
	feedFlagLimit
)

// FeedProgress describes the shard at the time of a ReadChanges.
type FeedProgress struct {
	// Term is the primary's, and LastSeqNo that of its last committed entry.
	Term, LastSeqNo uint64
	// These are the values of partition.Summary.
	DocumentCount, RemovedSeqNo, PurgeHorizon uint64
	// TermFingerprint is that of the id of Term. It is zero without FeedComparesTermID.
	TermFingerprint uint16
}

func appendCursor(buffer []byte, cursor *Cursor) []byte {
	buffer = AppendUvarints(append(buffer, encodeBool(cursor.IsCaughtUp)), cursor.HistoryID, cursor.AfterSeqNo, cursor.ThroughSeqNo)
	return appendText(buffer, cursor.AfterKey)
}

func (d *Decoder) readCursor() *Cursor {
	return &Cursor{IsCaughtUp: d.readBool(), HistoryID: d.ReadUvarint(), AfterSeqNo: d.ReadUvarint(), ThroughSeqNo: d.ReadUvarint(), AfterKey: d.readCursorKey()}
}

func (d *Decoder) readCursorKey() Key {
	key := d.readKey(false)
	if len(key) > routingLengthSize+MaxRoutingLength+MaxIDLength {
		d.markFailed()
	}
	return key
}

// appendFeedOptions appends the part of a Read that only a ReadChanges has.
func appendFeedOptions(buffer []byte, read *Read) []byte {
	buffer = appendCursor(AppendUvarints(append(buffer, byte(read.FeedFlags)), uint64(read.MaxSize)), read.Cursor)
	if read.FeedFlags&FeedReportsProgress != 0 {
		buffer = AppendUvarints(buffer, read.Cursor.Term, read.Cursor.IgnoredSeqNo)
	}
	if read.FeedFlags&FeedComparesTermID != 0 {
		buffer = AppendUvarints(binary.LittleEndian.AppendUint16(buffer, read.Cursor.TermFingerprint), read.Cursor.ObservedSeqNo)
	}
	return buffer
}

func (d *Decoder) readFeedOptions(read *Read) {
	read.FeedFlags, read.MaxSize, read.Cursor = FeedFlags(d.readByte(int(feedFlagLimit))), uint32(d.ReadUvarint()), d.readCursor()
	if read.FeedFlags&FeedReportsProgress != 0 {
		read.Cursor.Term, read.Cursor.IgnoredSeqNo = d.ReadUvarint(), d.ReadUvarint()
	}
	if read.FeedFlags&FeedComparesTermID != 0 {
		read.Cursor.TermFingerprint, read.Cursor.ObservedSeqNo = d.readUint16(), d.ReadUvarint()
	}
}

func (p *FeedProgress) hasFingerprint() bool {
	return p != nil && p.TermFingerprint != 0
}

func appendFeedProgress(buffer []byte, p *FeedProgress) []byte {
	buffer = AppendUvarints(buffer, p.Term, p.LastSeqNo, p.DocumentCount, p.RemovedSeqNo, p.PurgeHorizon)
	if p.hasFingerprint() {
		buffer = binary.LittleEndian.AppendUint16(buffer, p.TermFingerprint)
	}
	return buffer
}

func (d *Decoder) readFeedProgress(hasFingerprint bool) *FeedProgress {
	progress := &FeedProgress{d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint(), 0}
	if hasFingerprint {
		progress.TermFingerprint = d.readUint16()
	}
	return progress
}
