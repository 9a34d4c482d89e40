package failover

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

const (
	maxEventCount     = 256
	maxEventNodeCount = 5
)

// EventLog keeps summaries of the most recent Raft entries. Every controller keeps one, so that a new
// leader knows what happened before its election. The zero value is ready to use.
type EventLog struct {
	events []*protocol.ClusterEvent
}

// SummarizeDelta returns one event for each kind of change in delta, which follows previous.
func SummarizeDelta(timeMs int64, previous *cluster.State, delta *protocol.StateDelta) (events []*protocol.ClusterEvent) {
	previous = cmp.Or(previous, &cluster.State{})
	// Each counts the changes by node.
	type nodeCounts = map[protocol.NodeID]uint32
	up, down, slow, recovered := nodeCounts{}, nodeCounts{}, nodeCounts{}, nodeCounts{}
	promotions, handoffs, removals, additions := nodeCounts{}, nodeCounts{}, nodeCounts{}, nodeCounts{}
	changedNames := map[protocol.NodeID]string{}
	for _, node := range delta.GetNodes() {
		old := previous.Nodes[node.Id]
		changedNames[node.Id] = node.Name
		if node.IsAlive && (!old.GetIsAlive() || old.Incarnation != node.Incarnation) {
			up[node.Id]++
		} else if !node.IsAlive && old.GetIsAlive() {
			down[node.Id]++
		}
		if node.Slowness != nil && old.GetSlowness() == nil {
			slow[node.Id]++
		} else if node.Slowness == nil && old.GetSlowness() != nil {
			recovered[node.Id]++
		}
	}
	for _, shard := range delta.GetShards() {
		old := previous.GetShard(shard.Id)
		if old.GetPrimaryCopyId() == 0 || shard.PrimaryCopyId == 0 {
			continue
		}
		if shard.PrimaryTerm != old.PrimaryTerm && shard.PrimaryCopyId == old.SuccessorCopyId && previous.FindPrimaryNode(old).GetIsAlive() {
			handoffs[old.GetPrimary().NodeId]++
		} else if shard.PrimaryTerm != old.PrimaryTerm {
			promotions[old.GetPrimary().NodeId]++
		}
		countMissingMembers(removals, old, shard)
		countMissingMembers(additions, shard, old)
	}
	for _, summary := range []struct {
		kind, prefix string
		counts       nodeCounts
	}{
		{"node_down", "down:", down},
		{"node_up", "up:", up},
		{"node_slow", "slow:", slow},
		{"node_recovered", "no longer slow:", recovered},
		{"promotion", "replaced primaries on", promotions},
		{"handoff", "handed off primaries from", handoffs},
		{"removal", "removed in-sync copies on", removals},
		{"addition", "added in-sync copies on", additions},
	} {
		var names []string
		var totalCount uint32
		for id, count := range summary.counts {
			names, totalCount = append(names, cmp.Or(changedNames[id], previous.Nodes[id].GetName())), totalCount+count
		}
		if totalCount > 0 {
			events = append(events, &protocol.ClusterEvent{
				TimeMs: timeMs, StateVersion: delta.Version, Kind: summary.kind, Count: totalCount, Description: summary.prefix + " " + formatNodeNames(names),
			})
		}
	}
	return events
}

// countMissingMembers counts, by node, each member of shard that other lacks.
func countMissingMembers(counts map[protocol.NodeID]uint32, shard, other *protocol.Shard) {
	for _, member := range shard.InSync {
		if other.FindMember(member.Id) == nil {
			counts[member.NodeId]++
		}
	}
}

func formatNodeNames(names []string) string {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	if len(names) <= maxEventNodeCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more nodes", strings.Join(names[:maxEventNodeCount], ", "), len(names)-maxEventNodeCount)
}

// RecordElection adds a leader_elected event.
func (e *EventLog) RecordElection(timeMs int64, stateVersion uint64, leaderName string) {
	e.AddEvents(&protocol.ClusterEvent{
		TimeMs: timeMs, StateVersion: stateVersion, Kind: "leader_elected", Count: 1, Description: leaderName + " leads the control plane",
	})
}

// AddEvents discards the oldest events beyond maxEventCount.
func (e *EventLog) AddEvents(events ...*protocol.ClusterEvent) {
	e.events = append(e.events, events...)
	e.events = e.events[max(0, len(e.events)-maxEventCount):]
}

// ListEvents returns the most recent events, oldest first.
func (e *EventLog) ListEvents() []*protocol.ClusterEvent {
	return slices.Clone(e.events)
}
