package faults

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/internal/tools/diskfault"
	"syncset/tests/testcluster"
)

// laterWriter adds documents to "scans" between the steps of a procedure in docs/runbook.md.
type laterWriter struct {
	*storageFixture
	documentCount int
}

func (w *laterWriter) writeDocuments() {
	w.t.Helper()
	for range 10 {
		w.waitForResponse(nil, http.MethodPut, fmt.Sprintf("/scans/_doc/later-%d?timeout=2s", w.documentCount), "{}", `"result"`)
		w.documentCount++
	}
}

// writeUntilReported writes until the output of `syncset status` contains expected.
func (w *laterWriter) writeUntilReported(expected string) {
	w.t.Helper()
	testcluster.WaitUntil(w.t, func(context.Context) error {
		w.writeDocuments()
		if report, _ := w.runCommand("status"); !strings.Contains(report, expected) {
			return fmt.Errorf("expected %q in:\n%s", expected, report)
		}
		return nil
	})
}

func (f *storageFixture) addNode(rack string) *devcluster.Process {
	f.t.Helper()
	node, err := f.AddNode(rack)
	f.RequireNoError(err)
	f.waitForResponse(node, http.MethodGet, "/scans/_count?timeout=1s", "", `"count"`)
	return node
}

func (f *storageFixture) drainNode(node *devcluster.Process) {
	f.t.Helper()
	_, err := f.runCommand("drain", node.Name)
	f.RequireNoError(err)
}

// This follows "A copy does not catch up".
func TestStuckCopyProcedureKeepsLaterWrites(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := &laterWriter{storageFixture: startStorageFixture(t)}
	f.restartNodes(func() {})
	f.RequireGreen()
	source := f.GetNodes()[2]
	target := f.addNode(source.Rack)
	defer f.disks.Inject(target, diskfault.Fault{Effect: diskfault.Full, IsAffected: func(operation diskfault.Operation) bool {
		return operation.Action == diskfault.ActionWrite && strings.HasSuffix(operation.Path, ".sst")
	}}).End()
	f.RequireStatus(http.StatusOK, http.MethodPut, "/_syncset/nodes/"+source.Name+"/drain", "")
	f.writeUntilReported("to node " + target.Name + " has failed")
	f.addNode(source.Rack)
	f.drainNode(target)
	f.writeUntilReported("Node " + source.Name + " is drained")
	f.requireDocumentCount(int64(storedDocumentCount + f.documentCount))
}

// This follows "Slow node".
func TestSlowNodeProcedureKeepsLaterWrites(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := &laterWriter{storageFixture: startStorageFixture(t)}
	slow := f.GetNodes()[2]
	injection := f.disks.Inject(slow, diskfault.Fault{Effect: diskfault.Slow, Delay: 100 * time.Millisecond, IsAffected: func(operation diskfault.Operation) bool {
		return operation.Action == diskfault.ActionSync
	}})
	defer injection.End()
	hasCPUShortageOccurred, startTime := testcluster.MonitorCPUShortage(t), time.Now()
	testcluster.WaitUntil(t, func(context.Context) error {
		f.writeDocuments()
		if report, _ := f.runCommand("status"); strings.Contains(report, "Node "+slow.Name+" is slow") {
			return nil
		} else if !hasCPUShortageOccurred() || time.Since(startTime) < testcluster.WaitTimeout/2 {
			return fmt.Errorf("expected that %s is slow in:\n%s", slow.Name, report)
		}
		t.Log("the machine is short of CPU time, so the procedure continues without a verdict")
		return nil
	})
	f.addNode(slow.Rack)
	f.writeDocuments()
	f.drainNode(slow)
	injection.End()
	f.RequireNoError(slow.Stop())
	f.writeDocuments()
	f.requireDocumentCount(int64(storedDocumentCount + f.documentCount))
}

// This follows "Full disk" for a cluster whose disks all fill. One node is drained, and the copies of the others move by themselves.
func TestAddingNodesToFullDisksKeepsLaterWrites(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := &laterWriter{storageFixture: startClusterWithDisks(t, devcluster.Options{ControllerCount: 1, ControllerFlags: []string{"--rebuild-delay=1s"}})}
	f.RequireIndex("scans", 2, 2)
	f.writeDocuments()
	fullNodes := f.GetNodes()
	for _, node := range fullNodes {
		defer f.disks.Inject(node, diskfault.Fault{Effect: diskfault.Full, IsAffected: func(operation diskfault.Operation) bool {
			return operation.Action == diskfault.ActionGetFreeSpace
		}}).End()
	}
	for _, node := range fullNodes {
		f.waitUntilDiskIsFull(node)
	}
	f.RequireStatus(http.StatusTooManyRequests, http.MethodPut, "/scans/_doc/refused?timeout=1s", "{}")
	for _, node := range fullNodes {
		f.addNode(node.Rack)
	}
	f.drainNode(fullNodes[0])
	f.writeDocuments()
	f.requireDocumentCount(int64(f.documentCount))
}
