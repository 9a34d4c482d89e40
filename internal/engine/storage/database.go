package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/resources"
)

const (
	stagingName = "staging"
	// quarantineName holds the files of databases that could not be opened, until no copy is damaged.
	quarantineName = "corrupt"
)

// newPebbleOptions returns the settings that journal/engine.md compares.
func (s *Store) newPebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FS: s.fileSystem, Comparer: newComparer(), Cache: s.blockCache, Logger: pebbleLogger{s},
		FormatMajorVersion: pebble.FormatValueSeparation,
		// Only ingestion writes to the database, so the memtable stays empty.
		DisableWAL: true, MemTableSize: 64 << 10,
		// Statistics serve only to find deletions, and loading them retries a corrupted table forever.
		DisableTableStats:   true,
		MaxManifestFileSize: 8 << 20, MaxOpenFiles: min(8192, resources.GetDescriptorLimit()/8),
		// Pebble compacts level 0 at half of its threshold.
		L0CompactionThreshold: 2 * s.options.Level0Depth, L0CompactionFileThreshold: 8000, LBaseMaxBytes: 1 << 30,
		L0StopWritesThreshold:      math.MaxInt32, // GetBacklog provides the backpressure.
		CompactionConcurrencyRange: func() (int, int) { return maxConcurrentCompactions, maxConcurrentCompactions },
		EventListener: &pebble.EventListener{
			BackgroundError: s.handleBackgroundError,
			CompactionEnd:   func(pebble.CompactionInfo) { s.signalMaintenance() },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				// The caller can hold Pebble's locks.
				go s.options.OnReadError(getCopyID(info.Bounds.Start), ClassifyReadError(info.Details))
			},
		},
	}
	// The limit bounds a table's top-level index, which is read whole.
	for i := range options.TargetFileSizes {
		options.TargetFileSizes[i] = min(int64(8<<20)<<i, 64<<20)
	}
	options.Experimental.LevelMultiplier = 5
	options.BlockPropertyCollectors = []func() pebble.BlockPropertyCollector{newBlockFilterCollector}
	// Only level 0 is small enough for its table filters to stay in the block cache.
	options.Levels[0].FilterPolicy, options.Levels[1].FilterPolicy = bloom.FilterPolicy(10), pebble.NoFilterPolicy
	// The deeper levels inherit these sizes. Flushed tables, which are read most often, keep 4 KiB blocks.
	options.Levels[1].BlockSize, options.Levels[1].IndexBlockSize = 8<<10, 4<<10
	// Row blocks are cheaper to write, and their writer needs no second goroutine.
	options.Experimental.EnableColumnarBlocks = func() bool { return false }
	options.Experimental.CompactionScheduler = s.compactions
	options.Experimental.ReadSamplingMultiplier = -1
	// No table spans two copies, so corruption affects one copy and a drop deletes whole files.
	// Pebble would otherwise treat all but the first id of a routing value as rarely read versions.
	options.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, getKeyRange(getCopyID(start)).End, nil
	}
	options.EnsureDefaults()
	return options
}

type pebbleLogger struct{ store *Store }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.store.options.Logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf returns after a failed write, because guardedFS then lets nothing else reach the disk.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	if l.store.fileSystem.getFailure() == nil {
		panic(fmt.Sprintf(format, arguments...))
	}
}

func (s *Store) handleBackgroundError(err error) {
	if s.compactions.suspendCompactions() && s.lifetime.Err() == nil {
		s.options.Logger.Warn("compaction failed and will be retried", "error", err)
	}
}

// checkDatabaseFormat refuses a format marker that this build does not know. It changes no file.
func checkDatabaseFormat(fileSystem vfs.FS, directory string) error {
	if _, err := pebble.Peek(directory, fileSystem); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("no file was changed; if a newer syncset wrote this directory, start that version: %w", err)
	}
	return nil
}

