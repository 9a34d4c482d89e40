// Package salvage exports what is readable of a shard's copies, straight from data directories.
package salvage

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidwall/gjson"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
	"syncset/internal/httpapi/documents"
	"syncset/internal/wal"
)

// keySuffixSize is the size of the position and the copy id in a sorter key.
const keySuffixSize = 24

// Result describes a finished export. DocumentCount includes the tombstones.
type Result struct {
	CopyCount, DocumentCount int
	// Skipped names the data that could not be read. It is nil if there was none.
	Skipped error
}

// sorter orders all versions of each document by position, on disk, because a shard can exceed memory. Its keys are
// the size of the document's key, that key, the position and the copy id. A value is an export or deletion line, or empty for an expired document.
type sorter struct {
	ctx       context.Context
	database  *pebble.DB
	key, line []byte
	err       error
	timeline  timeline
	suffixes  []logSuffix
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// Export writes the newest readable version of each document or tombstone in any of the shard's copies, in the format of the
// export command. It changes nothing in dataDirectories.
func Export(ctx context.Context, dataDirectories []string, shard protocol.ShardID, output io.Writer) (result Result, err error) {
	temporaryDirectory, err := os.MkdirTemp("", "syncset-salvage-")
	if err != nil {
		return result, err
	}
	defer os.RemoveAll(temporaryDirectory)
	database, err := pebble.Open(temporaryDirectory, &pebble.Options{DisableWAL: true, MemTableSize: 64 << 20, Logger: quietLogger{pebble.DefaultLogger}})
	if err != nil {
		return result, err
	}
	defer database.Close()
	s := &sorter{ctx: ctx, database: database, timeline: timeline{firstSeqNos: map[uint64]uint64{}, firstTermEnds: map[protocol.CopyID]uint64{}}}
	for _, directory := range dataDirectories {
		if err := s.addCopies(directory, shard, &result); err != nil {
			return result, err
		}
	}
	if result.CopyCount == 0 {
		return result, fmt.Errorf("no --data-dir has a copy with --shard-id %d", shard)
	}
	for _, suffix := range s.suffixes {
		s.addEntries(s.timeline.dropReplacedEntries(suffix), &suffix)
	}
	if s.err != nil {
		return result, s.err
	}
	result.DocumentCount, err = s.writeNewestVersions(output)
	return result, err
}

func (s *sorter) addCopies(dataDirectory string, shard protocol.ShardID, result *Result) error {
	tables, err := storage.OpenSalvager(vfs.Default, filepath.Join(dataDirectory, "engine"))
	if err != nil {
		return err
	}
	result.Skipped = errors.Join(result.Skipped, s.timeline.readSavedState(dataDirectory, shard))
	logDirectory := filepath.Join(dataDirectory, "log")
	for _, copyID := range tables.ListCopies(shard) {
		suffix := logSuffix{copyID: copyID, committedSeqNo: wal.SalvageCommittedSeqNo(vfs.Default, logDirectory, copyID), expiryHorizon: tables.GetExpiryHorizon(copyID)}
		tableError := tables.VisitDocuments(copyID, func(document *protocol.Document) {
			suffix.committedSeqNo = max(suffix.committedSeqNo, document.SeqNo)
			s.timeline.addPosition(copyID, document.Position)
			s.addVersion(document, &suffix)
		})
		// The log also retains flushed entries, which can replace those of a bad block.
		entries, logError := wal.SalvageEntries(vfs.Default, logDirectory, copyID, 0)
		committedCount := 0
		for i := range entries {
			s.timeline.addPosition(copyID, entries[i].Position)
			if entries[i].SeqNo <= suffix.committedSeqNo {
				committedCount++
			}
		}
		s.addEntries(entries[:committedCount], &suffix)
		suffix.entries = slices.Clone(entries[committedCount:])
		s.suffixes = append(s.suffixes, suffix)
		result.CopyCount++
		result.Skipped = errors.Join(result.Skipped, logError, tableError)
	}
	return s.err
}

func (s *sorter) addEntries(entries []protocol.Entry, suffix *logSuffix) {
	for i := range entries {
		if entries[i].Operation.HasKey() {
			s.addVersion(new(entries[i].ToDocument()), suffix)
		}
	}
}

func (s *sorter) addVersion(document *protocol.Document, suffix *logSuffix) {
	if s.err = cmp.Or(s.err, s.ctx.Err()); s.err != nil {
		return
	}
	s.key = append(binary.AppendUvarint(s.key[:0], uint64(len(document.Key))), document.Key...)
	s.key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(s.key, document.Term), document.SeqNo)
	s.key = binary.BigEndian.AppendUint64(s.key, suffix.copyID)
	s.line = s.line[:0]
	if !document.IsLive {
		s.line = documents.AppendDeletionLine(s.line, document)
	} else if document.SeqNo > suffix.expiryHorizon {
		s.line = documents.AppendExportLine(s.line, document)
	}
	s.err = s.database.Set(s.key, s.line, pebble.NoSync)
}

func (s *sorter) writeNewestVersions(output io.Writer) (documentCount int, err error) {
	iterator, err := s.database.NewIter(nil)
	if err != nil {
		return 0, err
	}
	buffered := bufio.NewWriter(output)
	var key, keySuffix, line []byte
	for iterator.Last(); iterator.Valid() && s.ctx.Err() == nil; {
		key, line = append(key[:0], iterator.Key()[:len(iterator.Key())-keySuffixSize]...), append(line[:0], iterator.Value()...)
		keySuffix = append(keySuffix[:0], iterator.Key()[len(key):]...)
		for laterTerm, hasSeenKeptCopy := uint64(0), false; iterator.Valid() && bytes.HasPrefix(iterator.Key(), key); iterator.Prev() {
			term := binary.BigEndian.Uint64(iterator.Key()[len(key):])
			isKept := s.timeline.isKeptSinceRecovery(binary.BigEndian.Uint64(iterator.Key()[len(iterator.Key())-8:]))
			if (s.timeline.startsHistoryBetween(term, laterTerm) || isKept && !hasSeenKeptCopy) && hasLaterTimestamp(iterator.Value(), line) {
				keySuffix, line = append(keySuffix[:0], iterator.Key()[len(key):]...), append(line[:0], iterator.Value()...)
			}
			laterTerm, hasSeenKeptCopy = term, hasSeenKeptCopy || isKept
		}
		if len(line) > 0 {
			term, copyID := binary.BigEndian.Uint64(keySuffix), binary.BigEndian.Uint64(keySuffix[keySuffixSize-8:])
			line = append(s.timeline.appendPositionLimit(bytes.TrimSuffix(line, []byte("}\n")), copyID, term), "}\n"...)
			_, _ = buffered.Write(line) // Flush returns the error.
			documentCount++
		}
	}
	return documentCount, errors.Join(iterator.Close(), s.ctx.Err(), buffered.Flush())
}

// hasLaterTimestamp applies the import's rule to two histories: the new one may have accepted a late write, because it lacked the newer version.
func hasLaterTimestamp(oldHistoryLine, line []byte) bool {
	version := gjson.GetBytes(line, "_version").Uint()
	return version >= document.MinTimestampVersion && gjson.GetBytes(oldHistoryLine, "_version").Uint() > version && !gjson.GetBytes(line, "_deleted").Bool()
}
