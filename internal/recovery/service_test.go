package recovery

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/time/rate"

	"syncset/internal/background"
	"syncset/internal/core/protocol"
	"syncset/internal/diskspace"
	"syncset/internal/engine"
	"syncset/internal/testutil"
	"syncset/internal/timeutil"
	"syncset/internal/transport"
)

const (
	testShard   = 5
	sourceCopy  = 1
	currentTerm = 3
	// The source's documents are incompressible, so its snapshot has about this many bytes.
	sourceSize    = 1 << 20
	documentCount = 1024
)

var sourcePosition = protocol.Position{Term: currentTerm, SeqNo: documentCount}

type testNode struct {
	*Service
	disk *vfs.MemFS
	// diskMutex blocks the reads and writes of tables while it is locked.
	diskMutex sync.RWMutex
	engine    *engine.Engine
	endpoint  *transport.Endpoint
	ended     chan protocol.Position
	flushed   chan struct{}
}

var requireNoError = testutil.RequireNoError

func openEngine(t *testing.T, disk vfs.FS, onFlushed func(map[protocol.CopyID]uint64)) *engine.Engine {
	e, _, err := engine.Open(engine.Options{FS: disk, Directory: "engine", OnFlushed: onFlushed})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, e.Close()) })
	return e
}

func newAllocator(getFreeSize func() int64) *diskspace.Allocator {
	return &diskspace.Allocator{MeasureUsage: func() diskspace.Usage { return diskspace.Usage{FreeSize: getFreeSize()} }}
}