// removeOptionsFiles keeps Pebble from validating its previous options. That file has no checksum, holds
// no data, and is written again by every Open.
func (s *Store) removeOptionsFiles() error {
	names, err := s.options.FS.List(s.options.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			err = errors.Join(err, s.options.FS.Remove(s.getPath(name)))
		}
	}
	return err
}

// openDatabase opens Pebble. If its metadata is corrupted, it marks its copies damaged, keeps the
// files in the quarantine directory and starts an empty database, so that the copies get rebuilt.
func (s *Store) openDatabase() error {
	if err := s.removeOptionsFiles(); err != nil {
		return err
	}
	err := s.openPebble()
	// ErrDBNotPristine means that the format marker is missing, which leaves the format unknown.
	if err == nil || isSystemCallError(err) || errors.Is(err, pebble.ErrDBNotPristine) || s.fileSystem.getFailure() != nil {
		return err
	}
	s.options.Logger.Error("database is corrupted; its copies are damaged", "error", err)
	entries := slices.Clone(s.catalog.entries)
	for i := range entries {
		manifest, err := s.loadManifest(entries[i])
		if errors.Is(err, ErrUnreadable) {
			return err
		}
		entries[i].isDamaged = entries[i].isDamaged || manifest == nil || len(manifest.Runs) > 0 && manifest.Runs[0].IsExternal
	}
	if err := s.catalog.writeEntries(entries); err != nil {
		return err
	}
	if err := s.quarantineFiles(); err != nil {
		return err
	}
	s.fileSystem.postponedRemovals = nil
	return s.openPebble()
}

func (s *Store) openPebble() (err error) {
	// pebble.Open would wait for the compactions that it starts.
	s.compactions = &compactionScheduler{isSuspended: true}
	options := s.newPebbleOptions()
	if s.database, err = pebble.Open(s.options.Directory, options); err != nil {
		return err
	}
	s.writerOptions = options.MakeWriterOptions(0, s.database.TableFormat())
	s.writerOptions.DisableValueBlocks = true
	if err = s.fileSystem.getFailure(); err == nil {
		err = s.loadCopies()
	}
	if err != nil {
		clear(s.copies)
		err = errors.Join(err, s.database.Close())
		s.database = nil
	}
	return err
}

func (s *Store) quarantineFiles() error {
	fileSystem := s.options.FS
	target := s.getPath(quarantineName, time.Now().UTC().Format("20060102T150405.000000000"))
	names, err := fileSystem.List(s.options.Directory)
	if err = errors.Join(err, createDirectory(fileSystem, target)); err != nil {
		return err
	}
	// Tables move first: after a crash midway, a new database would delete those that remain.
	for _, movesTables := range []bool{true, false} {
		for _, name := range names {
			isKept := name == quarantineName || name == stagingName || strings.HasPrefix(name, copyFilePrefix) || slices.Contains(catalogNames[:], name)
			if !isKept && isTablePath(name) == movesTables {
				if err := fileSystem.Rename(s.getPath(name), fileSystem.PathJoin(target, name)); err != nil {
					return err
				}
			}
		}
		if err := errors.Join(syncDirectory(fileSystem, target), syncDirectory(fileSystem, s.options.Directory)); err != nil {
			return err
		}
	}
	return nil
}

// exciseUnlistedCopies finishes the drops and conversions that a crash interrupted.
func (s *Store) exciseUnlistedCopies() error {
	levels, err := s.database.SSTables()
	if err != nil {
		return err
	}
	isExcised := map[uint64]bool{}
	for _, table := range slices.Concat(levels...) {
		copyID := getCopyID(table.Smallest.UserKey)
		if c := s.copies[copyID]; (c == nil || c.current.hasManifest && !c.hasLostTables && !c.current.usesDatabase()) && !isExcised[copyID] {
			isExcised[copyID] = true
			if err := s.database.Excise(context.Background(), getKeyRange(copyID)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) getPath(names ...string) string {
	return s.options.FS.PathJoin(append([]string{s.options.Directory}, names...)...)
}
