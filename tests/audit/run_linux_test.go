package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"syncset/tests/testcluster"
)

func TestShortRunKeepsPromises(t *testing.T) {
	recordPath := filepath.Join(os.TempDir(), fmt.Sprintf("syncset-audit-%d.jsonl.gz", os.Getpid()))
	err := runLocalCommand(t.Context(), []string{"--duration", "10s", "--operations", "6000", "--clients", "16",
		"--scenarios", "overlapping,majority-loss,drain-majority-loss,drain,old-disk,empty-disk",
		"--port", strconv.Itoa(testcluster.ReserveDefaultHostPorts(t, 6)), "--binary", testcluster.GetExecutable(t), "--output", recordPath})
	if err != nil {
		t.Fatalf("%v; the record is %s", err, recordPath)
	}
	if err := os.Remove(recordPath); err != nil {
		t.Fatal(err)
	}
}
