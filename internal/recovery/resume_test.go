package recovery

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
	"syncset/internal/engine"
	"syncset/internal/testutil"
)

const (
	targetCopy = 2
	// mergedRunCount small runs of similar size are merged.
	initialRunCount, mergedRunCount = 5, 16
	copySize                        = initialRunCount * sourceSize
)

// resumeFixture has a source of initialRunCount tables, and a receiver that can interrupt its transfer.
type resumeFixture struct {
	t                *testing.T
	sender, receiver *testNode
	// The receiver calls onInterrupt and ends the transfer once remainingChunkCount reaches zero.
	remainingChunkCount atomic.Int64
	onInterrupt         func()
	availableSize       atomic.Int64
}

func startResumeFixture(t *testing.T) *resumeFixture {
	f := &resumeFixture{t: t}
	f.availableSize.Store(100 * sourceSize)
	f.sender, f.receiver = f.startSender(), f.startReceiver(vfs.NewCrashableMem())
	return f
}

// startSender returns a node with the same tables as any other.
func (f *resumeFixture) startSender() *testNode {
	n := startNode(f.t, Options{})
	n.engine.RequestFlush()
	<-n.flushed
	for range initialRunCount - 1 {
		n.addRun()
	}
	return n
}

func (f *resumeFixture) startReceiver(disk *vfs.MemFS) *testNode {
	interrupt, interrupted := make(chan struct{}), make(chan struct{})
	return startNodeOnDisk(f.t, disk, Options{
		Space: newAllocator(func() int64 {
			if f.remainingChunkCount.Add(-1) == 0 {
				f.onInterrupt()
				interrupt <- struct{}{}
				<-interrupted
			}
			return f.availableSize.Load()
		}),
		WaitUntilObsolete: func(ctx context.Context, _ protocol.CopyID, _ uint64) {
			select {
			case <-interrupt:
				context.AfterFunc(ctx, func() { interrupted <- struct{}{} })
			case <-ctx.Done():
			}
		},
	})
}

func (n *testNode) addRun() {
	firstSeqNo := n.engine.GetSummary(sourceCopy).Applied.SeqNo + 1
	random := rand.NewChaCha8([32]byte{byte(firstSeqNo / documentCount)})
	for seqNo := firstSeqNo; seqNo < firstSeqNo+documentCount; seqNo++ {
		source := make([]byte, sourceSize/documentCount)
		_, _ = random.Read(source)
		n.engine.Apply(sourceCopy, []protocol.Entry{{
			Position: protocol.Position{Term: currentTerm, SeqNo: seqNo}, Operation: protocol.OperationCreate,
			Key: protocol.NewKey("", strconv.FormatUint(seqNo, 10)), Version: 1, Source: source,
		}})
	}
	n.engine.RequestFlush()
	<-n.flushed
}

// interruptTransfer cuts the connection in the middle of the fourth table, after calling capture. It returns the staged bytes.
func (f *resumeFixture) interruptTransfer(capture func()) (stagedSize int64) {
	f.onInterrupt = capture
	f.remainingChunkCount.Store(copySize*7/10/maxChunkSize + 3)
	err := <-f.sender.startSending(f.t.Context(), f.receiver, targetCopy)
	f.receiver.requireEnd(f.t, protocol.Position{})
	if documents := exportDocuments(f.t, f.receiver.engine, targetCopy); err == nil || len(documents) > 0 {
		f.t.Fatalf("err=%v and %d documents, expected an error and an empty target", err, len(documents))
	}
	return f.receiver.engine.GetStagedSizes(targetCopy).GetTotal()
}

// finishTransfer requires that the attempt sends at most maxSize bytes.
func (f *resumeFixture) finishTransfer(maxSize int64) {
	f.t.Helper()
	_, previousBytes := f.sender.GetStats()
	requireNoError(f.t, <-f.sender.startSending(f.t.Context(), f.receiver, targetCopy))
	if _, bytesSent := f.sender.GetStats(); int64(bytesSent-previousBytes) > maxSize {
		f.t.Errorf("the resumed transfer sent %d bytes, expected at most %d", bytesSent-previousBytes, maxSize)
	}
	read := &protocol.Read{Kind: protocol.ReadExport, Limit: 10 * documentCount}
	expected, err := f.sender.engine.Read(sourceCopy, read)
	requireNoError(f.t, err)
	actual, err := f.receiver.engine.Read(targetCopy, read)
	if err != nil || !reflect.DeepEqual(actual.Documents, expected.Documents) {
		f.t.Fatalf("err=%v, or the target differs from the source", err)
	}
	f.waitUntilNothingIsStaged()
}

