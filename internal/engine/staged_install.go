package engine

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"syncset/internal/background"
	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
)

// StagedSizes has, by the hash of a table, the number of its first bytes that an empty copy has received.
type StagedSizes map[string]int64

// GetTotal returns the sum of the sizes.
func (s StagedSizes) GetTotal() (total int64) {
	for _, size := range s {
		total += size
	}
	return total
}

// GetStagedSizes does not access the disk.
func (e *Engine) GetStagedSizes(copyID protocol.CopyID) StagedSizes {
	return e.store.GetStagedSizes(copyID)
}

// DiscardStagedTables deletes the copy's staged tables in the background.
func (e *Engine) DiscardStagedTables(copyID protocol.CopyID) {
	_ = e.store.DiscardStagedTables(copyID, nil) // A copy that is not stored has none.
}

// StageLocalTables stages the tables that this node still has in an earlier copy of the same shard.
// They need no further space. It calls throttle between disk accesses. The installation checks their hashes, except
// those of the tables of predecessorID, which may be zero, as long as that copy is not found damaged.
func (e *Engine) StageLocalTables(copyID, predecessorID protocol.CopyID, throttle func(size int) error) error {
	c, shard, err := e.beginInstall(copyID)
	if err != nil {
		return err
	}
	defer e.endInstall(c)
	if !slices.ContainsFunc(e.listCopies(), func(other *shardCopy) bool { return other != c && other.getShard() == shard }) {
		return nil
	}
	if err := e.store.LinkOutdatedTables(copyID, predecessorID, throttle); !errors.Is(err, storage.ErrNotStored) {
		return err
	} else if err := e.commitUpdates(nil); err != nil {
		return err
	}
	return e.store.LinkOutdatedTables(copyID, predecessorID, throttle)
}

func (c *shardCopy) getShard() protocol.ShardID {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.state.Shard
}

// prepareStaging deletes the staged tables that a snapshot with these tables does not need.
func (e *Engine) prepareStaging(copyID protocol.CopyID, tables []TableInfo) error {
	if errors.Is(e.store.DiscardStagedTables(copyID, tables), storage.ErrNotStored) && len(tables) > 0 {
		return e.commitUpdates(nil) // Only a copy in the catalog keeps its files over a restart.
	}
	return nil
}

// ListUnstagedTables returns the tables of manifest that InstallStaged would lack. It checks the hashes of those from before a restart.
func (e *Engine) ListUnstagedTables(copyID protocol.CopyID, manifest *Manifest) ([]TableInfo, error) {
	tables := manifest.ListTables()
	if len(tables) == 0 {
		return nil, nil
	}
	c, _, err := e.beginInstall(copyID)
	if err != nil {
		return nil, err
	}
	defer e.endInstall(c)
	if err := e.prepareStaging(copyID, tables); err != nil {
		return nil, err
	}
	job, staged := background.StartJob(e.lifetime, background.PriorityNormal, nil), e.GetStagedSizes(copyID)
	defer job.Finish()
	return slices.DeleteFunc(tables, func(info TableInfo) bool {
		return staged[info.Hash] == info.Size && e.store.StageTable(copyID, info, info.Size, io.MultiReader(), job.TakeStep) == nil
	}), e.checkOpen()
}

// StageTable stores one table file for InstallStaged, which it keeps over a restart. It is safe for concurrent
// use, and must return before Close is called.
func (e *Engine) StageTable(copyID protocol.CopyID, info TableInfo, input io.Reader) error {
	return e.store.StageTable(copyID, info, 0, input, nil)
}

// InstallStaged is ResumeInstall for a Snapshot of any shard, whose tables have been staged. The caller may have
// changed the manifest's stamps.
func (e *Engine) InstallStaged(copyID protocol.CopyID, manifest *Manifest, records io.Reader) (protocol.Position, error) {
	return e.installCopy(copyID, func(update *storage.Update) error {
		if err := manifest.Validate(); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidSnapshot, err)
		}
		return e.receiveParts(update, e.omitUnusedPostings(manifest, update.State.Shard), records)
	})
}

// omitUnusedPostings returns manifest without its postings, unless shard has secondary indexes. It has none at cluster
// version 4, whose previous release would delete their tables after a rollback, but leave them in the manifest.
func (e *Engine) omitUnusedPostings(manifest *Manifest, shard protocol.ShardID) *Manifest {
	if e.options.GetDefinitions != nil {
		if definitions, _ := e.options.GetDefinitions(shard); len(definitions) > 0 {
			return manifest
		}
	}
	reduced := *manifest
	reduced.Runs = slices.Clone(manifest.Runs)
	for i := range reduced.Runs {
		reduced.Runs[i].Postings = storage.Postings{}
	}
	return &reduced
}
