package replication

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

const (
	// maxHistoryGenerationLength bounds a generation of a very busy copy, whatever its age.
	maxHistoryGenerationLength = 1 << 18
	// maxForgottenOriginCount bounds requestHistory.forgotten.
	maxForgottenOriginCount = 4096
)

func appendLoggedWrites(writes []protocol.LoggedWrite, entry *protocol.Entry) []protocol.LoggedWrite {
	for _, result := range entry.UnloggedResults {
		writes = append(writes, protocol.LoggedWrite{
			Request: entry.Request, Position: result.Position, Version: result.Version, Item: result.Item, Outcome: result.Outcome, CarrierSeqNo: entry.SeqNo, Gateway: entry.Gateway,
		})
	}
	return append(writes, protocol.LoggedWrite{Request: entry.Request, Position: entry.Position, Version: entry.Version, Item: entry.Item, Operation: entry.Operation, Gateway: entry.Gateway})
}

// requestHistory remembers which requests produced a copy's recently applied entries, and knows
// for which requests that memory is complete. Recording is an append; only retries search.
type requestHistory struct {
	current, previous writeList
	// silent has earlier writes, of senders that may have been unable to retry them.
	silent      writeList
	silentLimit silentLimit
	// currentStart is when current was started, and recordTime when it was last extended.
	currentStart, recordTime time.Duration
	// earlyWriteCount is the length of current at half of HistoryAge.
	earlyWriteCount int
	// forgotten holds each origin's highest discarded request number, and forgottenCount counts its updates.
	forgotten      map[uint64]forgottenRequest
	forgottenCount uint64
	// dropped has the highest origin and the highest number of all that were dropped from forgotten.
	dropped protocol.RequestID
	// completeSince is the lowest config_version such that all requests first sent under it or later
	// were recorded, or zero if none is known yet.
	completeSince uint64
	// staleVersion is a config_version known to predate the first recorded entry.
	staleVersion uint64
	// missingSeqNo is the seq_no before the first recorded entry, until importPrefix sets it to zero.
	missingSeqNo uint64
	idleness     historyIdleness
}

type forgottenRequest struct {
	number uint64
	// updateIndex is the forgottenCount of its latest update.
	updateIndex uint64
}

func newRequestHistory(appliedSeqNo, staleVersion uint64) requestHistory {
	history := requestHistory{staleVersion: staleVersion, missingSeqNo: appliedSeqNo}
	if appliedSeqNo == 0 {
		history.completeSince = 1
	}
	return history
}

// markVerified notes a configuration in which the copy is a verified member. It was committed after
// the copy's starting position was, so a request sent under it is logged after that position.
func (r *requestHistory) markVerified(configVersion uint64) {
	if r.completeSince == 0 && configVersion > r.staleVersion {
		r.completeSince = configVersion
	}
}

func (r *requestHistory) recordEntries(entries []protocol.Entry, now time.Duration, options *Options) {
	if length := r.current.writeCount; length >= maxHistoryGenerationLength ||
		(length >= options.HistoryLength && now-r.currentStart >= options.HistoryAge) {
		r.silentLimit.updateCount(r.previous.writeCount+length, now, options)
		r.forgetPreviousGeneration(options.HistoryLength)
		r.currentStart = now
	}
	r.recordTime = now
	r.appendWrites(entries)
	if now-r.currentStart < options.HistoryAge/2 {
		r.earlyWriteCount = r.current.writeCount
	}
}

func (r *requestHistory) appendWrites(entries []protocol.Entry) {
	writes := make([]protocol.LoggedWrite, 0, 1)
	for i := range entries {
		if entries[i].Request.Number != 0 {
			writes = appendLoggedWrites(writes[:0], &entries[i])
			for j := range writes {
				r.current.appendWrite(&writes[j])
			}
		}
	}
}

func (r *requestHistory) forgetPreviousGeneration(entryCount int) {
	kept, expired := splitLastEntries(r.previous, entryCount-r.current.entryCount)
	r.expireWrites(expired)
	if kept.writeCount > 0 {
		r.current = concatWrites(kept, r.current)
	}
	r.previous, r.current = r.current, writeList{}
}