func (f *resumeFixture) listStagedFiles() []string {
	names, err := f.receiver.disk.List("engine")
	requireNoError(f.t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, "staged") })
}

func (f *resumeFixture) waitUntilNothingIsStaged() {
	testutil.WaitUntil(f.t, "no staged table remains", func() bool { return len(f.listStagedFiles()) == 0 })
}

func (f *resumeFixture) countSourceRuns() int {
	snapshot, err := f.sender.engine.OpenSnapshot(sourceCopy)
	requireNoError(f.t, err)
	defer snapshot.Close()
	return len(snapshot.Manifest.Runs)
}

// maxRemainingSize is the last 30% of the copy, and 10% that may be sent twice.
const maxRemainingSize = copySize * 4 / 10

func TestTransferResumesWhileTheSourceWritesAndMerges(t *testing.T) {
	t.Parallel()
	f := startResumeFixture(t)
	f.interruptTransfer(func() {})
	_, previousSize := f.sender.engine.GetCopyStats(sourceCopy)
	for range mergedRunCount - initialRunCount - 1 {
		f.sender.addRun()
	}
	_, size := f.sender.engine.GetCopyStats(sourceCopy)
	f.sender.addRun()
	time.Sleep(time.Second) // Without the hold, the merge would finish meanwhile.
	f.finishTransfer(maxRemainingSize + sourceSize + int64(size-previousSize))
	testutil.WaitUntil(t, "the source merges its runs", func() bool { return f.countSourceRuns() == 1 })
}

func TestTransferResumesFromAnotherSource(t *testing.T) {
	t.Parallel()
	f := startResumeFixture(t)
	f.interruptTransfer(func() {})
	f.sender = f.startSender()
	f.finishTransfer(maxRemainingSize)
}

func TestTransferResumesAfterTheTargetIsKilled(t *testing.T) {
	t.Parallel()
	f := startResumeFixture(t)
	var disk *vfs.MemFS
	f.interruptTransfer(func() {
		disk = f.receiver.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	})
	f.receiver = f.startReceiver(disk)
	f.finishTransfer(maxRemainingSize + 2*maxChunkSize) // The target's own buffers are a tenth of this small copy.
}

// A sender that exits or is deposed closes its connection between two frames, so the target reads io.EOF.
func TestTransferResumesAfterTheSenderClosesTheConnection(t *testing.T) {
	t.Parallel()
	f := startResumeFixture(t)
	var snapshot bytes.Buffer
	requireNoError(t, f.sender.engine.WriteIncrement(sourceCopy, engine.Inventory{}, &snapshot, nil))
	connection, err := f.sender.dialRoute(t.Context(), Route{Node: getNodeID(f.receiver.endpoint)})
	requireNoError(t, err)
	peer := newStream(t.Context(), connection, time.Minute)
	requireNoError(t, peer.writeFrame(frameOffer, offer{target: targetCopy, term: currentTerm, size: copySize}.encodePayload()))
	_, err = peer.readFrame(frameAccepted)
	requireNoError(t, err)
	const sentSize = copySize * 78 / 100 // This is near the end of the fourth table.
	expectedChunkCount := f.remainingChunkCount.Load()
	for chunk := range slices.Chunk(snapshot.Bytes()[:sentSize], maxChunkSize) {
		requireNoError(t, peer.writeFrame(frameChunk, chunk))
		expectedChunkCount--
	}
	// An unread heartbeat would turn the close into a reset, which discards the chunks in the sockets' buffers.
	go func() { _, _ = peer.readFrame(frameInstalled) }()
	testutil.WaitUntil(t, "the target has read every chunk", func() bool { return f.remainingChunkCount.Load() <= expectedChunkCount })
	peer.close()
	f.receiver.requireEnd(t, protocol.Position{})
	f.finishTransfer(copySize - sentSize + copySize/10)
}