func startEndpoint(t *testing.T) *transport.Endpoint {
	endpoint, err := transport.Listen(transport.Options{ListenAddress: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	t.Cleanup(func() { _ = endpoint.Close() })
	return endpoint
}

// getNodeID returns the endpoint's port, which these tests use as its node id.
func getNodeID(endpoint *transport.Endpoint) protocol.NodeID {
	return protocol.NodeID(netip.MustParseAddrPort(endpoint.GetAddress()).Port())
}

// startNode starts a node with the filled sourceCopy and the empty copies 2 to 9.
func startNode(t *testing.T, options Options) *testNode {
	return startNodeOnDisk(t, vfs.NewCrashableMem(), options)
}

func startNodeOnDisk(t *testing.T, disk *vfs.MemFS, options Options) *testNode {
	n := &testNode{disk: disk, ended: make(chan protocol.Position, 16), flushed: make(chan struct{}, 16)}
	n.engine, n.endpoint = openEngine(t, errorfs.Wrap(n.disk, errorfs.InjectorFunc(n.waitForDisk)), func(map[protocol.CopyID]uint64) { n.flushed <- struct{}{} }), startEndpoint(t)
	for copyID := range protocol.CopyID(9) {
		n.engine.CreateCopy(testShard, copyID+1)
	}
	random := rand.NewChaCha8([32]byte{})
	for i := range uint64(documentCount) {
		source := make([]byte, sourceSize/documentCount)
		_, _ = random.Read(source)
		n.engine.Apply(sourceCopy, []protocol.Entry{{
			Position: protocol.Position{Term: currentTerm, SeqNo: i + 1}, Operation: protocol.OperationCreate,
			Key: protocol.NewKey("", strconv.FormatUint(i, 10)), Version: 1, Source: source,
		}})
	}
	options.Endpoint, options.Engine, options.Logger = n.endpoint, n.engine, slog.New(slog.DiscardHandler)
	options.ResolveAddress = func(id protocol.NodeID) string { return "127.0.0.1:" + strconv.FormatUint(id, 10) }
	if options.BeginInstall == nil {
		options.BeginInstall = func(_ protocol.CopyID, term uint64) bool {
			return term == currentTerm
		}
		options.EndInstall = func(_ protocol.CopyID, applied protocol.Position) { n.ended <- applied }
	}
	if options.WaitUntilObsolete == nil {
		options.WaitUntilObsolete = func(ctx context.Context, _ protocol.CopyID, _ uint64) { <-ctx.Done() }
	}
	if options.Space == nil {
		options.Space = newAllocator(func() int64 { return 100 * sourceSize })
	}
	n.Service = NewService(options)
	t.Cleanup(n.Close)
	return n
}

func (n *testNode) startSending(ctx context.Context, receiver *testNode, target protocol.CopyID) <-chan error {
	result := make(chan error, 1)
	go func() {
		result <- n.SendSnapshot(ctx, Route{Node: getNodeID(receiver.endpoint)}, sourceCopy, target, currentTerm, func() {})
	}()
	return result
}

func (n *testNode) requireEnd(t *testing.T, expected protocol.Position) {
	t.Helper()
	if applied := <-n.ended; applied != expected {
		t.Fatalf("EndInstall got %v, expected %v", applied, expected)
	}
}

func exportDocuments(t *testing.T, e *engine.Engine, copyID protocol.CopyID) []protocol.Document {
	result, err := e.Read(copyID, &protocol.Read{Kind: protocol.ReadExport, Limit: 2 * documentCount})
	requireNoError(t, err)
	return result.Documents
}

func TestInstalledSnapshotIsDurable(t *testing.T) {
	sender, receiver := startNode(t, Options{}), startNode(t, Options{})
	requireNoError(t, <-sender.startSending(t.Context(), receiver, 2))
	receiver.requireEnd(t, sourcePosition)
	restarted := openEngine(t, receiver.disk.CrashClone(vfs.CrashCloneCfg{}), nil)
	if !reflect.DeepEqual(exportDocuments(t, restarted, 2), exportDocuments(t, sender.engine, sourceCopy)) {
		t.Fatal("the restarted target differs from the source")
	}
	if snapshotsSent, bytesSent := sender.GetStats(); snapshotsSent != 1 || bytesSent < sourceSize {
		t.Fatalf("snapshotsSent=%d, bytesSent=%d, expected 1 and at least %d", snapshotsSent, bytesSent, sourceSize)
	}
}

func TestSnapshotPassesThroughARelay(t *testing.T) {
	sender, relay, receiver := startNode(t, Options{}), startNode(t, Options{}), startNode(t, Options{})
	route := Route{Node: getNodeID(receiver.endpoint), Relay: getNodeID(relay.endpoint)}
	if err := sender.SendSnapshot(t.Context(), route, sourceCopy, 2, currentTerm-1, func() {}); !errors.Is(err, ErrRefused) {
		t.Fatalf("a stale term gave %v, expected ErrRefused", err)
	}
	requireNoError(t, sender.SendSnapshot(t.Context(), route, sourceCopy, 2, currentTerm, func() {}))
	receiver.requireEnd(t, sourcePosition)
	if !reflect.DeepEqual(exportDocuments(t, receiver.engine, 2), exportDocuments(t, sender.engine, sourceCopy)) {
		t.Fatal("the target differs from the source")
	}
}

func TestLossOfTheRelayEndsTheTransfer(t *testing.T) {
	relay := startNode(t, Options{})
	ended := make(chan protocol.Position, 1)
	receiver := startNode(t, Options{
		BeginInstall: func(protocol.CopyID, uint64) bool {
			relay.Close()
			return true
		},
		EndInstall: func(_ protocol.CopyID, applied protocol.Position) { ended <- applied },
	})
	route := Route{Node: getNodeID(receiver.endpoint), Relay: getNodeID(relay.endpoint)}
	err := startNode(t, Options{}).SendSnapshot(t.Context(), route, sourceCopy, 2, currentTerm, func() {})
	if applied := <-ended; err == nil || applied != (protocol.Position{}) {
		t.Fatalf("err=%v and applied=%v, expected an error and the zero position", err, applied)
	}
}

func TestFailuresAreReportedToBothSides(t *testing.T) {
	sender, receiver := startNode(t, Options{}), startNode(t, Options{})
	route := Route{Node: getNodeID(receiver.endpoint)}
	if err := sender.SendSnapshot(t.Context(), route, sourceCopy, 2, currentTerm-1, func() {}); !errors.Is(err, ErrRefused) || len(receiver.ended) > 0 {
		t.Fatalf("a stale term gave %v and %d EndInstall calls, expected ErrRefused and none", err, len(receiver.ended))
	}
	for name, copies := range map[string][2]protocol.CopyID{"unknown source": {99, 2}, "unknown target": {sourceCopy, 99}} {
		if sender.SendSnapshot(t.Context(), route, copies[0], copies[1], currentTerm, func() {}) == nil {
			t.Fatalf("%s: the transfer succeeded", name)
		}
		receiver.requireEnd(t, protocol.Position{})
	}
}

func TestInterruptedTransferLeavesTargetEmpty(t *testing.T) {
	for name, interrupt := range map[string]func(cancel func(), sender, receiver *testNode){
		"cancel":         func(cancel func(), _, _ *testNode) { cancel() },
		"close sender":   func(_ func(), sender, _ *testNode) { sender.Close() },
		"close receiver": func(_ func(), _, receiver *testNode) { receiver.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			sender, receiver := startNode(t, Options{BytesPerSecond: 1000}), startNode(t, Options{})
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			result := sender.startSending(ctx, receiver, 2)
			for _, bytesSent := sender.GetStats(); bytesSent == 0; _, bytesSent = sender.GetStats() {
				time.Sleep(time.Millisecond)
			}
			interrupt(cancel, sender, receiver)
			receiver.requireEnd(t, protocol.Position{})
			if err := <-result; err == nil || len(exportDocuments(t, receiver.engine, 2)) != 0 {
				t.Fatalf("SendSnapshot returned %v, expected an error and an empty target", err)
			}
		})
	}
}

func TestSilentPeersTimeOut(t *testing.T) {
	n, silent := startNode(t, Options{PeerTimeout: 500 * time.Millisecond}), startEndpoint(t)
	silent.Handle(transport.ServiceSnapshot, func(connection *transport.Conn) {
		_ = connection.WriteFrame([]byte{byte(frameAccepted)})
		<-t.Context().Done()
	})
	if n.SendSnapshot(t.Context(), Route{Node: getNodeID(silent)}, sourceCopy, 2, currentTerm, func() {}) == nil {
		t.Fatal("a transfer to a silent receiver succeeded")
	}
	connection, err := silent.Dial(t.Context(), n.endpoint.GetAddress(), transport.ServiceSnapshot)
	requireNoError(t, err)
	requireNoError(t, connection.WriteFrame(append([]byte{byte(frameOffer)}, offer{target: 2, term: currentTerm}.encodePayload()...)))
	n.requireEnd(t, protocol.Position{})
}

// The last transfer waits for longer than PeerTimeout, which heartbeats must cover.
func TestLimitsApplyInBothDirections(t *testing.T) {
	const transferCount = 4
	for _, direction := range []string{"outgoing", "incoming"} {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			var runningCount atomic.Int32
			senderOptions, receiverOptions := Options{PeerTimeout: 2 * time.Second}, Options{
				PeerTimeout:  2 * time.Second,
				BeginInstall: func(protocol.CopyID, uint64) bool { return runningCount.Add(1) == 1 },
				EndInstall:   func(protocol.CopyID, protocol.Position) { runningCount.Add(-1) },
			}
			limited := map[string]*Options{"outgoing": &senderOptions, "incoming": &receiverOptions}[direction]
			limited.MaxConcurrent, limited.BytesPerSecond = 1, sourceSize
			sender, receiver := startNode(t, senderOptions), startNode(t, receiverOptions)
			start := time.Now()
			errs := make([]error, transferCount)
			var transfers sync.WaitGroup
			for i := range errs {
				transfers.Go(func() { errs[i] = <-sender.startSending(t.Context(), receiver, protocol.CopyID(i+2)) })
			}
			transfers.Wait()
			requireNoError(t, errors.Join(errs...))
			if elapsed, minimum := time.Since(start), transferCount*time.Second*9/10; elapsed < minimum {
				t.Fatalf("the transfers took %v, expected the throttle to impose %v", elapsed, minimum)
			}
		})
	}
}

