package simulation

import (
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

// maxUndetectableNodeJump is the largest jump that a node cannot tell from the interval between two idle ticks.
const maxUndetectableNodeJump = 2 * time.Second

// checkMarkCounts verifies the count of each time mark against the documents.
func checkMarkCounts(stored *storedCopy) {
	marks := &stored.engine.summary.Timeline
	var previousSeqNo uint64
	for _, mark := range marks.ListMarks() {
		liveCount := uint64(0)
		for i := range stored.engine.documents {
			if document := &stored.engine.documents[i]; document.IsLive && document.SeqNo > previousSeqNo && document.SeqNo <= mark.LastSeqNo {
				if _, _, isMarked := marks.FindTime(document.SeqNo); isMarked {
					liveCount++
				}
			}
		}
		if previousSeqNo = mark.LastSeqNo; mark.DocumentCount != liveCount {
			reportViolation("P3", "copy %d has the time mark %+v, but %d documents in it", stored.id, mark, liveCount)
		}
	}
}

// checkEqualMarks verifies that two copies at one position have the same time marks.
func checkEqualMarks(id protocol.CopyID, actual, expected *engineState) {
	if actualMarks, expectedMarks := actual.summary.Timeline.ListMarks(), expected.summary.Timeline.ListMarks(); !slices.Equal(actualMarks, expectedMarks) {
		reportViolation("P2", "copy %d has the time marks %+v, and its primary %+v", id, actualMarks, expectedMarks)
	}
}

// checkPurge verifies that each purged tombstone committed at least the tombstone retention ago. A primary may also
// measure that on its own clock, so short jumps of the nodes' clocks count as time.
func (c *checker) checkPurge(history *shardHistory, entry *protocol.Entry) {
	retention := c.world.options.plane.Replication.TombstoneRetention
	for index, versions := range history.versions {
		if len(versions) == 0 {
			continue
		}
		last := &versions[len(versions)-1]
		if last.IsLive || isExpiryMarker(last) || last.SeqNo <= history.purgedThrough || last.SeqNo > entry.Version || history.committed[last.SeqNo-1].Request.Number == 0 {
			continue // A restored tombstone has no request, and its age is unknown.
		}
		if age := c.world.now - history.writeTimes[index]; age+c.undetectableJumpTotal+c.nodeJumpTotal < retention {
			reportViolation("P1", "entry %s purges the tombstone of key %s at the age %v, expected at least %v", entry.Position, keys[index].GetID(), age, retention)
		}
	}
}
