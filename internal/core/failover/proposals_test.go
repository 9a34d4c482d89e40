package failover

import (
	"slices"
	"strings"
	"testing"

	"syncset/internal/core/protocol"
)

func TestEntrySizeIsBounded(t *testing.T) {
	for size, expected := range map[int]int{1: maxBatchRequestCount, 400_000: 2, 2 * maxBatchSize: 1} {
		change := &protocol.Change{Operation: &protocol.Change_CreateCluster{CreateCluster: strings.Repeat("x", size)}}
		if count := countBatchRequests(slices.Repeat([]request{{change: change}}, 300)); count != expected {
			t.Errorf("an entry has %d requests of %d bytes, expected %d", count, size, expected)
		}
	}
}
