package salvage

import (
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
	"syncset/internal/core/recordmerge"
	"syncset/internal/datadir"
	"syncset/internal/engine/storage"
	"syncset/internal/wal"
)

// addCopies adds the records of the shard's copies in dataDirectory. It adds the errors of unreadable files to s.skipped.
func (s *sorter) addCopies(dataDirectory string, shardID protocol.ShardID) error {
	tables, err := storage.OpenSalvager(vfs.Default, filepath.Join(dataDirectory, "engine"))
	if err != nil {
		return err
	}
	saved, stateError := readSavedShard(dataDirectory, shardID)
	s.skipped = errors.Join(s.skipped, stateError)
	logDirectory := filepath.Join(dataDirectory, "log")
	for _, copyID := range tables.ListCopies(shardID) {
		summary, hasAllTables := tables.ReadSummary(copyID)
		c := recordmerge.Copy{
			Summary: summary, CommittedSeqNo: max(summary.Applied.SeqNo, wal.SalvageCommittedSeqNo(vfs.Default, logDirectory, copyID)),
			LastLossTerm: getLastLossTerm(saved), LastKnownTerm: saved.GetPrimaryTerm(),
		}
		tableError := tables.VisitDocuments(copyID, func(stored *protocol.Document) {
			c.CommittedSeqNo = max(c.CommittedSeqNo, stored.SeqNo)
			s.addTableRecord(stored)
		})
		// Staged tables have no lineage, so no copy could show that it has deleted or expired their records. They stay unconfirmed.
		if c.CommittedSeqNo == 0 {
			tableError = errors.Join(tableError, tables.VisitStagedDocuments(copyID, s.addTableRecord))
		}
		// The log also retains flushed entries, which can replace those of a bad block.
		entries, logError := wal.SalvageEntries(vfs.Default, logDirectory, copyID, 0)
		for i := range entries {
			entry := &entries[i]
			if entry.Operation.HasKey() {
				s.addRecord(new(entry.ToDocument()))
			}
			if entry.SeqNo == c.Summary.Applied.SeqNo+1 && entry.SeqNo <= c.CommittedSeqNo {
				c.Summary.ApplyEntry(entry)
			}
		}
		c.History, c.HasAllRecords = extendLineage(summary.GetLineage(), entries), hasAllTables && tableError == nil
		raiseExpiryHorizon(&c, entries)
		s.copies, s.skipped = append(s.copies, c), errors.Join(s.skipped, logError, tableError)
	}
	for _, copyID := range wal.ListLogCopies(vfs.Default, logDirectory, shardID) {
		s.addLogCopy(logDirectory, copyID, saved)
	}
	return s.err
}

func (s *sorter) addTableRecord(stored *protocol.Document) {
	if !stored.IsLive || len(stored.Source) > 0 { // A table keeps no source of an expired document.
		s.addRecord(stored)
	}
}

// raiseExpiryHorizon applies the committed expiries among entries. Unlike c.Summary, they need no earlier entry.
func raiseExpiryHorizon(c *recordmerge.Copy, entries []protocol.Entry) {
	for i := range entries {
		entry := &entries[i]
		if entry.Operation == protocol.OperationExpirePartitions && entry.SeqNo <= c.CommittedSeqNo && c.History.FindTerm(entry.SeqNo).Term == entry.Term {
			c.Summary.ExpiryHorizon = max(c.Summary.ExpiryHorizon, entry.TargetSeqNo)
		}
	}
}

// addLogCopy adds the records of a copy without tables. saved is the node's record of the shard, or nil.
func (s *sorter) addLogCopy(logDirectory string, copyID protocol.CopyID, saved *protocol.Shard) {
	entries, logError := wal.SalvageEntries(vfs.Default, logDirectory, copyID, 0)
	var start lineage.Lineage
	for i := range entries {
		if partial := wal.ParseLogStart(&entries[i]); partial != nil {
			start = partial.Start
		} else if entries[i].Operation.HasKey() {
			s.addRecord(new(entries[i].ToDocument()))
		}
	}
	c := recordmerge.Copy{
		History: extendLineage(start, entries), CommittedSeqNo: max(start.Last.SeqNo, wal.SalvageCommittedSeqNo(vfs.Default, logDirectory, copyID)),
		LastLossTerm: getLastLossTerm(saved), LastKnownTerm: saved.GetPrimaryTerm(),
	}
	raiseExpiryHorizon(&c, entries)
	s.copies, s.skipped = append(s.copies, c), errors.Join(s.skipped, logError)
}

// getLastLossTerm returns recordmerge.Copy.LastLossTerm. saved may be nil.
func getLastLossTerm(saved *protocol.Shard) uint64 {
	return max(saved.GetHistoryId(), saved.GetUnverifiedTerm())
}

// extendLineage appends the entries after history.Last. They can have gaps, and a gap between two terms can hide a third.
func extendLineage(history lineage.Lineage, entries []protocol.Entry) lineage.Lineage {
	for i := range entries {
		switch entry := &entries[i]; {
		case entry.SeqNo <= history.Last.SeqNo:
		case entry.SeqNo == history.Last.SeqNo+1, entry.Term == history.Last.Term:
			history = history.AppendEntries(entries[i : i+1])
		case len(history.Terms) > 0:
			return history
		case entry.Operation == protocol.OperationNoop: // Without a manifest, the first readable no-op proves all that precedes it.
			history = lineage.Lineage{}.AppendEntries(entries[i : i+1])
		}
	}
	return history
}

// readSavedShard returns nil if the node's saved state lacks the shard.
func readSavedShard(dataDirectory string, shardID protocol.ShardID) (*protocol.Shard, error) {
	encoded, err := datadir.ReadRecord(dataDirectory, datadir.StateRecordName)
	if err != nil {
		return nil, err
	}
	var snapshot protocol.StateDelta
	err = proto.Unmarshal(encoded, &snapshot)
	for _, shard := range snapshot.Shards {
		if err == nil && shard.Id == shardID {
			return shard, nil
		}
	}
	return nil, err
}
