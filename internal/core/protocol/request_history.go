package protocol

import (
	"cmp"
	"encoding/binary"
)

// LoggedWrite is what a retry needs to know about an entry, or about one of its UnloggedResults.
type LoggedWrite struct {
	Request   RequestID
	Position  Position
	Version   uint64
	Item      uint32
	Operation Operation
	// Outcome is set only for an UnloggedResult, which the entry at CarrierSeqNo carries.
	Outcome      Outcome
	CarrierSeqNo uint64
	Gateway      NodeID
}

// GetEntrySeqNo returns the seq_no of the entry that the write comes from.
func (w *LoggedWrite) GetEntrySeqNo() uint64 {
	return cmp.Or(w.CarrierSeqNo, w.Position.SeqNo)
}

// RequestHistory says which requests produced a shard's entries through ThroughSeqNo. Writes has all such entries of a
// request that was first sent under config_version CompleteSince or later, unless Forgotten or Dropped covers it.
type RequestHistory struct {
	ThroughSeqNo, CompleteSince uint64
	// Forgotten has each origin's highest request number of which Writes may lack an entry.
	Forgotten []RequestID
	// Dropped.Number is that bound for the origins through Dropped.Origin that Forgotten does not list.
	Dropped RequestID
	Writes  []LoggedWrite
}

const (
	minEncodedRequestIDSize   = 2
	minEncodedLoggedWriteSize = 7
	// MaxEncodedLoggedWriteSize bounds the bytes that LoggedWrite.AppendTo appends.
	MaxEncodedLoggedWriteSize = 2 + 7*binary.MaxVarintLen64 + binary.MaxVarintLen32
	// These are set in the operation byte.
	loggedWriteHasCarrier = 64
	loggedWriteHasGateway = 128
)

func (h *RequestHistory) appendTo(frame []byte) []byte {
	frame = AppendUvarints(frame, h.ThroughSeqNo, h.CompleteSince, h.Dropped.Origin, h.Dropped.Number, uint64(len(h.Forgotten)))
	for _, request := range h.Forgotten {
		frame = AppendUvarints(frame, request.Origin, request.Number)
	}
	frame = AppendUvarints(frame, uint64(len(h.Writes)))
	for i := range h.Writes {
		frame = h.Writes[i].AppendTo(frame)
	}
	return frame
}

// AppendTo appends the encoding that ReadLoggedWrite reads. It contains Request.Number as a uvarint, which a search may rely on.
func (w *LoggedWrite) AppendTo(buffer []byte) []byte {
	header := byte(w.Operation) | encodeBool(w.Gateway != 0)*loggedWriteHasGateway | encodeBool(w.CarrierSeqNo != 0)*loggedWriteHasCarrier
	buffer = AppendUvarints(append(buffer, header), w.Request.Origin, w.Request.Number, w.Position.Term, w.Position.SeqNo, w.Version, uint64(w.Item))
	if w.Gateway != 0 {
		buffer = AppendUvarints(buffer, w.Gateway)
	}
	if w.CarrierSeqNo != 0 {
		buffer = AppendUvarints(append(buffer, byte(w.Outcome)), w.CarrierSeqNo)
	}
	return buffer
}

func (d *Decoder) readRequestHistory() *RequestHistory {
	return &RequestHistory{
		ThroughSeqNo: d.ReadUvarint(), CompleteSince: d.ReadUvarint(), Dropped: d.readRequestID(),
		Forgotten: readSlice(d, minEncodedRequestIDSize, (*Decoder).readRequestID),
		Writes:    readSlice(d, minEncodedLoggedWriteSize, (*Decoder).ReadLoggedWrite),
	}
}

func (d *Decoder) readRequestID() RequestID {
	return RequestID{Origin: d.ReadUvarint(), Number: d.ReadUvarint()}
}

// ReadLoggedWrite reads the encoding of LoggedWrite.AppendTo.
func (d *Decoder) ReadLoggedWrite() LoggedWrite {
	header := d.readByte(loggedWriteHasGateway + loggedWriteHasCarrier + int(operationCount))
	write := LoggedWrite{
		Operation: Operation(header &^ (loggedWriteHasGateway | loggedWriteHasCarrier)), Request: d.readRequestID(), Position: d.ReadPosition(),
		Version: d.ReadUvarint(), Item: uint32(d.ReadUvarint()),
	}
	if write.Operation >= operationCount {
		d.markFailed()
	}
	if header&loggedWriteHasGateway != 0 {
		write.Gateway = d.ReadUvarint()
	}
	if header&loggedWriteHasCarrier != 0 {
		write.Outcome, write.CarrierSeqNo = Outcome(d.readByte(int(outcomeCount))), d.ReadUvarint()
	}
	return write
}
