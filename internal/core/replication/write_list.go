package replication

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"syncset/internal/core/protocol"
)

// writeBlockSize is the capacity of a writeBlock in bytes. A search decodes each block that may have its request.
const writeBlockSize = 1024

// writeList is a sequence of writes in their wire encoding, which takes 10 to 16 bytes for a typical write instead of 72.
type writeList struct {
	blocks []writeBlock
	// entryCount is writeCount without the unlogged results.
	writeCount, entryCount int
}

// writeBlock only grows, so lists may share it if at most one of them has its spare capacity.
type writeBlock struct {
	encoded    []byte
	writeCount int
}

func newWriteList(writes []protocol.LoggedWrite) (list writeList) {
	for i := range writes {
		list.appendWrite(&writes[i])
	}
	return list
}

// concatWrites shares the blocks of lists, which remain valid.
func concatWrites(lists ...writeList) (result writeList) {
	for _, list := range lists {
		for _, block := range list.blocks {
			result.blocks = append(result.blocks, writeBlock{slices.Clip(block.encoded), block.writeCount})
		}
		result.writeCount += list.writeCount
		result.entryCount += list.entryCount
	}
	return result
}

func (l *writeList) appendWrite(write *protocol.LoggedWrite) {
	if last := len(l.blocks) - 1; last < 0 || cap(l.blocks[last].encoded)-len(l.blocks[last].encoded) < protocol.MaxEncodedLoggedWriteSize {
		l.blocks = append(l.blocks, writeBlock{encoded: make([]byte, 0, writeBlockSize)})
	}
	block := &l.blocks[len(l.blocks)-1]
	block.encoded = write.AppendTo(block.encoded)
	block.writeCount++
	l.writeCount++
	if write.CarrierSeqNo == 0 {
		l.entryCount++
	}
}

// decodeFrom yields the writes from startIndex on.
func (l *writeList) decodeFrom(startIndex int) iter.Seq[protocol.LoggedWrite] {
	return func(yield func(protocol.LoggedWrite) bool) {
		skipCount := startIndex
		for _, block := range l.blocks {
			if skipCount >= block.writeCount {
				skipCount -= block.writeCount
				continue
			}
			for decoder := (protocol.Decoder{Remaining: block.encoded}); len(decoder.Remaining) > 0; {
				if write := decoder.ReadLoggedWrite(); skipCount > 0 {
					skipCount--
				} else if !yield(write) {
					return
				}
			}
		}
	}
}

// removeFirst removes and returns the first count writes. The list must have that many.
func (l *writeList) removeFirst(count int) (removed writeList) {
	remaining := l.blocks
	for removed.writeCount < count {
		block := remaining[0]
		decoder, takenCount := protocol.Decoder{Remaining: block.encoded}, min(block.writeCount, count-removed.writeCount)
		for range takenCount {
			if decoder.ReadLoggedWrite().CarrierSeqNo == 0 {
				removed.entryCount++
			}
		}
		removed.blocks = append(removed.blocks, writeBlock{slices.Clip(block.encoded[:len(block.encoded)-len(decoder.Remaining)]), takenCount})
		removed.writeCount += takenCount
		remaining[0] = writeBlock{decoder.Remaining, block.writeCount - takenCount}
		if takenCount == block.writeCount {
			remaining = remaining[1:]
		}
	}
	*l = writeList{slices.Clone(remaining), l.writeCount - removed.writeCount, l.entryCount - removed.entryCount}
	return removed
}

// appendMatches appends the writes of request to found.
func (l *writeList) appendMatches(found []protocol.LoggedWrite, request protocol.RequestID) []protocol.LoggedWrite {
	encodedNumber := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), request.Number)
	for _, block := range l.blocks {
		if !bytes.Contains(block.encoded, encodedNumber) {
			continue
		}
		for decoder := (protocol.Decoder{Remaining: block.encoded}); len(decoder.Remaining) > 0; {
			if write := decoder.ReadLoggedWrite(); write.Request == request {
				found = append(found, write)
			}
		}
	}
	return found
}
