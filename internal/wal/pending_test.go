package wal

import (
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
