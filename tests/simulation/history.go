package simulation

import (
	"bytes"
	"slices"
	"time"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
)

// shardHistory is the one sequence of entries that a shard commits.
//
// A write's linearization point is the first time that any copy applies it. A read, or a write that
// logs nothing, is linearizable if its result matches the key's state at some time between its start
// and its end. That is stricter than a check of client-visible events, and needs no search.
type shardHistory struct {
	committed []protocol.Entry
	// versions holds each key's successive documents, tombstones and expiry markers, and writeTimes when
	// its last write committed.
	versions      [keyCount][]protocol.Document
	writeTimes    [keyCount]time.Duration
	purgedThrough uint64
	// changeTimes has the recent changes of the primary or the members.
	changeTimes []time.Duration
	// timeoutTimes has those of changeTimes that an injected delay of at least FailureTimeout explains.
	timeoutTimes []time.Duration
	// awaitedPeriodIndex is the latest of checker.retentionPeriods for whose start an ActionAwaitState has completed.
	awaitedPeriodIndex int
	// unprovenTerm is the last term whose primary was chosen without any verified member, so that it may lack acknowledged writes.
	unprovenTerm uint64
	// fsyncedCopies lists the copies that have ever fsynced each entry before it committed.
	fsyncedCopies map[protocol.Position][]protocol.CopyID
	// Copies before firstCopyID belong to a restore that was started again.
	firstCopyID protocol.CopyID
	// isSuspended disables the checks against committed, from a loss until resumeSafetyChecks.
	isSuspended bool
	loss        dataLoss
}

// writeRecord is what the checker knows about one write of a client.
type writeRecord struct {
	shard protocol.ShardID
	write *protocol.Write
	// group has all writes of an atomic group, and is nil for any other write.
	group []writeRecord
	// committed is the write's entry, or the zero position.
	committed protocol.Position
	// outcome is OutcomeUnknown until the client has a definite answer.
	outcome protocol.Outcome
	// isRetried is set once an attempt in doubt has included the write.
	isRetried bool
}

// hasStateSince reports whether matches holds for a state of the key from seqNo on. A purged
// tombstone may be seen or not, since lookups do not wait for a purge.
func (h *shardHistory) hasStateSince(key protocol.Key, seqNo uint64, matches func(*protocol.Document) bool) bool {
	versions := h.versions[getKeyIndex(key)]
	for i := len(versions) - 1; i >= 0; i-- {
		state := &versions[i]
		mayBeAbsent := isExpiryMarker(state) || (!state.IsLive && state.SeqNo <= h.purgedThrough)
		if (!isExpiryMarker(state) && matches(state)) || (mayBeAbsent && matches(&protocol.Document{})) {
			return true
		}
		if state.SeqNo <= seqNo {
			return false
		}
	}
	return matches(&protocol.Document{})
}

// getStartSeqNo returns the last entry that an operation which starts now must see. A restore that starts again
// discards the entries after its snapshot.
func (c *checker) getStartSeqNo(id protocol.ShardID) uint64 {
	if c.state.GetShard(id).GetIsRestoring() {
		return c.getSnapshot(id).contents.applied.SeqNo
	}
	return uint64(len(c.getHistory(id).committed))
}

func (c *checker) recordStart(started *operation) {
	started.startSeqNo = c.getStartSeqNo(started.request.Shard)
	writes := started.request.Writes
	started.writes = make([]writeRecord, len(writes))
	for i := range writes {
		started.writes[i].write, started.writes[i].shard = &writes[i], started.request.Shard
		if writes[0].ContinuesGroup() {
			started.writes[i].group = started.writes
		}
		c.writesByAddress[&writes[i]] = started.writes[i:]
	}
}

func (c *checker) recordAttempt(attempt *protocol.Attempt) {
	if len(attempt.Writes) > 0 {
		c.writesByRequest[attempt.Request] = c.writesByAddress[&attempt.Writes[0]]
	}
	if attempt.InDoubtSince != 0 {
		c.world.countEvent("retry in doubt")
		for i := range attempt.Writes {
			c.writesByRequest[attempt.Request][i].isRetried = true
		}
	}
}

