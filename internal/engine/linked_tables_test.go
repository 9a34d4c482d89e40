package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/table"
)

var errInterruptedTransfer = errors.New("the transfer is interrupted")

// linkFixture has a target whose outdated copy lacks the last 5% of the sender's entries, and has one table.
type linkFixture struct {
	t              *testing.T
	model          *model
	disk           *testDisk
	sender, target *testEngine
	// readSize counts the staged bytes that the target has read.
	readSize int
	// onReceive precedes each read of the second half of an increment.
	onReceive func()
}

func newLinkFixture(t *testing.T) *linkFixture {
	t.Parallel()
	const entryCount, keptCount = 400, 380
	random := rand.New(rand.NewPCG(1, 0))
	f := &linkFixture{t: t, model: newModel(nil), disk: newTestDisk(), sender: openTestEngine(t, newTestDisk(), 0), onReceive: func() {}}
	f.model.appendTerms(random, entryCount, func() { f.model.appendWrite(formatScanKey(len(f.model.log)), generateSource(random, 2000)) })
	f.sender.CreateCopy(testShard, sourceCopyID)
	f.sender.Apply(sourceCopyID, f.model.log)
	f.target = openTestEngine(t, f.disk, 0)
	f.target.CreateCopy(testShard, outdatedCopyID)
	f.target.Apply(outdatedCopyID, f.model.log[:keptCount])
	f.target.flushThrough(t, outdatedCopyID, keptCount)
	f.target.waitUntilIdle(t)
	f.target.CreateCopy(testShard, rebuiltCopyID)
	return f
}

// flipBit corrupts a record in the middle of the outdated copy's table, which no background work reads.
func (f *linkFixture) flipBit() {
	paths := listTablePaths(f.t, f.disk)
	requireEqual(f.t, "table count", len(paths), 1)
	contents := getFileContents(f.t, f.disk, paths[0])
	file, err := f.disk.OpenReadWrite(paths[0], vfs.WriteCategoryUnspecified)
	requireNoError(f.t, err)
	_, err = file.WriteAt([]byte{contents[len(contents)/2] ^ 1}, int64(len(contents)/2))
	requireNoError(f.t, errors.Join(err, file.Sync(), file.Close()))
}

func (f *linkFixture) restartTarget() {
	f.disk = f.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 0))})
	f.target = openTestEngine(f.t, f.disk, 0)
}

type readerFunction func([]byte) (int, error)

func (read readerFunction) Read(buffer []byte) (int, error) { return read(buffer) }

// transferCopy makes one attempt, whose second half is lost if isInterrupted is set.
func (f *linkFixture) transferCopy(copyID, predecessorID protocol.CopyID, isInterrupted bool) error {
	countRead := func(size int) error { f.readSize += size; return nil }
	requireNoError(f.t, f.target.StageLocalTables(copyID, predecessorID, countRead))
	inventory := f.target.GetInventory(copyID)
	var increment bytes.Buffer
	requireNoError(f.t, f.sender.WriteIncrement(sourceCopyID, inventory, &increment, skipThrottle))
	first := bytes.NewReader(increment.Next(increment.Len() / 2))
	var second io.Reader = readerFunction(func(buffer []byte) (int, error) { f.onReceive(); return increment.Read(buffer) })
	if isInterrupted {
		second = iotest.ErrReader(errInterruptedTransfer)
	}
	_, err := f.target.InstallIncrement(copyID, inventory, io.MultiReader(first, second), countRead)
	return err
}

// requireRepair allows one failed attempt, which finds the corruption.
func (f *linkFixture) requireRepair(copyID, predecessorID protocol.CopyID) {
	f.t.Helper()
	if err := f.transferCopy(copyID, predecessorID, false); err != nil {
		requireErrorIs(f.t, err, table.ErrHashMismatch)
		requireNoError(f.t, f.transferCopy(copyID, predecessorID, false))
	}
	requireNoError(f.t, f.target.ValidateCopy(f.t.Context(), copyID, skipThrottle))
	f.model.checkContents(f.t, f.target, copyID)
}

func TestTablesOfAnIntactPredecessorAreNotRead(t *testing.T) {
	f := newLinkFixture(t)
	requireErrorIs(t, f.transferCopy(rebuiltCopyID, outdatedCopyID, true), errInterruptedTransfer)
	requireNoError(t, f.transferCopy(rebuiltCopyID, outdatedCopyID, false))
	requireEqual(t, "readSize", f.readSize, 0)
	f.target.DropCopy(outdatedCopyID)
	requireNoError(t, f.target.WaitForDroppedCopies(t.Context()))
	f.target = openTestEngine(t, f.disk.CrashClone(vfs.CrashCloneCfg{}), 0)
	f.model.checkContents(t, f.target, rebuiltCopyID)
}

func TestReplacementOfADamagedCopyDoesNotKeepTheTableOfItsPredecessor(t *testing.T) {
	// A crash can lose the damage flag, and a lack of space deletes the damaged copy before the outdated one.
	for _, event := range []string{"none", "restart", "lost flag", "deletion", "interruption and restart"} {
		t.Run(event, func(t *testing.T) {
			const nextCopyID = rebuiltCopyID + 1
			f := newLinkFixture(t)
			f.flipBit()
			requireNoError(t, f.transferCopy(rebuiltCopyID, outdatedCopyID, false))
			unflaggedDisk := f.disk.CrashClone(vfs.CrashCloneCfg{})
			requireErrorIs(t, f.target.ValidateCopy(t.Context(), rebuiltCopyID, skipThrottle), ErrDamagedCopy)
			switch event {
			case "restart":
				f.restartTarget()
			case "lost flag":
				f.disk, f.target = unflaggedDisk, openTestEngine(t, unflaggedDisk, 0)
			case "deletion":
				f.target.DropCopy(rebuiltCopyID)
				requireNoError(t, f.target.WaitForDroppedCopies(t.Context()))
			case "interruption and restart":
				f.target.CreateCopy(testShard, nextCopyID)
				requireNoError(t, f.target.StageLocalTables(nextCopyID, 0, skipThrottle))
				f.restartTarget()
			}
			if _, exists := f.target.ListCopies()[nextCopyID]; !exists {
				f.target.CreateCopy(testShard, nextCopyID)
			}
			f.requireRepair(nextCopyID, 0)
		})
	}
}

func TestLinksAreCheckedOnceThePredecessorIsDamaged(t *testing.T) {
	for _, isDuringAttempt := range []bool{false, true} {
		t.Run(fmt.Sprint("isDuringAttempt=", isDuringAttempt), func(t *testing.T) {
			f := newLinkFixture(t)
			f.flipBit()
			findDamage := func() {
				requireErrorIs(t, f.target.ValidateCopy(t.Context(), outdatedCopyID, skipThrottle), ErrDamagedCopy)
			}
			if isDuringAttempt {
				f.onReceive = findDamage
			}
			if err := f.transferCopy(rebuiltCopyID, outdatedCopyID, !isDuringAttempt); err == nil {
				t.Fatal("the first attempt has installed the corrupted table")
			}
			findDamage()
			f.requireRepair(rebuiltCopyID, outdatedCopyID)
		})
	}
}

func TestLinksFromBeforeARestartAreChecked(t *testing.T) {
	f := newLinkFixture(t)
	f.flipBit()
	requireErrorIs(t, f.transferCopy(rebuiltCopyID, outdatedCopyID, true), errInterruptedTransfer)
	f.restartTarget()
	f.requireRepair(rebuiltCopyID, 0)
}
