package replication

import (
	"fmt"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// BenchmarkRecordEntry records 100,000 single writes per second of simulated time, evenly on the copies.
func BenchmarkRecordEntry(b *testing.B) {
	for _, copyCount := range []uint64{1, 375, 3000} {
		for _, originCount := range []uint64{1, 23} {
			b.Run(fmt.Sprintf("copies=%d/origins=%d", copyCount, originCount), func(b *testing.B) {
				options, histories := NewDefaultOptions(), make([]requestHistory, copyCount)
				for index := uint64(0); b.Loop(); index++ {
					entry := newTypicalEntry(index, 1+index%originCount)
					histories[index%copyCount].recordEntries([]protocol.Entry{entry}, time.Duration(index)*10*time.Microsecond, &options)
				}
			})
		}
	}
}

func BenchmarkFindLoggedWrites(b *testing.B) {
	for _, writeCount := range []uint64{2000, 200_000} {
		b.Run(fmt.Sprintf("writes=%d", writeCount), func(b *testing.B) {
			options, c := NewDefaultOptions(), &shardCopy{}
			for index := range writeCount {
				c.history.recordEntries([]protocol.Entry{newTypicalEntry(index, 1)}, 0, &options)
			}
			for index := uint64(0); b.Loop(); index += 997 {
				if found := c.findLoggedWrites(2, newTypicalEntry(index%writeCount, 1).Request); len(found) != 1 {
					b.Fatalf("found %d writes, expected 1", len(found))
				}
			}
		})
	}
}
