package documents

import (
	"math/rand/v2"
	"net/http"
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
	"syncset/internal/query/plan"
)

const (
	// defaultIndexedTotalLimit is OpenSearch's default for track_total_hits. An exact total would read every match's posting.
	defaultIndexedTotalLimit = 10_000
	// A node with fewer than minGroupSize of the shards gets a read for each, which needs no round trip to the control plane.
	minGroupSize = 4
	// maxIndexedRoundReadCount replaces maxQueryRoundReadCount, since these reads go to different nodes.
	maxIndexedRoundReadCount = 160
)

// limitIndexedTotal applies the default of track_total_hits to a search that uses secondary indexes.
func (s *search) limitIndexedTotal() {
	if s.fieldQuery != nil && s.fieldQuery.isIndexed && !s.tracksExactTotal && !s.omitsTotal && !s.hasTotalLimit && !s.returnsTotalAsInt {
		s.hasTotalLimit, s.totalLimit = true, defaultIndexedTotalLimit
	}
}

// getSufficientCount returns the number of matches beyond which the response does not change, or nil.
func (s *search) getSufficientCount() *uint64 {
	switch {
	case s.omitsTotal:
		return new(uint64(0))
	case s.hasTotalLimit:
		return new(uint64(s.totalLimit) + 1)
	}
	return nil
}

// shardGroups turns the reads of a search in secondary indexes into one for each node and index. Such a read is addressed
// to one of the node's primaries, and lists the others. Its result says which of those it omits.
type shardGroups struct {
	catalog *catalog.IndexResolver
	// stateVersion is that of the last grouping.
	stateVersion uint64
	// otherNumbers has the listed shards of each addressed one.
	otherNumbers map[protocol.ShardID][]uint32
	omitted      []shardRead
	// rank is that of the plans.
	rank uint64

	// sharedCount, unless zero, is the number of matches that the shardCount shards must count together. Each read then
	// counts only a little more than its share, and hasReachedShare is set once one has stopped there.
	sharedCount, shardCount uint64
	hasReachedShare         bool
}

func (h *handlers) newShardGroups(q *fieldQuery, shardCount int) *shardGroups {
	g := &shardGroups{catalog: h.catalog, otherNumbers: map[protocol.ShardID][]uint32{}, shardCount: uint64(shardCount), rank: rand.Uint64()}
	if q.sufficientCount != nil && !q.hasUnevenMatches && len(q.compiled.Plan.Aggregations) == 0 {
		g.sharedCount = *q.sufficientCount
	}
	return g
}

// getShare returns the matches that the read of shard must count, or nil if its plan has that number.
func (g *shardGroups) getShare(shard protocol.ShardID) *uint64 {
	const marginDivisor, minMargin = 8, 64
	share := g.sharedCount * uint64(1+len(g.otherNumbers[shard])) / g.shardCount
	if share += share/marginDivisor + minMargin; share >= g.sharedCount {
		return nil
	}
	return &share
}

// isTotalIncomplete reports whether the search must be repeated without shares.
func (g *shardGroups) isTotalIncomplete(totalCount uint64) bool {
	return g != nil && g.hasReachedShare && totalCount < g.sharedCount
}

// groupReads requires that the reads are of distinct shards. Without a newer state than at the last call, the same groups
// would be omitted again, so each shard keeps its own read, which waits for its primary.
func (g *shardGroups) groupReads(reads []shardRead) (grouped []shardRead) {
	state := g.catalog.GetState()
	if state.Version == g.stateVersion || g.catalog.GetLeaderName() == "" {
		return reads
	}
	g.stateVersion = state.Version
	for _, group := range splitByPrimaryNode(state, reads) {
		if len(group) < minGroupSize {
			grouped = append(grouped, group...)
			continue
		}
		numbers := make([]uint32, len(group)-1)
		for i, read := range group[1:] {
			numbers[i] = uint32(read.shard - read.index.FirstShardId)
		}
		grouped, g.otherNumbers[group[0].shard] = append(grouped, group[0]), numbers
	}
	return grouped
}

// splitByPrimaryNode returns the reads of each index and node.
func splitByPrimaryNode(state *cluster.State, reads []shardRead) (groups [][]shardRead) {
	type groupKey struct {
		index *protocol.Index
		node  protocol.NodeID
	}
	groupIndexes := map[groupKey]int{}
	for _, read := range reads {
		key := groupKey{read.index, state.GetShard(read.shard).GetPrimary().GetNodeId()}
		i, exists := groupIndexes[key]
		if !exists {
			i, groupIndexes[key], groups = len(groups), len(groups), append(groups, nil)
		}
		groups[i] = append(groups[i], read)
	}
	return groups
}

// extendPlan adds the other shards of a group, their share of the count and the rank to the plan of its read.
func (g *shardGroups) extendPlan(shared *protocol.QueryPlan, shard protocol.ShardID) *protocol.QueryPlan {
	if g == nil {
		return shared
	}
	// Concatenated messages decode as their union, with the last value of a scalar. This one has no field that can fail.
	encoded, _ := proto.MarshalOptions{}.MarshalAppend(slices.Clip(shared.Encoded), &plan.Plan{OtherShardNumbers: g.otherNumbers[shard], SufficientCount: g.getShare(shard), Rank: g.rank})
	return &protocol.QueryPlan{Encoded: encoded}
}

// recordResult takes the matches that read has counted, and the shards that it omits.
func (g *shardGroups) recordResult(read shardRead, totalCount uint64, omittedNumbers []uint32) {
	if g == nil {
		return
	}
	share := g.getShare(read.shard)
	g.hasReachedShare = g.hasReachedShare || share != nil && totalCount >= *share
	delete(g.otherNumbers, read.shard)
	for _, number := range omittedNumbers {
		g.omitted = append(g.omitted, shardRead{index: read.index, shard: read.index.FirstShardId + uint64(number)})
	}
}

// takeOmitted returns the reads for the shards that have been omitted since the last call.
func (g *shardGroups) takeOmitted() []shardRead {
	if g == nil || len(g.omitted) == 0 {
		return nil
	}
	omitted := g.omitted
	g.omitted = nil
	return g.groupReads(omitted)
}

func newIndexBuildingError(index *protocol.Index) error {
	return rest.NewError(http.StatusServiceUnavailable, "secondary_index_building_exception",
		"the secondary index that this search needs is still being built in index [%s]; `syncset status` shows its progress", index.Name)
}
