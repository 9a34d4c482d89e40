package replication

import "syncset/internal/core/lineage"

// getLineage returns the lineage of the copy's whole log, including its uncommitted entries.
func (c *shardCopy) getLineage() lineage.Lineage {
	summary := c.manager.effects.GetSummary(c.id)
	return lineage.Lineage{Terms: summary.TermStarts, Last: c.applied}.AppendEntries(c.log.getEntriesAfter(c.applied.SeqNo))
}
