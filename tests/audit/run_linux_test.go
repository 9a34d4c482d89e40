package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"syncset/internal/testutil"
	"syncset/tests/testcluster"
)

// runAudit keeps the record of a run that fails.
func runAudit(t *testing.T, arguments ...string) {
	t.Helper()
	const nodeAndGatewayCount = 8
	port := testcluster.ReserveDefaultHostPorts(t, nodeAndGatewayCount)
	recordPath := filepath.Join(os.TempDir(), fmt.Sprintf("syncset-audit-%d-%s.jsonl.gz", os.Getpid(), strings.ReplaceAll(t.Name(), "/", "-")))
	arguments = append(arguments, "--clients", "16", "--port", strconv.Itoa(port), "--binary", testcluster.GetExecutable(t), "--output", recordPath)
	if err := runLocalCommand(t.Context(), arguments); err != nil {
		t.Fatalf("%v; the record is %s", err, recordPath)
	}
	testutil.RequireNoError(t, os.Remove(recordPath))
}

// The scenarios and checks of these runs depend on no time limit but --settle-timeout.
func TestShortRunKeepsPromises(t *testing.T) {
	for name, arguments := range map[string][]string{
		"faults":     {"--duration", "12s", "--operations", "6000", "--scenarios", "overlapping,drain,old-disk,empty-disk"},
		"backup":     {"--duration", "6s", "--operations", "3000", "--scenarios", "backup"},
		"recovery":   {"--duration", "6s", "--operations", "3000", "--scenarios", "recover-cluster"},
		"aliases":    {"--duration", "4s", "--operations", "2000", "--scenarios", "aliases"},
		"log copies": {"--duration", "6s", "--operations", "3000", "--scenarios", "two-nodes"},
		"erasure":    {"--duration", "4s", "--operations", "2000", "--scenarios", "forcemerge"},
		"majority":   {"--duration", "8s", "--operations", "3000", "--scenarios", "majority-loss,drain-majority-loss", "--untimed"},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "majority" {
				testutil.SkipUnlessLong(t)
			}
			t.Parallel()
			runAudit(t, arguments...)
		})
	}
}

// These runs have the default failure timeout, and bound every request's wait while the majority is lost.
// The first can end before it draws such a scenario, so the second has no others.
func TestTimedRunKeepsPromises(t *testing.T) {
	testutil.SkipUnlessTimed(t)
	for name, scenarios := range map[string]string{
		"mixed":    "overlapping,majority-loss,drain-majority-loss,drain,old-disk,empty-disk",
		"majority": "majority-loss,drain-majority-loss",
	} {
		t.Run(name, func(t *testing.T) { runAudit(t, "--duration", "10s", "--operations", "6000", "--scenarios", scenarios) })
	}
}
