package simulation

import (
	"fmt"
	"math"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// maxUndetectableClockJump is the largest jump that a leader cannot tell from the interval between two ticks.
const maxUndetectableClockJump = 100 * time.Millisecond

// retentionPeriod is a value of index.retention, and when the control plane replaced it.
type retentionPeriod struct {
	retention, endTime time.Duration
	indexUUID          string
	// resetTime is when the index last got a retention after having none. Its documents are no older.
	resetTime time.Duration
	// pauseStart, unless zero, is when a retention was removed under cluster.VersionKeptAges. The ages then stand
	// still until pauseEnd, at which the next one was requested, and are not reset.
	pauseStart, pauseEnd time.Duration
	// hasWatermark is set if a change of the settings ended the period.
	hasWatermark bool
}

func drawRetention(s *scheduler) time.Duration {
	return drawElement(s, 0, 300*time.Millisecond, time.Second, 2*time.Second)
}

// recordRetention follows a commit that changed the state from previous, no sooner than requestTime.
func (c *checker) recordRetention(previous *cluster.State, requestTime time.Duration) {
	c.world.recordBlock()
	index, old := c.state.Indices[indexName], previous.Indices[indexName]
	next := retentionPeriod{retention: index.GetRetention(), endTime: math.MaxInt64, indexUUID: index.GetUuid(), resetTime: unknownWriteTime}
	keepsAges := false
	if count := len(c.retentionPeriods); count > 0 {
		last := &c.retentionPeriods[count-1]
		if last.indexUUID == next.indexUUID {
			next.resetTime = last.resetTime
		}
		if last.indexUUID == next.indexUUID && last.retention == next.retention {
			return
		}
		last.endTime, last.pauseEnd, keepsAges = c.world.now, requestTime, last.pauseStart != 0
		last.hasWatermark = previous != c.state
	}
	if old.GetUuid() == next.indexUUID && old.GetRetention() > 0 && next.retention == 0 {
		next.pauseStart = c.world.now
	}
	if old.GetUuid() == next.indexUUID && old.GetRetention() == 0 && next.retention > 0 && !keepsAges {
		next.resetTime = requestTime
	}
	c.retentionPeriods = append(c.retentionPeriods, next)
}

// computeAge leaves out the times after a removal of the index's retention.
func (c *checker) computeAge(indexUUID string, startTime, endTime time.Duration) time.Duration {
	age := endTime - startTime
	for _, period := range c.retentionPeriods {
		if period.indexUUID == indexUUID && period.pauseStart != 0 && min(period.pauseEnd, endTime) > max(period.pauseStart, startTime) {
			age -= min(period.pauseEnd, endTime) - max(period.pauseStart, startTime)
		}
	}
	return age
}

// commitExpiry verifies that each expired document was older than a retention while that was the setting, and that no
// acknowledged change of the setting precedes the expiry.
func (c *checker) commitExpiry(history *shardHistory, entry *protocol.Entry) {
	var periods []retentionPeriod
	for index, period := range c.retentionPeriods {
		if index >= history.awaitedPeriodIndex || !period.hasWatermark {
			periods = append(periods, period)
		}
	}
	if target := entry.TargetSeqNo; history.committed[target-1].Operation.HasKey() {
		c.world.countEvent("expiry inside a partition")
	}
	for index, versions := range history.versions {
		if len(versions) == 0 || !versions[len(versions)-1].IsLive || versions[len(versions)-1].SeqNo > entry.TargetSeqNo {
			continue
		}
		writeTime := history.writeTimes[index]
		if !slices.ContainsFunc(periods, func(period retentionPeriod) bool {
			return period.retention > 0 && c.computeAge(period.indexUUID, max(writeTime, period.resetTime), min(period.endTime, c.world.now))+c.undetectableJumpTotal >= period.retention
		}) {
			reportViolation("P1", "entry %s expires key %s, written at %v, under the retentions %v", entry.Position, keys[index].GetID(), writeTime, periods)
		}
		c.world.countEvent("document expired")
		history.versions[index] = append(versions, protocol.Document{Position: protocol.Position{SeqNo: entry.SeqNo}})
	}
}

// startExpiryWait does what a change of the retention does before it is acknowledged. p must have the latest state.
func (w *world) startExpiryWait(p *nodeProcess, shard protocol.ShardID, timeout time.Duration) *operation {
	writes := []protocol.Write{{Action: protocol.ActionAwaitState, Version: p.state.Version}}
	periodIndex := len(w.checker.retentionPeriods) - 1
	started := w.startOperation(p, protocol.Request{Shard: shard, Writes: writes}, timeout)
	started.periodIndex = periodIndex
	return started
}

// recordExpiryWait reports whether completed is from startExpiryWait.
func (c *checker) recordExpiryWait(history *shardHistory, completed *operation) bool {
	if len(completed.writes) == 0 || completed.writes[0].write.Action != protocol.ActionAwaitState {
		return false
	}
	if completed.request.WriteResults[0].Outcome == protocol.OutcomeOK {
		c.world.countEvent("expiry awaited")
		history.awaitedPeriodIndex = max(history.awaitedPeriodIndex, completed.periodIndex)
	}
	return true
}

// isExpiryMarker reports whether a state of shardHistory.versions stands for the absence after an expiry.
func isExpiryMarker(state *protocol.Document) bool {
	return state.Term == 0
}

// checkDocumentCount verifies the count that an engine derives from the entries alone.
func checkDocumentCount(stored *storedCopy) {
	liveCount := uint64(0)
	for i := range stored.engine.documents {
		if stored.engine.documents[i].IsLive {
			liveCount++
		}
	}
	if summary := &stored.engine.summary; summary.DocumentCount != liveCount {
		reportViolation("P3", "copy %d counts %d documents at %s, but has %d", stored.id, summary.DocumentCount, summary.Applied, liveCount)
	}
	checkMarkCounts(stored)
}

// waitForExpiry verifies that every document expires once the faults and the writes have ended. It then
// removes the retention, whose ticks would keep the cluster from becoming idle.
func (w *world) waitForExpiry() {
	if w.operator.retention > 0 {
		w.runUntil(convergenceTimeout, w.findUnexpiredDocument)
	}
	w.operator.retention = 0
}

func (w *world) findUnexpiredDocument() string {
	for shard := range w.checker.state.IterateShards {
		for _, member := range shard.InSync {
			if stored := w.nodesByID[member.NodeId].disk.findCopy(member.Id); stored != nil && stored.engine.summary.DocumentCount > 0 {
				return fmt.Sprintf("copy %d has unexpired documents: %+v", member.Id, stored.engine.summary)
			}
		}
	}
	return ""
}
