package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/engine/table"
	"syncset/internal/resources"
)

// quarantineName holds the files of a database with copies that could not be converted, until no copy is damaged.
const quarantineName = "corrupt"

var databaseFilePattern = regexp.MustCompile(`^(\d+\.(sst|log)|(MANIFEST|OPTIONS)-\d+|(marker|temporary)\..+|LOCK|staging)$`)

// convertVersion1 rewrites each copy's part of a version 1 database as the copy's first run, and removes the
// database. A copy's manifest commits its conversion, so the next call continues after a crash. On a disk without
// ample space, its old tables are deleted before the next copy is written, which prevents a rollback until the end.
//
// A copy that cannot be read becomes damaged, and its tables move to the quarantine directory for salvage.
func (s *Store) convertVersion1() error {
	names, err := s.options.FS.List(s.options.Directory)
	if err != nil || !slices.ContainsFunc(names, databaseFilePattern.MatchString) {
		return err
	}
	for _, name := range names {
		_, number := parseCopyFileName(name)
		s.lastTableNumber.Store(max(s.lastTableNumber.Load(), number))
		// Pebble would validate this file, which has no checksum and holds no data.
		if strings.HasPrefix(name, "OPTIONS-") {
			err = errors.Join(err, s.options.FS.Remove(s.getPath(name)))
		}
	}
	hasUnconvertedCopy, lacksSpace := false, !s.hasSpaceBesideDatabase(names)
	for index := 0; index < len(s.registry.entries) && err == nil; index++ {
		entries := slices.Clone(s.registry.entries)
		if err = s.convertCopy(&entries[index], names); errors.Is(err, ErrCorrupted) {
			s.options.Logger.Error("copy is damaged, and cannot be converted", "copy", entries[index].id, "error", err)
			entries[index].isDamaged, hasUnconvertedCopy, err = true, true, nil
		}
		entries[index].preventsRollback = entries[index].preventsRollback || lacksSpace
		if err == nil && entries[index] != s.registry.entries[index] {
			err = s.registry.writeEntries(entries)
		}
	}
	if err != nil {
		return fmt.Errorf("convert disk version 1, which needs free space for one copy and continues at the next start: %w", err)
	}
	return s.removeDatabase(hasUnconvertedCopy)
}

// hasSpaceBesideDatabase reports whether twice the database's size is free. names lists the directory.
func (s *Store) hasSpaceBesideDatabase(names []string) bool {
	var databaseSize uint64
	for _, name := range names {
		if info, err := s.options.FS.Stat(s.getPath(name)); err == nil && databaseFilePattern.MatchString(name) {
			databaseSize += uint64(info.Size())
		}
	}
	usage, err := s.options.FS.GetDiskUsage(s.options.Directory)
	return err == nil && usage.AvailBytes >= 2*databaseSize
}

// convertCopy does nothing for a copy that does not use the database. names lists the directory.
func (s *Store) convertCopy(entry *registryEntry, names []string) error {
	manifest, err := s.loadManifest(*entry)
	if err != nil || manifest != nil && !manifest.startsWithExternalRun() {
		return err
	}
	// The database is opened for each copy, because a deleted table frees no space while it is open.
	database, err := pebble.Open(s.options.Directory, &pebble.Options{
		FS: s.fileSystem, Comparer: newVersion1Comparer(), Cache: s.blockCache, Logger: pebbleLogger{},
		ReadOnly: true, DisableTableStats: true,
		DisableConsistencyCheck: true,                                                                      // The tables of converted copies are gone.
		EventListener:           &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // The read returns the error.
	})
	if err != nil {
		return ClassifyReadError(err)
	}
	defer database.Close()
	if err := s.deleteConvertedTables(database, entry.id); err != nil {
		return err
	}
	summary, err := readVersion1Summary(database, entry.id)
	if err != nil {
		return err
	}
	expectedSeqNo, next := entry.flushedSeqNo, &version{state: CopyState{Shard: entry.shard, Summary: summary}}
	if manifest != nil {
		expectedSeqNo, next.state.Summary = manifest.Runs[0].LastSeqNo, manifest.Summary
		for _, description := range manifest.Runs[1:] {
			next.runs = append(next.runs, s.openRun(entry.id, description))
		}
	}
	if summary.Applied.SeqNo < expectedSeqNo {
		return fmt.Errorf("%w: the database ends at seq_no=%d, expected %d", ErrCorrupted, summary.Applied.SeqNo, expectedSeqNo)
	}
	if err := s.deleteInterruptedOutput(entry.id, next, names); err != nil {
		return err
	}
	s.options.Logger.Info("converting a copy from disk version 1", "copy", entry.id, "document_count", summary.DocumentCount)
	output := &runWriter{store: s, copyID: entry.id, compression: table.Fast, purpose: resources.IOMerge, purgeHorizon: next.state.PurgeHorizon}
	output.run.LastSeqNo = summary.Applied.SeqNo
	if err = writeVersion1Records(database, &summary, output); err == nil {
		next.runs = append(output.openRuns(), next.runs...)
		err = s.writeManifests(map[protocol.CopyID]*version{entry.id: next})
	}
	if err != nil {
		output.discardFiles()
		return err
	}
	entry.hasManifest = true
	return nil
}

