package replication

import (
	"slices"

	"syncset/internal/core/protocol"
)

// While a shard has is_restoring, each empty copy loads the same position from the repository, and has no role
// until then. The flag is cleared once a no-op has committed, which proves that every member has loaded it.

// needsRestore reports whether the copy is empty and its shard's data is in a repository.
func (c *shardCopy) needsRestore() bool {
	return c.config.GetIsRestoring() && c.log.getLast().SeqNo == 0
}

// defersApplying keeps the entries that follow the snapshot out of the engine until the restore ends. Flushed entries
// can be trimmed from the log, and a copy that loads the snapshot later could then never catch up. A client's entry
// proves that the restore has ended, even if this node's state is old.
func (c *shardCopy) defersApplying(entries []protocol.Entry) bool {
	return c.config.GetIsRestoring() && !slices.ContainsFunc(entries, func(entry protocol.Entry) bool { return entry.Request.Number != 0 })
}

// BeginRestore is BeginInstall for data from a repository.
func (m *CopyManager) BeginRestore(id protocol.CopyID) bool {
	c := m.copies[id]
	return c != nil && c.needsRestore() && m.BeginInstall(id, c.term)
}

// GetCommittedConfigVersion returns zero unless the copy is a primary whose no-op has committed. Its engine then
// has every write that was acknowledged before the node's current state was committed.
func (m *CopyManager) GetCommittedConfigVersion(id protocol.CopyID) uint64 {
	if c := m.copies[id]; c != nil && c.primary != nil && c.primary.isNoopCommitted() {
		return c.primary.configVersion
	}
	return 0
}
