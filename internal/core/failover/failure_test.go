package failover_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/failover"
	"syncset/internal/core/protocol"
)

var defaultOptions = failover.GetDefaultOptions()

func TestRackCrashIsBatched(t *testing.T) {
	h := newHarness(t, defaultOptions, 150, 10, 3000)
	for _, node := range h.listRack("rack3") {
		h.crashNode(node)
	}
	elapsed := h.runUntil(100*time.Millisecond, "all shards are writable", h.isWritable)
	h.runFor(3 * time.Second)
	t.Logf("writable after %s, %d entries", elapsed, h.entryCount)
	h.expectEntryCount(2)
	counts := map[string]uint32{}
	for _, event := range h.events.ListEvents() {
		counts[event.Kind] += event.Count
	}
	if counts["node_down"] != 15 || counts["promotion"] != 300 || counts["removal"] != 900 {
		t.Fatalf("event counts=%v, expected 15 nodes down, 300 promotions and 900 removals", counts)
	}
}

func TestSilentRackFailsAsOne(t *testing.T) {
	h := newHarness(t, defaultOptions, 150, 10, 3000)
	for _, node := range h.listRack("rack3") {
		node.isSilent = true
	}
	h.runFor(450 * time.Millisecond)
	h.expectEntryCount(0)
	elapsed := h.runUntil(200*time.Millisecond, "all shards are writable", h.isWritable)
	t.Logf("writable after %s, %d entries", 450*time.Millisecond+elapsed, h.entryCount)
	h.expectEntryCount(2)
}

func TestSessionThatReopensAtOnceIsNoFailure(t *testing.T) {
	h := newHarness(t, defaultOptions, 6, 3, 6)
	h.leader.HandleSessionClosed(h.now, 1)
	h.runFor(10 * time.Millisecond)
	h.connectNodes(h.nodes[1])
	h.runFor(time.Second)
	h.expectEntryCount(0)
}

func TestOnlyACrashingRackSkipsTheReconnectTimeout(t *testing.T) {
	h := newHarness(t, defaultOptions, 12, 3, 12)
	rack, outsider := h.listRack("rack1"), h.listRack("rack2")[0]
	h.crashNode(rack[0])
	h.runFor(100 * time.Millisecond)
	h.crashNode(rack[1])
	for _, node := range []*modelNode{outsider, rack[2]} {
		h.leader.HandleSessionClosed(h.now, node.id)
		h.runFor(10 * time.Millisecond)
		if h.state.IsNodeAlive(rack[1].id) || !h.state.IsNodeAlive(node.id) {
			t.Fatalf("nodes=%v, expected node %d to be down and node %d alive", h.state.Nodes, rack[1].id, node.id)
		}
		h.connectNodes(node)
		h.runFor(time.Second)
	}
}

func TestNewLeaderWaitsForNodesAndFinishesTheFailover(t *testing.T) {
	h := newHarness(t, defaultOptions, 30, 10, 90)
	h.electLeader()
	h.runFor(1500 * time.Millisecond)
	h.connectNodes(h.nodeList...)
	h.runFor(2 * time.Second)
	h.expectEntryCount(0)

	for _, node := range h.listRack("rack3") {
		node.isSilent = true
	}
	h.electLeader()
	h.runFor(300 * time.Millisecond)
	h.connectNodes(h.nodeList...)
	h.runUntil(600*time.Millisecond, "all shards are writable", h.isWritable)
	for _, node := range h.nodeList {
		if h.state.IsNodeAlive(node.id) != node.isWorking() {
			t.Fatalf("node %d has is_alive=%t, expected the opposite", node.id, h.state.IsNodeAlive(node.id))
		}
	}
}

func TestNewLeaderDoesNotWaitForASuspectedNode(t *testing.T) {
	h := newHarness(t, defaultOptions, 9, 3, 1)
	members := h.listMemberNodes()
	suspected := members[1]
	late := h.nodeList[slices.IndexFunc(h.nodeList, func(node *modelNode) bool { return !slices.Contains(members, node) })]
	suspected.isSilent, late.isSilent = true, true
	h.electLeader()
	h.connectNodes(members[0])
	h.requestRemoval(suspected)
	h.runFor(300 * time.Millisecond)
	if !h.state.IsNodeAlive(suspected.id) {
		t.Fatal("the suspected node is down before most nodes have reconnected")
	}
	h.connectNodes(h.nodeList...)
	h.runUntil(200*time.Millisecond, "the suspected node is down", func() bool { return !h.state.IsNodeAlive(suspected.id) })
	if !h.state.IsNodeAlive(late.id) {
		t.Fatal("a node that no primary suspects is down within the grace period")
	}
}

