package salvage

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
	"syncset/internal/datadir"
)

// logSuffix holds the entries that their copy does not know to be committed.
type logSuffix struct {
	entries                       []protocol.Entry
	committedSeqNo, expiryHorizon uint64
}

// timeline records where the shard's terms and histories begin, from all data directories.
type timeline struct {
	// firstSeqNos has the lowest seq_no that was read of each term.
	firstSeqNos map[uint64]uint64
	// historyIDs are the terms that began with an acceptance of data loss.
	historyIDs []uint64
}

func (t *timeline) addPosition(position protocol.Position) {
	t.firstSeqNos[position.Term] = min(cmp.Or(t.firstSeqNos[position.Term], position.SeqNo), position.SeqNo)
}

func (t *timeline) readHistoryID(dataDirectory string, shardID protocol.ShardID) error {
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
			t.historyIDs = append(t.historyIDs, shard.HistoryId)
		}
	}
	return nil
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
