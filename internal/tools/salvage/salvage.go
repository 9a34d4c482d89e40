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
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"syncset/internal/core/protocol"
	"syncset/internal/core/recordmerge"
	"syncset/internal/engine/storage"
	"syncset/internal/httpapi/documents"
)

// keySuffixSize is the size of the copy's index and the position in a sorter key.
const keySuffixSize = 24

// Result describes a finished export. DocumentCount includes the tombstones.
type Result struct {
	CopyCount, DocumentCount int
	// SuffixCount counts the quarantined suffixes that were read, and OmittedRoutineCount the writes of the others.
	SuffixCount, OmittedRoutineCount int
	// UnconfirmedCount lines are of entries that no copy knows to be committed.
	UnconfirmedCount int
	// HasUnlistedPurges is set if a copy has purged deletions, and no line's origin can tell that to an import.
	HasUnlistedPurges bool
	// Skipped names the data that could not be read. It is nil if there was none.
	Skipped error
}

// sorter groups the records by key, on disk, because a shard can exceed memory. Its keys are the size of the record's
// key (uint16), that key, the copy's index and the position. Its values are those of a table.
type sorter struct {
	ctx        context.Context
	database   *pebble.DB
	key, value []byte
	// copies lacks the copy that is being read.
	copies       []recordmerge.Copy
	err, skipped error

	includesRoutine bool
	// suffixCount of the copies are quarantined suffixes.
	suffixCount, omittedRoutineCount int
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// Export writes the newest readable version of each document or tombstone in any of the shard's copies, in the format of the
// export command. A key that two histories changed can have a line for each. It changes nothing in dataDirectories.
// It also reads the shard's quarantined entries, but the routine ones only with includesRoutine.
func Export(ctx context.Context, dataDirectories []string, shard protocol.ShardID, includesRoutine bool, output io.Writer) (result Result, err error) {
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
	s := &sorter{ctx: ctx, database: database, includesRoutine: includesRoutine}
	// Of two equal records the selector takes the first, and only a quarantined one is listed after its replacement.
	for _, directory := range dataDirectories {
		s.addQuarantine(directory, shard)
	}
	for _, directory := range dataDirectories {
		if err := s.addCopies(directory, shard); err != nil {
			return result, err
		}
	}
	result = Result{CopyCount: len(s.copies) - s.suffixCount, SuffixCount: s.suffixCount, OmittedRoutineCount: s.omittedRoutineCount, Skipped: s.skipped}
	if len(s.copies)+s.omittedRoutineCount == 0 {
		return result, errors.Join(fmt.Errorf("no --data-dir has a copy with --shard-id %d", shard), s.skipped)
	}
	selector, buffered := recordmerge.NewSelector(s.copies), bufio.NewWriter(output)
	var lastLine []byte
	var keyChecksum uint64
	err = s.visitKeys(func(records []recordmerge.Record) {
		for _, selected := range selector.SelectRecords(records) {
			_, _ = buffered.Write(lastLine) // Flush returns the error.
			if result.DocumentCount++; selected.Offered != "" {
				lastLine = documents.AppendSalvagedLine(lastLine[:0], &selected.Document, selected.Offered)
			} else {
				lastLine = documents.AppendUnconfirmedLine(lastLine[:0], &selected.Document, selected.UncommittedOrigin)
				result.UnconfirmedCount++
			}
			keyChecksum += recordmerge.HashKey(selected.Key)
		}
	})
	if removal := selector.NewRemovalOrigin(); removal != "" && lastLine != nil && err == nil && s.skipped == nil {
		lastLine = documents.AddRemovalProof(lastLine, removal, keyChecksum)
	}
	_, _ = buffered.Write(lastLine)
	result.HasUnlistedPurges = result.DocumentCount == 0 && slices.ContainsFunc(s.copies, func(c recordmerge.Copy) bool { return c.Summary.PurgeHorizon != 0 })
	return result, errors.Join(err, buffered.Flush())
}

func (s *sorter) addRecord(stored *protocol.Document) {
	if s.err = cmp.Or(s.err, s.ctx.Err()); s.err != nil {
		return
	}
	s.key = append(binary.BigEndian.AppendUint16(s.key[:0], uint16(len(stored.Key))), stored.Key...)
	for _, number := range []uint64{uint64(len(s.copies)), stored.Term, stored.SeqNo} {
		s.key = binary.BigEndian.AppendUint64(s.key, number)
	}
	entry := protocol.Entry{
		Operation: protocol.OperationDelete, Position: stored.Position, HasRouting: stored.HasRouting,
		Version: stored.Version, VersionFlags: stored.VersionFlags, Origin: stored.Origin,
	}
	if stored.IsLive {
		entry.Operation = protocol.OperationCreate
	}
	s.value = append(storage.AppendValueHeader(s.value[:0], &entry), stored.Source...)
	s.err = s.database.Set(s.key, s.value, pebble.NoSync)
}

// visitKeys calls visit with the records of each key.
func (s *sorter) visitKeys(visit func([]recordmerge.Record)) error {
	iterator, err := s.database.NewIter(nil)
	if err != nil {
		return err
	}
	var records []recordmerge.Record
	for iterator.First(); iterator.Valid() && s.ctx.Err() == nil; visit(records) {
		prefix := bytes.Clone(iterator.Key()[:len(iterator.Key())-keySuffixSize])
		for records = records[:0]; iterator.Valid() && bytes.HasPrefix(iterator.Key(), prefix); iterator.Next() {
			stored, err := storage.DecodeValue(protocol.ViewKey(prefix[2:]), bytes.Clone(iterator.Value()))
			if err != nil {
				return errors.Join(err, iterator.Close())
			}
			records = append(records, recordmerge.Record{Document: stored, CopyIndex: int(binary.BigEndian.Uint64(iterator.Key()[len(prefix):]))})
		}
	}
	return errors.Join(iterator.Close(), s.ctx.Err())
}
