package protocol

const minEncodedEntrySize = 10

// The bits of an encoded entry's flags.
const (
	entryHasRouting = 1 << iota
	entryContinuesGroup
	entryHasTarget
	entryHasGateway
	entryHasUnloggedResults
	entryHasOrigin
	entryHasTimeMark
	entryHasVersionFlags
	entryFlagLimit
)

// AppendEntries appends the encoding of entries, which the log and Append messages share.
func AppendEntries(buffer []byte, entries []Entry) []byte {
	buffer = AppendUvarints(buffer, uint64(len(entries)))
	for i := range entries {
		entry := &entries[i]
		flags := encodeBool(entry.HasRouting)*entryHasRouting | encodeBool(entry.ContinuesGroup)*entryContinuesGroup |
			encodeBool(entry.TargetSeqNo != 0)*entryHasTarget | encodeBool(entry.Gateway != 0)*entryHasGateway |
			encodeBool(len(entry.UnloggedResults) > 0)*entryHasUnloggedResults | encodeBool(entry.Origin != "")*entryHasOrigin |
			encodeBool(entry.TimeMark != nil)*entryHasTimeMark | encodeBool(entry.VersionFlags != 0)*entryHasVersionFlags
		buffer = append(buffer, byte(entry.Operation), flags)
		buffer = AppendUvarints(buffer, entry.Term, entry.SeqNo, entry.Request.Origin, entry.Request.Number,
			uint64(entry.Item), entry.Version)
		buffer = appendText(appendText(buffer, entry.Key), entry.Source)
		if entry.TargetSeqNo != 0 {
			buffer = AppendUvarints(buffer, entry.TargetSeqNo)
		}
		if entry.Gateway != 0 {
			buffer = AppendUvarints(buffer, entry.Gateway)
		}
		if len(entry.UnloggedResults) > 0 {
			buffer = appendUnloggedResults(buffer, entry.UnloggedResults)
		}
		if entry.Origin != "" {
			buffer = AppendOrigin(buffer, entry.Origin)
		}
		if entry.TimeMark != nil {
			buffer = appendTimeMark(buffer, entry.TimeMark)
		}
		if entry.VersionFlags != 0 {
			buffer = append(buffer, byte(entry.VersionFlags))
		}
	}
	return buffer
}

// DecodeEntries decodes the output of AppendEntries and appends the entries to destination. Their
// keys and sources refer to encoded, which must not be modified afterwards.
func DecodeEntries(destination []Entry, encoded []byte) ([]Entry, error) {
	input := Decoder{Remaining: encoded}
	destination = input.readEntries(destination)
	if len(input.Remaining) != 0 {
		input.markFailed()
	}
	return destination, input.getError()
}

func (d *Decoder) readEntries(destination []Entry) []Entry {
	for range d.readCount(minEncodedEntrySize) {
		operation, flags := Operation(d.readByte(int(operationCount))), d.readByte(entryFlagLimit)
		entry := Entry{
			Operation:      operation,
			HasRouting:     flags&entryHasRouting != 0,
			ContinuesGroup: flags&entryContinuesGroup != 0,
			Position:       d.ReadPosition(),
			Request:        RequestID{Origin: d.ReadUvarint(), Number: d.ReadUvarint()},
			Item:           uint32(d.ReadUvarint()),
			Version:        d.ReadUvarint(),
		}
		entry.Key = d.readKey(entry.Operation.HasKey())
		entry.Source = d.readBytes()
		if flags&entryHasTarget != 0 {
			entry.TargetSeqNo = d.ReadUvarint()
		}
		if flags&entryHasGateway != 0 {
			entry.Gateway = d.ReadUvarint()
		}
		if flags&entryHasUnloggedResults != 0 {
			entry.UnloggedResults = readSlice(d, minEncodedUnloggedResultSize, (*Decoder).readUnloggedResult)
		}
		if flags&entryHasOrigin != 0 {
			entry.Origin = d.ReadOrigin()
		}
		if flags&entryHasTimeMark != 0 {
			entry.TimeMark = d.readTimeMark()
		}
		if flags&entryHasVersionFlags != 0 {
			entry.VersionFlags = VersionFlags(d.readByte(int(VersionFlagLimit)))
		}
		destination = append(destination, entry)
	}
	return destination
}
