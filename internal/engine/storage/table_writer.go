package storage

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/table"
)

const (
	// writebackSize is the most dirty data that a table accumulates before its writeback starts, so
	// that its final fsync does not queue a burst ahead of the log's.
	writebackSize = 512 << 10
	// maxTableHashCount bounds the memory for updating the row cache and the database's key filters. A
	// larger snapshot discards them instead.
	maxTableHashCount = 2 << 20
)

func (s *Store) createTableFile(path string) (vfs.File, error) {
	file, err := s.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackSize}), nil
}

// TableWriter writes records of one copy that are newer than all stored ones. It must be passed to
// Commit after Finish, or discarded.
type TableWriter struct {
	store  *Store
	copyID protocol.CopyID
	// database is nil if the records go to runs. The last run is then the one that Add extends.
	database *databaseWriter
	runs     []*runWriter
	hashes   hashLists
	// hasCopiedTables is set if hashes lacks the keys of CopyRun.
	hasCopiedTables bool
}

// CreateTable starts writing, in the partitioned format if that is enabled or isPartitioned is set.
func (s *Store) CreateTable(copyID protocol.CopyID, isPartitioned bool) *TableWriter {
	w := &TableWriter{store: s, copyID: copyID}
	if w.startRun(); !isPartitioned && !s.isPartitioned.Load() {
		w.database = s.newDatabaseWriter(copyID)
	}
	return w
}

func (w *TableWriter) startRun() {
	w.runs = append(w.runs, &runWriter{store: w.store, copyID: w.copyID, compression: table.Fast})
}

// Add appends a record. key must be storable and exceed all earlier keys of its run.
func (w *TableWriter) Add(key protocol.Key, value []byte) error {
	if w.hasAllHashes() {
		w.hashes.addKey(key)
	}
	if w.database != nil {
		return w.database.addRecord(key, value)
	}
	return w.runs[len(w.runs)-1].addRecord(key, value)
}

// EndRun declares that the added records are those through lastSeqNo. Later ones start another run.
// Runs can be written in any order.
func (w *TableWriter) EndRun(lastSeqNo uint64) error {
	last := w.runs[len(w.runs)-1]
	last.run.LastSeqNo = lastSeqNo
	w.startRun()
	return last.finishTable()
}

// CopyRun adds a run of another copy. openFile provides the file of each of its tables, in order.
func (w *TableWriter) CopyRun(source Run, openFile func(table.Info) (io.ReadCloser, error)) error {
	last := w.runs[len(w.runs)-1]
	last.run, w.hasCopiedTables = source, true
	last.run.Tables = nil
	for _, info := range source.Tables {
		input, err := openFile(info)
		if err != nil {
			return err
		}
		if err := errors.Join(last.copyTable(info, input), input.Close()); err != nil {
			return err
		}
	}
	return w.EndRun(source.LastSeqNo)
}

func (w *TableWriter) hasAllHashes() bool {
	return !w.hasCopiedTables && len(w.hashes[wholeKeyFilter])+len(w.hashes[routingFilter]) < maxTableHashCount
}

// Finish makes the files durable. state is that of the copy with these records.
func (w *TableWriter) Finish(state CopyState) error {
	if w.database != nil {
		return w.database.finishState(state)
	}
	return w.EndRun(state.Applied.SeqNo)
}

// buildVersion returns previous with the written records.
func (w *TableWriter) buildVersion(previous *version, state CopyState) *version {
	next := previous.deriveVersion(state, slices.Clip(previous.runs))
	if w.database != nil {
		if next.databaseSeqNo = state.Applied.SeqNo; !next.usesDatabase() {
			next.runs = []*run{w.store.openRun(w.copyID, Run{IsExternal: true})}
		}
		return next
	}
	next.hasManifest = true
	startSeqNo := previous.state.Applied.SeqNo
	slices.SortStableFunc(w.runs, func(a, b *runWriter) int { return cmp.Compare(a.run.LastSeqNo, b.run.LastSeqNo) })
	for _, written := range w.runs {
		if written.run.CleanSeqNo = max(written.run.CleanSeqNo, startSeqNo); len(written.run.Tables) > 0 {
			next.runs, startSeqNo = append(next.runs, written.openRuns()...), written.run.LastSeqNo
		}
	}
	return next
}

// Discard deletes the files that have not been committed.
func (w *TableWriter) Discard() {
	if w.database != nil {
		w.database.discardFiles()
	}
	for _, written := range w.runs {
		written.discardFiles()
	}
}
