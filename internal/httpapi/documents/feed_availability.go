package documents

import (
	"time"

	"syncset/internal/service/feedwatch"
)

// A round lasts as long as its slowest read, and the cluster state does not list every shard that cannot answer. So a
// round gets only a part of the request's timeout, and a shard that exceeds it counts as unavailable for a while.
const (
	// firstRoundTimeoutDivisor gives the part of the timeout for the shards without a known backlog.
	firstRoundTimeoutDivisor = 8
	// retryDelayFactor is the ratio between the time for which a shard is skipped and the time that its read has cost.
	retryDelayFactor = 4
)

// isAvailable reports whether a read of shard is expected to end without delaying the others.
func (f *feedReader) isAvailable(shard *feedShard) bool {
	return !shard.hasFailedInPass && !f.getRetryTime(shard).After(f.passTime) && f.hasPrimary(shard)
}

// listUnavailableShards returns the numbers of the shards that this request could not read.
func (f *feedReader) listUnavailableShards() (shardNumbers []uint64) {
	for i := range f.shards {
		if shard := &f.shards[i]; !shard.isConfirmed && len(shard.changes) == 0 && !f.isAvailable(shard) {
			shardNumbers = append(shardNumbers, shard.cursor.Number)
		}
	}
	return shardNumbers
}

// hasPrimary includes a shard that is deleted, because its read fails at once.
func (f *feedReader) hasPrimary(shard *feedShard) bool {
	config := f.state.GetShard(shard.id)
	return config == nil || !config.IsRestoring && f.state.IsPrimaryAvailable(config) || shard.status.IsServingWhileDown && f.isPrimaryListedDown(shard)
}

// getRetryTime returns the zero time unless the last read of shard timed out under its current configuration.
func (f *feedReader) getRetryTime(shard *feedShard) time.Time {
	timeout := &shard.status.Timeout
	if timeout.ConfigVersion != f.state.GetShard(shard.id).GetConfigVersion() {
		return time.Time{}
	}
	return timeout.EndTime.Add(min(retryDelayFactor*timeout.Duration, feedwatch.MaxStatusAge))
}

// getRemainingTime returns the time until the pass has used the request's timeout.
func (f *feedReader) getRemainingTime() time.Duration {
	if f.readsUnavailable {
		return f.call.GetTimeout() - time.Since(f.lastPassTime)
	}
	return f.call.GetTimeout() - time.Since(f.passTime)
}

func (f *feedReader) isPassOver() bool {
	return f.getRemainingTime() <= 0
}

// usesWholeTimeout reports whether no other shard needs a part of the timeout.
func (f *feedReader) usesWholeTimeout() bool {
	return len(f.shards) == 1 || f.readsUnavailable
}

// getRoundTimeout leaves time for later rounds. A first round's timeout doubles after each
// timeout of one of shards, so that a slow shard is not skipped for ever.
func (f *feedReader) getRoundTimeout(shards []*feedShard) time.Duration {
	remainingTime := f.getRemainingTime()
	switch {
	case f.usesWholeTimeout():
		return remainingTime
	case shards[0].backlog > 0:
		return remainingTime * 3 / 4
	}
	timeout := f.call.GetTimeout() / firstRoundTimeoutDivisor
	for _, shard := range shards {
		timeout = max(timeout, 2*shard.status.Timeout.Duration)
	}
	return min(timeout, remainingTime/2)
}

// storeTimeout tells later passes and requests that a read of shard has failed after duration.
func (f *feedReader) storeTimeout(shard *feedShard, duration time.Duration) {
	shard.hasTimedOutInPass = true
	if f.hasPrimary(shard) {
		shard.status.IsWatched, shard.status.IsServingWhileDown = false, false
		shard.status.Timeout = feedwatch.ReadTimeout{ConfigVersion: f.state.GetShard(shard.id).GetConfigVersion(), Duration: duration, EndTime: time.Now()}
		f.watch.StoreStatus(shard.index, shard.status)
	}
}