// commitEntry extends the history, and verifies that the entry is the only effect of its write.
func (c *checker) commitEntry(history *shardHistory, entry *protocol.Entry) {
	if entry.Request.Number != 0 {
		record := &c.writesByRequest[entry.Request][entry.Item]
		if record.committed.SeqNo != 0 {
			reportViolation("P8", "request %v item %d is applied at %s and at %s", entry.Request, entry.Item, record.committed, entry.Position)
		}
		if record.outcome != protocol.OutcomeUnknown {
			reportViolation("P8", "request %v item %d is applied at %s after the answer %s",
				entry.Request, entry.Item, entry.Position, outcomeNames[record.outcome])
		}
		record.committed = entry.Position
		c.world.checkFencedCommit(record.shard, record.write, entry)
		if entry.Operation.HasKey() && !history.hasStateSince(entry.Key, entry.SeqNo, func(state *protocol.Document) bool {
			_, expected, writes := document.Evaluate(record.write, state, nil)
			expected.Position, expected.Request, expected.Item = entry.Position, entry.Request, entry.Item
			return writes && areEntriesEqual(&expected, entry)
		}) {
			reportViolation("P3", "entry %+v is not the result of %+v on the key's latest state", *entry, *record.write)
		}
	}
	history.committed = append(history.committed, *entry)
	if entry.Operation.HasKey() {
		versions := &history.versions[getKeyIndex(entry.Key)]
		*versions, history.writeTimes[getKeyIndex(entry.Key)] = append(*versions, entry.ToDocument()), c.world.now
	}
	if entry.Operation == protocol.OperationExpirePartitions {
		c.commitExpiry(history, entry)
	}
	if entry.Operation == protocol.OperationPurge {
		c.world.countEvent("tombstones purged")
		c.checkPurge(history, entry)
		history.purgedThrough = max(history.purgedThrough, entry.Version)
	}
}

// checkResults verifies everything that a client is told.
func (c *checker) checkResults(completed *operation) {
	request := &completed.request
	history := c.getHistory(request.Shard)
	c.recordAcknowledgements(request)
	if !c.isRequestChecked(request.Shard, completed.epoch) || c.recordExpiryWait(history, completed) {
		return
	}
	if request.Read != nil && request.ReadResult.Outcome == protocol.OutcomeOK {
		for i, key := range listCoveredKeys(request.Read) {
			returned := &request.ReadResult.Documents[i]
			if !history.hasStateSince(key, completed.startSeqNo, func(state *protocol.Document) bool { return areDocumentsEqual(state, returned) }) {
				reportViolation("P3", "operation %d started at seq_no=%d and reads key %s at %s",
					completed.number, completed.startSeqNo, key.GetID(), returned.Position)
			}
		}
	}
	var previousSeqNo uint64
	for i := range completed.writes {
		record := &completed.writes[i]
		history.checkWriteResult(completed, record, &request.WriteResults[i])
		if seqNo := record.committed.SeqNo; seqNo != 0 {
			if seqNo < previousSeqNo {
				reportViolation("P3", "operation %d has write %d at seq_no=%d, before an earlier one at %d", completed.number, i, seqNo, previousSeqNo)
			}
			previousSeqNo = seqNo
		}
	}
	history.checkResultOrder(completed)
}

