package wal

import (
	"slices"
	"testing"

	"syncset/internal/core/protocol"
)

func TestGrowthOfALargeBatchCopiesItAboutOnce(t *testing.T) {
	log := &Log{copies: map[protocol.CopyID]*copyState{}}
	entries := []protocol.Entry{{Key: protocol.NewKey("", "id"), Source: make([]byte, 1500)}}
	copiedSize := 0
	for len(log.pending) < fullBufferSize {
		length, capacity := len(log.pending), cap(log.pending)
		entries[0].SeqNo++
		if log.Append(1, 1, entries, 0); cap(log.pending) != capacity {
			copiedSize += length
		}
	}
	if copiedSize > 2*fullBufferSize {
		t.Errorf("copiedSize=%d, expected at most %d", copiedSize, 2*fullBufferSize)
	}
}

// The writer discards a buffer above maxIdleBufferSize, so each further batch of that size would grow a new one.
func TestBatchBelowTheIdleLimitLeavesAReusableBuffer(t *testing.T) {
	for _, sourceSize := range []int{300, 1500, 20000} {
		for _, entryCount := range []int{1, 20, 100} {
			log := &Log{copies: map[protocol.CopyID]*copyState{}}
			entries := slices.Repeat([]protocol.Entry{{Key: protocol.NewKey("", "id"), Source: make([]byte, sourceSize)}}, entryCount)
			for cap(log.pending) <= maxIdleBufferSize {
				entries[0].SeqNo += uint64(entryCount)
				log.Append(1, 1, entries, 0)
			}
			if minSize := maxIdleBufferSize * 95 / 100; len(log.pending) < minSize {
				t.Errorf("sourceSize=%d entryCount=%d: a batch of %d bytes has capacity=%d, expected at most %d for a batch below %d bytes",
					sourceSize, entryCount, len(log.pending), cap(log.pending), maxIdleBufferSize, minSize)
			}
		}
	}
}
