package controller

import (
	"cmp"
	"os"
	"strings"
	"testing"
	"time"

	"syncset/internal/core/cluster"
)

func TestInitializeIsRefusedWhileNodesOfAnotherClusterConnect(t *testing.T) {
	g := startGroup(t, 1)
	node := g.startRegisteredNode()
	clusterID := node.getObservation().state.ClusterID
	node.Close()
	g.stopControllers(0)
	g.wipeDisk(0)
	g.startControllers(0)
	options := g.buildNodeOptions()
	options.Endpoint = newEndpoint(t)
	options.Endpoint.SetClusterID(clusterID)
	node = startNode(t, options)
	g.waitForProblem(0, "syncset recover-cluster")
	waitUntil(t, "init is refused", func() bool {
		_, _, err := Initialize(newTimeoutContext(t, testTimeout), newEndpoint(t), g.listAddresses(), cluster.LatestVersion)
		if err == nil {
			t.Fatal("a new cluster was created")
		}
		return strings.Contains(err.Error(), "nodes of cluster "+clusterID+" are connecting")
	})
	node.Close()
	g.waitForProblem(0, "syncset init")
	g.initializePreviousVersion()
}

func TestControllersRestartAtNewAddresses(t *testing.T) {
	g := startGroup(t, 3)
	g.startRegisteredNode().putSetting("key", "value")
	g.stopControllers(0, 1, 2)
	for index := range g.options {
		g.proxies[index] = startProxy(t)
		g.options[index].AdvertiseAddress = g.proxies[index].getAddress()
	}
	g.startControllers(0, 1, 2)
	g.waitForProblem(0, "syncset relocate-controllers")
	requireNoError(t, Relocate(newTimeoutContext(t, testTimeout), newEndpoint(t), g.listAddresses()))
	g.stopControllers(0, 1, 2)
	g.startControllers(0, 1, 2)
	g.startRegisteredNode().requireSetting("key", "value")
}

func TestCopyOfRunningNodeIsRefused(t *testing.T) {
	g := startUninitializedGroup(t, 1)
	g.stopControllers(0)
	g.options[0].Failover.FailureTimeout = time.Hour
	g.startControllers(0)
	g.initializePreviousVersion()
	options := g.buildNodeOptions()
	original := startNode(t, options)
	original.waitForRegistration()
	duplicateOptions := g.buildNodeOptions()
	duplicateOptions.Node.Id = options.Node.Id
	duplicate := startNode(t, duplicateOptions)
	// The original is the one that is refused if it is starved of CPU when the duplicate starts.
	waitUntil(t, "one process is refused", func() bool {
		failure := cmp.Or(duplicate.getObservation().failure, original.getObservation().failure)
		return failure != nil && strings.Contains(failure.Error(), "with the same node id")
	})
}

func TestCopyOfRunningControllerIsRefused(t *testing.T) {
	g := startGroup(t, 1)
	duplicate := g.options[0]
	duplicate.DataDirectory, duplicate.AdvertiseAddress = t.TempDir(), ""
	g.stopControllers(0)
	requireNoError(t, os.CopyFS(duplicate.DataDirectory, os.DirFS(g.options[0].DataDirectory)))
	g.startControllers(0)
	waitUntil(t, "the copy is refused", func() bool {
		started, err := Start(duplicate)
		if err == nil {
			requireNoError(t, started.Close()) // The original was too slow to answer.
		}
		return err != nil && strings.Contains(err.Error(), "is a copy of the directory")
	})
}

func TestSupersededCollectionCannotResetItsSuccessor(t *testing.T) {
	var collector reportCollector
	for _, collectionID := range []uint64{1, 3} {
		_, err := collector.planRecovery(collectionID)
		requireNoError(t, err)
	}
	if _, err := collector.planRecovery(1); err == nil || collector.collectionID != 3 {
		t.Fatalf("err=%v and collectionID=%d, expected a refusal and 3", err, collector.collectionID)
	}
}
