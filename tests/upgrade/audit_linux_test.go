package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"syncset/internal/testutil"
	"syncset/tests/testcluster"
)

// The audit's clients use retentions, feed cursors, scrolls, atomic groups and a scanner, through nodes and gateways.
// Snapshots, restores and rebuilds run between the steps of the upgrade and of the rollback.
func TestUpgradeKeepsPromisesUnderFaults(t *testing.T) {
	previous, latest := buildReleases(t)
	const nodeAndGatewayCount = 8
	port := testcluster.ReserveDefaultHostPorts(t, nodeAndGatewayCount)
	recordDirectory, err := os.MkdirTemp("", "syncset-upgrade-record-") // It is kept after a failure.
	testutil.RequireNoError(t, err)
	command := exec.CommandContext(t.Context(), "go", "run", "../audit", "run", "--upgrade-from", previous, "--binary", latest, "--port", strconv.Itoa(port),
		"--scenarios=backup,empty-disk", "--duration=4m", "--clients=16", "--operations=60000", "--output", filepath.Join(recordDirectory, "record.jsonl.gz"))
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	testutil.RequireNoError(t, os.RemoveAll(recordDirectory))
}
