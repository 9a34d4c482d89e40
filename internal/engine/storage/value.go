package storage

import (
	"encoding/binary"
	"fmt"

	"syncset/internal/core/protocol"
)

// A stored value is a flags byte, the uvarints term, seq_no and version, any origin, and then the source.
const (
	flagLive = 1 << iota
	flagHasRouting
	flagHasOrigin
	// The protocol.VersionFlags follow.
	versionFlagShift = iota
	flagLimit        = byte(protocol.VersionFlagLimit) << versionFlagShift

	// MaxPlainHeaderSize bounds the output of AppendValueHeader for an entry without an origin.
	MaxPlainHeaderSize = 1 + 3*binary.MaxVarintLen64
	// MaxValueHeaderSize bounds it for any entry. It must not exceed table.ValuePrefixSize.
	MaxValueHeaderSize = MaxPlainHeaderSize + binary.MaxVarintLen16 + protocol.MaxOriginSize
)

// AppendValueHeader appends the part of a stored value that precedes the entry's source.
func AppendValueHeader(buffer []byte, entry *protocol.Entry) []byte {
	flags := byte(entry.VersionFlags) << versionFlagShift
	if !entry.Operation.IsDeletion() {
		flags |= flagLive
	}
	if entry.HasRouting {
		flags |= flagHasRouting
	}
	if entry.Origin != "" {
		flags |= flagHasOrigin
	}
	buffer = binary.AppendUvarint(append(buffer, flags), entry.Term)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, entry.SeqNo), entry.Version)
	if entry.Origin != "" {
		buffer = protocol.AppendOrigin(buffer, entry.Origin)
	}
	return buffer
}

// DecodeValue returns the document or tombstone that value encodes. Its source refers to value.
func DecodeValue(key protocol.Key, value []byte) (protocol.Document, error) {
	input := protocol.Decoder{Remaining: value}
	flags := input.ReadUvarint()
	document := protocol.Document{
		Key:      key,
		Position: input.ReadPosition(), Version: input.ReadUvarint(),
		IsLive: flags&flagLive != 0, HasRouting: flags&flagHasRouting != 0, VersionFlags: protocol.VersionFlags(flags >> versionFlagShift),
	}
	if flags&flagHasOrigin != 0 {
		document.Origin = input.ReadOrigin()
	}
	if input.HasFailed || value[0] >= flagLimit || !document.IsStored() {
		return protocol.Document{}, fmt.Errorf("%w: invalid value header for key %q", ErrCorrupted, key)
	}
	if len(input.Remaining) > 0 {
		document.Source = input.Remaining
	}
	return document, nil
}

// PeekValue decodes only a value's seq_no and whether it is a live document. The seq_no of a
// malformed value is zero.
func PeekValue(value []byte) (seqNo uint64, isLive bool) {
	input := protocol.Decoder{Remaining: value}
	flags := input.ReadUvarint()
	return input.ReadPosition().SeqNo, flags&flagLive != 0
}

// encodeExpiredValue returns the value of an expired document. It stays only to hide an earlier record, for which it needs no source.
func encodeExpiredValue(seqNo uint64) []byte {
	return AppendValueHeader(nil, &protocol.Entry{Position: protocol.Position{SeqNo: seqNo}, Operation: protocol.OperationCreate})
}
