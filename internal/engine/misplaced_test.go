package engine

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
)

func TestMisplacedTableIsNotSalvaged(t *testing.T) {
	disk := newTestDisk()
	e := openTestEngine(t, disk, 0)
	for copyID, source := range map[protocol.CopyID]string{1: `{"owner":1}`, 2: `{"owner":2}`} {
		e.CreateCopy(testShard+copyID, copyID)
		e.Apply(copyID, newModel(nil).appendWrite(protocol.NewKey("", "1"), []byte(source)))
		e.flushThrough(t, copyID, 1)
	}
	requireNoError(t, e.Close())
	paths := listTablePaths(t, disk)
	if strings.Contains(paths[0], "copy2") {
		paths[0], paths[1] = paths[1], paths[0]
	}
	requireNoError(t, vfs.Copy(disk, paths[1], paths[0]))
	salvager, err := storage.OpenSalvager(disk, disk.PathDir(paths[0]))
	requireNoError(t, err)
	err = salvager.VisitDocuments(1, func(document *protocol.Document) { t.Errorf("copy 1 has the document %s", document.Source) })
	if _, hasAllTables := salvager.ReadSummary(1); err == nil || hasAllTables {
		t.Errorf("err=%v and hasAllTables=%t, expected an error and false", err, hasAllTables)
	}
}
