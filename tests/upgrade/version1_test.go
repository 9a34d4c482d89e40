package upgrade

import (
	"context"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestClusterOfVersion1NeedsAFullStop(t *testing.T) {
	for commit, initFlags := range map[string][]string{version1Release: nil, previousRelease: {"--cluster-version=1"}} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			old, latest := buildRelease(t, commit), testcluster.GetExecutable(t)
			cluster := testcluster.Start(t, devcluster.Options{Executable: old, InitFlags: initFlags})
			cluster.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/1?timeout=60s", `{"event":"arrived"}`)
			cluster.RequireGreen()
			requireAdvice := func(arguments ...string) {
				t.Helper()
				ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
				defer cancel()
				if output, _ := exec.CommandContext(ctx, latest, arguments...).CombinedOutput(); !strings.Contains(string(output), "--convert-version-1") {
					t.Fatalf("%v printed %q, expected advice that names --convert-version-1", arguments, output)
				}
			}
			// A refused process can return to its release.
			for _, process := range []*devcluster.Process{cluster.GetNodes()[0], cluster.GetControllers()[0]} {
				cluster.RequireNoError(process.Stop())
				requireAdvice(process.Command[1:]...)
				cluster.RequireNoError(process.Start())
			}
			var addresses []string
			for _, controller := range cluster.GetControllers() {
				addresses = append(addresses, controller.ListenAddress)
			}
			requireAdvice("node", "--name=added", "--data-dir", t.TempDir(), "--controllers", strings.Join(addresses, ","),
				"--http-listen=127.0.0.1:0", "--transport-listen=127.0.0.1:0")

			processes := slices.Concat(cluster.GetNodes(), cluster.GetControllers())
			for _, process := range processes {
				cluster.RequireNoError(process.Stop())
			}
			for _, process := range slices.Backward(processes) {
				process.Command = slices.Concat([]string{latest}, process.Command[1:], []string{"--convert-version-1"})
				cluster.RequireNoError(process.Start())
			}
			cluster.RequireGreen()
			cluster.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_doc/1", "")
			cluster.RequireStatus(http.StatusOK, http.MethodGet, "/_syncset/changes/scans", "")
			cluster.RequireEqualCopies()
		})
	}
}

// The previous release has finalized version 2, but has not rewritten the tables of two nodes.
func TestUnconvertedNodesUpgradeAndRollBackUnderLoad(t *testing.T) {
	t.Parallel()
	previous, latest := buildRelease(t, previousRelease), testcluster.GetExecutable(t)
	cluster := testcluster.Start(t, devcluster.Options{Executable: previous, NodeCount: 3, ControllerCount: 1, InitFlags: []string{"--cluster-version=1"}})
	loaded, nodes := cluster.StartLoad(300), cluster.GetNodes()
	// A clean stop flushes the node's copies to its database.
	for _, node := range nodes {
		cluster.RequireNoError(errors.Join(node.Stop(), node.Start()))
		cluster.RequireGreen()
		loaded.RequireProgress()
	}
	absent, interrupted := nodes[0], nodes[1]
	cluster.RequireNoError(absent.Stop())
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		return exec.CommandContext(ctx, previous, "finalize-upgrade", "--url", interrupted.URL).Run()
	})
	interrupted.Kill()
	// The absent node has missed the finalization, so its directory is still of version 1.
	originalCommand := slices.Clone(absent.Command)
	absent.Command = append(absent.Command, "--convert-version-1")
	for _, executable := range []string{latest, previous, latest} {
		for _, node := range []*devcluster.Process{absent, interrupted} {
			node.Kill()
			tablePaths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "engine", "[0-9]*.sst"))
			t.Logf("starting %s with %s and %d tables of version 1", node.Name, filepath.Base(executable), len(tablePaths))
			node.Command[0] = executable
			cluster.RequireNoError(node.Start())
		}
		absent.Command = originalCommand
		cluster.RequireGreen()
		loaded.RequireProgress()
		cluster.RequireEqualCopies()
	}
	loaded.RequireCorrectResult()
	for _, node := range nodes {
		log, err := os.ReadFile(node.LogPath)
		cluster.RequireNoError(err)
		if strings.Contains(string(log), "is damaged") {
			t.Errorf("%s has rebuilt a copy:\n%s", node.Name, log)
		}
	}
}
