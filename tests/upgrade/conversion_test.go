package upgrade

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const conversionFlag = "--convert-data"

// restartProcesses stops all of processes, and then starts them with executable. flags apply to this start only.
func restartProcesses(cluster *testcluster.Cluster, executable string, processes []*devcluster.Process, flags ...string) {
	for _, process := range processes {
		cluster.RequireNoError(process.Stop())
	}
	for _, process := range processes {
		process.Command[0] = executable
		command := process.Command
		process.Command = slices.Concat(command, flags)
		cluster.RequireNoError(process.Start())
		process.Command = command
	}
}

func readFiles(t *testing.T, directory string) map[string]string {
	files := map[string]string{}
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && !entry.IsDir() {
			content, err = os.ReadFile(path)
		}
		files[path] = string(content)
		return err
	}))
	return files
}

// requireUnchangedRefusal starts a stopped process with the latest release, and without conversionFlag.
func requireUnchangedRefusal(t *testing.T, process *devcluster.Process) {
	t.Helper()
	original := readFiles(t, process.DataDirectory)
	requireRefusal(t, conversionFlag, testcluster.GetExecutable(t), process.Command[1:]...)
	if !maps.Equal(readFiles(t, process.DataDirectory), original) {
		t.Errorf("the refused start has changed the data directory of %s", process.Name)
	}
}

// requireCompleteUpgrade finalizes a cluster whose processes all run the latest release, and checks its data.
func requireCompleteUpgrade(t *testing.T, loaded *testcluster.LoadedCluster) {
	t.Helper()
	loaded.RequireGreen()
	loaded.RequireProgress()
	finalizeUpgrade(t, testcluster.GetExecutable(t), loaded.GetNodes()[0])
	restartProcesses(loaded.Cluster, testcluster.GetExecutable(t), slices.Concat(loaded.GetControllers(), loaded.GetNodes()))
	loaded.RequireGreen()
	loaded.RequireProgress()
	loaded.RequireCorrectResult()
	loaded.RequireEqualCopies()
	for _, node := range loaded.GetNodes() {
		log, err := os.ReadFile(node.LogPath)
		loaded.RequireNoError(err)
		if strings.Contains(string(log), "is damaged") {
			t.Errorf("%s has rebuilt a copy:\n%s", node.Name, log)
		}
	}
}

func TestOlderClusterNeedsAFullStop(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		commit    string
		initFlags []string
	}{
		{version1Release, nil}, {version2Release, []string{"--cluster-version=1"}}, {version2Release, nil},
		{version3Release, nil}, {version4Release, []string{"--cluster-version=3"}},
		{version4Release, nil}, {previousRelease, []string{"--cluster-version=4"}},
	} {
		t.Run(fmt.Sprint(test.commit, test.initFlags), func(t *testing.T) {
			t.Parallel()
			old, latest := buildRelease(t, test.commit), testcluster.GetExecutable(t)
			cluster := testcluster.Start(t, devcluster.Options{Executable: old, InitFlags: test.initFlags})
			loaded, nodes, controllers := cluster.StartLoad(100), cluster.GetNodes(), cluster.GetControllers()
			// A refused process can return to its release.
			for _, process := range []*devcluster.Process{nodes[0], controllers[0]} {
				cluster.RequireNoError(process.Stop())
				requireUnchangedRefusal(t, process)
				cluster.RequireNoError(process.Start())
				cluster.RequireGreen()
			}
			loaded.RequireProgress()
			addresses := controllers[0].ListenAddress + "," + controllers[1].ListenAddress + "," + controllers[2].ListenAddress
			requireRefusal(t, conversionFlag, latest, "gateway", "--name=added", "--controllers", addresses, "--http-listen=127.0.0.1:0")
			requireRefusal(t, conversionFlag, latest, "node", "--name=added", "--controllers", addresses, "--http-listen=127.0.0.1:0",
				"--data-dir", t.TempDir(), "--transport-listen=127.0.0.1:0")

			// The conversion is interrupted: a node and a controller start without the others, and are killed.
			devcluster.KillAll(cluster.GetProcesses()...)
			restartProcesses(cluster, latest, []*devcluster.Process{nodes[0], controllers[0]}, conversionFlag)
			testcluster.WaitUntil(t, func(context.Context) error {
				if log, _ := os.ReadFile(controllers[0].LogPath); strings.Count(string(log), "controller started") < 3 {
					return fmt.Errorf("%s has not started for the third time", controllers[0].Name)
				}
				return nil
			})
			nodes[0].Kill()
			controllers[0].Kill()
			restartProcesses(cluster, latest, controllers[:1])
			restartProcesses(cluster, latest, slices.Concat(nodes, controllers[1:]), conversionFlag)
			cluster.RequireGreen()
			cluster.RequireStatus(http.StatusOK, http.MethodGet, "/_syncset/changes/"+testcluster.LoadIndexName, "")
			requireCompleteUpgrade(t, loaded)
		})
	}
}

// The controllers' log begins at version 2, and one node is down while release 0.5.0 is finalized.
func TestNodeThatMissedThePreviousFinalizationIsConvertedAlone(t *testing.T) {
	previous, latest := buildReleases(t)
	cluster := testcluster.Start(t, devcluster.Options{Executable: buildRelease(t, version2Release)})
	loaded, nodes := cluster.StartLoad(100), cluster.GetNodes()
	loaded.RequireProgress()
	restartProcesses(cluster, previous, slices.Concat(cluster.GetControllers(), nodes), conversionFlag)
	cluster.RequireGreen()
	cluster.RequireNoError(nodes[0].Stop())
	finalizeUpgrade(t, previous, nodes[1])

	requireUnchangedRefusal(t, nodes[0])
	restartProcesses(cluster, latest, nodes[:1], conversionFlag)
	for _, process := range slices.Concat(cluster.GetControllers(), nodes) {
		cluster.RequireGreen()
		loaded.RequireProgress()
		restartProcesses(cluster, latest, []*devcluster.Process{process})
	}
	requireCompleteUpgrade(t, loaded)
}

// A finalization by release 0.5.0 that stopped after its first step has left the controllers at format 5, and the cluster at version 4.
func TestInterruptedPreviousFinalizationIsCompleted(t *testing.T) {
	previous, latest := buildReleases(t)
	cluster := testcluster.Start(t, devcluster.Options{Executable: previous, NodeCount: 3, ControllerCount: 1, InitFlags: []string{"--cluster-version=4"}})
	loaded, nodes, controller := cluster.StartLoad(100), cluster.GetNodes(), cluster.GetControllers()[0]
	// The second step waits for the paused node, which stays alive within the failure timeout.
	restartProcesses(cluster, previous, cluster.GetControllers(), "--failure-timeout=1m")
	cluster.RequireGreen()
	loaded.RequireProgress()
	cluster.RequireNoError(nodes[0].Pause())
	if cluster.RequireClient(nodes[1]).SendJSON(t.Context(), http.MethodPost, "/_syncset/finalize_upgrade?timeout=5s", nil, nil) == nil {
		t.Fatal("the finalization has completed, expected it to wait for the paused node")
	}
	controller.Kill()
	nodes[0].Kill()
	restartProcesses(cluster, latest, cluster.GetControllers())
	restartProcesses(cluster, latest, nodes, conversionFlag)
	requireCompleteUpgrade(t, loaded)
}