func TestNewLeaderWaitsWhileNodesKeepArriving(t *testing.T) {
	h := newHarness(t, defaultOptions, 30, 10, 90)
	h.electLeader()
	missing := h.nodeList[0]
	missing.isSilent = true
	for _, node := range h.nodeList[1:] {
		h.runFor(100 * time.Millisecond)
		h.connectNodes(node)
	}
	h.expectEntryCount(0)
	h.runUntil(400*time.Millisecond, "the missing node is down", func() bool { return !h.state.IsNodeAlive(missing.id) })
}

func TestPausedLeaderEvictsNobody(t *testing.T) {
	h := newHarness(t, defaultOptions, 9, 3, 9)
	h.now += 5 * time.Second
	h.leader.HandleSessionClosed(h.now, 1)
	h.leader.Tick(h.now)
	h.runFor(300 * time.Millisecond)
	h.connectNodes(h.nodes[1])
	h.runFor(2 * time.Second)
	h.expectEntryCount(0)
}

func TestLeaderThatHearsNobodyWaitsLonger(t *testing.T) {
	h := newHarness(t, defaultOptions, 9, 3, 9)
	for _, isSilent := range []bool{true, false} {
		for _, node := range h.nodeList {
			node.isSilent = isSilent
		}
		h.runFor(1500 * time.Millisecond)
	}
	h.expectEntryCount(0)
}

func TestLeaderDeclaresNoMajorityDownWhileATransferIsPending(t *testing.T) {
	// A transfer that keeps failing must not prevent the verdict.
	for remainsPending, verdictTimeout := range map[bool]time.Duration{false: time.Second, true: 15 * time.Second} {
		h := newHarness(t, defaultOptions, 6, 3, 12)
		cutOff := append(h.listRack("rack1"), h.listRack("rack2")...)
		setSilent(true, cutOff...)
		h.runFor(time.Second)
		h.leader.SetTransferPending(h.now, true)
		h.runFor(6 * time.Second)
		h.expectEntryCount(0)
		h.leader.SetTransferPending(h.now, remainsPending)
		h.runUntil(verdictTimeout, "the silent nodes are down", func() bool { return !h.state.IsNodeAlive(cutOff[0].id) })
	}
}

func TestDownNodesThatReachAnotherVoterCountTowardASilentMajority(t *testing.T) {
	// The first rack has failed if none of its nodes searches for a leader.
	for searchingCount, expectsWait := range map[int]bool{0: false, 2: true} {
		h := newHarness(t, defaultOptions, 6, 3, 12)
		firstRack, secondRack := h.listRack("rack1"), h.listRack("rack2")
		setSilent(true, firstRack...)
		h.leader.SetSearchingNodeCount(h.now, searchingCount)
		h.runUntil(time.Second, "the first rack is down", func() bool { return !h.state.IsNodeAlive(firstRack[0].id) })
		h.runFor(time.Second)
		setSilent(true, secondRack...)
		h.runFor(1500 * time.Millisecond)
		if isAlive := h.state.IsNodeAlive(secondRack[0].id); isAlive != expectsWait {
			t.Errorf("searchingCount=%d: isAlive=%t for the second rack, expected %t", searchingCount, isAlive, expectsWait)
		}
		h.runUntil(2*time.Second, "the second rack is down without a pending transfer", func() bool { return !h.state.IsNodeAlive(secondRack[0].id) })
	}
}

func TestCutOffLeaderPostponesTheRequestsOfPrimaries(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 1)
	primary, shard := h.getPrimaryNode(), h.state.GetShard(1)
	replicas := slices.DeleteFunc(h.listMemberNodes(), func(node *modelNode) bool { return node == primary })
	setSilent(true, replicas...)
	h.runFor(time.Second)
	h.leader.SetTransferPending(h.now, true)
	h.runFor(time.Second)
	removed := shard.InSync[slices.IndexFunc(shard.InSync, func(member *protocol.Copy) bool { return member.NodeId != primary.id })]
	h.leader.HandleNodeMessage(h.now, primary.id, &protocol.NodeMessage{Changes: []*protocol.ShardChange{
		{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, PrimaryTerm: shard.PrimaryTerm, Removals: []uint64{removed.Id}},
	}})
	h.runFor(2 * time.Second)
	h.expectEntryCount(0)
	setSilent(false, replicas...)
	h.runUntil(time.Second, "the request is committed", func() bool { return h.state.GetShard(shard.Id).ConfigVersion > shard.ConfigVersion })
}

