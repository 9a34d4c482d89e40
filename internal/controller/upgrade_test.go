package controller

import (
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"google.golang.org/protobuf/encoding/protowire"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
)

func (g *testGroup) initializePreviousVersion() {
	_, _, err := Initialize(newTimeoutContext(g.t, testTimeout), newEndpoint(g.t), g.listAddresses(), cluster.PreviousVersion)
	requireNoError(g.t, err)
}

func (g *testGroup) requireFormatVersion(index int, expected uint32) {
	g.t.Helper()
	var identity wire.Identity
	requireNoError(g.t, g.controllers[index].directory.store.loadRecord(identityKey, &identity))
	if identity.FormatVersion != expected {
		g.t.Fatalf("controller %d has format_version=%d, expected %d", index, identity.FormatVersion, expected)
	}
}

func TestFinalizationNeedsEveryControllerAndRaisesItsFormat(t *testing.T) {
	g := startUninitializedGroup(t, 3)
	g.initializePreviousVersion()
	node := g.startRegisteredNode()
	request := &protocol.AdminRequest{Operation: &protocol.AdminRequest_FinalizeUpgrade{FinalizeUpgrade: true}}
	g.waitForVoters()
	g.stopControllers(2)
	if response := node.executeAdmin(request); !strings.Contains(response.ErrorReason, "controller c2 does not answer") {
		t.Fatalf("response=%v, expected a refusal that names c2", response)
	}
	g.requireFormatVersion(0, cluster.PreviousVersion)

	g.startControllers(2)
	waitUntil(t, "the upgrade is finalized", func() bool { return node.executeAdmin(request).ErrorReason == "" })
	if !node.getObservation().state.HasVersion(cluster.LatestVersion) {
		t.Fatal("the node's state is not finalized after the response")
	}
	for index := range g.controllers {
		g.requireFormatVersion(index, cluster.LatestVersion)
	}
	g.stopControllers(2)
	g.wipeDisk(2)
	g.startControllers(2)
	g.waitForVoters()
	g.requireFormatVersion(2, cluster.LatestVersion)
}

func TestInterruptedFinalizationCompletesByItself(t *testing.T) {
	g := startUninitializedGroup(t, 3)
	g.initializePreviousVersion()
	node := g.startRegisteredNode()
	g.waitForVoters()
	time.Sleep(2 * resumptionInterval)
	leader := g.waitForLeader()
	g.requireFormatVersion(leader, cluster.PreviousVersion)
	requireNoError(t, g.controllers[(leader+1)%3].raiseFormatVersion())
	waitUntil(t, "the upgrade is finalized", func() bool { return node.getObservation().state.HasVersion(cluster.LatestVersion) })
}

func TestStateMachineStopsAtUnknownCommand(t *testing.T) {
	unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	unknownChange, unknownRequest := &protocol.Change{}, &protocol.AdminRequest{}
	unknownChange.ProtoReflect().SetUnknown(unknownField)
	unknownRequest.ProtoReflect().SetUnknown(unknownField)
	newerVersion := clustertest.BuildFinalization()
	newerVersion.GetRaiseVersion().Version++
	for _, change := range []*protocol.Change{unknownChange, clustertest.BuildAdminChange(unknownRequest), newerVersion} {
		var failure error
		state := clustertest.BuildCluster(1, 1)
		machine := &stateMachine{state: state, onFailure: func(err error) { failure = err }}
		for _, next := range []*protocol.Change{change, clustertest.BuildIndexCreation("scans", 1, 0)} {
			machine.Apply(&raft.Log{Data: wire.EncodeMessage(&protocol.Command{Changes: []*protocol.Change{next}})})
		}
		if _, err := machine.Snapshot(); failure == nil || err == nil || machine.getState() != state {
			t.Errorf("change {%v} gave failure=%v and snapshot error=%v, expected both and an unchanged state", change, failure, err)
		}
	}
}
