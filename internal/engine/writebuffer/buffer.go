// Package writebuffer holds one copy's unflushed records in memory: an append-only arena with hash
// indexes by key and by routing value. Neither contains pointers for the garbage collector to
// trace, and records are sorted only when they are flushed or scanned.
package writebuffer

import (
	"encoding/binary"
	"hash/maphash"
	"math"
	"slices"
	"sync/atomic"

	"syncset/internal/core/protocol"
)

const (
	recordHeaderSize = 6 // Key length (uint16) and value length (uint32).
	// indexSizePerKey approximates the index memory of one distinct key.
	indexSizePerKey = 48
)

var hashSeed = maphash.MakeSeed()

// address locates a record in an arena.
type address struct{ chunk, offset uint32 }

// arena is a list of chunks. A record is immutable once written.
type arena [][]byte

func (a arena) getRecord(at address) (protocol.Key, []byte) {
	record := a[at.chunk][at.offset:]
	keyEnd := recordHeaderSize + int(binary.LittleEndian.Uint16(record))
	valueEnd := keyEnd + int(binary.LittleEndian.Uint32(record[2:]))
	return protocol.ViewKey(record[recordHeaderSize:keyEnd]), record[keyEnd:valueEnd:valueEnd]
}

// ChunkSizes bound a Buffer's allocations, in bytes, which grow with its size. A larger record gets its own.
type ChunkSizes struct{ Min, Max int }

// Buffer maps keys to their latest values. Put must not run concurrently with any other method.
// Returned keys, values and Records are immutable and stay valid after later calls to Put.
// A nil *Buffer is empty.
type Buffer struct {
	ChunkSizes ChunkSizes
	// Derived belongs to the caller, for data that it derives from the records and that must be freed with them.
	Derived atomic.Value

	chunks arena
	// chunkOffset is the number of used bytes in the last chunk.
	chunkOffset int
	arenaSize   int
	// addresses has the latest record of each distinct key. An index plus one is a key number.
	addresses []address
	// previousInRouting links the key numbers whose routing values have the same hash; zero ends the
	// list. Tolerating collisions spares Put the cache misses of comparing with an earlier record.
	previousInRouting []uint32
	byKey, byRouting  hashIndex
	// keyOrder has the indices of a prefix of addresses, sorted by key. Only Records.SortAll fills it.
	keyOrder      atomic.Pointer[[]uint32]
	routingOrders routingOrders
}

// GetSize returns the buffer's approximate memory size in bytes.
func (b *Buffer) GetSize() int64 {
	if b == nil {
		return 0
	}
	return int64(b.arenaSize + len(b.addresses)*indexSizePerKey)
}

// Put stores the concatenation of header and body as the value of key.
func (b *Buffer) Put(key protocol.Key, header, body []byte) {
	at := b.appendRecord(key, header, body)
	keyHash := computeHash(key)
	keyTable := b.byKey.reserveSlot(keyHash)
	keySlot := b.findKeySlot(key, keyHash)
	if keySlot.keyNumber != 0 {
		b.addresses[keySlot.keyNumber-1] = at
		return
	}
	b.addresses = append(b.addresses, at)
	keyNumber := uint32(len(b.addresses))
	keyTable.setSlot(keySlot, keyHash, keyNumber)

	routingHash := computeHash(key.GetRoutingPrefix())
	routingTable := b.byRouting.reserveSlot(routingHash)
	routingSlot := b.findRoutingSlot(routingHash)
	b.previousInRouting = append(b.previousInRouting, routingSlot.keyNumber)
	routingTable.setSlot(routingSlot, routingHash, keyNumber)
}

// Get returns the value of key, or nil.
func (b *Buffer) Get(key protocol.Key) []byte {
	if b == nil || len(b.addresses) == 0 {
		return nil
	}
	keyNumber := b.findKeySlot(key, computeHash(key)).keyNumber
	if keyNumber == 0 {
		return nil
	}
	_, value := b.chunks.getRecord(b.addresses[keyNumber-1])
	return value
}

// SelectAll returns the latest record of every key.
func (b *Buffer) SelectAll() Records {
	if b == nil {
		return Records{}
	}
	return Records{chunks: b.chunks, addresses: slices.Clone(b.addresses), keyOrder: &b.keyOrder}
}

// SelectRouting returns the latest record of every key that has this routing prefix.
func (b *Buffer) SelectRouting(prefix protocol.Key) Records {
	records, _ := b.selectRouting(prefix, math.MaxInt)
	return records
}

// selectRouting returns no records if more than maxCount keys have the hash of prefix.
func (b *Buffer) selectRouting(prefix protocol.Key, maxCount int) (records Records, isComplete bool) {
	if b == nil || len(b.addresses) == 0 {
		return Records{}, true
	}
	records.chunks = b.chunks
	keyNumber := b.findRoutingSlot(computeHash(prefix)).keyNumber
	if keyNumber != 0 {
		records.addresses = make([]address, 0, 16)
	}
	for ; keyNumber != 0; keyNumber = b.previousInRouting[keyNumber-1] {
		if len(records.addresses) == maxCount {
			return Records{}, false
		}
		records.addresses = append(records.addresses, b.addresses[keyNumber-1])
	}
	records.PrefetchRecords(0)
	records.addresses = slices.DeleteFunc(records.addresses, func(at address) bool {
		return records.getKey(at).GetRoutingPrefix() != prefix
	})
	slices.Reverse(records.addresses) // Insertion order is usually close to id order.
	return records, true
}

func (b *Buffer) appendRecord(key protocol.Key, header, body []byte) address {
	size := recordHeaderSize + len(key) + len(header) + len(body)
	if len(b.chunks) == 0 || b.chunkOffset+size > len(b.chunks[len(b.chunks)-1]) {
		chunkSize := min(max(b.arenaSize/4, b.ChunkSizes.Min), b.ChunkSizes.Max)
		if size > chunkSize/4 {
			chunkSize = size // Rounding up could waste most of a chunk for each large record.
		}
		b.chunks = append(b.chunks, make([]byte, chunkSize))
		b.chunkOffset = 0
		b.arenaSize += chunkSize
	}
	at := address{chunk: uint32(len(b.chunks) - 1), offset: uint32(b.chunkOffset)}
	record := b.chunks[at.chunk][at.offset:at.offset]
	record = binary.LittleEndian.AppendUint16(record, uint16(len(key)))
	record = binary.LittleEndian.AppendUint32(record, uint32(len(header)+len(body)))
	b.chunkOffset += len(append(append(append(record, key...), header...), body...))
	return at
}

func (b *Buffer) getKey(keyNumber uint32) protocol.Key {
	key, _ := b.chunks.getRecord(b.addresses[keyNumber-1])
	return key
}

func (b *Buffer) findKeySlot(key protocol.Key, hash uint32) *slot {
	return b.byKey.getTable(hash).findSlot(hash, func(keyNumber uint32) bool { return b.getKey(keyNumber) == key })
}

func (b *Buffer) findRoutingSlot(hash uint32) *slot {
	return b.byRouting.getTable(hash).findSlot(hash, func(uint32) bool { return true })
}

func computeHash(key protocol.Key) uint32 {
	return uint32(maphash.String(hashSeed, string(key)))
}
