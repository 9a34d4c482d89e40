package engine

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/table"
	"syncset/internal/testutil"
)

func findStagedFile(t *testing.T, fs vfs.FS, copyID protocol.CopyID) string {
	names, err := fs.List(testDirectory)
	requireNoError(t, err)
	index := slices.IndexFunc(names, func(name string) bool {
		return strings.HasPrefix(name, fmt.Sprint("copy", copyID, "-")) && strings.Contains(name, "-staged-")
	})
	return fs.PathJoin(testDirectory, names[index])
}

func TestStagedTablesOutlastARestartButNotTheEmptyCopy(t *testing.T) {
	const restoredID, rebuiltID, droppedID = 2, 3, 4
	source, m := openEngineWithCopy(t, 0)
	for seed := range uint64(2) {
		source.Apply(1, m.appendScans(rand.New(rand.NewPCG(seed, 0)), 10*int(seed), 10*int(seed+1), 100)) // Replaced keys would start a merge.
		source.flushThrough(t, 1, m.getSeqNo())
	}
	source.Apply(1, m.appendScans(rand.New(rand.NewPCG(2, 0)), 20, 30, 10)) // These are in the record stream.
	snapshot, err := source.OpenSnapshot(1)
	requireNoError(t, err)
	defer snapshot.Close()
	tables, fs := snapshot.ListTables(), newTestDisk()
	e := openTestEngine(t, fs, 0)
	listUnstaged := func(copyID protocol.CopyID) []TableInfo {
		unstaged, err := e.ListUnstagedTables(copyID, snapshot.Manifest)
		requireNoError(t, err)
		return unstaged
	}
	stageTable := func(copyID protocol.CopyID, index int) {
		var file bytes.Buffer
		requireNoError(t, snapshot.WriteTable(index, &file))
		requireNoError(t, e.StageTable(copyID, tables[index], &file))
	}
	for _, copyID := range []protocol.CopyID{restoredID, rebuiltID, droppedID} {
		e.CreateCopy(testShard, copyID)
		requireEqual(t, "unstaged tables", len(listUnstaged(copyID)), len(tables))
		stageTable(copyID, 0)
	}
	unstaged, err := openTestEngine(t, fs.CrashClone(vfs.CrashCloneCfg{}), 0).ListUnstagedTables(droppedID, snapshot.Manifest)
	requireNoError(t, err)
	requireEqual(t, "unstaged tables after a power loss", unstaged, tables[1:])
	corruptDisk := fs.CrashClone(vfs.CrashCloneCfg{})
	file, err := corruptDisk.OpenReadWrite(findStagedFile(t, corruptDisk, droppedID), vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.WriteAt([]byte("corrupt"), tables[0].Size/2)
	requireNoError(t, errors.Join(err, file.Close()))
	unstaged, err = openTestEngine(t, corruptDisk, 0).ListUnstagedTables(droppedID, snapshot.Manifest)
	requireNoError(t, err)
	requireEqual(t, "unstaged tables after corruption", len(unstaged), len(tables))
	requireErrorIs(t, e.StageTable(restoredID, tables[1], bytes.NewReader(make([]byte, tables[1].Size))), table.ErrHashMismatch)
	requireNoError(t, e.Close())

	e = openTestEngine(t, fs, 0)
	requireEqual(t, "unstaged tables", listUnstaged(restoredID), tables[1:])
	for index := 1; index < len(tables); index++ {
		stageTable(restoredID, index)
	}
	var records, stream bytes.Buffer
	if _, err = e.InstallStaged(restoredID, snapshot.Manifest, &records); err == nil {
		t.Fatal("InstallStaged has accepted an empty record stream")
	}
	requireEqual(t, "unstaged tables after a failed download of the records", len(listUnstaged(restoredID)), 0)
	requireNoError(t, snapshot.WriteRecords(&records))
	_, err = e.InstallStaged(restoredID, snapshot.Manifest, &records)
	requireNoError(t, err)
	m.checkContents(t, e, restoredID)

	requireNoError(t, source.WriteSnapshot(1, &stream))
	_, err = e.InstallSnapshot(rebuiltID, &stream)
	requireNoError(t, err)
	e.DropCopy(droppedID)
	testutil.WaitUntil(t, "all staged tables are deleted", func() bool {
		names, err := fs.List(testDirectory)
		return err == nil && !slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, "staged") })
	})
	m.checkContents(t, e, rebuiltID)
}
