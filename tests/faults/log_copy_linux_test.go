package faults

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestLogCopyOnAFullDiskIsReplaced(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	const nodeCount = 5
	directory := t.TempDir()
	for index := range nodeCount {
		mountSmallDisk(t, filepath.Join(directory, fmt.Sprint("node", index)))
	}
	f := &fixture{t: t, Cluster: testcluster.Start(t, devcluster.Options{
		DataDirectory: directory, NodeCount: nodeCount, RackCount: nodeCount, ControllerCount: 1,
		NodeFlags: []string{"--log-segment-size=1MiB", "--recovery-rate=64KiB"},
	})}
	f.RequireIndex("scans", 1, 2)
	f.writeHalfMiBDocuments(0, 24)
	f.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", "") // It erases the log, so a rebuild needs a snapshot.
	_, replicas := f.RequireAllCopies("scans", 0)
	devcluster.KillAll(replicas...)
	f.writeHalfMiBDocuments(24, 1)
	getLogCopyNames := func() []gjson.Result {
		rows := f.RequireStatus(http.StatusOK, http.MethodGet, "/_cat/shards?format=json&h=node,log_copy", "")
		return gjson.GetBytes(rows, `#(log_copy=="true")#.node`).Array()
	}
	names := getLogCopyNames()
	if len(names) != 1 {
		t.Fatalf("the log copies are on %v, expected one", names)
	}
	fullNode, err := f.FindProcess(names[0].Str)
	f.RequireNoError(err)

	f.fillDisk(fullNode)
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		// The primary learns of the full disk from the reply to a write, which may be refused until the replacement.
		_, err := f.RequireClient().Send(ctx, http.MethodPut, "/scans/_doc/probe", []byte(`{}`))
		if names = getLogCopyNames(); len(names) != 1 || names[0].Str == fullNode.Name {
			return fmt.Errorf("the log copies are on %v, expected one that is not on %s", names, fullNode.Name)
		}
		return err
	})
	f.writeHalfMiBDocuments(25, 3)
}