func TestTransferThatBecomesUrgentOvertakesRoutineOnes(t *testing.T) {
	const routineCopy, urgentCopy = 2, 3
	var isUrgent atomic.Bool
	routineStarted := make(chan struct{})
	options := Options{
		MaxConcurrent: 1,
		IsUrgent:      func(target protocol.CopyID) bool { return target == urgentCopy && isUrgent.Swap(true) },
		BeginInstall: func(target protocol.CopyID, _ uint64) bool {
			if target == routineCopy {
				close(routineStarted)
				<-t.Context().Done()
			}
			return target == urgentCopy
		},
		EndInstall: func(protocol.CopyID, protocol.Position) {},
	}
	sender, receiver := startNode(t, options), startNode(t, options)
	sender.startSending(t.Context(), receiver, routineCopy)
	<-routineStarted
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	requireNoError(t, <-sender.startSending(ctx, receiver, urgentCopy))
}

func TestTransferStartsOnlyOnceItHasASlotOnBothNodes(t *testing.T) {
	sender, receiver, startCount := startNode(t, Options{MaxConcurrent: 1}), startNode(t, Options{MaxConcurrent: 1}), 0
	sendSnapshot := func(ctx context.Context) error {
		return sender.SendSnapshot(ctx, Route{Node: getNodeID(receiver.endpoint)}, sourceCopy, 2, currentTerm, func() { startCount++ })
	}
	requireNoError(t, sender.outgoing.slots.Acquire(t.Context(), 1))
	requireNoError(t, receiver.incoming.slots.Acquire(t.Context(), 1))
	for _, missingSlot := range []string{"outgoing", "incoming"} {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		err := sendSnapshot(ctx)
		if cancel(); err == nil || startCount != 0 {
			t.Fatalf("err=%v and startCount=%d without an %s slot, expected an error and 0", err, startCount, missingSlot)
		} else if missingSlot == "outgoing" {
			sender.outgoing.slots.Release(1)
		}
	}
	receiver.incoming.slots.Release(1)
	if requireNoError(t, sendSnapshot(t.Context())); startCount != 1 {
		t.Errorf("startCount=%d, expected 1", startCount)
	}
}

