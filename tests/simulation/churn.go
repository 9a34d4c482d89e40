package simulation

import (
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

// Rules that disagree about a shard undo each other's changes at the rate of the control plane's commits. A lasting fault
// causes changes only at the rate of a timeout or a backoff.
const (
	churnWindow = 2 * time.Second
	// maxChangesPerWindow bounds the changes of one shard's primary or members within churnWindow after the last fault.
	maxChangesPerWindow = 20
)

// checkChurn verifies that the shard's configuration converges while no new fault is injected.
func (c *checker) checkChurn(previous, shard *protocol.Shard) {
	isSameMember := func(a, b *protocol.Copy) bool { return a.Id == b.Id && a.IsFailed == b.IsFailed }
	if previous.GetPrimaryCopyId() == shard.PrimaryCopyId && slices.EqualFunc(previous.GetInSync(), shard.InSync, isSameMember) {
		return
	}
	w, history := c.world, c.getHistory(shard.Id)
	startTime := max(w.now-churnWindow, w.lastFaultTime)
	history.changeTimes = append(slices.DeleteFunc(history.changeTimes, func(changeTime time.Duration) bool { return changeTime < startTime }), w.now)
	if len(history.changeTimes) > maxChangesPerWindow {
		reportViolation("stability", "%d changes of the members within %s without a new fault: {%v}", len(history.changeTimes), w.now-history.changeTimes[0], shard)
	}
}
