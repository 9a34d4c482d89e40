package controller

import (
	"strings"
	"testing"
	"time"

	"syncset/internal/controller/client"
	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func buildAddRequest(address string) *protocol.AdminRequest {
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_AddController{AddController: &protocol.ControllerInfo{Address: address}}}
}

func buildRemoveRequest(name string) *protocol.AdminRequest {
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_RemoveController{RemoveController: name}}
}

func TestInitializeCompletesInterruptedInitialization(t *testing.T) {
	g := startUninitializedGroup(t, 3)
	var voters []*wire.Member
	for _, running := range g.controllers {
		voters = append(voters, running.self)
	}
	requireNoError(t, g.controllers[0].initializeCluster(&wire.Initialization{TargetId: voters[0].Id, ClusterId: "first", Voters: voters, IsFounder: true, ClusterVersion: cluster.LatestVersion}))
	g.stopControllers(0, 1)
	g.startControllers(0, 1)
	for range 2 {
		clusterID, isCreated, err := Initialize(newTimeoutContext(t, testTimeout), newEndpoint(t), g.listAddresses(), cluster.LatestVersion)
		if err != nil || isCreated || clusterID != "first" {
			t.Fatalf("clusterID=%q isCreated=%t err=%v", clusterID, isCreated, err)
		}
	}
	g.waitForVoters()
}

func TestListControllersFindsTheLeaderThroughAFollower(t *testing.T) {
	g := startGroup(t, 3)
	g.waitForVoters()
	endpoint := newEndpoint(t)
	waitUntil(t, "one follower's unadvertised address yields all controllers and the leader", func() bool {
		follower := g.controllers[(g.waitForLeader()+1)%3]
		controllers := client.ListControllers(t.Context(), endpoint, []string{follower.endpoint.GetAddress()})
		return len(controllers) == 3 && (controllers[1].IsLeader || controllers[2].IsLeader)
	})
}

func TestInitializeRefusesBadInput(t *testing.T) {
	g := startUninitializedGroup(t, 3)
	g.stopControllers(1, 2)
	g.wipeDisk(1)
	g.options[1].Name = "c0"
	g.startControllers(1)
	addresses := g.listAddresses()
	for expected, listed := range map[string][]string{
		"is empty": nil, "not a dialable": {"c0"}, "twice": {addresses[0], addresses[0]},
		"same name": addresses[:2], "unreachable": {addresses[0], addresses[2]},
	} {
		_, _, err := Initialize(newTimeoutContext(t, 2*time.Second), newEndpoint(t), listed, cluster.LatestVersion)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("addresses %v gave %v, expected %q", listed, err, expected)
		}
	}
	if g.controllers[0].getMember() != nil {
		t.Fatal("a refused call initialized a controller")
	}
}

func TestWipedMajorityStartsNoCluster(t *testing.T) {
	g := startGroup(t, 3)
	g.stopControllers(0, 1, 2)
	g.wipeDisk(0)
	g.wipeDisk(1)
	g.startControllers(0, 1, 2)
	if _, isCreated, err := Initialize(newTimeoutContext(t, time.Second), newEndpoint(t), g.listAddresses(), cluster.LatestVersion); err == nil || isCreated {
		t.Fatalf("isCreated=%t err=%v", isCreated, err)
	}
	g.requireNoLeader()
	g.waitForProblem(0, "empty data directory")
}

func TestWipedControllersAreReplacedInTurn(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	node.putSetting("key", "value")
	g.writeUntilLogIsCompacted(node, 1)
	for index := range 3 {
		g.stopControllers(index)
		g.wipeDisk(index)
		g.startControllers(index)
		g.waitForVoters()
		node.requireSetting("key", "value")
	}
}

func TestDiskFromBeforeReplacementRejoins(t *testing.T) {
	g := startGroup(t, 3)
	g.waitForVoters()
	g.stopControllers(2)
	restoreDisk := g.saveDisk(2)
	g.wipeDisk(2)
	g.startControllers(2)
	g.waitForVoters()
	g.stopControllers(2)
	restoreDisk()
	g.startControllers(2)
	waitUntil(t, "the old id is a voter again", func() bool {
		return wire.ContainsMember(g.controllers[0].buildStatus().Voters, g.controllers[2].self.Id)
	})
	g.waitForVoters()
}

