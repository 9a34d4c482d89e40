package cluster_test

import (
	"slices"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

func TestSnapshotStampsExcludeAnAgePause(t *testing.T) {
	state := &cluster.State{RetentionClock: 1000}
	summary := partition.Summary{Closed: []partition.Partition{{Stamp: -50, IsStamped: true}, {Stamp: 300, IsStamped: true}, {Stamp: 900, IsStamped: true}, {}}}
	for _, test := range []struct {
		name           string
		retention      int64
		pause          *protocol.AgePause
		expectedStamps []int64
	}{
		{"no pause", 1, nil, []int64{-50, 300, 900, 0}},
		{"no retention", 0, nil, []int64{1000, 1000, 1000, 0}},
		{"retention was just set", 1, &protocol.AgePause{ResetsAges: true}, []int64{1000, 1000, 1000, 0}},
		{"retention was set", 1, &protocol.AgePause{ResetsAges: true, HasEnded: true, EndNs: 500}, []int64{500, 500, 900, 0}},
		{"restored", 1, &protocol.AgePause{StartNs: 100, HasEnded: true, EndNs: 500}, []int64{350, 500, 900, 0}},
	} {
		var stamps []int64
		index := &protocol.Index{Settings: &protocol.IndexSettings{RetentionNs: test.retention}, AgePause: test.pause}
		for _, closed := range state.ExcludeAgePause(index, summary).Closed {
			stamps = append(stamps, closed.Stamp)
		}
		if !slices.Equal(stamps, test.expectedStamps) {
			t.Errorf("%s: stamps=%v, expected %v", test.name, stamps, test.expectedStamps)
		}
	}
}
