// Package storage keeps each copy's flushed records and state on disk, in one Pebble database that
// is written only by ingesting sorted tables. No table spans two copies. A small catalog outside
// the database lists the copies, so that they can be reported as damaged whatever happens to it.
package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/keyfilter"
	"syncset/internal/engine/rowcache"
)

// CopyState describes a copy. Shard and IsDamaged are stored in the catalog, and the other fields
// atomically with the copy's records.
type CopyState struct {
	Shard         protocol.ShardID
	Applied       protocol.Position
	DocumentCount uint64
	// PurgeHorizon makes the tombstones at or below this seq_no absent.
	PurgeHorizon uint64
	IsDamaged    bool
}

// Options configures a Store.
type Options struct {
	FS        vfs.FS
	Directory string
	// These are memory limits in bytes.
	BlockCacheSize, RowCacheSize, KeyFilterSize int64
	// Level0Depth is the number of overlapping flushes that are compacted together.
	Level0Depth int
	// OnReadError reports an error of background work on a copy's tables, possibly more than once.
	OnReadError func(protocol.CopyID, error)
	// OnFailure reports a failed write or fsync, other than a full disk.
	OnFailure func(error)
	Logger    *slog.Logger
}

// Store is safe for concurrent use.
type Store struct {
	options         Options
	fileSystem      *guardedFS
	database        *pebble.DB
	writerOptions   sstable.WriterOptions
	compactions     *compactionScheduler
	filterBudget    *keyfilter.Budget
	rowCache        *rowcache.Cache
	lastTableNumber atomic.Uint64
	// scanCount counts the running range scans.
	scanCount atomic.Int32

	// commitMutex serializes all writes to the catalog and the database.
	commitMutex sync.Mutex
	catalog     *catalogFiles

	// mutex guards the fields below and those of each storedCopy. It is never held during disk access.
	mutex  sync.Mutex
	copies map[protocol.CopyID]*storedCopy
	// generation increases whenever the database's set of tables has changed.
	generation    uint64
	idleViewCount int

	// excessDepth is the number of sublevels by which level 0 lags.
	excessDepth       atomic.Int64
	maintenanceSignal chan struct{}
	// rebuildMutex lets one key filter be rebuilt at a time.
	rebuildMutex sync.Mutex
	lifetime     context.Context
	endLifetime  context.CancelFunc
	background   sync.WaitGroup
}

type storedCopy struct {
	state CopyState
	rows  *rowcache.Partition
	// filters receive the hashes of each commit. Replacing one also holds commitMutex.
	filters [filterKindCount]*keyfilter.Filter
	// missCounts count the reads that passed a filter and found nothing.
	missCounts [filterKindCount]uint64
	// idleViews are closed views of the current generation, for reuse.
	idleViews []*View
	purge     purgeProgress
}

// Update changes one copy, and creates it if necessary.
type Update struct {
	Copy  protocol.CopyID
	State CopyState
	// Table, if not nil, was finished with State and holds records newer than all stored ones.
	// Without it, only State.Shard and State.IsDamaged may differ from the stored state.
	Table     *TableWriter
	IsDropped bool
}

// Open opens or creates a store and returns the state of its copies, which is durable. When ctx
// ends, background work stops and commits no longer wait for disk space.
func Open(ctx context.Context, options Options) (*Store, map[protocol.CopyID]CopyState, error) {
	options.Level0Depth = cmp.Or(options.Level0Depth, defaultLevel0Depth)
	s := &Store{
		options: options, filterBudget: keyfilter.NewBudget(options.KeyFilterSize), rowCache: rowcache.New(options.RowCacheSize),
		copies: map[protocol.CopyID]*storedCopy{}, maintenanceSignal: make(chan struct{}, 1),
	}
	err := checkDatabaseFormat(options.FS, options.Directory)
	if err != nil {
		return nil, nil, err
	}
	if s.catalog, err = openCatalog(options.FS, options.Directory); err != nil {
		return nil, nil, err
	}
	s.lifetime, s.endLifetime = context.WithCancel(ctx)
	s.fileSystem = &guardedFS{FS: options.FS, lifetime: s.lifetime, onFailure: options.OnFailure}
	s.setLevel0Depth(0)
	staging := s.getPath(stagingName)
	if err = errors.Join(options.FS.RemoveAll(staging), options.FS.MkdirAll(staging, 0o700)); err == nil {
		err = s.openDatabase()
	}
	if err == nil {
		err = s.exciseUnlistedCopies()
	}
	if err != nil {
		return nil, nil, errors.Join(err, s.Close())
	}
	states := map[protocol.CopyID]CopyState{}
	for copyID, c := range s.copies {
		states[copyID] = c.state
	}
	s.fileSystem.finishOpen()
	s.compactions.resumeCompactions()
	s.background.Go(s.runMaintenance)
	s.signalMaintenance()
	return s, states, nil
}