// checkResultOrder verifies that a write which logged nothing is answered from a state between the entries
// of its request's earlier and later writes of that key. In a logged group, the state also precedes any later request.
func (h *shardHistory) checkResultOrder(completed *operation) {
	for i := range completed.writes {
		record, result := &completed.writes[i], &completed.request.WriteResults[i]
		if result.Outcome == protocol.OutcomeUnknown || isAcknowledgement(result.Outcome) || isRefusal(result.Outcome) {
			continue
		}
		firstSeqNo, lastSeqNo, groupSeqNo := completed.startSeqNo, uint64(len(h.committed)), uint64(0)
		for j, other := range completed.writes {
			seqNo := other.committed.SeqNo
			groupSeqNo = max(groupSeqNo, seqNo)
			switch {
			case seqNo == 0 || other.write.Key != record.write.Key:
			case j < i:
				firstSeqNo = max(firstSeqNo, seqNo)
			default:
				lastSeqNo = min(lastSeqNo, seqNo-1)
			}
		}
		if record.group != nil && groupSeqNo != 0 {
			lastSeqNo = min(lastSeqNo, groupSeqNo)
		}
		prefix := *h
		versions := &prefix.versions[getKeyIndex(record.write.Key)]
		for len(*versions) > 0 && (*versions)[len(*versions)-1].SeqNo > lastSeqNo {
			*versions = (*versions)[:len(*versions)-1]
		}
		if !prefix.hasResultSince(record, result, firstSeqNo) {
			reportViolation("P3", "operation %d has write %d answered %s at %s, which no state from seq_no=%d to %d explains",
				completed.number, i, outcomeNames[result.Outcome], result.Position, firstSeqNo, lastSeqNo)
		}
	}
}

// hasResultSince reports whether record's write logs nothing and gives result in a state of its key from seqNo on.
func (h *shardHistory) hasResultSince(record *writeRecord, result *protocol.WriteResult, seqNo uint64) bool {
	return h.hasStateSince(record.write.Key, seqNo, func(state *protocol.Document) bool {
		expected, _, writes := document.Evaluate(record.write, state, nil)
		return !writes && expected.Outcome == result.Outcome && expected.Position == result.Position && expected.Version == result.Version
	})
}

func (h *shardHistory) checkWriteResult(completed *operation, record *writeRecord, result *protocol.WriteResult) {
	record.outcome = result.Outcome
	outcomeName := outcomeNames[result.Outcome]
	switch {
	case result.Outcome == protocol.OutcomeUnknown:
	case isAcknowledgement(result.Outcome):
		if record.committed.SeqNo == 0 || record.committed != result.Position {
			reportViolation("P1", "operation %d is acknowledged at %s, but committed at %s", completed.number, result.Position, record.committed)
		}
		if entry := &h.committed[result.SeqNo-1]; entry.Version != result.Version || document.GetLoggedOutcome(entry.Operation) != result.Outcome {
			reportViolation("P8", "operation %d is answered %s with version=%d for entry %+v", completed.number, outcomeName, result.Version, *entry)
		}
	case record.committed.SeqNo != 0:
		reportViolation("P8", "operation %d is answered %s, but applied at %s", completed.number, outcomeName, record.committed)
	case isRefusal(result.Outcome):
		if slices.ContainsFunc(record.group, func(other writeRecord) bool { return other.committed.SeqNo != 0 }) {
			reportViolation("P8", "operation %d has a write answered %s, although its atomic group is applied", completed.number, outcomeName)
		}
	case !h.hasResultSince(record, result, completed.startSeqNo):
		reportViolation("P3", "operation %d started at seq_no=%d and is answered %s at %s", completed.number, completed.startSeqNo, outcomeName, result.Position)
	}
}

func isAcknowledgement(outcome protocol.Outcome) bool {
	return (outcome >= protocol.OutcomeCreated && outcome <= protocol.OutcomeDeletedAbsent) || outcome == protocol.OutcomeOK
}

func isRefusal(outcome protocol.Outcome) bool {
	return outcome == protocol.OutcomeOverloaded || outcome == protocol.OutcomeUnavailable || outcome == protocol.OutcomeIndexDeleted ||
		outcome == protocol.OutcomeBlocked || outcome == protocol.OutcomeAliasChanged
}

func areDocumentsEqual(a, b *protocol.Document) bool {
	return a.Position == b.Position && a.Version == b.Version && a.IsLive == b.IsLive && bytes.Equal(a.Source, b.Source)
}

func areEntriesEqual(a, b *protocol.Entry) bool {
	return a.Position == b.Position && a.Request == b.Request && a.Item == b.Item && a.Operation == b.Operation &&
		a.Version == b.Version && a.Key == b.Key && bytes.Equal(a.Source, b.Source)
}
