package replication

import (
	"cmp"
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
// for which requests that memory is complete. Recording is a slice append; only retries search.
type requestHistory struct {
	current, previous []protocol.LoggedWrite
	// silent has earlier writes, of senders that may have been unable to retry them.
	silent      []protocol.LoggedWrite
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
	if length := len(r.current); length >= maxHistoryGenerationLength ||
		(length >= options.HistoryLength && now-r.currentStart >= options.HistoryAge) {
		r.silentLimit.updateCount(len(r.previous)+length, now, options)
		r.forgetPreviousGeneration(options.HistoryLength)
		r.currentStart = now
	}
	r.recordTime = now
	r.appendWrites(entries)
	if now-r.currentStart < options.HistoryAge/2 {
		r.earlyWriteCount = len(r.current)
	}
}

func (r *requestHistory) appendWrites(entries []protocol.Entry) {
	for i := range entries {
		if entries[i].Request.Number != 0 {
			r.current = appendLoggedWrites(r.current, &entries[i])
		}
	}
}

func (r *requestHistory) forgetPreviousGeneration(entryCount int) {
	kept, expired := splitLastEntries(r.previous, entryCount-countEntries(r.current))
	r.expireWrites(expired)
	if len(kept) > 0 {
		r.current = slices.Concat(kept, r.current)
	}
	reused := r.previous[:0]
	if cap(reused) > 4*len(r.current) {
		reused = nil
	}
	r.previous, r.current = r.current, reused
}

// retainLast keeps the last writeCount writes, and the last writeCount entries.
func (r *requestHistory) retainLast(writeCount int) {
	if excessCount := len(r.previous) + len(r.current) - writeCount; excessCount > 0 {
		writes := slices.Concat(r.previous, r.current)
		kept, expired := splitLastEntries(writes[:excessCount], writeCount-countEntries(writes[excessCount:]))
		r.markForgotten(expired)
		r.previous, r.current = slices.Concat(kept, writes[excessCount:]), nil
	}
}

func countEntries(writes []protocol.LoggedWrite) (entryCount int) {
	for i := range writes {
		if writes[i].CarrierSeqNo == 0 {
			entryCount++
		}
	}
	return entryCount
}

// splitLastEntries returns the last entryCount entries of writes, so that unlogged results displace no entry, and
// the other writes. It overwrites writes.
func splitLastEntries(writes []protocol.LoggedWrite, entryCount int) (kept, others []protocol.LoggedWrite) {
	start := len(writes)
	for ; start > 0 && len(kept) < entryCount; start-- {
		if writes[start-1].CarrierSeqNo == 0 {
			kept = append(kept, writes[start-1])
		}
	}
	results := slices.DeleteFunc(writes[start:], func(write protocol.LoggedWrite) bool { return write.CarrierSeqNo == 0 })
	slices.Reverse(kept)
	return kept, writes[:start+len(results)]
}

func (r *requestHistory) markForgotten(writes []protocol.LoggedWrite) {
	var latest protocol.RequestID
	for i := len(writes) - 1; i >= 0; i-- {
		if request := writes[i].Request; request.Origin != latest.Origin || request.Number > latest.Number {
			latest = request
			r.raiseForgottenNumber(request)
		}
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
	for _, generation := range [...][]protocol.LoggedWrite{c.history.silent, c.history.previous, c.history.current} {
		for i := range generation {
			if generation[i].Request == request {
				found = append(found, generation[i])
			}
		}
	}
	unapplied := c.log.getEntriesAfter(c.applied.SeqNo)
	for i := range unapplied {
		if unapplied[i].Request == request {
			found = appendLoggedWrites(found, &unapplied[i])
		}
	}
	return slices.DeleteFunc(found, func(write protocol.LoggedWrite) bool { return write.Gateway != 0 && write.Gateway != sender })
}
