package protocol

// TimeMark is the part of an entry that extends its shard's timeline.
type TimeMark struct {
	// WallTimeMs is the control-plane leader's Unix time when the entry was numbered. An entry with a key starts a
	// new mark at that time, and any other entry ignores it.
	WallTimeMs int64
	// PausedSeqNo ends the marks whose documents have not aged for some time, or is zero. Their stamps overstate their
	// ages, so thinning leaves them alone until they expire.
	PausedSeqNo uint64
	// Stamps apply in order, before the entry itself.
	Stamps []Stamp
}

// Stamp says that the entries through SeqNo had committed before the leader's retention clock read ClockNs.
type Stamp struct {
	SeqNo   uint64
	ClockNs int64
}

const minEncodedStampSize = 2

func appendTimeMark(buffer []byte, mark *TimeMark) []byte {
	buffer = AppendUvarints(buffer, uint64(mark.WallTimeMs), mark.PausedSeqNo, uint64(len(mark.Stamps)))
	for _, stamp := range mark.Stamps {
		buffer = AppendUvarints(buffer, stamp.SeqNo, uint64(stamp.ClockNs))
	}
	return buffer
}

func (d *Decoder) readTimeMark() *TimeMark {
	return &TimeMark{WallTimeMs: int64(d.ReadUvarint()), PausedSeqNo: d.ReadUvarint(), Stamps: readSlice(d, minEncodedStampSize, func(d *Decoder) Stamp {
		return Stamp{SeqNo: d.ReadUvarint(), ClockNs: int64(d.ReadUvarint())}
	})}
}
