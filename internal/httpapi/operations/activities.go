package operations

import (
	"fmt"
	"maps"
	"slices"

	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

func (s *Status) listActivities() []string {
	if s.Shards.Moving == 0 {
		return []string{}
	}
	activities := []string{fmt.Sprintf("%d of %d shards are moving a copy to another node.", s.Shards.Moving, s.Shards.Total)}
	for _, node := range s.Nodes {
		if node.IsDraining && node.CountCopiesToDrain() > 0 {
			activities = append(activities, describeDrain(node))
		}
	}
	return activities
}

func describeDrain(node NodeStatus) string {
	return fmt.Sprintf("Node %s is draining, and still has %d copies.", node.Name, node.CountCopiesToDrain())
}

func describeProgress(reports map[protocol.NodeID]*service.NodeReport) (activities []string) {
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		for _, progress := range reports[id].Progress {
			activities = append(activities, progress.String())
		}
	}
	return activities
}
