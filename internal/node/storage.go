package node

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/background"
	"syncset/internal/backup"
	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/datadir"
	"syncset/internal/diskspace"
	"syncset/internal/engine"
	"syncset/internal/recovery"
	"syncset/internal/scrub"
	"syncset/internal/transport"
	"syncset/internal/wal"
)

// The format versions from which every release records the range of the log's segments, and its sync marker.
const (
	versionLogRange   = cluster.Version3
	versionSyncMarker = cluster.Version4
)

// versionLazyMarker is the format version from which the log may report a batch before its sync marker is durable.
const versionLazyMarker = cluster.Version5

// storage is the role of a node with a data directory. It implements dataplane.Storage.
type storage struct {
	environment
	directory *dataDirectory
	endpoint  *transport.Endpoint
	engine    *engine.Engine
	log       *wal.Log
	workers   *workerPool
	recovery  *recovery.Service
	backup    *backup.Service
	scrubber  *scrub.Scrubber
	health    healthMonitor
	loopLoad  loopLoad
	space     diskspace.Allocator
	reserves  *diskspace.Reserves
	quota     diskspace.QuotaProbe
	// hasRefusedWrite is the latest diskspace.Usage.HasRefusedWrite.
	hasRefusedWrite atomic.Bool
	// openedLog is log for the engine's goroutines, which can flush and merge before the log is open.
	openedLog atomic.Pointer[wal.Log]

	definitions   definitionCache
	indexedReader *indexedReader
	quarantine    *quarantineService
	savedStates   *stateStore
	// acceptedState may be ahead of the published state while it is being saved.
	acceptedState atomic.Pointer[cluster.State]
	// isLogRangeRecorded keeps later states from waiting for the log's disk.
	isLogRangeRecorded atomic.Bool
	// initialCopies are those on the disk when the process started.
	initialCopies []*protocol.CopyReport
	// startIncarnation is the one in the saved state at that time. startStamp is nil if the directory had no readable stamp.
	startIncarnation uint64
	startStamp       *protocol.DiskStamp
	peerStamps       peerStampStore

	// iterationTime is the start of the running iteration. It and syncs are confined to the event loop.
	iterationTime time.Time
	syncs         []pendingSync
}

// openStorage also returns the copies that it found in directory.
func openStorage(env environment, directory *dataDirectory, endpoint *transport.Endpoint) (s *storage, recovered []replication.RecoveredCopy, err error) {
	if err := directory.prepareStorage(); err != nil {
		return nil, nil, err
	}
	reserves, err := diskspace.OpenReserves(directory.path)
	if err != nil {
		return nil, nil, err
	}
	usage, err := vfs.Default.GetDiskUsage(directory.path)
	if err != nil {
		return nil, nil, fmt.Errorf("read the size of the disk: %w", err)
	}
	options := env.options
	options.applyDiskDefaults(usage.TotalBytes)
	options.Logger.Info("resource limits", "memory_budget", options.MemoryBudget, "scrub_rate", options.ScrubRate, "log_retention_size", options.LogRetentionSize)
	s = &storage{environment: env, directory: directory, endpoint: endpoint, reserves: reserves, loopLoad: newLoopLoad()}
	s.space.MeasureUsage, s.quota.Directory = s.measureDiskUsage, directory.path
	s.savedStates, err = openStateStore(directory.path)
	if err != nil {
		return nil, nil, fmt.Errorf("open the saved cluster state: %w", err)
	}
	if s.quarantine, err = openQuarantine(env); err != nil {
		return nil, nil, err
	}
	recovered, err = s.recoverCopies()
	if err != nil {
		return nil, nil, err
	}
	s.space.GetTransientSize = s.engine.GetTransientSize
	s.indexedReader = newIndexedReader(env, s.engine)
	s.workers = newWorkerPool(env, s.engine, s.log)
	host := hostClient{env.inbox}
	s.recovery = recovery.NewService(recovery.Options{
		Endpoint: endpoint, Engine: s.engine, BytesPerSecond: s.options.RecoveryRate,
		ResolveAddress: s.states.resolveAddress, Logger: s.options.Logger,
		WaitUntilObsolete: s.waitUntilSnapshotObsolete, Space: &s.space, FindIntactPredecessor: host.FindIntactPredecessor,
		BeginInstall: host.BeginInstall, EndInstall: s.endInstall, IsUrgent: s.isRebuildUrgent, IsRepair: s.isRebuildRepair,
	})
	return s, recovered, nil
}