func TestCorruptedStagedTableIsSentAgain(t *testing.T) {
	t.Parallel()
	for _, isPartial := range []bool{false, true} {
		f := startResumeFixture(t)
		stagedSize := f.interruptTransfer(func() {})
		names := f.listStagedFiles()
		name := names[slices.IndexFunc(names, func(name string) bool { return strings.Contains(name, "partial") == isPartial })]
		disk := f.receiver.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		file, err := disk.OpenReadWrite("engine/"+name, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = io.NewOffsetWriter(file, 100).Write([]byte("corruption"))
		requireNoError(t, err)
		requireNoError(t, file.Close())

		f.receiver = f.startReceiver(disk)
		if err := <-f.sender.startSending(t.Context(), f.receiver, targetCopy); err == nil || <-f.receiver.ended != (protocol.Position{}) {
			t.Fatalf("the target installed the corrupted file %s", name)
		}
		f.finishTransfer(copySize - stagedSize + sourceSize + copySize/10)
	}
}

// The hash covers only the table's own bytes, but a reader looks for the footer at the end of the file.
func TestStagedTableWithTrailingBytesIsSentAgain(t *testing.T) {
	t.Parallel()
	f := startResumeFixture(t)
	stagedSize := f.interruptTransfer(func() {})
	names := f.listStagedFiles()
	name := names[slices.IndexFunc(names, func(name string) bool { return !strings.Contains(name, "partial") })]
	disk := f.receiver.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	file, err := disk.OpenReadWrite("engine/"+name, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	info, err := file.Stat()
	requireNoError(t, err)
	_, err = file.WriteAt([]byte("trailing bytes"), info.Size())
	requireNoError(t, errors.Join(err, file.Close()))

	f.receiver = f.startReceiver(disk)
	if err := <-f.sender.startSending(t.Context(), f.receiver, targetCopy); err == nil || <-f.receiver.ended != (protocol.Position{}) {
		t.Fatalf("the target installed %s, which is longer than its table", name)
	}
	f.finishTransfer(copySize - stagedSize + sourceSize + copySize/10)
}

func TestOnlyTheMissingBytesNeedSpace(t *testing.T) {
	t.Parallel()
	f := startResumeFixture(t)
	f.interruptTransfer(func() {})
	f.availableSize.Store(maxRemainingSize)
	f.finishTransfer(maxRemainingSize)
}

func TestStagedTablesAreDeletedWhenTheRestDoesNotFit(t *testing.T) {
	t.Parallel()
	f := startResumeFixture(t)
	f.interruptTransfer(func() {})
	f.availableSize.Store(0)
	if err := <-f.sender.startSending(t.Context(), f.receiver, targetCopy); err == nil {
		t.Fatal("a transfer to a full disk succeeded")
	}
	f.waitUntilNothingIsStaged()
}

func TestLargeWriteBufferIsFlushedSoThatItsTransferCanResume(t *testing.T) {
	t.Parallel()
	f := startResumeFixture(t)
	position := f.sender.engine.GetSummary(sourceCopy).Applied
	position.SeqNo++
	f.sender.engine.Apply(sourceCopy, []protocol.Entry{{
		Position: position, Operation: protocol.OperationCreate, Key: protocol.NewKey("", "large"), Version: 1, Source: make([]byte, 3*sourceSize),
	}})
	defer f.sender.engine.HoldTables(t.Context(), sourceCopy)()
	snapshot, err := f.sender.engine.OpenSnapshot(sourceCopy)
	requireNoError(t, err)
	defer snapshot.Close()
	if runs := snapshot.Manifest.Runs; runs[len(runs)-1].IsExternal {
		t.Error("the snapshot has a record stream, expected only tables")
	}
}

func FuzzDecodeInventory(f *testing.F) {
	base := engine.Base{Lineage: lineage.New(protocol.LineageElement{Position: sourcePosition}, sourcePosition), RunEnds: []uint64{3, 9}}
	f.Add(encodeInventory(engine.Inventory{Staged: engine.StagedSizes{strings.Repeat("ab", hashSize): 7}, Bases: []engine.Base{base}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		inventory, err := decodeInventory(encoded[:min(len(encoded), maxChunkSize)])
		hasTooManyRuns := slices.ContainsFunc(inventory.Bases, func(base engine.Base) bool { return len(base.RunEnds) > maxRunEndCount })
		if err != nil || len(encoded) == 0 || len(inventory.Bases) > maxBaseCount || hasTooManyRuns {
			return
		}
		if again, _ := decodeInventory(encodeInventory(inventory)); !reflect.DeepEqual(again, inventory) {
			t.Fatalf("%x decodes to %v, and after encoding to %v", encoded, inventory, again)
		}
	})
}
