package controller

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/controller/client"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

func TestGatewaysLeaveNoRecordAndKeepTheirIncarnation(t *testing.T) {
	const gatewayCount = 100
	g := startGroup(t, 1)
	node := g.startRegisteredNode()
	gateways := make([]*testNode, gatewayCount)
	for i := range gateways {
		options := g.buildNodeOptions()
		options.Node = &protocol.Node{Id: options.Node.Id | protocol.GatewayIDFlag, Name: fmt.Sprint("gateway", i)}
		gateways[i] = startNode(t, options)
	}
	incarnations := map[uint64]*testNode{node.getObservation().incarnation: node}
	for _, gateway := range gateways {
		testutil.WaitUntil(t, "the gateway has a state", func() bool { return gateway.getObservation().state != nil })
		incarnations[gateway.getObservation().incarnation] = gateway
	}
	if len(incarnations) != gatewayCount+1 {
		t.Fatalf("%d processes have %d distinct incarnations", gatewayCount+1, len(incarnations))
	}
	testutil.WaitUntil(t, "the status lists every gateway", func() bool { return len(node.getStatus().Gateways) == gatewayCount })

	for _, gateway := range gateways[1:] {
		gateway.Close()
	}
	testutil.WaitUntil(t, "the status lists one gateway", func() bool { return len(node.getStatus().Gateways) == 1 })
	g.stopControllers(0)
	g.startControllers(0)
	gateways[0].putSetting("a", "1")
	observed := gateways[0].getObservation()
	if incarnations[observed.incarnation] != gateways[0] {
		t.Errorf("the gateway has the new incarnation %d after a leader change", observed.incarnation)
	}
	// A record for each gateway would take several kilobytes.
	if size := proto.Size(observed.state.BuildSnapshot()); len(observed.state.Nodes) != 1 || size > 500 {
		t.Errorf("the state has %d nodes and %d bytes, expected 1 node and at most 500 bytes", len(observed.state.Nodes), size)
	}
}

func TestGatewayIsNoSearchingNode(t *testing.T) {
	g := startGroup(t, 1)
	options := g.buildNodeOptions()
	options.Node.Id |= protocol.GatewayIDFlag
	gateway := startNode(t, options)
	testutil.WaitUntil(t, "the gateway has a state", func() bool { return gateway.getObservation().state != nil })
	if nodeCount := countRecentTimes(&g.controllers[0].queryTimes, time.Hour); nodeCount != 0 {
		t.Errorf("nodeCount=%d after the leader query of a gateway, expected 0", nodeCount)
	}
}

func TestGatewayConfirmsOnlyNodesThatHadASessionWithOneOfItsLeaders(t *testing.T) {
	g := startGroup(t, 1)
	startGateway := func() (*testNode, *client.UnconfirmedNodes) {
		options := g.buildNodeOptions()
		options.Node.Id |= protocol.GatewayIDFlag
		options.UnconfirmedNodes = &client.UnconfirmedNodes{}
		gateway := startNode(t, options)
		testutil.WaitUntil(t, "the gateway has a state", func() bool { return gateway.getObservation().state != nil })
		return gateway, options.UnconfirmedNodes
	}
	connectedNode, absentNode := g.startRegisteredNode(), g.startRegisteredNode()
	oldGateway, oldUnconfirmed := startGateway()
	g.stopControllers(0)
	absentNode.Close()
	g.startControllers(0)
	newGateway, newUnconfirmed := startGateway()
	testutil.WaitUntil(t, "the connected node is confirmed", func() bool { return !newUnconfirmed.HasIncarnation(connectedNode.getObservation().incarnation) })
	oldGateway.putSetting("a", "1")
	newGateway.putSetting("a", "2")
	incarnation := absentNode.getObservation().incarnation
	if oldUnconfirmed.HasIncarnation(incarnation) {
		t.Errorf("the election revoked the confirmation of incarnation %d", incarnation)
	}
	if !newUnconfirmed.HasIncarnation(incarnation) {
		t.Errorf("incarnation %d is confirmed without a session", incarnation)
	}
}

func TestNewLeaderConfirmsOnlyTheRegisteredProcessesThatHaveConnectedToIt(t *testing.T) {
	g := startGroup(t, 3)
	var nodes []*testNode
	for sessionID := range uint64(2) {
		options := g.buildNodeOptions()
		options.Node.MeshSessionId = 1 + sessionID
		node := startNode(t, options)
		node.waitForRegistration()
		for _, c := range g.controllers {
			testutil.WaitUntil(t, "the node has connected", func() bool { _, exists := c.meshSessionIDs.Load(node.id); return exists })
		}
		testutil.WaitUntil(t, "the node has a state", func() bool { return node.getObservation().state != nil })
		node.Close()
		nodes = append(nodes, node)
	}
	for _, c := range g.controllers {
		c.meshSessionIDs.Store(nodes[1].id, uint64(3)) // As from a process on a copy of the directory.
	}
	g.stopControllers(g.waitForLeader())
	options := g.buildNodeOptions()
	options.Node.Id |= protocol.GatewayIDFlag
	options.UnconfirmedNodes = &client.UnconfirmedNodes{}
	gateway := startNode(t, options)
	testutil.WaitUntil(t, "the gateway has a state", func() bool { return gateway.getObservation().state != nil })
	for index, expected := range []bool{false, true} {
		if actual := options.UnconfirmedNodes.HasIncarnation(nodes[index].getObservation().incarnation); actual != expected {
			t.Errorf("node %d: isUnconfirmed=%t, expected %t", nodes[index].id, actual, expected)
		}
	}
}