func (s *storage) startTasks(sendToController func(*protocol.NodeMessage)) {
	ctx := s.tasks.ctx
	s.tasks.Go(s.monitorDiskSpace)
	s.tasks.Go(s.saveStatesPeriodically)
	s.tasks.Go(s.signalDefinitionChanges)
	s.tasks.Go(s.quarantine.runMaintenance)
	s.tasks.Go(func() { s.sendDiskReports(sendToController) })
	s.tasks.Go(func() { s.scrubber.Run(ctx, s.engine) })
	s.tasks.Go(func() { s.backup.Run(ctx) })
	s.tasks.Go(func() {
		<-ctx.Done()
		s.recovery.Close()
	})
}

func (s *storage) countBackgroundJobs() int {
	return s.engine.GetBackgroundCount() + background.CountJobs()
}

func (s *storage) close() error {
	return errors.Join(s.engine.Close(), s.log.Close(), s.directory.close())
}

// recoverCopies opens the engine and the log, and joins what they know about each copy.
func (s *storage) recoverCopies() ([]replication.RecoveredCopy, error) {
	// Validation covers only the engine's files.
	var logDamagedIDs []protocol.CopyID
	s.scrubber = s.newScrubber(func(id protocol.CopyID) bool { return slices.Contains(logDamagedIDs, id) })
	var stored []engine.StoredCopy
	var err error
	fileSystem := monitoredFS{FS: datadir.FileSystem, monitor: &s.health.reads}
	s.engine, stored, err = engine.Open(engine.Options{
		FS: fileSystem, Directory: filepath.Join(s.options.DataDirectory, engineDirectoryName),
		MemoryBudget: s.options.MemoryBudget * engineMemoryPercent / 100, Space: &s.space,
		GetDefinitions: s.getDefinitions,
		OnFlushed: func(flushed map[protocol.CopyID]uint64) {
			if log := s.openedLog.Load(); log != nil {
				log.MarkFlushed(flushed)
			}
		},
		OnDamaged: func(id protocol.CopyID) {
			s.inbox.postFunction(func(plane *dataplane.Plane) { plane.Copies.MarkDamaged(id) })
		},
		OnUnreadable: s.scrubber.ReportReadError, OnFailure: s.tasks.reportFailure, Logger: s.options.Logger,
	})
	if err != nil {
		return nil, fmt.Errorf("open engine: %w", err)
	}
	flushed, isFlushedSeqNoUnknown := make(map[protocol.CopyID]uint64, len(stored)), map[protocol.CopyID]bool{}
	for _, storedCopy := range stored {
		flushed[storedCopy.Copy] = storedCopy.Applied.SeqNo
		isFlushedSeqNoUnknown[storedCopy.Copy] = storedCopy.IsDamaged && storedCopy.Applied.SeqNo == 0
	}
	log, logged, err := wal.Open(wal.Options{
		FS: fileSystem, Directory: filepath.Join(s.options.DataDirectory, logDirectoryName),
		SegmentSize: s.options.LogSegmentSize, RetentionSize: s.options.LogRetentionSize, RetentionAge: s.options.LogRetentionAge,
		ExpectsSegmentRange: s.directory.hasLogOfFormat(versionLogRange), ExpectsSyncMarker: s.directory.hasLogOfFormat(versionSyncMarker),
		HasLazyMarker: s.directory.hasLogOfFormat(versionLazyMarker), IsFlushedSeqNoUnknown: isFlushedSeqNoUnknown, AssignedCopies: s.listAssignedCopies(), SaveTornEntries: s.quarantine.saveTornEntries,
		InitialPins: s.listSavedLogStartPins(), OnSynced: s.inbox.postLogSynced, OnFailure: s.tasks.reportFailure, RequestFlush: s.engine.RequestFlush, SavePosition: s.loadStartStamp,
		PrepareReport: s.saveAppendedCopies,
	}, flushed)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open log: %w", err), s.engine.Close())
	}
	s.log = log
	s.openedLog.Store(log)
	for id, loggedCopy := range logged {
		if loggedCopy.IsDamaged {
			logDamagedIDs = append(logDamagedIDs, id)
		}
		if _, isStored := flushed[id]; isStored {
			continue
		}
		stored = append(stored, engine.StoredCopy{Shard: loggedCopy.Shard, Copy: id})
		// The engine must not learn of a remainder, or the next start would take it for a copy that has lost entries.
		if !loggedCopy.IsDamaged && loggedCopy.PartialLog == nil {
			s.engine.CreateCopy(loggedCopy.Shard, id)
		}
	}
	recovered := make([]replication.RecoveredCopy, len(stored))
	for i, storedCopy := range stored {
		c := replication.RecoveredCopy{Shard: storedCopy.Shard, Copy: storedCopy.Copy, Applied: storedCopy.Applied, IsDamaged: storedCopy.IsDamaged}
		if loggedCopy := logged[c.Copy]; loggedCopy != nil {
			c.Entries, c.Committed, c.IsDamaged = loggedCopy.Entries, loggedCopy.Committed, c.IsDamaged || loggedCopy.IsDamaged
			if loggedCopy.PartialLog != nil {
				c.PartialLog, c.Applied = loggedCopy.PartialLog, loggedCopy.PartialLog.Lineage.Last
			}
		}
		recovered[i] = c
		s.initialCopies = append(s.initialCopies, c.BuildReport(logged[c.Copy] == nil || !logged[c.Copy].IsDamaged))
		if _, isStored := flushed[c.Copy]; c.IsDamaged && !isStored && c.PartialLog == nil {
			// The engine's drop of a copy can be durable before the log's.
			s.options.Logger.Info("log has a remainder of a copy that the engine lacks; it will not be used", "shard", c.Shard, "copy", c.Copy)
		} else if c.IsDamaged {
			s.options.Logger.Error("copy is damaged", "shard", c.Shard, "copy", c.Copy)
		}
	}
	return recovered, nil
}