func TestNothingIsSealedOrAnsweredWithoutAQuorum(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 1)
	members := h.listMemberNodes()
	h.hasQuorum = false
	h.crashNode(members[0])
	h.leader.HandleNodeMessage(h.now, members[1].id, &protocol.NodeMessage{BarrierId: 7})
	h.runFor(time.Second)
	if h.sealCount != 0 || len(members[1].barrierAnswers) != 0 {
		t.Fatalf("sealCount=%d barrierAnswers=%v, expected none", h.sealCount, members[1].barrierAnswers)
	}
	h.hasQuorum = true
	h.runUntil(300*time.Millisecond, "the shard is writable", h.isWritable)
	if answers := members[1].barrierAnswers; len(answers) != 1 || answers[0].BarrierId != 7 {
		t.Fatalf("barrierAnswers=%v, expected one for barrier 7", answers)
	}
}

func TestBarrierWaitsForAnOutstandingProposal(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 1)
	h.startNode(4, 4)
	h.leader.Tick(h.now)
	commit := h.deliveries
	h.deliveries = nil
	h.leader.HandleNodeMessage(h.now, 1, &protocol.NodeMessage{BarrierId: 7})
	h.runFor(50 * time.Millisecond)
	h.deliveries = commit
	h.runStep()
	if answers := h.nodes[1].barrierAnswers; len(answers) != 1 || answers[0].BarrierStateVersion != h.state.Version {
		t.Fatalf("barrierAnswers=%v, expected one with state version %d", answers, h.state.Version)
	}
}

func TestPromotionPrefersTheLongestLog(t *testing.T) {
	for _, longerIndex := range []int{1, 2} {
		h := newHarness(t, defaultOptions, 3, 3, 1)
		members := h.listMemberNodes()
		members[longerIndex].lastSeqNo = 10
		h.crashNode(members[0])
		h.runUntil(100*time.Millisecond, "the longest log leads", func() bool { return h.getPrimaryNode() == members[longerIndex] })
	}
}

func TestLateSealReplyDoesNotBlockPromotionOrLoseTheMember(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 1)
	members := h.listMemberNodes()
	members[2].ignoresSeals = true
	h.crashNode(members[0])
	h.runUntil(200*time.Millisecond, "the shard is writable", h.isWritable)
	if remaining := h.listMemberNodes(); h.getPrimaryNode() != members[1] || len(remaining) != 2 || remaining[1] != members[2] {
		t.Fatalf("shard={%v}, expected both survivors as members", h.state.GetShard(1))
	}
}

func TestRestartedPrimaryLosesItsTerm(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 1)
	oldPrimary := h.getPrimaryNode()
	h.startNode(oldPrimary.id, oldPrimary.id)
	h.runFor(time.Second)
	if shard := h.state.GetShard(1); !h.isGreen() || shard.PrimaryTerm != 2 || h.getPrimaryNode() == oldPrimary {
		t.Fatalf("shard={%v}, expected a verified member to lead term 2", shard)
	}
}

func TestStaleOrLoneUnverifiedCopyIsNotPromoted(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 1)
	members := h.listMemberNodes()
	h.crashNode(members[2])
	h.runUntil(100*time.Millisecond, "the replica is removed", h.isWritable)
	h.crashNode(members[0])
	h.crashNode(members[1])
	h.startNode(members[1].id, members[1].id)
	h.startNode(members[2].id, members[2].id)
	h.runFor(5 * time.Second)
	h.expectWait("no primary", h.state.Nodes[members[1].id].Name+" restarted", "start "+h.state.Nodes[members[0].id].Name)
	h.startNode(members[0].id, members[0].id)
	h.runUntil(time.Second, "the shard is green", h.isGreen)
}

