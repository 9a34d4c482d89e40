package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"testing"
)

// findFreePorts returns the first of count free ports. They are below the ephemeral range, so that no outgoing
// connection takes one while its node restarts.
func findFreePorts(t *testing.T, count int) int {
	firstPort := 26000 + rand.IntN(4000)
	for port := firstPort; port < 32000; port++ {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err != nil {
			firstPort = port + 1
		} else if listener.Close(); port-firstPort+1 == count {
			return firstPort
		}
	}
	t.Fatalf("found no %d consecutive free ports", count)
	return 0
}

func TestShortRunKeepsPromises(t *testing.T) {
	t.Chdir("../..")
	recordPath := filepath.Join(os.TempDir(), fmt.Sprintf("syncset-audit-%d.jsonl.gz", os.Getpid()))
	err := runLocalCommand(t.Context(), []string{"--duration", "10s", "--operations", "6000", "--clients", "16",
		"--scenarios", "overlapping,majority-loss,drain-majority-loss,drain,old-disk,empty-disk",
		"--port", strconv.Itoa(findFreePorts(t, 6)), "--output", recordPath})
	if err != nil {
		t.Fatalf("%v; the record is %s", err, recordPath)
	}
	if err := os.Remove(recordPath); err != nil {
		t.Fatal(err)
	}
}
