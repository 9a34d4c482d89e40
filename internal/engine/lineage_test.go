package engine

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
)

// A rebuild and a backup both store a snapshot's encoded manifest.
func TestLineageSurvivesARestartAndASnapshot(t *testing.T) {
	const flushedTermCount, termCount = 200, 210
	var noops []protocol.Entry
	for term := uint64(1); term <= termCount; term++ {
		noop := protocol.NewNoop(protocol.TermID{byte(term)})
		noop.Position = protocol.Position{Term: term, SeqNo: term}
		noops = append(noops, noop)
	}
	disk := newTestDisk()
	e := openTestEngine(t, disk, 1<<20)
	e.CreateCopy(testShard, 1)
	e.Apply(1, noops[:flushedTermCount])
	e.flushThrough(t, 1, flushedTermCount)
	e = openTestEngine(t, disk.CrashClone(vfs.CrashCloneCfg{}), 1<<20)
	e.Apply(1, noops[flushedTermCount:])

	snapshot, err := e.OpenSnapshot(1)
	requireNoError(t, err)
	defer snapshot.Close()
	var records bytes.Buffer
	requireNoError(t, snapshot.WriteRecords(&records))
	manifest, err := storage.ReadManifest(bytes.NewReader(snapshot.Manifest.Encode()))
	requireNoError(t, err)
	e.CreateCopy(testShard+1, 2)
	_, err = e.InstallStaged(2, manifest, &records)
	requireNoError(t, err)
	summary := e.GetSummary(2)
	requireEqual(t, "lineage", summary.GetLineage(), lineage.Lineage{}.AppendEntries(noops))
}
