package replication

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

func TestExpiryNeedsARecentlyConfirmedRetention(t *testing.T) {
	const retention = 10 * time.Second
	for name, test := range map[string]struct {
		// The reply to the first barrier has leaderVersion, and arrives before the state of version 3.
		leaderVersion          uint64
		replyDelay             time.Duration
		laterRetention         time.Duration
		expectsExpiredDocument bool
	}{
		"unchanged":               {leaderVersion: 3, laterRetention: retention, expectsExpiredDocument: true},
		"removed":                 {leaderVersion: 3},
		"raised":                  {leaderVersion: 3, laterRetention: time.Hour},
		"removed after the reply": {leaderVersion: 2, replyDelay: 3 * time.Second},
	} {
		f, applyRetention := startDueExpiry()
		p := f.findPrimary(1)
		barrierID := f.barriers.sentID
		f.advanceClock(test.replyDelay)
		f.HandleControllerMessage(&protocol.ControllerMessage{BarrierId: barrierID, BarrierStateVersion: test.leaderVersion})
		f.Flush()
		applyRetention(3, test.laterRetention)
		if isExpired := p.retention.logged.DocumentCount == 0; isExpired != test.expectsExpiredDocument {
			t.Errorf("%s: isExpired=%t, expected %t", name, isExpired, test.expectsExpiredDocument)
		}
	}
}

// startDueExpiry returns a fixture whose only document is due, and a function that applies a later retention.
func startDueExpiry() (f *hostFixture, applyRetention func(version uint64, retention time.Duration)) {
	f = newHostFixture()
	applyRetention = func(version uint64, retention time.Duration) {
		state := buildState(version)
		state.RetentionClock = time.Minute
		state.Indices = map[string]*protocol.Index{"scans": {FirstShardId: 1, Settings: &protocol.IndexSettings{ShardCount: 1, RetentionNs: int64(retention)}}}
		f.ApplyState(state, 1, nil, true)
		f.Flush()
	}
	p := f.findPrimary(1)
	p.logEntry(protocol.Entry{Operation: protocol.OperationCreate, Key: protocol.NewKey("", "scan")})
	p.logEntry(protocol.Entry{Operation: protocol.OperationClosePartition})
	p.logEntry(protocol.Entry{Operation: protocol.OperationStampPartitions, TargetSeqNo: p.log.getLast().SeqNo})
	applyRetention(2, 10*time.Second)
	f.completeSync()
	return f, applyRetention
}

func TestSlowBarrierExpiresOnlyDocumentsThatNoLateRequestHasSeen(t *testing.T) {
	for name, test := range map[string]struct {
		firstDelay, secondDelay time.Duration
		expectsExpiry           bool
	}{
		"steady delay":          {firstDelay: 1400 * time.Millisecond, secondDelay: 1400 * time.Millisecond, expectsExpiry: true},
		"long steady delay":     {firstDelay: 5 * time.Second, secondDelay: 5 * time.Second, expectsExpiry: true},
		"partition after delay": {firstDelay: 1400 * time.Millisecond, secondDelay: 3 * time.Second},
		"two partitions":        {firstDelay: time.Minute, secondDelay: 7 * time.Second},
		"delay above the limit": {firstDelay: 7 * time.Second, secondDelay: 3 * time.Second},
	} {
		f, _ := startDueExpiry()
		p := f.findPrimary(1)
		for round, delay := range []time.Duration{test.firstDelay, test.secondDelay} {
			f.advanceClock(f.options.RetryInterval)
			barrierID := f.barriers.sentID
			f.advanceClock(delay)
			f.jobs = nil
			f.deliverAttempt(0, protocol.Attempt{Read: &protocol.Read{Keys: []protocol.Key{protocol.NewKey("", "scan")}}})
			f.deliverAttempt(uint64(round+1), protocol.Attempt{Writes: []protocol.Write{{Action: protocol.ActionIndex, Key: protocol.NewKey("", "other")}}})
			expectsExpiry := round == 1 && test.expectsExpiry
			if expectsExpiry && len(f.jobs) != 0 || !expectsExpiry && len(f.jobs) != 2 {
				t.Fatalf("%s, round %d: jobCount=%d, expected 0 before an expiry and otherwise 2", name, round, len(f.jobs))
			}
			for len(f.jobs) > 0 {
				f.completeJob()
			}
			f.completeSync()
			f.HandleControllerMessage(&protocol.ControllerMessage{BarrierId: barrierID, BarrierStateVersion: 2})
			f.Flush()
			if isExpired := p.retention.logged.ExpiryHorizon != 0; isExpired != expectsExpiry {
				t.Errorf("%s, round %d: isExpired=%t, expected %t", name, round, isExpired, expectsExpiry)
			}
		}
		if test.expectsExpiry {
			f.advanceClock(time.Millisecond)
			waitingCount := len(p.inheritedReads)
			if f.completeSync(); waitingCount != 1 || len(f.jobs) != 2 {
				t.Errorf("%s: waitingCount=%d before the expiry's commit and jobCount=%d after it, expected 1 and 2", name, waitingCount, len(f.jobs))
			}
		}
	}
}
