package node

import (
	"fmt"
	"path/filepath"
	"slices"

	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/datadir"
	"syncset/internal/engine"
	"syncset/internal/scrub"
	"syncset/internal/wal"
)

// openStorage opens the engine and the log, and joins what they know about each copy.
func (n *Node) openStorage() ([]replication.RecoveredCopy, error) {
	// Validation covers only the engine's files.
	var logDamagedIDs []protocol.CopyID
	n.scrubber = n.newScrubber(func(id protocol.CopyID) bool { return slices.Contains(logDamagedIDs, id) })
	var stored []engine.StoredCopy
	var err error
	n.engine, stored, err = engine.Open(engine.Options{
		FS: datadir.FileSystem, Directory: filepath.Join(n.options.DataDirectory, engineDirectoryName),
		MemoryBudget: n.options.MemoryBudget * engineMemoryPercent / 100,
		OnFlushed: func(flushed map[protocol.CopyID]uint64) {
			if log := n.log.Load(); log != nil {
				log.MarkFlushed(flushed)
			}
		},
		OnDamaged:    func(id protocol.CopyID) { n.loop.postFunction(func() { n.loop.plane.Host.MarkDamaged(id) }) },
		OnUnreadable: n.scrubber.ReportReadError, OnFailure: n.ReportFailure, Logger: n.options.Logger,
	})
	if err != nil {
		return nil, fmt.Errorf("open engine: %w", err)
	}
	flushed := make(map[protocol.CopyID]uint64, len(stored))
	for _, storedCopy := range stored {
		flushed[storedCopy.Copy] = storedCopy.Applied.SeqNo
	}
	log, logged, err := wal.Open(wal.Options{
		FS: datadir.FileSystem, Directory: filepath.Join(n.options.DataDirectory, logDirectoryName),
		SegmentSize: n.options.LogSegmentSize, RetentionSize: n.options.LogRetentionSize, RetentionAge: n.options.LogRetentionAge,
		OnSynced: n.loop.postLogSynced, OnFailure: n.ReportFailure, RequestFlush: n.engine.RequestFlush,
	}, flushed)
	if err != nil {
		return nil, fmt.Errorf("open log: %w", err)
	}
	n.log.Store(log)
	for id, loggedCopy := range logged {
		if loggedCopy.IsDamaged {
			logDamagedIDs = append(logDamagedIDs, id)
		}
		if _, isStored := flushed[id]; !isStored {
			n.engine.CreateCopy(loggedCopy.Shard, id)
			stored = append(stored, engine.StoredCopy{Shard: loggedCopy.Shard, Copy: id})
		}
	}
	recovered := make([]replication.RecoveredCopy, len(stored))
	for i, storedCopy := range stored {
		c := replication.RecoveredCopy{Shard: storedCopy.Shard, Copy: storedCopy.Copy, Applied: storedCopy.Applied, IsDamaged: storedCopy.IsDamaged}
		if loggedCopy := logged[c.Copy]; loggedCopy != nil {
			c.Entries, c.Committed, c.IsDamaged = loggedCopy.Entries, loggedCopy.Committed, c.IsDamaged || loggedCopy.IsDamaged
		}
		recovered[i] = c
		n.initialCopies = append(n.initialCopies, c.BuildReport(logged[c.Copy] == nil || !logged[c.Copy].IsDamaged))
		if _, isStored := flushed[c.Copy]; c.IsDamaged && !isStored {
			// The engine's drop of a copy can be durable before the log's.
			n.options.Logger.Info("log has a remainder of a copy that the engine lacks; it will not be used", "shard", c.Shard, "copy", c.Copy)
		} else if c.IsDamaged {
			n.options.Logger.Error("copy is damaged", "shard", c.Shard, "copy", c.Copy)
		}
	}
	return recovered, nil
}

func (n *Node) newScrubber(isLogDamaged func(protocol.CopyID) bool) *scrub.Scrubber {
	return scrub.NewScrubber(scrub.Options{
		BytesPerSecond: n.options.ScrubRate, UrgentBytesPerSecond: n.options.RecoveryRate, MinInterval: n.options.ScrubInterval, Logger: n.options.Logger,
		ListRestorableCopies: func() []protocol.CopyID {
			return slices.DeleteFunc(queryLoop(n.loop, n.loop.plane.Host.ListRestorableCopies), isLogDamaged)
		},
		// On the event loop, any later OnDamaged follows MarkValidated.
		OnValidated: func(id protocol.CopyID) {
			n.loop.postFunction(func() {
				if n.engine.RestoreCopy(id) || !n.engine.ListCopies()[id] {
					n.options.Logger.Info("damaged copy has passed its validation", "copy", id)
					n.loop.plane.Host.MarkValidated(id)
				}
			})
		},
	})
}
