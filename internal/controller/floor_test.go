package controller

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"syncset/internal/controller/client"
	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
)

const floorProblem = "lacks committed changes"

// saveDisks restarts the controllers of indices to copy their directories. restoreDisks needs those to be stopped.
func (g *testGroup) saveDisks(indices ...int) (restoreDisks func()) {
	var restores []func()
	g.stopControllers(indices...)
	for _, index := range indices {
		restores = append(restores, g.saveDisk(index))
	}
	g.startControllers(indices...)
	g.waitForVoters()
	return func() {
		for _, restoreDisk := range restores {
			restoreDisk()
		}
	}
}

// startWithFloor passes the floor of n to each controller before the next one starts. On a busy machine, the
// node's own report could follow an election.
func (g *testGroup) startWithFloor(n *testNode, indices ...int) {
	for _, index := range indices {
		g.startControllers(index)
		g.controllers[index].recordFloor(n.getObservation().voterReport.Floor)
	}
}

func (g *testGroup) overrideRecovery() {
	requireNoError(g.t, OverrideRecovery(newTimeoutContext(g.t, testTimeout), newEndpoint(g.t), g.listAddresses()))
}

// Controllers 0 to 2 commit a setting, 3 and 4 miss it, and 1 and 2 then forget it. These four suffice for a recovery.
func TestTwoOldDisksWaitForTheLastHolder(t *testing.T) {
	g := startUninitializedGroup(t, 5)
	_, _, err := Initialize(newTimeoutContext(t, testTimeout), newEndpoint(t), g.listAddresses(), cluster.PreviousVersion)
	requireNoError(t, err)
	node := g.startRegisteredNode()
	restoreDisks := g.saveDisks(1, 2)
	g.stopControllers(3, 4)
	node.putSetting("key", "value")
	g.stopControllers(0, 1, 2)
	restoreDisks()
	g.startWithFloor(node, 1, 2, 3, 4)
	g.waitForProblem(1, floorProblem)
	g.requireNoLeader()

	g.startControllers(0)
	g.waitForVoters()
	node.requireSetting("key", "value")
}

func TestOldDisksOfAllControllersWaitForAnOverride(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	restoreDisks := g.saveDisks(0, 1, 2)
	for range 3 { // The floor's term is far above that of the old disks.
		g.controllers[g.waitForLeader()].TransferLeadership()
		node.putSetting("key", "lost")
	}
	node.Close()
	g.stopControllers(0, 1, 2)
	restoreDisks()
	g.startWithFloor(node, 0, 1, 2)
	for index := range 3 {
		g.waitForProblem(index, floorProblem)
	}
	g.requireNoLeader()

	g.overrideRecovery()
	added := g.startRegisteredNode()
	added.requireSetting("key", "")
	// The lost entry's floor does not stop the new history.
	g.stopControllers(0, 1, 2)
	g.startWithFloor(node, 0, 1, 2)
	added.putSetting("key", "value")
}

// The node has only the floor that its earlier process has saved.
func TestLeaderStepsDownForAHigherFloor(t *testing.T) {
	for name, indices := range map[string][]int{"sole voter": {0}, "three voters": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, len(indices))
			options := g.buildNodeOptions()
			node := startNode(t, options)
			node.waitForRegistration()
			restoreDisks := g.saveDisks(indices...)
			for range 3 { // The old disks do not reach this term in one election.
				g.stopControllers(indices...)
				g.startControllers(indices...)
				node.putSettings(10)
			}
			node.Close()
			g.stopControllers(indices...)
			restoreDisks()
			g.startControllers(indices...)
			g.controllers[0].getMember().recordUnsolicitedReport(nil) // A sole voter waits for any request.
			g.waitForVoters()
			g.waitForLeader()

			options.SavedVoterReport = node.getObservation().voterReport
			restarted := startNode(t, options)
			for _, index := range indices {
				g.waitForProblem(index, floorProblem)
			}
			waitUntil(t, "the leadership has ended", func() bool { return g.findLeader() < 0 })
			g.requireNoLeader()
			if observed := restarted.getObservation(); observed.state != nil || observed.failure != nil {
				t.Fatalf("the node has state=%v and failure=%v, expected it to wait", observed.state, observed.failure)
			}
		})
	}
}

// This is a node that was down during `syncset recover-cluster`.
func TestFloorOfAnotherGroupIsIgnoredAndReplaced(t *testing.T) {
	g := startGroup(t, 3)
	options := g.buildNodeOptions()
	options.SavedVoterReport = &wire.RecoveryReport{Floor: &wire.Floor{MemberIds: []string{"c0/earlier"}, Term: 1000, Index: 1000}}
	node := startNode(t, options)
	node.putSetting("key", "value")
	leader := g.controllers[g.waitForLeader()].getMember()
	if floor := node.getObservation().voterReport.Floor; floor.Term > leader.raft.CurrentTerm() || len(floor.MemberIds) != 3 {
		t.Fatalf("the node has floor=%v, expected that of the current group", floor)
	}
}

func TestGatewayCannotRaiseTheFloor(t *testing.T) {
	g := startGroup(t, 1)
	forged := &wire.Floor{MemberIds: []string{g.controllers[0].self.Id}, Term: 1000, Index: 1000}
	options := g.buildNodeOptions()
	options.Node.Id |= 1 << 63
	options.SavedVoterReport, options.UnconfirmedNodes = &wire.RecoveryReport{Floor: forged}, &client.UnconfirmedNodes{}
	startNode(t, options).waitForRegistration()
	if g.controllers[0].getMember().isBelowFloor() {
		t.Fatal("a gateway raised the floor")
	}
}

func TestOnlyALastingWaitForTheFloorIsLogged(t *testing.T) {
	var output bytes.Buffer
	var log floorWaitLog
	logger := slog.New(slog.NewTextHandler(&output, nil))
	log.recordWait(logger, "waits briefly")
	log.recordWait(logger, "")
	log.recordWait(logger, "waits")
	log.warningTime = time.Now().Add(-time.Second)
	log.recordWait(logger, "waits")
	log.recordWait(logger, "waits")
	if strings.Count(output.String(), "\n") != 1 || strings.Contains(output.String(), "briefly") {
		t.Fatalf("the log is %q, expected one warning about the second wait", output.String())
	}
}