func TestRefusedPromotionIsNotDescribedAsPending(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 1)
	members := h.listMemberNodes()
	h.crashNode(members[2])
	h.runUntil(100*time.Millisecond, "the replica is removed", h.isWritable)
	h.crashNode(members[0])
	h.crashNode(members[1])
	h.startNode(members[2].id, members[2].id)
	h.runUntil(10*time.Second, "the primary is down", func() bool { return !h.state.IsNodeAlive(members[0].id) })
	h.submitChange(clustertest.BuildAdminChange(&protocol.AdminRequest{
		Operation: &protocol.AdminRequest_AcceptDataLoss{AcceptDataLoss: &protocol.DataLossAcceptance{ShardId: 1, NodeId: members[2].id}},
	}))
	h.runFor(time.Second)
	h.crashNode(members[2])
	for _, member := range members {
		h.startNode(member.id, member.id)
	}
	h.runFor(5 * time.Second)
	h.expectWait("no primary", "a second in-sync copy must confirm its log", "no other copy has caught up since the data loss was accepted")
	h.crashNode(members[0])
	h.crashNode(members[1])
	h.runFor(10 * time.Second)
	if reason := h.leader.ListWaits(h.now)[0].Reason; strings.Contains(reason, "; start ") {
		t.Errorf("reason=%q, expected no advice to start a node with an empty copy", reason)
	}
}

func TestDamagedPrimaryIsReplacedAndRebuilt(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 1)
	damagedID := h.state.GetShard(1).PrimaryCopyId
	report := &protocol.NodeMessage{DamageReports: []*protocol.DamageReport{{ShardId: 1, CopyId: damagedID}}}
	h.leader.HandleNodeMessage(h.now, h.listMemberNodes()[1].id, report)
	h.runFor(time.Second)
	h.expectEntryCount(0)
	h.leader.HandleNodeMessage(h.now, h.getPrimaryNode().id, report)
	h.runUntil(time.Second, "the copy is rebuilt", func() bool { return h.isGreen() && h.state.GetShard(1).FindCopy(damagedID) == nil })
}

func TestNodeWithDamagedCopiesGetsNoPrimaryDuringAGrowingBackoff(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 6)
	damagePrimaries := func() {
		message := &protocol.NodeMessage{}
		for shard := range h.state.IterateShards {
			if primary := shard.GetPrimary(); primary.NodeId == 1 {
				message.DamageReports = append(message.DamageReports, &protocol.DamageReport{ShardId: shard.Id, CopyId: primary.Id})
			}
		}
		h.leader.HandleNodeMessage(h.now, 1, message)
		h.runUntil(time.Second, "node 1 leads no shard", func() bool { return h.countPrimaries(1) == 0 })
		h.runUntil(time.Second, "the copies are rebuilt", h.isGreen)
	}
	waitForPrimaries := func(timeout time.Duration) time.Duration {
		return h.runUntil(timeout, "node 1 leads two shards", func() bool { return h.countPrimaries(1) == 2 && h.isGreen() })
	}
	for _, backoff := range []time.Duration{time.Minute, 2 * time.Minute} {
		damagePrimaries()
		if elapsed := waitForPrimaries(backoff + 10*time.Second); elapsed < backoff-2*time.Second {
			t.Fatalf("node 1 leads again after %s, expected %s", elapsed, backoff)
		}
		h.runFor(5 * time.Second)
	}
	damagePrimaries()
	h.crashNode(h.nodes[1])
	h.startNode(1, 1)
	waitForPrimaries(15 * time.Second)
	h.runFor(5 * time.Second)
	// The backoff does not keep the node from a failover.
	damagePrimaries()
	h.crashNode(h.nodes[2])
	h.runUntil(2*time.Second, "all shards are writable", h.isWritable)
}

func TestStalledDiskLosesItsRoles(t *testing.T) {
	h := newHarness(t, defaultOptions, 6, 3, 12)
	h.nodes[1].health = &protocol.NodeHealth{IsDiskStalled: true}
	h.runUntil(200*time.Millisecond, "all shards are writable", h.isWritable)
	h.expectWait("node1 has a stalled disk")
	h.nodes[1].health = nil
	h.runUntil(time.Second, "all shards are green", h.isGreen)
}

func TestStallOfAllDisksCausesNoEvictionStorm(t *testing.T) {
	h := newHarness(t, defaultOptions, 9, 3, 27)
	for _, node := range h.nodeList {
		node.health = &protocol.NodeHealth{IsDiskStalled: true}
	}
	h.runFor(5 * time.Second)
	downCount := 0
	for _, node := range h.state.Nodes {
		if !node.IsAlive {
			downCount++
		}
	}
	if downCount > 3 {
		t.Fatalf("downCount=%d, expected at most a third of the nodes", downCount)
	}
}

