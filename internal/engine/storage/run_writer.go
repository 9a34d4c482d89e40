package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/table"
	"syncset/internal/resources"
)

// runWriter writes the tables of one run. Its files belong to it until a version has the run.
type runWriter struct {
	store       *Store
	copyID      protocol.CopyID
	compression table.Compression
	purpose     resources.IOPurpose
	// The horizons are those of the copy when the records were selected.
	purgeHorizon, expiryHorizon uint64
	run                         Run
	// current writes the last of run.Tables, or is nil.
	current  *table.Writer
	postings *postingWriter
}

// createFile starts the run's next table.
func (w *runWriter) createFile() (vfs.File, error) {
	number := w.store.lastTableNumber.Add(1)
	w.run.Tables = append(w.run.Tables, table.Info{Number: number})
	return w.store.createTableFile(w.store.getTablePath(w.copyID, number), w.purpose)
}

func (w *runWriter) setLastInfo(info table.Info) {
	last := &w.run.Tables[len(w.run.Tables)-1]
	info.Number = last.Number
	*last = info
}

func (w *runWriter) addRecord(key protocol.Key, value []byte) error {
	if w.current == nil {
		file, err := w.createFile()
		if err != nil {
			return err
		}
		w.current = table.NewWriter(file, w.compression, w.store.options.Limits)
	}
	seqNo, isLive := PeekValue(value)
	size := uint64(len(key) + len(value))
	if !isLive {
		w.run.LastTombstoneSeqNo = max(w.run.LastTombstoneSeqNo, seqNo)
	}
	// An invisible record only hides an earlier one, so another merge would not remove it.
	if isLive && seqNo > w.expiryHorizon {
		w.run.LiveCount, w.run.LiveSize = w.run.LiveCount+1, w.run.LiveSize+size
		if err := w.postings.addDocument(key, value, seqNo); err != nil {
			return err
		}
	} else if !isLive && seqNo > w.purgeHorizon {
		w.run.TombstoneSize += size
	}
	if err := w.current.Add(key, value, seqNo); err != nil || !w.current.IsFull() {
		return err
	}
	return w.finishTable()
}

func (w *runWriter) finishTable() error {
	current := w.current
	if w.current = nil; current == nil {
		return nil
	}
	info, err := current.Finish()
	w.setLastInfo(info)
	return err
}

// finishRun follows the last record.
func (w *runWriter) finishRun() (err error) {
	if err = w.finishTable(); err == nil && w.postings != nil && len(w.run.Tables) > 0 {
		w.run.Postings, err = w.postings.finishTables()
		w.postings = nil
	}
	return err
}

// getWrittenSize returns the size of the run's files so far.
func (w *runWriter) getWrittenSize() (size int64) {
	if w.current != nil {
		size = w.current.GetSize()
	}
	return size + sumTableSizes(w.run.Tables) + sumTableSizes(w.run.Postings.Tables) + w.postings.getWrittenSize()
}

// openRuns returns the finished run, or nothing if it has no record.
func (w *runWriter) openRuns() []*run {
	if len(w.run.Tables) == 0 {
		return nil
	}
	return []*run{w.store.openRun(w.copyID, w.run)}
}

func (w *runWriter) discardFiles() {
	_ = w.finishTable()
	w.postings.discardFiles()
	w.store.deleteUnlistedTables(w.copyID, w.run.ListTables())
	w.run.Tables, w.run.Postings = nil, Postings{}
}
