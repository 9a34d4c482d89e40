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
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/datadir"
	"syncset/internal/engine/storage"
	"syncset/internal/httpapi/documents"
	"syncset/internal/wal"
)

// keySuffixSize is the size of the position and the qualified copy id in a sorter key.
const keySuffixSize = 32

// Result describes a finished export. DocumentCount includes the tombstones.
type Result struct {
	CopyCount, DocumentCount int
	// Skipped names the data that could not be read. It is nil if there was none.
	Skipped error
}

// sorter orders all versions of each document by position, on disk, because a shard can exceed memory. Its keys are
// the size of the document's key, that key, the position and the qualified copy id. A value is an export or deletion line, or empty for an expired document.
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
// export command. A key that two histories changed can have a line for each. It changes nothing in dataDirectories.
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
	s := &sorter{ctx: ctx, database: database, timeline: timeline{
		firstSeqNos: map[uint64]uint64{}, firstTermEnds: map[qualifiedCopyID]uint64{}, commonEnds: map[[2]qualifiedCopyID]protocol.Position{},
		committedSeqNos: map[qualifiedCopyID]uint64{},
	}}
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
	// Without a readable node id, copies from before a recovery count as kept, which permits no additional overwrite.
	identity, _ := os.ReadFile(filepath.Join(dataDirectory, datadir.IdentityFileName))
	for _, copyID := range tables.ListCopies(shard) {
		suffix := logSuffix{
			copyID:         qualifiedCopyID{copyID, gjson.GetBytes(identity, "node_id").Uint()},
			committedSeqNo: wal.SalvageCommittedSeqNo(vfs.Default, logDirectory, copyID), expiryHorizon: tables.GetExpiryHorizon(copyID),
		}
		tableError := tables.VisitDocuments(copyID, func(document *protocol.Document) {
			suffix.committedSeqNo = max(suffix.committedSeqNo, document.SeqNo)
			s.timeline.addPosition(suffix.copyID, document.Position)
			s.addVersion(document, &suffix)
		})
		// The log also retains flushed entries, which can replace those of a bad block.
		entries, logError := wal.SalvageEntries(vfs.Default, logDirectory, copyID, 0)
		committedCount := 0
		for i := range entries {
			s.timeline.addPosition(suffix.copyID, entries[i].Position)
			if entries[i].SeqNo <= suffix.committedSeqNo {
				committedCount++
			}
		}
		s.addEntries(entries[:committedCount], &suffix)
		suffix.entries = slices.Clone(entries[committedCount:])
		s.timeline.committedSeqNos[suffix.copyID] = suffix.committedSeqNo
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
	s.key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(s.key, suffix.copyID.id), suffix.copyID.nodeID)
	s.line = s.line[:0]
	if !document.IsLive {
		s.line = documents.AppendDeletionLine(s.line, document)
	} else if document.SeqNo > suffix.expiryHorizon {
		s.line = documents.AppendExportLine(s.line, document)
	}
	s.err = s.database.Set(s.key, s.line, pebble.NoSync)
}

// visitKeys calls visit with the records of each key, in descending order of position.
func (s *sorter) visitKeys(visit func([]record)) error {
	iterator, err := s.database.NewIter(nil)
	if err != nil {
		return err
	}
	var key []byte
	var records []record
	for iterator.Last(); iterator.Valid() && s.ctx.Err() == nil; visit(records) {
		key, records = append(key[:0], iterator.Key()[:len(iterator.Key())-keySuffixSize]...), records[:0]
		for ; iterator.Valid() && bytes.HasPrefix(iterator.Key(), key); iterator.Prev() {
			suffix := iterator.Key()[len(key):]
			position := protocol.Position{Term: binary.BigEndian.Uint64(suffix), SeqNo: binary.BigEndian.Uint64(suffix[8:])}
			copyID := qualifiedCopyID{binary.BigEndian.Uint64(suffix[16:]), binary.BigEndian.Uint64(suffix[24:])}
			records = append(records, record{position, copyID, string(iterator.Value())})
		}
	}
	return errors.Join(iterator.Close(), s.ctx.Err())
}

func (s *sorter) writeNewestVersions(output io.Writer) (documentCount int, err error) {
	if s.timeline.recoveryTerm != 0 {
		if err := s.visitKeys(s.timeline.addCommonRecords); err != nil {
			return 0, err
		}
	}
	buffered := bufio.NewWriter(output)
	err = s.visitKeys(func(records []record) {
		for _, selected := range s.timeline.selectRecords(records) {
			s.line = append(s.line[:0], strings.TrimSuffix(selected.line, "}\n")...)
			s.line = append(s.timeline.appendPositionLimit(s.line, selected), "}\n"...)
			_, _ = buffered.Write(s.line) // Flush returns the error.
			documentCount++
		}
	})
	return documentCount, errors.Join(err, buffered.Flush())
}
