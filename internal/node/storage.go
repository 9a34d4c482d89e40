package node

import (
	"fmt"
	"path/filepath"

	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/datadir"
	"syncset/internal/engine"
	"syncset/internal/wal"
)

// openStorage opens the engine and the log, and joins what they know about each copy.
func (n *Node) openStorage() ([]replication.RecoveredCopy, error) {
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
		OnDamaged: func(id protocol.CopyID) { n.loop.postFunction(func() { n.loop.plane.Host.MarkDamaged(id) }) },
		OnFailure: n.ReportFailure, Logger: n.options.Logger,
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
			n.options.Logger.Error("copy is damaged and will be rebuilt", "shard", c.Shard, "copy", c.Copy)
		}
	}
	return recovered, nil
}
