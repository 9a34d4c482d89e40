package controller

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"syncset/internal/core/cluster"
)

func (g *testGroup) waitForProblem(index int, expected string) {
	g.t.Helper()
	waitUntil(g.t, fmt.Sprintf("controller %d reports %q", index, expected), func() bool {
		return strings.Contains(g.controllers[index].buildStatus().Problem, expected)
	})
}

// Plain Raft would let c1 and c2 elect a leader that lacks the entry.
func TestOldDiskCannotElectLeaderWithoutCommittedEntry(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	g.stopControllers(1)
	restoreDisk := g.saveDisk(1)
	g.startControllers(1)
	g.waitForVoters()

	// A partition, so that c2 stays recovered: it receives nothing, and its pre-votes are refused.
	for g.waitForLeader() == 2 {
		g.controllers[2].TransferLeadership()
	}
	g.proxies[2].isSilent.Store(true)
	node.putSetting("key", "committed by c0 and c1")
	g.stopControllers(0, 1)
	g.proxies[2].isSilent.Store(false)
	restoreDisk()
	g.startControllers(1)
	g.waitForProblem(1, "waits for 1 of the controllers [c0]")
	g.requireNoLeader()

	g.startControllers(0)
	g.waitForVoters()
	g.startRegisteredNode().requireSetting("key", "committed by c0 and c1")
}

func TestRestartedControllerEndsLeaderTerm(t *testing.T) {
	g := startGroup(t, 3)
	leader := g.waitForLeader()
	term := g.controllers[leader].getMember().raft.CurrentTerm()
	follower := (leader + 1) % 3
	g.waitForVoters()
	g.stopControllers(follower)
	g.startControllers(follower)
	waitUntil(t, "a later term has a leader", func() bool {
		index := g.findLeader()
		return index >= 0 && g.controllers[index].getMember().raft.CurrentTerm() > term
	})
}

func TestRestartFromSnapshotsAfterWholeGroupStops(t *testing.T) {
	for _, count := range []int{1, 5} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			g := startGroup(t, count)
			node := g.startRegisteredNode()
			incarnation := node.getObservation().incarnation
			g.writeUntilLogIsCompacted(node, 1)
			node.putSetting("key", "value")
			for index := range count {
				g.stopControllers(index)
			}
			for index := range count {
				g.startControllers(index)
			}
			node.requireSetting("key", "value")
			g.waitForVoters()
			if observed := node.getObservation(); observed.incarnation != incarnation {
				t.Fatalf("incarnation=%d, expected %d", observed.incarnation, incarnation)
			}
		})
	}
}

// writeUntilLogIsCompacted returns when no running controller retains the entry at index.
func (g *testGroup) writeUntilLogIsCompacted(node *testNode, index uint64) {
	g.t.Helper()
	writeCount := 0
	for _, running := range g.controllers {
		waitUntil(g.t, "the log is compacted", func() bool {
			if running == nil {
				return true
			}
			writeCount++
			node.putSetting("filler", fmt.Sprint(writeCount))
			first, err := running.directory.store.FirstIndex()
			return err == nil && first > index
		})
	}
}

func TestLaggingControllerCatchesUpFromSnapshot(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	g.stopControllers(2)
	version := node.executeAdmin(buildSettingRequest("key", "value")).StateVersion
	g.writeUntilLogIsCompacted(node, g.controllers[g.waitForLeader()].getMember().raft.LastIndex())
	g.startControllers(2)
	waitUntil(t, "the controller has the state", func() bool { return g.controllers[2].stateMachine.getState().Version >= version })
	g.waitForVoters()
	g.stopControllers(0)
	node.putSetting("other", "value")
	node.requireSetting("key", "value")
}

func TestOverrideLetsRestartedMajorityProceed(t *testing.T) {
	g := startGroup(t, 3)
	node := g.startRegisteredNode()
	node.putSetting("key", "value")
	g.stopControllers(0, 1, 2)
	g.startControllers(0, 1)
	g.waitForProblem(0, "waits for 1 of the controllers [c2]")
	g.requireNoLeader()

	requireNoError(t, OverrideRecovery(newTimeoutContext(t, testTimeout), newEndpoint(t), g.listAddresses()[:2]))
	node.requireSetting("key", "value")
}

func requireStartError(t *testing.T, options Options, expected string) {
	t.Helper()
	started, err := Start(options)
	if err == nil {
		started.Close()
	}
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("Start returned %v, expected an error with %q", err, expected)
	}
}

func TestStartRefusesUnusableDirectory(t *testing.T) {
	g := startGroup(t, 1)
	g.startRegisteredNode().putSetting("key", "distinctive value")
	requireStartError(t, g.options[0], "locked by another process")
	identity := g.controllers[0].directory.identity
	g.stopControllers(0)
	restoreDisk := g.saveDisk(0)

	misplaced := g.options[0]
	misplaced.DataDirectory = t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(misplaced.DataDirectory, nodeIdentityFileName), nil, 0o600))
	requireStartError(t, misplaced, "belongs to a node")

	renamed := g.options[0]
	renamed.Name = "other"
	requireStartError(t, renamed, `belongs to controller "c0"`)

	path := filepath.Join(g.options[0].DataDirectory, databaseFileName)
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte("distinctive"), []byte("distinctivE")), 0o600))
	requireStartError(t, g.options[0], "checksum mismatch")

	restoreDisk()
	opened, err := openDirectory(g.options[0].DataDirectory, "c0", false, newRaftLogger(g.logger), func(error) {})
	requireNoError(t, err)
	identity.FormatVersion++
	requireNoError(t, opened.store.saveRecord(identityKey, identity))
	requireNoError(t, opened.closeStores())
	requireStartError(t, g.options[0], "format version is 7, expected 1 to 6")
}

func FuzzVerifyChecksum(f *testing.F) {
	f.Add([]byte("key"), appendChecksum([]byte("key"), []byte("value")))
	f.Add([]byte{}, []byte{1})
	f.Fuzz(func(t *testing.T, key, stored []byte) {
		if value, err := verifyChecksum(key, stored); err == nil && !bytes.Equal(appendChecksum(key, value), stored) {
			t.Fatalf("stored=%x does not round-trip", stored)
		}
	})
}

// testdata/format1.zip was written by a lone controller c0. Later versions must keep opening it.
func TestOpensDirectoryOfFormatVersion1(t *testing.T) {
	archive, err := zip.OpenReader("testdata/format1.zip")
	requireNoError(t, err)
	defer archive.Close()
	g := startUninitializedGroup(t, 1)
	g.stopControllers(0)
	g.wipeDisk(0)
	requireNoError(t, os.CopyFS(g.options[0].DataDirectory, archive))
	if _, err := Start(g.options[0]); err == nil || !strings.Contains(err.Error(), "--convert-data") {
		t.Fatalf("Start returned %v, expected a refusal that names --convert-data", err)
	}
	expected, err := fs.ReadFile(archive, databaseFileName)
	requireNoError(t, err)
	if content, err := os.ReadFile(filepath.Join(g.options[0].DataDirectory, databaseFileName)); err != nil || !bytes.Equal(content, expected) {
		t.Errorf("the refused start has changed %s, or err=%v", databaseFileName, err)
	}
	g.options[0].ConvertsData = true
	g.startControllers(0)
	node := g.startRegisteredNode()
	if version := node.getObservation().state.ClusterVersion; version != cluster.PreviousVersion {
		t.Errorf("ClusterVersion=%d, expected %d", version, cluster.PreviousVersion)
	}
	node.requireSetting("in snapshot", "1")
	node.requireSetting("in log", "2")
}
