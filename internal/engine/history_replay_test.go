package engine

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
)

// replay runs a history on one engine. Its own random source chooses the configuration and the faults.
type replay struct {
	*history
	t           *testing.T
	faultRandom *rand.Rand
	tuning      tuning
	// memoryBudget and diskReserve are in bytes.
	memoryBudget, diskReserve int64
	// maxChunkSize is the largest ChunkSize so far.
	maxChunkSize int

	e          *testEngine
	memoryDisk *testDisk
	disk       *finiteDisk
	copyIDs    [3]protocol.CopyID
	// errorInterval, unless zero, makes one in that many reads and deletions fail.
	errorInterval atomic.Int64
	// onMutation, unless nil, precedes each change of the disk.
	onMutation atomic.Pointer[func() error]

	writes      writeAllowance
	checksums   []uint64
	eventCounts map[historyEvent]int
}

func startReplay(t *testing.T, h *history, random *rand.Rand) *replay {
	r := &replay{
		history: h, t: t, faultRandom: random, tuning: generateTuning(random), eventCounts: map[historyEvent]int{}, copyIDs: [3]protocol.CopyID{1, 2, 3},
		memoryBudget: int64(chooseSize(random, 256<<10, 16<<20)), diskReserve: int64(chooseSize(random, 256<<10, 2<<20)),
	}
	r.openEngine(newTestDisk())
	for index, copyID := range r.copyIDs {
		r.e.CreateCopy(testShard, copyID)
		r.appendEntries(r.models[index], 400)
		r.applyLog(index)
	}
	return r
}

func (r *replay) openEngine(disk *testDisk) {
	r.memoryDisk, r.disk, r.maxChunkSize = disk, newFiniteDisk(r.t, disk), max(r.maxChunkSize, r.tuning.ChunkSize)
	r.e = openTestEngine(r.t, errorfs.Wrap(r.disk, errorfs.InjectorFunc(r.injectError)), r.memoryBudget, func(options *Options) {
		options.tuning, options.Space = r.tuning, newAllocator(r.disk, func() int64 { return r.diskReserve })
	})
}

func (r *replay) injectError(operation errorfs.Op) error {
	isDeletion := operation.Kind == errorfs.OpRemove
	isRead := slices.Contains([]errorfs.OpKind{errorfs.OpOpen, errorfs.OpStat, errorfs.OpFileStat, errorfs.OpFileRead, errorfs.OpFileReadAt}, operation.Kind)
	if interval := r.errorInterval.Load(); (isRead || isDeletion) && interval > 0 && rand.Int64N(interval) == 0 {
		return syscall.EIO
	} else if onMutation := r.onMutation.Load(); onMutation != nil && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		return (*onMutation)()
	}
	return nil
}

func (r *replay) endFaults() {
	r.errorInterval.Store(0)
	r.disk.setFreeSize(unlimitedSize)
}

func (r *replay) runSteps() {
	for range historyStepCount {
		r.injectFault()
		index := r.random.IntN(len(r.models))
		switch choice := r.random.IntN(100); {
		case choice < 35:
			r.appendEntries(r.models[index], chooseSize(r.random, 1, 300))
			r.applyLog(index)
		case choice < 65:
			r.checkReads(index)
		case choice < 70:
			r.checkLookup(index)
		case choice < 84:
			r.e.RequestFlush()
		case choice < 87:
			r.compareChecksum(index)
		case choice < 90:
			r.forceMerge(index)
		case choice < 92:
			r.transferCopy(index)
		case choice < 94:
			r.deleteLargeDocuments(index)
		case choice < 96:
			r.overwriteTinyDocuments(index)
		default:
			r.checkSpace()
		}
	}
	r.checkSpace()
	for index := range r.models {
		r.compareChecksum(index)
		r.checkContents(index, r.models[index])
	}
	r.checkMemory()
}

func (r *replay) injectFault() {
	switch r.faultRandom.IntN(60) {
	case 0, 1:
		r.errorInterval.Store(int64(chooseSize(r.faultRandom, 10, 1000)))
		r.writes.hasFaults = true
	case 2, 3:
		r.disk.setFreeSize(int64(chooseSize(r.faultRandom, 1, 4<<20)))
		r.writes.hasFaults = true
	case 4:
		r.crashEngine()
	case 5, 6, 7, 8, 9, 10:
		r.endFaults()
	}
}

// applyLog applies the new entries as a node does, which stops at high pressure.
func (r *replay) applyLog(index int) {
	for entries := range slices.Chunk(r.models[index].log[r.e.GetSummary(r.copyIDs[index]).Applied.SeqNo:], 20) {
		if r.e.GetPressure() == PressureHigh {
			r.endFaults()
			waitUntil(r.t, "the pressure falls", func() bool { return r.e.GetPressure() == PressureNone })
		}
		r.e.Apply(r.copyIDs[index], entries)
		r.writes.addEntries(entries)
	}
}