func (s *Store) newStoredCopy(state CopyState) *storedCopy {
	c := &storedCopy{state: state, rows: s.rowCache.NewPartition()}
	for kind := range c.filters {
		if c.filters[kind] = s.filterBudget.NewFilter(); state.Applied.SeqNo != 0 {
			c.filters[kind].Discard()
		}
	}
	return c
}

func encodeState(state CopyState) []byte {
	return protocol.AppendUvarints(nil, state.Applied.Term, state.Applied.SeqNo, state.DocumentCount, state.PurgeHorizon)
}

// loadState returns an empty, damaged state if the stored one is corrupted.
func (s *Store) loadState(entry catalogEntry) (CopyState, error) {
	state := CopyState{Shard: entry.shard, IsDamaged: entry.isDamaged}
	encoded, err := s.readState(entry.id)
	if errors.Is(err, ErrCorrupted) {
		s.options.Logger.Error("copy is damaged", "copy", entry.id, "error", err)
		state.IsDamaged = true
		return state, nil
	} else if err != nil || encoded == nil {
		return state, err
	}
	input := decoder{remaining: encoded}
	state.Applied, state.DocumentCount, state.PurgeHorizon = input.readPosition(), input.readUvarint(), input.readUvarint()
	state.IsDamaged = state.IsDamaged || input.hasFailed
	return state, nil
}

// readState returns the copy's encoded state, or nil if it has never been flushed.
func (s *Store) readState(copyID protocol.CopyID) (encoded []byte, err error) {
	if value, closer, err := s.database.Get(appendKey(nil, copyID, stateTag)); err == nil {
		encoded = slices.Clone(value)
		return encoded, closer.Close()
	}
	// Get reads less than a view, but can fail on a table of the next copy.
	v := s.OpenView(copyID)
	defer v.Close()
	err = v.scanRange(stateTag, tombstoneTag, func(_ protocol.Key, value []byte) bool {
		encoded = slices.Clone(value)
		return false
	})
	return encoded, err
}

// Commit applies updates durably, each one atomically, and takes ownership of their tables. If the
// error is a full disk, ErrCorrupted or ErrUnreadable, no table is committed and the call can be repeated.
func (s *Store) Commit(updates []Update) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	defer s.signalMaintenance()
	var paths []string
	for _, update := range updates {
		if update.Table != nil {
			defer update.Table.Discard()
			paths = append(paths, update.Table.listPaths()...)
		}
	}
	if err := s.commitCatalog(updates, false); err != nil {
		return fmt.Errorf("write catalog: %w", err)
	}
	for _, update := range updates {
		if update.IsDropped {
			if err := s.database.Excise(context.Background(), getKeyRange(update.Copy)); err != nil {
				return fmt.Errorf("delete the tables of copyID=%d: %w", update.Copy, err)
			}
		}
		s.prepareCopy(update)
	}
	s.invalidateViews() // Their rowVersion is obsolete.
	err := s.ingestTables(paths)
	if s.removeChangedRows(updates); err != nil {
		return err
	}
	// A full disk only leaves the catalog's lower bounds behind.
	if err := s.commitCatalog(updates, true); err != nil && !IsDiskFull(err) {
		return fmt.Errorf("write catalog: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, update := range updates {
		if !update.IsDropped {
			s.copies[update.Copy].state = update.State
		}
	}
	return nil
}

