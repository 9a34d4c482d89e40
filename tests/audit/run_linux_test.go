package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"syncset/tests/testcluster"
)

// The scenarios and checks of these runs depend on no time limit but --settle-timeout.
func TestShortRunKeepsPromises(t *testing.T) {
	for name, arguments := range map[string][]string{
		"faults":   {"--duration", "12s", "--operations", "6000", "--scenarios", "overlapping,drain,old-disk,empty-disk"},
		"backup":   {"--duration", "6s", "--operations", "3000", "--scenarios", "backup"},
		"majority": {"--duration", "8s", "--operations", "3000", "--scenarios", "majority-loss,drain-majority-loss", "--untimed"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const nodeAndGatewayCount = 8
			port := testcluster.ReserveDefaultHostPorts(t, nodeAndGatewayCount)
			recordPath := filepath.Join(os.TempDir(), fmt.Sprintf("syncset-audit-%d-%s.jsonl.gz", os.Getpid(), name))
			arguments = append(arguments, "--clients", "16", "--port", strconv.Itoa(port), "--binary", testcluster.GetExecutable(t), "--output", recordPath)
			if err := runLocalCommand(t.Context(), arguments); err != nil {
				t.Fatalf("%v; the record is %s", err, recordPath)
			}
			if err := os.Remove(recordPath); err != nil {
				t.Fatal(err)
			}
		})
	}
}
