package upgrade

import (
	"context"
	"net/http"
	"os/exec"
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