// prepareCopy creates or removes the copy in memory, and adds the update's keys to its filters.
func (s *Store) prepareCopy(update Update) {
	s.mutex.Lock()
	c := s.copies[update.Copy]
	if c == nil {
		c = s.newStoredCopy(CopyState{Shard: update.State.Shard})
		s.copies[update.Copy] = c
	}
	var idleViews []*View
	if update.IsDropped {
		delete(s.copies, update.Copy)
		idleViews = s.takeIdleViews(c)
	}
	s.mutex.Unlock()
	closeIterators(idleViews)
	if update.IsDropped {
		c.rows.RemoveAll()
	} else if update.Table != nil {
		c.rows.BeginChange()
	}
	for kind, filter := range c.filters {
		if update.IsDropped || update.Table != nil && !update.Table.hasAllHashes() {
			filter.Discard()
		} else if update.Table != nil {
			filter.AddHashes(update.Table.hashes[kind])
		}
	}
}

// removeChangedRows follows the ingestion of updates, and requires commitMutex.
func (s *Store) removeChangedRows(updates []Update) {
	for _, update := range updates {
		switch {
		case update.Table == nil:
		case update.Table.hasAllHashes():
			s.copies[update.Copy].rows.EndChange(update.Table.hashes[:]...)
		default:
			s.copies[update.Copy].rows.RemoveAll()
		}
	}
	s.invalidateViews() // Their rowVersion is obsolete.
}

func (s *Store) commitCatalog(updates []Update, isIngested bool) error {
	if failure := s.fileSystem.getFailure(); failure != nil {
		return failure
	}
	entries := slices.Clone(s.catalog.entries)
	for _, update := range updates {
		entry := catalogEntry{id: update.Copy, shard: update.State.Shard, isDamaged: update.State.IsDamaged}
		index, exists := slices.BinarySearchFunc(entries, entry, compareCatalogEntries)
		if exists {
			entry.flushedSeqNo = entries[index].flushedSeqNo
		}
		if isIngested {
			entry.flushedSeqNo = max(entry.flushedSeqNo, update.State.Applied.SeqNo)
		}
		switch {
		case exists && update.IsDropped:
			entries = slices.Delete(entries, index, index+1)
		case exists:
			entries[index] = entry
		case !update.IsDropped:
			entries = slices.Insert(entries, index, entry)
		}
	}
	if slices.Equal(entries, s.catalog.entries) {
		return nil
	}
	err := s.catalog.writeEntries(entries)
	if err != nil && !IsDiskFull(err) {
		return s.fileSystem.recordFailure(err)
	}
	if err == nil && !slices.ContainsFunc(entries, func(entry catalogEntry) bool { return entry.isDamaged }) {
		_ = s.options.FS.RemoveAll(s.getPath(quarantineName)) // The next change tries again.
	}
	return err
}

// ingestTables requires commitMutex.
func (s *Store) ingestTables(paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	err := s.database.Ingest(context.Background(), paths)
	if failure := s.fileSystem.getFailure(); err != nil && failure != nil {
		return failure
	} else if err != nil && !IsDiskFull(err) {
		return classifyReadError(err) // Ingestion reads the tables that it overlaps.
	}
	s.invalidateViews()
	return err
}

// GetSize returns the size of a copy's tables in bytes.
func (s *Store) GetSize(copyID protocol.CopyID) uint64 {
	keyRange := getKeyRange(copyID)
	size, _ := s.database.EstimateDiskUsage(keyRange.Start, keyRange.End) // An error leaves it zero.
	return size
}

// Close stops background work. All views must be closed, and all commits finished.
func (s *Store) Close() error {
	s.endLifetime()
	s.background.Wait()
	s.invalidateViews()
	var err error
	if s.database != nil {
		if err = s.database.Close(); s.fileSystem.getFailure() != nil {
			err = nil // It has been reported.
		}
	}
	return errors.Join(err, s.catalog.closeFiles())
}
