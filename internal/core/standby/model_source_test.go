package standby

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"syncset/internal/core/feed"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

const modelKeyCount = 8

func pickKey(random *rand.Rand) protocol.Key {
	return protocol.NewKey("", fmt.Sprint(random.IntN(modelKeyCount)))
}

// ancestry is the reference, and reads no lineage. Each client write has a unique version, which is its index here. The element
// is the version that it replaced, or zero.
type ancestry []uint64

func (a *ancestry) addWrite(replacedVersion uint64) (version uint64) {
	*a = append(*a, replacedVersion)
	return uint64(len(*a) - 1)
}

// includesWrite reports whether the write with version is that with earlierVersion, or follows it in one history.
func (a ancestry) includesWrite(version, earlierVersion uint64) bool {
	for version > earlierVersion {
		version = a[version]
	}
	return version == earlierVersion
}

// shardLog is a shard's committed entries. Appending to a clipped one changes no other.
type shardLog []protocol.Entry

func (l *shardLog) appendEntry(entry protocol.Entry) {
	entry.SeqNo = uint64(len(*l) + 1)
	if len(*l) > 0 {
		entry.Term = (*l)[len(*l)-1].Term
	}
	if entry.Operation == protocol.OperationNoop {
		entry.Term++
	}
	*l = append(slices.Clip(*l), entry)
}

// startTerm gives all ids one fingerprint, so the feed's own check misses a second history that uses a term number again.
func (l *shardLog) startTerm(random *rand.Rand) {
	id := protocol.TermID{1}
	for i := 2; i < len(id); i++ {
		id[i] = byte(random.Uint32())
	}
	l.appendEntry(protocol.NewNoop(id))
}

func (l shardLog) computeSummary() *partition.Summary {
	summary := &partition.Summary{}
	for i := range l {
		summary.ApplyEntry(&l[i])
	}
	return summary
}

// listRecords includes the purged tombstones.
func (l shardLog) listRecords() map[protocol.Key]protocol.Document {
	records := map[protocol.Key]protocol.Document{}
	for i := range l {
		if l[i].Operation.HasKey() {
			records[l[i].Key] = l[i].ToDocument()
		}
	}
	return records
}

func (l shardLog) listSortedRecords() []protocol.Document {
	records := l.listRecords()
	var sorted []protocol.Document
	for _, key := range slices.Sorted(maps.Keys(records)) {
		sorted = append(sorted, records[key])
	}
	return sorted
}

// readFeed returns the page after cursor as a primary does whose log starts after trimmedSeqNo.
func (l shardLog) readFeed(cursor protocol.ShardCursor, limit uint32, trimmedSeqNo uint64) (_ []protocol.Document, next protocol.ShardCursor, isAccepted bool) {
	summary := l.computeSummary()
	read := &protocol.Read{Cursor: feed.BuildReadCursor(&cursor), Limit: limit, FeedFlags: protocol.FeedReportsProgress | protocol.FeedComparesTermID}
	if isLost, _ := feed.CompareCursor(read.Cursor, summary.GetLineage()); isLost {
		return nil, cursor, false
	}
	var result protocol.ReadResult
	if feed.FollowsLog(read.Cursor) && cursor.AfterSeqNo >= trimmedSeqNo {
		result, _ = feed.ReadLog(read, summary.Applied.SeqNo, func(fromSeqNo uint64) []protocol.Entry { return l[fromSeqNo-1:] })
		result.Progress = feed.NewProgress(summary, read.FeedFlags)
	} else {
		result, _ = feed.ScanWindow(read, func(afterSeqNo, throughSeqNo uint64, afterKey protocol.Key, visit func(*protocol.Document) bool) (partition.Summary, error) {
			for _, record := range l.listSortedRecords() {
				if record.Key > afterKey && record.SeqNo > afterSeqNo && record.SeqNo <= throughSeqNo && !visit(&record) {
					break
				}
			}
			return *summary, nil
		}, func(record *protocol.Document) protocol.Document { return *record })
	}
	feed.AdvanceCursor(&cursor, &result)
	return result.Documents, cursor, true
}

func convertToWrite(record *protocol.Document) protocol.Write {
	write := protocol.Write{Action: protocol.ActionDelete, Key: record.Key, Condition: protocol.ConditionForce, Version: record.Version}
	if record.IsLive {
		write.Action, write.Source = protocol.ActionIndex, []byte("{}")
	}
	return write
}