// retainLast keeps the last writeCount writes, and the last writeCount entries.
func (r *requestHistory) retainLast(writeCount int) {
	if excessCount := r.previous.writeCount + r.current.writeCount - writeCount; excessCount > 0 {
		writes := concatWrites(r.previous, r.current)
		excess := writes.removeFirst(excessCount)
		kept, expired := splitLastEntries(excess, writeCount-writes.entryCount)
		r.markForgotten(expired.decodeFrom(0))
		r.previous, r.current = concatWrites(kept, writes), writeList{}
	}
}

// splitLastEntries returns the last entryCount entries of writes, so that unlogged results displace no entry, and
// the other writes.
func splitLastEntries(writes writeList, entryCount int) (kept, others writeList) {
	if entryCount <= 0 {
		return writeList{}, writes
	}
	for write := range writes.decodeFrom(0) {
		if write.CarrierSeqNo == 0 && others.entryCount >= writes.entryCount-entryCount {
			kept.appendWrite(&write)
		} else {
			others.appendWrite(&write)
		}
	}
	return kept, others
}

// markForgotten updates forgotten once for each run of writes with the same origin.
func (r *requestHistory) markForgotten(writes iter.Seq[protocol.LoggedWrite]) {
	var highest protocol.RequestID
	for write := range writes {
		if highest.Number != 0 && write.Request.Origin != highest.Origin {
			r.raiseForgottenNumber(highest)
			highest.Number = 0
		}
		highest = protocol.RequestID{Origin: write.Request.Origin, Number: max(highest.Number, write.Request.Number)}
	}
	if highest.Number != 0 {
		r.raiseForgottenNumber(highest)
	}
	if len(r.forgotten) > maxForgottenOriginCount {
		r.dropInactiveOrigins()
	}
}

func (r *requestHistory) raiseForgottenNumber(request protocol.RequestID) {
	if r.forgotten == nil {
		r.forgotten = map[uint64]forgottenRequest{}
	}
	r.forgottenCount++
	r.forgotten[request.Origin] = forgottenRequest{max(r.getForgottenNumber(request.Origin), request.Number), r.forgottenCount}
}

func (r *requestHistory) raiseDropped(request protocol.RequestID) {
	r.dropped = protocol.RequestID{Origin: max(r.dropped.Origin, request.Origin), Number: max(r.dropped.Number, request.Number)}
}

// dropInactiveOrigins drops the half that was updated least recently. Each start of a gateway adds an origin, so
// the lowest origins are often those of processes that still run.
func (r *requestHistory) dropInactiveOrigins() {
	origins := slices.SortedFunc(maps.Keys(r.forgotten), func(a, b uint64) int { return cmp.Compare(r.forgotten[a].updateIndex, r.forgotten[b].updateIndex) })
	for _, origin := range origins[:len(origins)/2] {
		r.raiseDropped(protocol.RequestID{Origin: origin, Number: r.forgotten[origin].number})
		delete(r.forgotten, origin)
	}
}

// getForgottenNumber returns an upper bound of the origin's discarded request numbers.
func (r *requestHistory) getForgottenNumber(origin uint64) uint64 {
	if request, isListed := r.forgotten[origin]; isListed || origin > r.dropped.Origin {
		return request.number
	}
	return r.dropped.Number
}

// isCompleteFor reports whether every applied entry of the request is remembered, given the
// config_version under which its first unanswered attempt was sent.
func (r *requestHistory) isCompleteFor(request protocol.RequestID, inDoubtSince uint64) bool {
	return r.completeSince != 0 && inDoubtSince >= r.completeSince && request.Number > r.getForgottenNumber(request.Origin)
}

// findLoggedWrites returns the request's remembered entries, applied or not, except those that a gateway other
// than sender has logged under the same id.
func (c *shardCopy) findLoggedWrites(sender protocol.NodeID, request protocol.RequestID) []protocol.LoggedWrite {
	var found []protocol.LoggedWrite
	for _, generation := range [...]writeList{c.history.silent, c.history.previous, c.history.current} {
		found = generation.appendMatches(found, request)
	}
	unapplied := c.log.getEntriesAfter(c.applied.SeqNo)
	for i := range unapplied {
		if unapplied[i].Request == request {
			found = appendLoggedWrites(found, &unapplied[i])
		}
	}
	return slices.DeleteFunc(found, func(write protocol.LoggedWrite) bool { return write.Gateway != 0 && write.Gateway != sender })
}
