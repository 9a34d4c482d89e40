package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
)

const (
	// writebackSize is the most dirty data that a table accumulates before its writeback starts, so
	// that its final fsync does not queue a burst ahead of the log's.
	writebackSize = 512 << 10
	// maxRawFileSize splits a large snapshot, so that later compactions need not rewrite all of it.
	maxRawFileSize = 192 << 20
	// maxTableHashCount bounds the memory for updating the key filters. A larger snapshot discards
	// them instead, and they are rebuilt on demand.
	maxTableHashCount = 2 << 20
)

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
		file, err := q.store.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackSize})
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

// TableWriter writes records of one copy. It must be passed to Commit after Finish, or discarded.
type TableWriter struct {
	copyID              protocol.CopyID
	records, tombstones fileSequence
	hashes              hashLists
	key                 []byte
}

// CreateTable starts a table.
func (s *Store) CreateTable(copyID protocol.CopyID) *TableWriter {
	return &TableWriter{copyID: copyID, records: fileSequence{store: s}, tombstones: fileSequence{store: s}}
}

// Add appends a record. key must be storable and exceed all earlier keys.
func (w *TableWriter) Add(key protocol.Key, value []byte) error {
	if w.hasAllHashes() {
		w.hashes.addKey(key)
	}
	if seqNo, isTombstone := getTombstoneSeqNo(value); isTombstone {
		if err := w.tombstones.addRecord(w.encodeKey(tombstoneTag, key), protocol.AppendUvarints(nil, seqNo)); err != nil {
			return err
		}
	}
	return w.records.addRecord(w.encodeKey("", key), value)
}

func (w *TableWriter) hasAllHashes() bool {
	return len(w.hashes[wholeKeyFilter])+len(w.hashes[routingFilter]) < maxTableHashCount
}

func (w *TableWriter) encodeKey(tag, key protocol.Key) []byte {
	w.key = append(appendKey(w.key[:0], w.copyID, tag), key...)
	return w.key
}

// Finish adds the state that the copy has with these records, and makes the files durable.
func (w *TableWriter) Finish(state CopyState) error {
	if err := w.records.addRecord(w.encodeKey(stateTag, ""), encodeState(state)); err != nil {
		return err
	}
	return w.finishFiles()
}

func (w *TableWriter) finishFiles() error {
	return errors.Join(w.records.finishFile(), w.tombstones.finishFile())
}

func (w *TableWriter) listPaths() []string {
	return slices.Concat(w.records.paths, w.tombstones.paths)
}

// Discard deletes the table's staged files.
func (w *TableWriter) Discard() {
	w.records.discardFiles()
	w.tombstones.discardFiles()
}
