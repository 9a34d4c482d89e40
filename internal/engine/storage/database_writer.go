package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"

	"syncset/internal/core/protocol"
)

// maxRawFileSize splits a large snapshot, so that later compactions need not rewrite all of it.
const maxRawFileSize = 192 << 20

// fileSequence writes ascending keys to staged table files, which it creates on demand.
type fileSequence struct {
	store  *Store
	paths  []string
	writer *sstable.Writer
	// rawSize is the size of the keys and values in writer.
	rawSize int
}

// addRecord writes a deletion if value is nil.
func (q *fileSequence) addRecord(pebbleKey, value []byte) error {
	if q.rawSize >= maxRawFileSize {
		if err := q.finishFile(); err != nil {
			return err
		}
	}
	if q.writer == nil {
		path := q.store.getPath(stagingName, fmt.Sprintf("%d.sst", q.store.lastTableNumber.Add(1)))
		file, err := q.store.createTableFile(path)
		if err != nil {
			return err
		}
		q.paths = append(q.paths, path)
		q.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), q.store.writerOptions)
	}
	q.rawSize += len(pebbleKey) + len(value)
	if value == nil {
		return q.writer.Delete(pebbleKey)
	}
	return q.writer.Set(pebbleKey, value)
}

func (q *fileSequence) finishFile() error {
	writer := q.writer
	if q.writer, q.rawSize = nil, 0; writer == nil {
		return nil
	}
	return writer.Close()
}

// discardFiles deletes what has not been ingested. If that fails, the next Open does it.
func (q *fileSequence) discardFiles() {
	_ = q.finishFile()
	for _, path := range q.paths {
		_ = q.store.fileSystem.Remove(path)
	}
}

// databaseWriter writes the tables that the database ingests for one copy.
type databaseWriter struct {
	copyID              protocol.CopyID
	records, tombstones fileSequence
	key                 []byte
}

func (s *Store) newDatabaseWriter(copyID protocol.CopyID) *databaseWriter {
	return &databaseWriter{copyID: copyID, records: fileSequence{store: s}, tombstones: fileSequence{store: s}}
}

func (w *databaseWriter) addRecord(key protocol.Key, value []byte) error {
	if seqNo, isLive := PeekValue(value); !isLive {
		if err := w.tombstones.addRecord(w.encodeKey(tombstoneTag, key), protocol.AppendUvarints(nil, seqNo)); err != nil {
			return err
		}
	}
	return w.records.addRecord(w.encodeKey("", key), value)
}

func (w *databaseWriter) encodeKey(tag, key protocol.Key) []byte {
	w.key = append(appendKey(w.key[:0], w.copyID, tag), key...)
	return w.key
}

// finishState adds the state that the copy has with these records, and makes the files durable.
func (w *databaseWriter) finishState(state CopyState) error {
	encoded := protocol.AppendUvarints(nil, state.Applied.Term, state.Applied.SeqNo, state.DocumentCount, state.PurgeHorizon)
	if err := w.records.addRecord(w.encodeKey(stateTag, ""), encoded); err != nil {
		return err
	}
	return w.finishFiles()
}

func (w *databaseWriter) finishFiles() error {
	return errors.Join(w.records.finishFile(), w.tombstones.finishFile())
}

func (w *databaseWriter) listPaths() []string {
	return slices.Concat(w.records.paths, w.tombstones.paths)
}

func (w *databaseWriter) discardFiles() {
	w.records.discardFiles()
	w.tombstones.discardFiles()
}
