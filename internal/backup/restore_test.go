package backup

import (
	"slices"
	"testing"

	"syncset/internal/backup/repository"
	"syncset/internal/core/partition"
	"syncset/internal/engine"
)

func TestRestampingKeepsAges(t *testing.T) {
	closed := []partition.Partition{{Stamp: 100, IsStamped: true}, {Stamp: 990, IsStamped: true}, {Stamp: 1005, IsStamped: true}, {}}
	restampPartitions(&repository.ShardManifest{Contents: &engine.Manifest{Summary: partition.Summary{Closed: closed}}, RetentionClock: 1000}, 50)
	if expected := []partition.Partition{{Stamp: -850, IsStamped: true}, {Stamp: 40, IsStamped: true}, {Stamp: 50, IsStamped: true}, {}}; !slices.Equal(closed, expected) {
		t.Errorf("partitions are %+v, expected %+v", closed, expected)
	}
}
