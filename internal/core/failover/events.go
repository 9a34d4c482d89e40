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
	maxEventCount      = 256
	maxEventNodeCount  = 5
	maxEventShardCount = 5
)

// EventLog keeps summaries of the most recent Raft entries. Every controller keeps one, so that a new
// leader knows what happened before its election. The zero value is ready to use.
type EventLog struct {
	events []*protocol.ClusterEvent
}

// RecordDelta adds one event for each kind of change in delta, which follows previous.
func (e *EventLog) RecordDelta(timeMs int64, previous *cluster.State, delta *protocol.StateDelta) {
	previous = cmp.Or(previous, &cluster.State{})
	var up, down, oldDisks, slow, recovered, promotions, handoffs, losses, removals, additions []string
	var promotedIDs, handedOffIDs, lostIDs []protocol.ShardID
	for _, node := range delta.GetNodes() {
		old := previous.Nodes[node.Id]
		if node.IsAlive && (!old.GetIsAlive() || old.Incarnation != node.Incarnation) {
			up = append(up, node.Name)
		} else if !node.IsAlive && old.GetIsAlive() {
			down = append(down, node.Name)
		}
		if node.OldDisk.GetFirstIncarnation() == node.Incarnation && old.GetIncarnation() != node.Incarnation && len(node.OldDisk.GetMarkedRanges()) > 0 {
			oldDisks = append(oldDisks, node.Name)
		}
		if node.Slowness != nil && old.GetSlowness() == nil {
			slow = append(slow, node.Name)
		} else if node.Slowness == nil && old.GetSlowness() != nil {
			recovered = append(recovered, node.Name)
		}
	}
	for _, shard := range delta.GetShards() {
		old := previous.GetShard(shard.Id)
		if old.GetPrimaryCopyId() == 0 || shard.PrimaryCopyId == 0 {
			continue
		}
		oldPrimaryNode := previous.FindPrimaryNode(old)
		isPlanned := shard.PrimaryCopyId == old.SuccessorCopyId && oldPrimaryNode.GetIsAlive()
		switch {
		case shard.PrimaryTerm == old.PrimaryTerm:
		case shard.HistoryId == shard.PrimaryTerm:
			losses, lostIDs = append(losses, previous.Nodes[shard.GetPrimary().NodeId].GetName()), append(lostIDs, shard.Id)
		case isPlanned:
			handoffs, handedOffIDs = append(handoffs, oldPrimaryNode.Name), append(handedOffIDs, shard.Id)
		default:
			promotions, promotedIDs = append(promotions, previous.Nodes[old.GetPrimary().NodeId].GetName()), append(promotedIDs, shard.Id)
		}
		removals = appendMissingMembers(removals, previous, old, shard)
		additions = appendMissingMembers(additions, previous, shard, old)
	}
	for _, summary := range []struct {
		kind, prefix string
		nodeNames    []string
	}{
		{"node_down", "down:", down},
		{"node_up", "up:", up},
		{"old_disk", "started on an outdated data directory:", oldDisks},
		{"node_slow", "slow:", slow},
		{"node_recovered", "no longer slow:", recovered},
		{"promotion", "replaced the primaries of " + formatShardNames(previous, promotedIDs) + " on", promotions},
		{"handoff", "handed off the primaries of " + formatShardNames(previous, handedOffIDs) + " from", handoffs},
		{"data_loss", "accept-data-loss continued " + formatShardNames(previous, lostIDs) + " from the copies on", losses},
		{"removal", "removed in-sync copies on", removals},
		{"addition", "added in-sync copies on", additions},
	} {
		if len(summary.nodeNames) > 0 {
			e.appendEvent(&protocol.ClusterEvent{
				TimeMs: timeMs, StateVersion: delta.Version, Kind: summary.kind, Count: uint32(len(summary.nodeNames)),
				Description: summary.prefix + " " + formatNodeNames(summary.nodeNames),
			})
		}
	}
}

// appendMissingMembers appends the node name of each member of shard that other lacks.
func appendMissingMembers(names []string, state *cluster.State, shard, other *protocol.Shard) []string {
	for _, member := range shard.InSync {
		if other.FindMember(member.Id) == nil {
			names = append(names, state.Nodes[member.NodeId].GetName())
		}
	}
	return names
}

func formatNodeNames(names []string) string {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	if len(names) <= maxEventNodeCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more nodes", strings.Join(names[:maxEventNodeCount], ", "), len(names)-maxEventNodeCount)
}

func formatShardNames(state *cluster.State, ids []protocol.ShardID) string {
	var names []string
	for _, id := range ids[:min(len(ids), maxEventShardCount)] {
		if index := state.FindIndexByShard(id); index != nil {
			names = append(names, fmt.Sprintf("%s/%d", index.Name, id-index.FirstShardId))
		}
	}
	if len(ids) > len(names) {
		return fmt.Sprintf("%s and %d more shards", strings.Join(names, ", "), len(ids)-len(names))
	}
	return strings.Join(names, ", ")
}

// RecordElection adds a leader_elected event.
func (e *EventLog) RecordElection(timeMs int64, stateVersion uint64, leaderName string) {
	e.RecordLocalEvent(timeMs, stateVersion, "leader_elected", leaderName+" leads the control plane")
}

// RecordLocalEvent adds an event that is in no Raft entry.
func (e *EventLog) RecordLocalEvent(timeMs int64, stateVersion uint64, kind, description string) {
	e.appendEvent(&protocol.ClusterEvent{TimeMs: timeMs, StateVersion: stateVersion, Kind: kind, Count: 1, Description: description})
}

func (e *EventLog) appendEvent(event *protocol.ClusterEvent) {
	e.events = append(e.events[max(0, len(e.events)+1-maxEventCount):], event)
}

// ListEvents returns the most recent events, oldest first.
func (e *EventLog) ListEvents() []*protocol.ClusterEvent {
	return slices.Clone(e.events)
}