// listAssignedCopies returns the shard of each copy that the saved state has on this node.
func (s *storage) listAssignedCopies() map[protocol.CopyID]protocol.ShardID {
	shardIDs := map[protocol.CopyID]protocol.ShardID{}
	if saved := s.savedStates.saved.Load(); saved != nil {
		for shard := range saved.IterateShards {
			for listed := range shard.IterateCopies {
				if listed.NodeId == s.directory.identity.NodeID {
					shardIDs[listed.Id] = shard.Id
				}
			}
		}
	}
	return shardIDs
}

func (s *storage) newScrubber(isLogDamaged func(protocol.CopyID) bool) *scrub.Scrubber {
	return scrub.NewScrubber(scrub.Options{
		BytesPerSecond: s.options.ScrubRate, UrgentBytesPerSecond: s.options.RecoveryRate, MinInterval: s.options.ScrubInterval, Logger: s.options.Logger,
		ListRestorableCopies: func() []protocol.CopyID {
			restorable := queryPlane(s.inbox, func(plane *dataplane.Plane) []protocol.CopyID { return plane.Copies.ListRestorableCopies() })
			return slices.DeleteFunc(restorable, isLogDamaged)
		},
		// On the event loop, any later OnDamaged follows MarkValidated.
		OnValidated: func(id protocol.CopyID) {
			s.inbox.postFunction(func(plane *dataplane.Plane) {
				if s.engine.RestoreCopy(id) || !s.engine.ListCopies()[id] {
					s.options.Logger.Info("damaged copy has passed its validation", "copy", id)
					plane.Copies.MarkValidated(id)
				}
			})
		},
	})
}
