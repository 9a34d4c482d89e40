package salvage

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
	"syncset/internal/datadir"
)

// qualifiedCopyID includes the node, because two diverged histories can issue the same copy id.
type qualifiedCopyID struct {
	id     protocol.CopyID
	nodeID protocol.NodeID
}

func (c qualifiedCopyID) isListedIn(shard *protocol.Shard) bool {
	listed := shard.FindCopy(c.id)
	return listed != nil && listed.NodeId == c.nodeID
}

// logSuffix holds the entries that their copy does not know to be committed.
type logSuffix struct {
	copyID                        qualifiedCopyID
	entries                       []protocol.Entry
	committedSeqNo, expiryHorizon uint64
}

// timeline records where the shard's terms and histories begin, from all data directories.
type timeline struct {
	// firstSeqNos has the lowest seq_no that was read of each term.
	firstSeqNos map[uint64]uint64
	// historyIDs are the terms that began with an acceptance of data loss.
	historyIDs []uint64
	// recoveryTerm is the lowest term after the shard's last recovery of the control plane, or zero if there was none.
	recoveryTerm uint64
	// firstTermEnds has the highest seq_no of term 1 that was read of each copy.
	firstTermEnds map[qualifiedCopyID]uint64
	// committedSeqNos has the highest seq_no that each copy knows to be committed.
	committedSeqNos map[qualifiedCopyID]uint64
	// commonEnds has the highest position at which both copies have an identical record.
	commonEnds map[[2]qualifiedCopyID]protocol.Position
	// savedShards has the shard's record in each directory's saved state.
	savedShards []*protocol.Shard
}

func (t *timeline) addPosition(copyID qualifiedCopyID, position protocol.Position) {
	if position.Term == 1 {
		t.firstTermEnds[copyID] = max(t.firstTermEnds[copyID], position.SeqNo)
	}
	t.firstSeqNos[position.Term] = min(cmp.Or(t.firstSeqNos[position.Term], position.SeqNo), position.SeqNo)
}

func (t *timeline) readSavedState(dataDirectory string, shardID protocol.ShardID) error {
	encoded, err := datadir.ReadRecord(dataDirectory, datadir.StateRecordName)
	if err != nil {
		return err
	}
	var snapshot protocol.StateDelta
	if err := proto.Unmarshal(encoded, &snapshot); err != nil {
		return err
	}
	for _, shard := range snapshot.Shards {
		if shard.Id == shardID {
			t.historyIDs, t.savedShards = append(t.historyIDs, shard.HistoryId), append(t.savedShards, shard)
		}
	}
	for _, gap := range snapshot.IdentifierGaps {
		if shardID < gap.FirstNewId {
			t.recoveryTerm = max(t.recoveryTerm, gap.FirstNewId)
		}
	}
	return nil
}

// appendPositionLimit appends the JSON fields that name the last position that an import may replace with selected.
// After an acceptance of data loss, versions do not tell which write is later.
func (t *timeline) appendPositionLimit(line []byte, selected record) []byte {
	limit := selected.Position
	if selected.Term < t.recoveryTerm {
		limit = t.findCommonPosition(selected)
	}
	return fmt.Appendf(line, `,"_max_primary_term":%d,"_max_seq_no":%d`, limit.Term, max(-1, int64(limit.SeqNo)-protocol.FirstWriteSeqNo))
}

// findCommonPosition returns the last position that selected, a record from before the recovery, is known to share with the followed history.
func (t *timeline) findCommonPosition(selected record) protocol.Position {
	if selected.SeqNo > t.committedSeqNos[selected.copyID] {
		return protocol.Position{Term: 1} // A later term may have replaced the entry, and a rebuilt copy lacks that term's first entry.
	}
	// The recovery may have followed another history, and no disk records where that diverged. Only term 1
	// has the same primary in all histories, so only the copy's entries of that term are known to be common.
	// An identical record of a later term is no proof, because both histories can have received an equal write.
	return protocol.Position{Term: 1, SeqNo: t.firstTermEnds[selected.copyID]}
}

// isFollowed reports whether copyID has been in the shard's configuration since the last recovery. It is true if there was none.
func (t *timeline) isFollowed(copyID qualifiedCopyID) bool {
	return copyID.id >= t.recoveryTerm || slices.ContainsFunc(t.savedShards, func(shard *protocol.Shard) bool {
		return shard.PrimaryTerm >= t.recoveryTerm && copyID.isListedIn(shard)
	})
}

// isKeptSinceRecovery reports whether copyID may have a history that the recovery rejected. Its positions are then
// not comparable with those of the copy that its node has received since.
func (t *timeline) isKeptSinceRecovery(copyID qualifiedCopyID) bool {
	return copyID.id < t.recoveryTerm && slices.ContainsFunc(t.savedShards, func(shard *protocol.Shard) bool {
		return copyID.id <= shard.LastKeptCopyId && !copyID.isListedIn(shard)
	})
}

func (t *timeline) startsHistoryBetween(earlierTerm, laterTerm uint64) bool {
	return slices.ContainsFunc(t.historyIDs, func(id uint64) bool { return earlierTerm < id && id <= laterTerm })
}

// dropReplacedEntries returns the entries of suffix whose seq_nos no later term of the same history has used. The others never committed.
func (t *timeline) dropReplacedEntries(suffix logSuffix) []protocol.Entry {
	entries := suffix.entries
	if len(entries) == 0 {
		return nil
	}
	lastTerm := entries[len(entries)-1].Term
	for term, firstSeqNo := range t.firstSeqNos {
		isOtherHistory := firstSeqNo <= suffix.committedSeqNo || t.startsHistoryBetween(lastTerm, term)
		if term > lastTerm && !isOtherHistory {
			entries = slices.DeleteFunc(entries, func(entry protocol.Entry) bool { return entry.SeqNo >= firstSeqNo })
		}
	}
	return entries
}