func (r *replay) flushCopies() {
	r.endFaults()
	for index, copyID := range r.copyIDs {
		r.e.flushThrough(r.t, copyID, r.models[index].getSeqNo())
	}
}

// retryAfterFaults requires that action succeeds at the latest without faults.
func (r *replay) retryAfterFaults(action func() error) {
	r.t.Helper()
	err := action()
	if errors.Is(err, ErrUnreadable) || storage.IsDiskFull(err) {
		r.eventCounts[eventReadError]++
		r.endFaults()
		err = action()
	}
	requireNoError(r.t, err)
}

func (r *replay) checkReads(index int) {
	copyID, m := r.copyIDs[index], r.models[index]
	r.checkTimeline(index, m)
	for range 4 {
		read := generateRead(r.random)
		expected := m.computeResult(read)
		for _, execute := range []func(protocol.CopyID, *protocol.Read) (protocol.ReadResult, error){r.e.ReadInMemory, r.e.ReadBounded} {
			if result, err := execute(copyID, read); err == nil {
				requireEqual(r.t, fmt.Sprintf("bounded result of %+v", read), result, expected)
			} else if errors.Is(err, ErrNeedsScan) {
				r.eventCounts[eventUnboundedRead]++
			} else if !errors.Is(err, ErrNotCached) {
				requireErrorIs(r.t, err, ErrUnreadable)
			}
		}
		r.checkRead(copyID, read, expected)
	}
	if r.errorInterval.Load() == 0 {
		m.checkChanges(r.t, r.e, copyID, r.faultRandom)
	}
}

func (r *replay) checkRead(copyID protocol.CopyID, read *protocol.Read, expected protocol.ReadResult) {
	r.retryAfterFaults(func() error {
		result, err := r.e.Read(copyID, read)
		if err == nil {
			requireEqual(r.t, fmt.Sprintf("result of %+v", read), result, expected)
		}
		return err
	})
}

func (r *replay) checkLookup(index int) {
	var writes []protocol.Write
	var expected []protocol.Document
	for range chooseSize(r.random, 1, 500) {
		write := protocol.Write{Action: []protocol.Action{protocol.ActionIndex, protocol.ActionUpdate}[r.random.IntN(2)], Key: generateKey(r.random)}
		writes, expected = append(writes, write), append(expected, r.models[index].getDocument(write.Key, write.Action != protocol.ActionUpdate))
	}
	for len(writes) > 0 {
		r.retryAfterFaults(func() error {
			documents, err := r.e.LookupBounded(r.copyIDs[index], writes)
			if errors.Is(err, ErrNeedsScan) {
				documents, err = r.e.Lookup(r.copyIDs[index], writes)
			}
			if err == nil {
				requireEqual(r.t, "lookup", documents, expected[:max(len(documents), 1)])
				writes, expected = writes[len(documents):], expected[len(documents):]
			}
			return err
		})
	}
}

func (r *replay) checkContents(index int, m *model) {
	r.checkRead(r.copyIDs[index], exportAll, m.computeResult(exportAll))
	r.checkTimeline(index, m)
	m.checkChanges(r.t, r.e, r.copyIDs[index], r.faultRandom)
}

func (r *replay) compareChecksum(index int) {
	r.errorInterval.Store(0) // A failed checksum is not computed again.
	m := r.models[index]
	m.appendEntry(protocol.Entry{Operation: protocol.OperationChecksum, Version: protocol.ChecksumSum})
	r.applyLog(index)
	hash, documentCount := r.e.getChecksum(r.t, r.copyIDs[index], m.getSeqNo())
	r.checksums = append(r.checksums, hash, documentCount)
}

// forceMerge sometimes starts on a disk that is too small, on which it must end too.
func (r *replay) forceMerge(index int) {
	m := r.models[index]
	m.appendEntry(protocol.Entry{Operation: protocol.OperationNoop})
	r.applyLog(index)
	r.flushCopies()
	r.discardChecksumJobs()
	r.writes.rewrittenSize += r.getStoredSize()
	if r.faultRandom.IntN(2) == 0 {
		r.writes.hasFaults = true
		r.disk.setFreeSize(r.diskReserve + r.faultRandom.Int64N(int64(r.e.store.GetSize(r.copyIDs[index]))+1))
	}
	r.errorInterval.Store([]int64{0, 0, 300}[r.faultRandom.IntN(3)])
	r.writes.hasFaults = r.writes.hasFaults || r.errorInterval.Load() > 0
	waitForMerge := r.e.startForceMerge(r.t, r.copyIDs[index], m)
	timer := time.AfterFunc(100*time.Millisecond, func() { r.errorInterval.Store(0) }) // A long merge would never get past the errors.
	err := waitForMerge()
	timer.Stop()
	if errors.Is(err, storage.ErrLacksSpace) {
		r.eventCounts[eventLackOfSpace]++
	}
	r.errorInterval.Store(0)
	if errors.Is(err, storage.ErrLacksSpace) || errors.Is(err, syscall.EIO) {
		r.waitUntilIdle()
		err = waitForMerge()
	}
	requireNoError(r.t, err)
	r.checkErasure(index)
}

