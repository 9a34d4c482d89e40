package recovery

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

// addClosedPartition closes the open partition of sourceCopy, and waits for its merge.
func (n *testNode) addClosedPartition(t *testing.T) {
	position := n.engine.GetSummary(sourceCopy).Applied
	position.SeqNo++
	n.engine.Apply(sourceCopy, []protocol.Entry{{Position: position, Operation: protocol.OperationClosePartition}})
	n.engine.RequestFlush()
	<-n.flushed
	testutil.WaitUntil(t, "the closed partition is merged", func() bool {
		snapshot, err := n.engine.OpenSnapshot(sourceCopy)
		requireNoError(t, err)
		defer snapshot.Close()
		return snapshot.Manifest.Runs[len(snapshot.Manifest.Runs)-1].IsFullyCompacted
	})
}

// startOutdatedReceiver gives both nodes one closed partition of sourceSize bytes, and the sender a further run of that size.
func startOutdatedReceiver(t *testing.T) *resumeFixture {
	f := &resumeFixture{t: t, sender: startNode(t, Options{})}
	f.availableSize.Store(100 * sourceSize)
	f.receiver = f.startReceiver(vfs.NewCrashableMem())
	f.sender.addClosedPartition(t)
	f.receiver.addClosedPartition(t)
	f.sender.addRun()
	return f
}

func (f *resumeFixture) listOutdatedTables() []string {
	names, err := f.receiver.disk.List("engine")
	requireNoError(f.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "copy1-") })
}

func TestClosedPartitionOfAnOutdatedCopyIsNotSent(t *testing.T) {
	t.Parallel()
	f := startOutdatedReceiver(t)
	f.availableSize.Store(sourceSize * 12 / 10) // The linked partition needs no space.
	f.finishTransfer(sourceSize * 11 / 10)
	f.receiver.engine.DropCopy(sourceCopy)
	testutil.WaitUntil(t, "the outdated copy is deleted", func() bool { return len(f.listOutdatedTables()) == 0 })
	restarted := openEngine(t, f.receiver.disk.CrashClone(vfs.CrashCloneCfg{}), nil)
	if !reflect.DeepEqual(exportDocuments(t, restarted, targetCopy), exportDocuments(t, f.sender.engine, sourceCopy)) {
		t.Fatal("after a power loss, the target differs from the source")
	}
}

func TestCorruptedPartitionOfAnOutdatedCopyIsSent(t *testing.T) {
	t.Parallel()
	f := startOutdatedReceiver(t)
	testutil.WaitUntil(t, "the merge's input is deleted", func() bool { return len(f.listOutdatedTables()) == 1 })
	file, err := f.receiver.disk.OpenReadWrite("engine/"+f.listOutdatedTables()[0], vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.WriteAt([]byte("corruption"), sourceSize/2)
	requireNoError(t, errors.Join(err, file.Close()))
	// The engine may find the corruption first. The copy is then damaged, and the first attempt links nothing.
	if err := <-f.sender.startSending(t.Context(), f.receiver, targetCopy); err != nil {
		f.receiver.requireEnd(t, protocol.Position{})
		f.finishTransfer(sourceSize * 22 / 10)
	}
	if !reflect.DeepEqual(exportDocuments(t, f.receiver.engine, targetCopy), exportDocuments(t, f.sender.engine, sourceCopy)) {
		t.Fatal("the target differs from the source")
	}
}