func TestStalledDisksOfAMinorityOrOneRackLoseTheirRoles(t *testing.T) {
	for _, test := range []struct {
		rackCount  int
		stalledIDs []protocol.NodeID
	}{{3, []protocol.NodeID{1, 4}}, {3, []protocol.NodeID{1, 2}}, {1, []protocol.NodeID{1, 2}}, {2, []protocol.NodeID{1, 3, 5}}} {
		h := newHarness(t, defaultOptions, 5, test.rackCount, 30)
		for _, id := range test.stalledIDs {
			h.nodes[id].health = &protocol.NodeHealth{IsDiskStalled: true}
		}
		h.runUntil(3*time.Second, fmt.Sprintf("no stalled node of %+v leads a shard", test), func() bool {
			return !slices.ContainsFunc(test.stalledIDs, func(id protocol.NodeID) bool { return h.countPrimaries(id) > 0 })
		})
	}
}

func TestNodeWithoutAStateLosesItsRoles(t *testing.T) {
	h := newHarness(t, defaultOptions, 6, 3, 12)
	h.nodes[1].ignoresStates, h.nodes[1].stateVersion = true, 0
	h.runUntil(6*time.Second, "the node has no roles", func() bool { return h.countPrimaries(1) == 0 && !h.state.IsNodeAlive(1) })
	h.expectWait("node1 has received no cluster state")
	h.nodes[1].ignoresStates = false
	h.runUntil(time.Second, "all shards are green", h.isGreen)
}

func TestSoleMemberIsPlacedOnlyAfterItsNodeHasSavedItsIncarnation(t *testing.T) {
	// A new process reports no version, and one that registers again reports a version before its registration.
	for _, isNewProcess := range []bool{true, false} {
		h := newHarness(t, defaultOptions, 3, 3, 3)
		node, previous := h.nodes[1], h.state
		h.crashNode(node)
		h.startNode(1, 1)
		h.runUntil(time.Second, "the node has registered", func() bool { return h.state.Nodes[1].Incarnation > previous.Nodes[1].Incarnation })
		if node.ignoresStates = true; !isNewProcess {
			node.stateVersion = previous.Version
		}
		h.submitChange(clustertest.BuildIndexCreation("unreplicated", 3, 0))
		hasSoleMember := func() bool {
			return !h.checkAllShards(func(shard *protocol.Shard) bool {
				return shard.TargetCopyCount > 1 || shard.GetPrimary().GetNodeId() != node.id
			})
		}
		if h.runFor(time.Second); hasSoleMember() {
			t.Fatalf("isNewProcess=%t: a sole member is verified under an incarnation that its node has not saved", isNewProcess)
		}
		node.ignoresStates = false
		h.runUntil(time.Second, "the node has its share of the new index", func() bool { return h.isGreen() && hasSoleMember() })
	}
}

func TestSlowSealRepliesStillReplaceADegradedPrimary(t *testing.T) {
	for _, isDiskStalled := range []bool{true, false} {
		h := newHarness(t, defaultOptions, 3, 3, 1)
		members := h.listMemberNodes()
		h.sealDelay = 2 * time.Second
		if isDiskStalled {
			h.crashNode(members[2])
			h.runFor(time.Second)
			members[0].health = &protocol.NodeHealth{IsDiskStalled: true}
		} else {
			h.requestRemoval(members[1], members[2])
		}
		h.runUntil(10*time.Second, "a replica leads", func() bool { return h.getPrimaryNode() != members[0] })
	}
}

func TestIsolatedPrimaryGetsNoReplacementInItsOwnRack(t *testing.T) {
	h := newHarness(t, defaultOptions, 4, 3, 1)
	members := h.listMemberNodes()
	if rack := h.listRack(h.state.Nodes[members[0].id].Rack); len(rack) != 2 {
		t.Fatalf("the primary's rack has %d nodes, expected 2", len(rack))
	}
	h.sealDelay = 300 * time.Millisecond
	h.requestRemoval(members[1], members[2])
	h.runUntil(3*time.Second, "a former replica leads", func() bool { return slices.Contains(members[1:], h.getPrimaryNode()) })
}