// discardChecksumJobs does not wait for checksumIdleTimeout, after which the jobs that a restart has added release their files.
func (r *replay) discardChecksumJobs() {
	for index, copyID := range r.copyIDs {
		r.e.checksums.discardUnstartedJobsBefore(copyID, r.models[index].getSeqNo()+1)
	}
}

// transferCopy replaces a copy by the installation of its snapshot.
func (r *replay) transferCopy(index int) {
	targetID := slices.Max(r.copyIDs[:]) + 1
	r.e.CreateCopy(testShard, targetID)
	r.retryAfterFaults(func() error {
		var snapshot bytes.Buffer
		err := r.e.WriteSnapshot(r.copyIDs[index], &snapshot)
		r.writes.rewrittenSize += int64(snapshot.Len())
		if err == nil {
			_, err = r.e.InstallSnapshot(targetID, &snapshot)
		}
		return err
	})
	r.e.DropCopy(r.copyIDs[index])
	r.copyIDs[index] = targetID
	r.checkTimeline(index, r.models[index])
}

func (r *replay) deleteLargeDocuments(index int) {
	for _, key := range r.listLiveKeys(r.models[index], true) {
		r.models[index].appendWrite(key, nil)
	}
	r.applyLog(index)
	r.checkSpace()
}

// overwriteTinyDocuments has a bound of its own, which the earlier writes cannot pay for.
func (r *replay) overwriteTinyDocuments(index int) {
	r.waitUntilIdle()
	r.checkWrites()
	r.resetWrites()
	m := r.models[index]
	for range 8 {
		for _, key := range r.listLiveKeys(m, false) {
			m.appendWrite(key, r.generateSource(key))
		}
		r.applyLog(index)
		r.waitUntilIdle()
	}
	r.checkWrites()
}

// crashEngine crashes during a flush, at a change of the disk that may also fail. The next engine has other table limits.
func (r *replay) crashEngine() {
	r.endFaults()
	e, disk, remainingCount, hasWriteError := r.e, r.memoryDisk, r.faultRandom.Int64N(60), r.faultRandom.IntN(3) == 0
	config := vfs.CrashCloneCfg{UnsyncedDataPercent: r.faultRandom.IntN(101), RNG: rand.New(rand.NewPCG(r.faultRandom.Uint64(), 0))}
	captureImage := sync.OnceValue(func() crashImage {
		flushed := e.getFlushed()
		return crashImage{fs: disk.CrashClone(config), flushed: flushed}
	})
	var mutationCount atomic.Int64
	r.onMutation.Store(new(func() error {
		if mutationCount.Add(1) != remainingCount {
			return nil
		} else if hasWriteError {
			return syscall.EIO
		}
		captureImage()
		return nil
	}))
	e.RequestFlush()
	waitUntil(r.t, "the flush ends", func() bool { return e.GetBufferedSize() == 0 || e.getFailure() != nil })
	image := captureImage()
	r.onMutation.Store(nil)
	_ = e.Close() // The image has been taken.
	if e.getFailure() != nil && hasWriteError {
		r.eventCounts[eventWriteError]++
	} else {
		requireNoError(r.t, e.getFailure())
	}
	requireEqual(r.t, "damaged copies", e.getDamaged(), nil)
	r.eventCounts[eventCrash]++
	r.tuning.Limits = generateLimits(r.faultRandom)
	r.recoverCopies(image)
}

func (r *replay) recoverCopies(image crashImage) {
	r.openEngine(image.fs)
	for _, stored := range r.e.storedCopies {
		requireEqual(r.t, "IsDamaged", stored.IsDamaged, false)
		if !slices.Contains(r.copyIDs[:], stored.Copy) {
			r.e.DropCopy(stored.Copy)
		}
	}
	r.resetWrites()
	r.writes.hasFaults = true // The interrupted merges are repeated.
	for index, copyID := range r.copyIDs {
		r.e.CreateCopy(testShard, copyID)
		seqNo := r.e.GetSummary(copyID).Applied.SeqNo
		if seqNo < image.flushed[copyID] {
			r.t.Fatalf("copyID=%d recovered at seq_no %d, expected at least %d", copyID, seqNo, image.flushed[copyID])
		}
		r.checkContents(index, newModel(r.models[index].log[:seqNo]))
		r.applyLog(index)
	}
}