// Every other voter that the old disk lists has been replaced, so none of its reporters exists.
func TestOldDiskRecoversAfterAllPeersWereReplaced(t *testing.T) {
	g := startGroup(t, 3)
	g.waitForVoters()
	g.stopControllers(0)
	restoreDisk := g.saveDisk(0)
	g.startControllers(0)
	g.waitForVoters()
	for _, index := range []int{1, 2} {
		g.stopControllers(index)
		g.wipeDisk(index)
		g.startControllers(index)
		g.waitForVoters()
	}
	g.startRegisteredNode().putSetting("key", "value")
	g.stopControllers(0, 2)
	restoreDisk()
	g.startControllers(0)
	// The successor of c1 names the current voters, which must all still answer.
	g.waitForProblem(0, "waits for 1 of the controllers [c2]")
	g.startControllers(2)
	g.waitForVoters()
	g.stopControllers(1)
	g.startRegisteredNode().requireSetting("key", "value")
}

func TestNodeFollowsCompleteChangeOfMembership(t *testing.T) {
	g := startGroup(t, 1)
	node := g.startRegisteredNode()
	if response := node.executeAdmin(buildRemoveRequest("c0")); !strings.Contains(response.ErrorReason, "no majority") {
		t.Fatalf("removing the last controller gave %v", response)
	}
	for range 3 {
		address := g.options[g.addController()].AdvertiseAddress
		node.requireAdminSuccess(buildAddRequest(address))
		node.requireAdminSuccess(buildAddRequest(address))
	}
	g.waitForVoters()
	node.requireAdminSuccess(buildRemoveRequest("c0"))
	g.stopControllers(0)
	g.waitForVoters()
	g.stopControllers(g.waitForLeader())
	node.putSetting("key", "value")
}

func TestInvalidMembershipChangesAreRefused(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	duplicate := g.addController()
	g.stopControllers(duplicate)
	g.wipeDisk(duplicate)
	g.options[duplicate].Name = "c0"
	g.startControllers(duplicate)
	g.stopControllers(2)
	for expected, request := range map[string]*protocol.AdminRequest{
		"not a dialable":       buildAddRequest("c3"),
		"no usable controller": buildAddRequest(g.options[2].AdvertiseAddress),
		"is in use":            buildAddRequest(g.options[duplicate].AdvertiseAddress),
		"does not exist":       buildRemoveRequest("c9"),
		"no majority":          buildRemoveRequest("c1"),
	} {
		if response := node.executeAdmin(request); !strings.Contains(response.ErrorReason, expected) {
			t.Errorf("request %v gave %v, expected %q", request, response, expected)
		}
	}
}

func TestFormerMemberNeedsAnEmptyDisk(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	g.waitForVoters() // A removal is refused while one of the others is still recovering.
	former := (g.waitForLeader() + 1) % 3
	for range 2 { // A node repeats a request whose response is late.
		node.requireAdminSuccess(buildRemoveRequest(g.options[former].Name))
	}
	if response := node.executeAdmin(buildAddRequest(g.options[former].AdvertiseAddress)); !strings.Contains(response.ErrorReason, "former member") {
		t.Fatalf("adding a former member gave %v", response)
	}
	g.stopControllers(former)
	g.wipeDisk(former)
	g.startControllers(former)
	node.requireAdminSuccess(buildAddRequest(g.options[former].AdvertiseAddress))
	g.waitForVoters()
}

func TestControllerMovesToAnotherAddress(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	for _, keepsDisk := range []bool{true, false} {
		g.stopControllers(2)
		if !keepsDisk {
			g.wipeDisk(2)
		}
		g.proxies[2] = startProxy(t)
		g.options[2].AdvertiseAddress = g.proxies[2].getAddress()
		g.startControllers(2)
		node.requireAdminSuccess(buildAddRequest(g.options[2].AdvertiseAddress))
		g.waitForVoters()
		if infos := node.getStatus().Controllers; len(infos) != 3 || infos[2].Address != g.options[2].AdvertiseAddress {
			t.Fatalf("keepsDisk=%t: controllers are %v", keepsDisk, infos)
		}
	}
}