func TestUnreachableRecoveringCopyDoesNotBlockAReplacement(t *testing.T) {
	h := newHarness(t, defaultOptions, 6, 6, 1)
	members := h.listMemberNodes()
	isolated := members[2]
	reportIsolatedNodeFor := func(duration time.Duration) {
		for range duration / time.Second {
			h.leader.HandleNodeMessage(h.now, members[0].id, buildSilenceReport(isolated))
			h.runFor(time.Second)
		}
	}
	isolated.blocksCatchUp = true
	h.requestRemoval(isolated)
	reportIsolatedNodeFor(15 * time.Second)
	h.expectWait("could not reach its peers")
	h.crashNode(members[1])
	reportIsolatedNodeFor(time.Second)
	h.runUntil(0, "the shard is writable", h.isWritable)
	isolated.blocksCatchUp = false
	h.runUntil(3*time.Second, "the verdict has ended", func() bool { return h.isGreen() && len(h.leader.GetDetector().ListNodeProblems()) == 0 })
}

// requestRemoval acts as the primary of shard 1, which has no path to nodes.
func (h *harness) requestRemoval(nodes ...*modelNode) {
	h.leader.HandleNodeMessage(h.now, h.getPrimaryNode().id, &protocol.NodeMessage{SilentNodeIds: buildSilenceReport(nodes...).SilentNodeIds})
	h.requestRemovalWithoutSilence(nodes...)
}

// requestRemovalWithoutSilence acts as the primary of shard 1, whose pings nodes still answer.
func (h *harness) requestRemovalWithoutSilence(nodes ...*modelNode) {
	shard := h.state.GetShard(1)
	change := &protocol.ShardChange{ShardId: 1, ConfigVersion: shard.ConfigVersion, PrimaryTerm: shard.PrimaryTerm}
	for _, member := range shard.InSync {
		for _, node := range nodes {
			if member.NodeId == node.id {
				change.Removals = append(change.Removals, member.Id)
			}
		}
	}
	h.leader.HandleNodeMessage(h.now, h.getPrimaryNode().id, &protocol.NodeMessage{Changes: []*protocol.ShardChange{change}})
}

func TestPrimaryCutOffFromItsReplicasLosesItsRole(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 1)
	members := h.listMemberNodes()
	h.requestRemoval(members[1], members[2])
	h.runUntil(200*time.Millisecond, "a replica leads", func() bool { return h.getPrimaryNode() != members[0] })
	if remaining := h.listMemberNodes(); len(remaining) != 2 || remaining[0] != members[1] || !h.isWritable() {
		t.Fatalf("shard={%v}, expected the two replicas as members", h.state.GetShard(1))
	}
}

func TestSuccessiveRemovalsAlsoRevealAnIsolatedPrimary(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 1)
	members := h.listMemberNodes()
	h.requestRemoval(members[1])
	h.runFor(50 * time.Millisecond)
	if h.getPrimaryNode() != members[0] || len(h.listMemberNodes()) != 2 {
		t.Fatalf("shard={%v}, expected a single bad link to cost only the replica", h.state.GetShard(1))
	}
	h.requestRemoval(members[2])
	h.runUntil(200*time.Millisecond, "a replica leads", func() bool { return h.getPrimaryNode() != members[0] })
}

func TestUnresponsiveRecoveringCopyAlsoRevealsAnIsolatedPrimary(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 1)
	members := h.listMemberNodes()
	reportUnresponsive := func(sender, reported *modelNode) {
		h.leader.HandleNodeMessage(h.now, sender.id, buildSilenceReport(reported))
	}
	h.blocksCatchUp = true
	h.requestRemoval(members[2])
	h.runFor(5 * time.Second) // The removal request expires.
	h.requestRemoval(members[1])
	reportUnresponsive(members[1], members[0])
	h.runFor(time.Second)
	if h.getPrimaryNode() != members[0] {
		t.Fatalf("shard={%v}, expected the primary to stay while it reaches the recovering copy", h.state.GetShard(1))
	}
	reportUnresponsive(members[0], members[2])
	reportUnresponsive(members[1], members[0])
	h.runUntil(time.Second, "the replica leads", func() bool { return h.getPrimaryNode() == members[1] })
}

func TestPrimaryThatReportsTwoCrashesFirstKeepsItsRoles(t *testing.T) {
	h := newHarness(t, defaultOptions, 9, 3, 27)
	members := h.listMemberNodes()
	primaryCount := h.countPrimaries(members[0].id)
	h.requestRemoval(members[1], members[2])
	h.runStep()
	h.crashNode(members[1])
	h.crashNode(members[2])
	h.runFor(time.Second)
	if actual := h.countPrimaries(members[0].id); actual < primaryCount {
		t.Fatalf("the node leads %d shards, expected at least its %d", actual, primaryCount)
	}
}

