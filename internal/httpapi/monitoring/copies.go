package monitoring

import (
	"maps"
	"slices"
	"strconv"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

// The states of a copy, by their OpenSearch names.
const (
	copyStarted      = "STARTED"
	copyInitializing = "INITIALIZING"
	copyUnassigned   = "UNASSIGNED"
)

// shardCopy is one row of _cat/shards. node is nil for an unassigned copy.
type shardCopy struct {
	id        protocol.CopyID
	node      *protocol.Node
	state     string
	isPrimary bool
	// isLogCopy is set on a member without documents, which is always initializing.
	isLogCopy bool
}

// listCopies returns the primary, the other copies on live nodes, and as many unassigned copies as
// target_copy_count lacks.
func listCopies(state *cluster.State, shard *protocol.Shard) []shardCopy {
	copies := []shardCopy{{state: copyUnassigned, isPrimary: true}}
	for _, list := range [][]*protocol.Copy{shard.InSync, shard.Recovering} {
		for _, member := range list {
			if !state.IsNodeAlive(member.NodeId) {
				continue
			}
			listed := shardCopy{member.Id, state.Nodes[member.NodeId], copyInitializing, member.Id == shard.PrimaryCopyId, member.IsLogCopy}
			if !shard.IsRestoring && shard.FindMember(member.Id) != nil && state.IsCopyStarted(member) && (!listed.isPrimary || state.IsPrimaryAvailable(shard)) {
				listed.state = copyStarted
			}
			if listed.isPrimary {
				copies[0] = listed
			} else {
				copies = append(copies, listed)
			}
		}
	}
	for len(copies) < int(shard.TargetCopyCount) {
		copies = append(copies, shardCopy{state: copyUnassigned})
	}
	return copies
}

// copyCounts summarizes the copies of some shards. A copy that is being added to a green shard
// counts as relocating.
type copyCounts struct {
	health             cluster.Health
	ActivePrimaryCount int `json:"active_primary_shards"`
	ActiveCount        int `json:"active_shards"`
	RelocatingCount    int `json:"relocating_shards"`
	InitializingCount  int `json:"initializing_shards"`
	UnassignedCount    int `json:"unassigned_shards"`
}

func (c *copyCounts) addShard(state *cluster.Observation, shard *protocol.Shard) {
	health, activeCount := state.GetShardHealth(shard), 0
	if c.health = max(c.health, health); health != cluster.HealthRed {
		c.ActivePrimaryCount++
	}
	for _, listed := range listCopies(state.State, shard) {
		switch {
		case listed.state == copyStarted && activeCount < int(shard.TargetCopyCount):
			activeCount++
		case state.State.GetShardHealth(shard) == cluster.HealthGreen:
			c.RelocatingCount++
		case listed.state == copyUnassigned:
			c.UnassignedCount++
		default:
			c.InitializingCount++
		}
	}
	c.ActiveCount += activeCount
}

func countCopies(state *cluster.Observation, indices ...*protocol.Index) (counts copyCounts) {
	for _, index := range indices {
		for _, shard := range catalog.IterateShards(state.State, index) {
			counts.addShard(state, shard)
		}
	}
	return counts
}

// summarizeHealth is countCopies with the overall health. Without an index expression that covers all
// indices, also those that the client may not read. It is never green without a leader.
func summarizeHealth(call *rest.Call, view *cluster.Observation, indices []*protocol.Index) copyCounts {
	counts := countCopies(view, indices...)
	if call.GetVariable("index") == "" && len(indices) < len(view.Indices) {
		counts.health = countCopies(view, slices.Collect(maps.Values(view.Indices))...).health
	}
	if !view.HasLeader {
		counts.health = max(counts.health, cluster.HealthYellow)
	}
	return counts
}

func (c *copyCounts) getExpectedCount() int {
	return c.ActiveCount + c.InitializingCount + c.UnassignedCount
}

func (c *copyCounts) formatActivePercentage() string {
	if c.getExpectedCount() == 0 {
		return "100.0"
	}
	return strconv.FormatFloat(float64(1000*c.ActiveCount/c.getExpectedCount())/10, 'f', 1, 64)
}