// pebbleLogger drops all messages, since each failure of a read-only database is also returned.
type pebbleLogger struct{}

func (pebbleLogger) Infof(string, ...any)                   {}
func (pebbleLogger) Errorf(string, ...any)                  {}
func (pebbleLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }

// deleteConvertedTables deletes the database's tables of the copies before nextCopyID that no longer need them.
func (s *Store) deleteConvertedTables(database *pebble.DB, nextCopyID protocol.CopyID) (err error) {
	// DB.SSTables would fail once a table is deleted, and so hide those that an interrupted call has left.
	for _, level := range database.DebugCurrentVersion().Levels {
		for t := range level.All() {
			firstID, _ := decodeVersion1Key(t.Smallest().UserKey)
			lastID, _ := decodeVersion1Key(t.Largest().UserKey)
			index, isListed := slices.BinarySearchFunc(s.registry.entries, registryEntry{id: firstID}, compareCatalogEntries)
			if firstID != lastID || firstID >= nextCopyID || !isListed || s.registry.entries[index].isDamaged || !s.registry.entries[index].preventsRollback {
				continue
			}
			removalError := s.fileSystem.Remove(s.getPath(t.TableBacking.DiskFileNum.String() + tableSuffix))
			if !errors.Is(removalError, fs.ErrNotExist) {
				err = cmp.Or(err, removalError)
			}
		}
	}
	return err
}

// deleteInterruptedOutput deletes the copy's tables that kept does not list.
func (s *Store) deleteInterruptedOutput(copyID protocol.CopyID, kept *version, names []string) (err error) {
	keptTables := slices.Collect(kept.listTables())
	for _, name := range names {
		owner, number := parseCopyFileName(name)
		if owner == copyID && isTablePath(name) && !slices.ContainsFunc(keptTables, func(t *table.Table) bool { return t.Number == number }) {
			err = cmp.Or(err, s.fileSystem.Remove(s.getPath(name)))
		}
	}
	return err
}

// scanVersion1 visits the copy's records from start to before end, until visit fails.
func scanVersion1(database *pebble.DB, copyID protocol.CopyID, start, end protocol.Key, visit func(protocol.Key, []byte) error) error {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: encodeVersion1Key(copyID, start), UpperBound: encodeVersion1Key(copyID, end)})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		_, key := decodeVersion1Key(iterator.Key())
		err = visit(key, iterator.Value())
	}
	return cmp.Or(ClassifyReadError(iterator.Close()), err)
}

// readVersion1Summary returns the zero summary for a copy that was never flushed to the database.
func readVersion1Summary(database *pebble.DB, copyID protocol.CopyID) (summary partition.Summary, _ error) {
	err := scanVersion1(database, copyID, stateTag, stateTag+"\x00", func(_ protocol.Key, value []byte) error {
		input := protocol.Decoder{Remaining: value}
		summary = partition.NewUnpartitioned(input.ReadPosition(), input.ReadUvarint(), input.ReadUvarint())
		if input.HasFailed {
			return fmt.Errorf("%w: malformed state", ErrCorrupted)
		}
		return nil
	})
	return summary, err
}

func writeVersion1Records(database *pebble.DB, summary *partition.Summary, output *runWriter) error {
	err := scanVersion1(database, output.copyID, "", stateTag, func(key protocol.Key, value []byte) error {
		if !summary.IsVisible(PeekValue(value)) {
			return nil
		}
		return output.addRecord(key, value)
	})
	if err = cmp.Or(err, output.finishTable()); err == nil && output.run.LiveCount != summary.DocumentCount {
		return fmt.Errorf("%w: the database has %d documents, expected %d", ErrCorrupted, output.run.LiveCount, summary.DocumentCount)
	}
	return err
}

// removeDatabase deletes the database's files, or moves them to the quarantine directory.
func (s *Store) removeDatabase(isQuarantined bool) error {
	fileSystem, target := s.options.FS, s.getPath(quarantineName, time.Now().UTC().Format("20060102T150405.000000000"))
	names, err := fileSystem.List(s.options.Directory)
	if err == nil && isQuarantined {
		err = createDirectory(fileSystem, target)
	}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !databaseFilePattern.MatchString(name) }) {
		switch {
		case err != nil:
		case isQuarantined && isTablePath(name):
			err = fileSystem.Rename(s.getPath(name), fileSystem.PathJoin(target, name))
		default:
			err = fileSystem.RemoveAll(s.getPath(name))
		}
	}
	if err == nil && isQuarantined {
		err = syncDirectory(fileSystem, target)
	}
	return cmp.Or(err, syncDirectory(fileSystem, s.options.Directory))
}
