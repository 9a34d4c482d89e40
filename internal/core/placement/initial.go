package placement

import (
	"cmp"
	"math"
	"math/big"
	"slices"

	"github.com/zeebo/xxh3"

	"syncset/internal/core/protocol"
)

// A new shard takes consecutive nodes of a ring, a cyclic order of the nodes that alternates racks.
// With three copies, one ring gives each node four peers. A ring depends only on its number and on
// the names and racks of the nodes, so all indices use the same few.
const peersPerRing = 4

// buildRing returns the nodes that accept copies, with each rack's nodes spaced evenly.
func (p *Planner) buildRing(ringNumber uint64) []*nodeEntry {
	type ringNode struct {
		node               *nodeEntry
		rackHash, nameHash uint64
		position           float64
	}
	var ringNodes []ringNode
	rackSizes := map[string]int{}
	for _, node := range p.nodeList {
		if node.acceptsCopies() {
			rackSizes[node.record.Rack]++
			ringNodes = append(ringNodes, ringNode{
				node:     node,
				rackHash: xxh3.HashStringSeed(node.record.Rack, ringNumber/2),
				nameHash: xxh3.HashStringSeed(node.record.Name, ringNumber),
			})
		}
	}
	slices.SortStableFunc(ringNodes, func(a, b ringNode) int {
		return cmp.Or(cmp.Compare(a.rackHash, b.rackHash), cmp.Compare(a.nameHash, b.nameHash))
	})
	rackStride := getRackStride(ringNumber, len(rackSizes))
	for start, rackIndex := 0, 0; start < len(ringNodes); rackIndex = (rackIndex + rackStride) % len(rackSizes) {
		rackSize := rackSizes[ringNodes[start].node.record.Rack]
		for offset := range rackSize {
			ringNodes[start+offset].position = float64(offset*len(rackSizes)+rackIndex) / float64(rackSize)
		}
		start += rackSize
	}
	slices.SortStableFunc(ringNodes, func(a, b ringNode) int { return cmp.Compare(a.position, b.position) })
	ring := make([]*nodeEntry, len(ringNodes))
	for index, entry := range ringNodes {
		ring[index] = entry.node
	}
	return ring
}

// getRackStride permutes the rack order that two consecutive rings share, so that racks which are
// neighbors in the first are not in the second. A lost rack is then rebuilt from twice as many.
func getRackStride(ringNumber uint64, rackCount int) int {
	for stride := 3; ringNumber%2 == 1 && stride < rackCount; stride++ {
		if new(big.Int).GCD(nil, nil, big.NewInt(int64(stride)), big.NewInt(int64(rackCount))).Int64() == 1 {
			return stride
		}
	}
	return 1
}

// planInitialRound places the first shards of shards, which belong to one index, with at most one
// primary per node. It returns how many of them it has dealt with.
func (p *Planner) planInitialRound(plan *Plan, shards []*protocol.Shard) int {
	ringNumber := shards[0].Id
	if p.options.PeersPerNode > 0 {
		ringCount := (p.options.PeersPerNode + peersPerRing - 1) / peersPerRing
		ringNumber = shards[0].Id / uint64(max(1, p.countAcceptingNodes())) % uint64(ringCount)
	}
	ring := p.buildRing(ringNumber)
	if len(ring) < int(shards[0].MinInSyncCopies) {
		return len(shards)
	}
	shards = shards[:min(len(shards), len(ring))]
	rotation := chooseRotation(ring, len(shards))
	for number, shard := range shards {
		p.planInitialCopies(plan, shard, ring, rotation+number*len(ring)/len(shards))
	}
	return len(shards)
}

func (p *Planner) countAcceptingNodes() int {
	nodeCount := 0
	for _, node := range p.nodeList {
		if node.acceptsCopies() {
			nodeCount++
		}
	}
	return nodeCount
}

// chooseRotation returns the ring offset at which shardCount evenly spaced primaries fall on the
// least loaded nodes.
func chooseRotation(ring []*nodeEntry, shardCount int) int {
	bestRotation, bestLoad := 0, load{math.MaxInt32, math.MaxInt32}
	for rotation := 0; rotation < len(ring) && shardCount < len(ring); rotation++ {
		var sum load
		for number := range shardCount {
			total := ring[(rotation+number*len(ring)/shardCount)%len(ring)].total
			sum.primaryCount += total.primaryCount
			sum.copyCount += total.copyCount
		}
		if cmp.Or(cmp.Compare(sum.primaryCount, bestLoad.primaryCount), cmp.Compare(sum.copyCount, bestLoad.copyCount)) < 0 {
			bestRotation, bestLoad = rotation, sum
		}
	}
	return bestRotation
}

// planInitialCopies gives the shard the ring's nodes from start on. Racks of unequal size and lack of space make
// some of those unsuitable; the suitable node with the lowest cost then takes their place.
func (p *Planner) planInitialCopies(plan *Plan, shard *protocol.Shard, ring []*nodeEntry, start int) {
	index := p.shards[shard.Id].index
	chosen := []*nodeEntry{ring[start%len(ring)]}
	// Within a round, a node's count runs ahead of the lowest by less than the number of copies.
	isAffordable := func(node, cheapest *nodeEntry) bool {
		allowance := float64(shard.TargetCopyCount) * p.getWeight(node, 0)
		return p.getCopyCost(index, node, 0).weightedCount < p.getCopyCost(index, cheapest, 0).weightedCount+allowance
	}
	if p.getWeight(chosen[0], 0) < 1 {
		if cheapest := p.findTarget(targetQuery{index: index, maxIncomingCount: math.MaxInt}); cheapest != nil && !isAffordable(chosen[0], cheapest) {
			chosen[0] = cheapest
		}
	}
	for len(chosen) < int(shard.TargetCopyCount) {
		query := targetQuery{
			index: index, excluded: chosen, retainedNodes: chosen,
			allowsSharedRack: p.allowsSharedRack(shard, len(chosen)), maxIncomingCount: math.MaxInt,
		}
		target := p.findTarget(query)
		if (target == nil || containsRack(chosen, target.record.Rack)) && p.lacksSecondRack(shard.Id, chosen) {
			query.allowsSlowNode = true
			target = p.findTarget(query)
		}
		if target == nil {
			break
		}
		neighbor := ring[(start+len(chosen))%len(ring)]
		if !slices.Contains(chosen, neighbor) && getRackConflict(neighbor, chosen) <= getRackConflict(target, chosen) && isAffordable(neighbor, target) {
			target = neighbor
		}
		chosen = append(chosen, target)
	}
	if first := slices.IndexFunc(chosen, func(node *nodeEntry) bool { return node.condition.AcceptsPrimaries }); first > 0 {
		chosen[0], chosen[first] = chosen[first], chosen[0]
	}
	placement := &protocol.Placement{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion}
	planned := &protocol.Shard{PrimaryCopyId: 1}
	for number, node := range chosen {
		placement.InitialNodeIds = append(placement.InitialNodeIds, node.record.Id)
		planned.InSync = append(planned.InSync, &protocol.Copy{Id: uint64(number + 1), NodeId: node.record.Id})
	}
	p.countShard(shard.Id, planned)
	plan.Placements = append(plan.Placements, placement)
}