func TestRunningTransferFollowsItsUrgency(t *testing.T) {
	isUrgent := false
	service, peer := &Service{options: Options{IsUrgent: func(protocol.CopyID) bool { return isUrgent }}}, &stream{ctx: t.Context()}
	service.startJob(peer, offer{}, directionLimits{})
	defer peer.job.Finish()
	for _, expected := range []background.Priority{background.PriorityNormal, background.PriorityUrgent, background.PriorityNormal} {
		isUrgent = expected == background.PriorityUrgent
		time.Sleep(urgencyPollInterval)
		if requireNoError(t, peer.recordLocalRead(0)); peer.job.Priority != expected {
			t.Errorf("priority=%v with isUrgent=%t, expected %v", peer.job.Priority, isUrgent, expected)
		}
	}
}

// The other jobs take steps of a merge's size. A node runs up to three merges and eight uploads.
func TestOnlyARepairKeepsHalfOfTheRateWhileWritesAreSlow(t *testing.T) {
	for _, test := range []struct {
		isRepair      bool
		otherJobCount int
	}{{false, 0}, {true, 0}, {true, 3}, {true, 11}} {
		synctest.Test(t, func(t *testing.T) {
			const duration = 10 * time.Second
			ctx, cancel := context.WithCancel(t.Context())
			var otherJobs sync.WaitGroup
			defer otherJobs.Wait()
			defer cancel()
			otherJobs.Go(func() {
				for isRunning := true; isRunning; isRunning = timeutil.SleepFor(ctx, 100*time.Millisecond) {
					background.ObserveWriteLatency(time.Second, time.Millisecond)
				}
			})
			synctest.Wait()
			for range test.otherJobCount {
				otherJobs.Go(func() {
					job := background.StartJob(ctx, background.PriorityNormal, rate.NewLimiter(DefaultBytesPerSecond, 1<<20))
					defer job.Finish()
					for job.TakeStep(256<<10) == nil {
					}
				})
			}
			options := Options{BytesPerSecond: DefaultBytesPerSecond, IsRepair: func(protocol.CopyID) bool { return test.isRepair }}
			service, peer, totalSize := &Service{options: options}, &stream{ctx: ctx}, 0
			service.startJob(peer, offer{}, newDirectionLimits(&options))
			defer peer.job.Finish()
			for startTime := time.Now(); time.Since(startTime) < duration; totalSize += maxChunkSize {
				requireNoError(t, peer.takeStep(maxChunkSize))
			}
			if share := float64(totalSize) / duration.Seconds() / DefaultBytesPerSecond; test.isRepair && (share < 0.5 || share > 0.7) || !test.isRepair && share > 0.2 {
				t.Errorf("%+v gave share=%.2f of BytesPerSecond, expected 0.5 to 0.7 for a repair and at most 0.2 for a move", test, share)
			}
		})
	}
}

func FuzzDecodeOffer(f *testing.F) {
	f.Add(offer{target: 2, term: 3}.encodePayload())
	f.Add(offer{target: 2, term: 3, size: 4}.encodePayload())
	f.Add([]byte{formatVersion + 1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeOffer(encoded); err == nil && !reflect.DeepEqual(decoded.encodePayload(), encoded) {
			t.Fatalf("%x decodes to %+v, which encodes differently", encoded, decoded)
		}
	})
}