func TestReturnOfAFailedReplicaDoesNotMakeItsPrimaryIsolated(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 1)
	members := h.listMemberNodes()
	h.blocksCatchUp = true
	h.requestRemoval(members[2])
	h.crashNode(members[2])
	h.runFor(time.Second)
	h.requestRemoval(members[1])
	h.startNode(members[2].id, members[2].id)
	h.runFor(time.Second)
	if h.getPrimaryNode() != members[0] {
		t.Fatalf("shard={%v}, expected the primary to stay", h.state.GetShard(1))
	}
}

func TestFlappingNodeIsDamped(t *testing.T) {
	h := newHarness(t, defaultOptions, 6, 3, 12)
	for range 20 {
		h.flapNode(h.nodes[1], time.Second)
		if primaryCount := h.countPrimaries(1); primaryCount > 0 {
			t.Fatalf("the flapping node leads %d shards", primaryCount)
		}
	}
	if downCount := h.countEvictions(); downCount != 1 {
		t.Fatalf("the node was evicted %d times, expected 1", downCount)
	}
	h.runUntil(3*time.Second, "all shards are green", h.isGreen)
	h.runUntil(5*time.Second, "the node leads again", func() bool { return h.countPrimaries(1) > 0 })
}

// flapNode makes the node silent for a second, and then lets it run for uptime.
func (h *harness) flapNode(node *modelNode, uptime time.Duration) {
	node.isSilent = true
	h.runFor(time.Second)
	node.isSilent = false
	h.runFor(uptime)
}

func (h *harness) countEvictions() (downCount int) {
	for _, event := range h.events.ListEvents() {
		if event.Kind == "node_down" {
			downCount++
		}
	}
	return downCount
}

func TestSlowlyFlappingNodeIsHeldLongerEachTime(t *testing.T) {
	for uptime, expectedCount := range map[time.Duration]int{1500 * time.Millisecond: 1, 3 * time.Second: 3, 7 * time.Second: 4} {
		h := newHarness(t, defaultOptions, 6, 3, 12)
		for range 8 {
			h.flapNode(h.nodes[1], uptime)
		}
		if downCount := h.countEvictions(); downCount != expectedCount {
			t.Errorf("uptime=%s: the node was evicted %d times, expected %d", uptime, downCount, expectedCount)
		}
	}
}

func TestHeldNodeIsReadmittedWhenAShardNeedsIt(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 1)
	members := h.listMemberNodes()
	h.flapNode(members[2], 200*time.Millisecond)
	if h.state.IsNodeAlive(members[2].id) {
		t.Fatal("the node is alive 200ms after its return, expected it to be held")
	}
	h.crashNode(members[0])
	h.runUntil(200*time.Millisecond, "the shard is writable", h.isWritable)
}

func TestRestartedNodeIsNotHeld(t *testing.T) {
	h := newHarness(t, defaultOptions, 6, 3, 12)
	h.flapNode(h.nodes[1], 0)
	h.startNode(1, 1)
	h.runUntil(300*time.Millisecond, "all shards are green", h.isGreen)
}

func TestRequiredMemberIsPlacedOnlyAfterItsNodeHasSavedItsIncarnation(t *testing.T) {
	h := newHarness(t, defaultOptions, 3, 3, 3)
	node, previous := h.nodes[1], h.state
	h.crashNode(node)
	h.startNode(1, 1)
	h.runUntil(time.Second, "the node has registered", func() bool { return h.state.Nodes[1].Incarnation > previous.Nodes[1].Incarnation })
	node.ignoresStates = true
	h.submitChange(clustertest.BuildIndexCreation("pairs", 3, 1))
	hasRequiredMember := func() bool {
		return !h.checkAllShards(func(shard *protocol.Shard) bool {
			return shard.TargetCopyCount != 2 || !slices.ContainsFunc(shard.InSync, func(member *protocol.Copy) bool { return member.NodeId == node.id })
		})
	}
	if h.runFor(time.Second); hasRequiredMember() {
		t.Fatal("a member that min_in_sync_copies requires is verified under an incarnation that its node has not saved")
	}
	node.ignoresStates = false
	h.runUntil(time.Second, "the node has its share of the new index", func() bool { return h.isGreen() && hasRequiredMember() })
}
