package failover_test

import (
	"fmt"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/failover"
	"syncset/internal/core/protocol"
)

func setSilence(nodes []*modelNode, isSilent bool) {
	for _, node := range nodes {
		node.isSilent = isSilent
	}
}

func (h *harness) isLastShardPlaced() bool {
	return h.state.GetShard(h.state.GetLastShardID()).PrimaryCopyId != 0
}

func TestDeletionWaitsForOneMemberOrTheRemovalOfAll(t *testing.T) {
	for name, release := range map[string]func(*harness, []*modelNode){
		"a member returns":            func(_ *harness, members []*modelNode) { members[2].isSilent = false },
		"the last member is removed":  func(h *harness, members []*modelNode) { h.submitChange(clustertest.BuildNodeRemoval(members[2].id)) },
		"the last member is replaced": func(h *harness, members []*modelNode) { h.startNode(100, members[2].id) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, failover.GetDefaultOptions(), 9, 3, 9)
			members := h.listMemberNodes()
			setSilence(members, true)
			h.submitChange(clustertest.BuildIndexDeletion("scans"))
			h.runFor(2 * time.Second)
			h.submitChange(clustertest.BuildNodeRemoval(members[0].id))
			h.submitChange(clustertest.BuildNodeRemoval(members[1].id))
			h.runFor(time.Second)
			h.electLeader()
			h.connectNodes(h.nodeList...)
			h.runFor(5 * time.Minute)
			if unfenced := h.state.Indices["scans"].GetDeletion().GetUnfencedShards(); len(unfenced) == 0 || len(unfenced) == 9 || unfenced[0].Id != 1 {
				t.Fatalf("unfenced shards=%v, expected shard 1 and not all 9", unfenced)
			}
			h.expectWait("is being deleted", h.state.Nodes[members[2].id].Name, "remove-node")

			release(h, members)
			h.connectNodes(members[2])
			h.runUntil(time.Second, "the index is removed", func() bool { return h.state.Indices["scans"] == nil })
		})
	}
}

func TestIndexFromBeforeRecoveryIsPlacedAfterIt(t *testing.T) {
	h := newHarness(t, failover.GetDefaultOptions(), 6, 3, 1)
	h.state, _, _ = cluster.Apply(h.state, &protocol.Command{Changes: []*protocol.Change{clustertest.BuildIndexCreation("unplaced", 1, 2)}})
	unplacedID := h.state.GetLastShardID()
	reports := map[protocol.NodeID]*protocol.RecoveryReport{}
	for id, node := range h.state.Nodes {
		reports[id] = &protocol.RecoveryReport{Node: node}
	}
	h.state = cluster.RecoverState(h.state, reports, 1_800_000_000).State
	h.electLeader()
	h.connectNodes(h.nodeList...)
	h.runUntil(time.Minute, "the index is placed", func() bool { return h.state.GetShard(unplacedID).PrimaryCopyId != 0 })
}

func TestPlacementWaitsForWriteQuorumOfEveryWitnessGroup(t *testing.T) {
	h := newHarness(t, failover.GetDefaultOptions(), 18, 3, 1)
	var witnesses []*modelNode
	for _, id := range h.state.Witnesses.Groups[1].NodeIds[:4] {
		witnesses = append(witnesses, h.nodes[id])
	}
	setSilence(witnesses, true)
	// The silent nodes still use their group, so a newer epoch without them must not release the index.
	h.runFor(2 * time.Minute)
	h.submitChange(clustertest.BuildIndexCreation("newer", 1, 2))
	h.runFor(time.Second)
	h.electLeader()
	h.connectNodes(h.nodeList...)
	h.runFor(2 * time.Minute)
	if h.isLastShardPlaced() {
		t.Fatalf("the index was placed without 4 of a group's 6 witnesses; layout: %v", h.state.Witnesses)
	}
	h.expectWait("too few nodes have confirmed", h.state.Nodes[witnesses[0].id].Name)

	witnesses[0].isSilent = false
	h.connectNodes(witnesses[0])
	h.runUntil(time.Second, "the index is placed", h.isLastShardPlaced)
}

func TestSuccessiveNodeLossesDoNotBlockIndexCreation(t *testing.T) {
	h := newHarness(t, failover.GetDefaultOptions(), 6, 6, 1)
	for _, node := range h.nodeList[:4] {
		h.crashNode(node)
		h.runFor(2 * time.Minute)
	}
	h.submitChange(clustertest.BuildIndexCreation("newer", 1, 1))
	h.runUntil(time.Second, "the index is placed", func() bool { return h.state.Indices["newer"] != nil && h.isLastShardPlaced() })
}

func TestRackLossDoesNotBlockIndexCreation(t *testing.T) {
	for _, size := range [][2]int{{3, 3}, {4, 3}, {11, 3}, {40, 3}, {150, 10}} {
		h := newHarness(t, failover.GetDefaultOptions(), size[0], size[1], 1)
		setSilence(h.listRack(h.state.Nodes[1].Rack), true)
		h.submitChange(clustertest.BuildIndexCreation("newer", 1, 1))
		h.runUntil(time.Second, "the index is placed", func() bool { return h.state.Indices["newer"] != nil && h.isLastShardPlaced() })
	}
}

func TestNodeReplacedAtAnotherAddressDelaysDeletionUntilItsRemoval(t *testing.T) {
	h := newHarness(t, failover.GetDefaultOptions(), 6, 3, 1)
	h.submitChange(clustertest.BuildIndexCreation("single", 1, 0))
	h.runFor(time.Second)
	member := h.nodes[h.state.GetShard(2).GetPrimary().NodeId]
	member.isSilent = true
	h.runFor(2 * time.Second)
	registration := clustertest.BuildRegistration(100, member.id, h.rackCount, 1)
	registration.GetRegisterNode().TransportAddress = "another-host:9300"
	h.submitChange(registration)
	h.submitChange(clustertest.BuildIndexDeletion("single"))
	h.addModelNode(100)
	h.runFor(5 * time.Minute)
	h.expectWait("is being deleted", fmt.Sprintf("%x (the former ", member.id))
	h.submitChange(clustertest.BuildNodeRemoval(member.id))
	h.runUntil(time.Second, "the index is removed", func() bool { return h.state.Indices["single"] == nil })
}
