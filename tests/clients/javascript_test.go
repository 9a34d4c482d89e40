package clients

import (
	"bufio"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
)

func skipWithoutJavaScript(t *testing.T) {
	if os.Getenv("SYNCSET_JAVASCRIPT_TESTS") == "" {
		t.Skip("run npm ci in tests/clients/javascript, and set SYNCSET_JAVASCRIPT_TESTS=1 to run this test")
	}
}

func TestJavaScriptBulkHelperWithDiscoveryAndGzipSurvivesANodeFailure(t *testing.T) {
	skipWithoutJavaScript(t)
	cluster, seedNode := startScanCluster(t)
	command := exec.CommandContext(t.Context(), "node", "javascript/scanner.js", seedNode.URL, strconv.Itoa(scanCount), strconv.Itoa(parcelCount))
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	input, err := command.StdinPipe()
	cluster.RequireNoError(err)
	output, err := command.StdoutPipe()
	cluster.RequireNoError(err)
	cluster.RequireNoError(command.Start())
	// The script prints a line after half of the scans, and continues when its input ends.
	if bufio.NewScanner(output).Scan() {
		seedNode.Kill()
	}
	cluster.RequireNoError(input.Close())
	if err := command.Wait(); err != nil {
		t.Fatalf("scanner.js: %v\n%s", err, errorOutput.String())
	}
	assertScansAreStored(t, cluster)
}
