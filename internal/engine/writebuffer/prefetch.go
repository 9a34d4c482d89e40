package writebuffer

import "syncset/internal/core/protocol"

// Go has no prefetch intrinsic. The functions here issue independent loads in a tight loop, so that
// their cache misses overlap. They return the loaded bits and are not inlined, which keeps the
// compiler from removing the loads.

const (
	// PrefetchCount is the number of entries or records that one prefetch covers.
	PrefetchCount = 16
	cacheLineSize = 64
	// prefetchedRecordSize covers a typical record; hardware prefetching handles longer ones.
	prefetchedRecordSize = 6 * cacheLineSize
	prefetchedKeySize    = 2 * cacheLineSize
)

// PrefetchSlots loads the index slots that Put needs for the first PrefetchCount entries.
//
//go:noinline
func (b *Buffer) PrefetchSlots(entries []protocol.Entry) (bits uint32) {
	if b == nil || len(b.addresses) == 0 {
		return 0
	}
	var keyHashes, routingHashes [PrefetchCount]uint32
	entries = entries[:min(len(entries), PrefetchCount)]
	for i := range entries {
		if key := entries[i].Key; entries[i].Operation.HasKey() {
			keyHashes[i], routingHashes[i] = computeHash(key), computeHash(key.GetRoutingPrefix())
		}
	}
	for i := range entries {
		bits ^= b.byKey.getHomeSlot(keyHashes[i]).hash ^ b.byRouting.getHomeSlot(routingHashes[i]).hash
	}
	return bits
}

// PrefetchRecords loads PrefetchCount records from index start.
func (r Records) PrefetchRecords(start int) {
	r.chunks.prefetchRecords(r.addresses[start:min(start+PrefetchCount, len(r.addresses))], prefetchedRecordSize)
}

//go:noinline
func (a arena) prefetchRecords(addresses []address, size int) (bits byte) {
	for _, at := range addresses {
		bits ^= a[at.chunk][at.offset]
	}
	// The headers are cached now. Loads stay within a record, because Put may be writing the next.
	for _, at := range addresses {
		key, value := a.getRecord(at)
		record := a[at.chunk][at.offset:][:min(size, recordHeaderSize+len(key)+len(value))]
		for offset := cacheLineSize; offset < len(record); offset += cacheLineSize {
			bits ^= record[offset]
		}
	}
	return bits
}
