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
	// changesPerTimeout are the failure of a member that really exceeded FailureTimeout, and its return. They do not count toward that bound.
	changesPerTimeout = 2
)

// checkChurn verifies that the shard's configuration converges while no new fault is injected.
func (c *checker) checkChurn(previous, shard *protocol.Shard) {
	isSameMember := func(a, b *protocol.Copy) bool { return a.Id == b.Id && a.IsFailed == b.IsFailed }
	if previous.GetPrimaryCopyId() == shard.PrimaryCopyId && slices.EqualFunc(previous.GetInSync(), shard.InSync, isSameMember) {
		return
	}
	w, history := c.world, c.getHistory(shard.Id)
	startTime := max(w.now-churnWindow, w.lastFaultTime)
	isExpired := func(eventTime time.Duration) bool { return eventTime < startTime }
	history.changeTimes = append(slices.DeleteFunc(history.changeTimes, isExpired), w.now)
	history.timeoutTimes = slices.DeleteFunc(history.timeoutTimes, isExpired)
	isTimeoutPossible := len(history.timeoutTimes) == 0 || w.now-slices.Max(history.timeoutTimes) >= w.options.plane.Replication.FailureTimeout
	if isTimeoutPossible && w.hasFailedDelayedMember(previous, shard) {
		history.timeoutTimes = append(history.timeoutTimes, w.now)
	}
	if len(history.changeTimes) > maxChangesPerWindow+changesPerTimeout*len(history.timeoutTimes) {
		reportViolation("stability", "%d changes of the members within %s, with %d timeouts of delayed members and no new fault: {%v}",
			len(history.changeTimes), w.now-history.changeTimes[0], len(history.timeoutTimes), shard)
	}
}

// hasFailedDelayedMember reports whether the change from previous to shard fails or removes a member whose node
// has an injected delay of at least FailureTimeout, in each sync or in its messages.
func (w *world) hasFailedDelayedMember(previous, shard *protocol.Shard) bool {
	timeout := w.options.plane.Replication.FailureTimeout
	return slices.ContainsFunc(previous.GetInSync(), func(old *protocol.Copy) bool {
		member, n := shard.FindMember(old.Id), w.nodesByID[old.NodeId]
		return !old.IsFailed && (member == nil || member.IsFailed) && (n.syncDelay >= timeout || n.slowTargets != 0 && n.extraDelay >= timeout)
	})
}
