package wal

import (
	"slices"

	"syncset/internal/core/protocol"
)

// TornEntries are the readable entries of one copy that Open cuts from a torn batch, in the order of their records. They can have gaps.
type TornEntries struct {
	Shard   protocol.ShardID
	Copy    protocol.CopyID
	Entries []protocol.Entry
}

// saveTornEntries passes the entries of the scanned records from cutOffset on to save, unless there are none or save is nil.
func saveTornEntries(data []byte, scanned []scannedRecord, cutOffset int, save func([]TornEntries) error) error {
	var torn []TornEntries
	for _, record := range scanned {
		if record.offset < cutOffset || !record.isPayloadValid || record.entryCount == 0 {
			continue
		}
		index := slices.IndexFunc(torn, func(other TornEntries) bool { return other.Copy == record.copyID })
		if index < 0 {
			index, torn = len(torn), append(torn, TornEntries{Shard: record.shard, Copy: record.copyID})
		}
		decoded, _ := protocol.DecodeEntries(nil, slices.Clone(data[record.offset+record.headerSize:record.offset+record.getRecordSize()])) // The checksum is valid.
		torn[index].Entries = append(torn[index].Entries, decoded...)
	}
	if len(torn) == 0 || save == nil {
		return nil
	}
	return save(torn)
}
