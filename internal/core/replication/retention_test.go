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
		f := newHostFixture()
		applyRetention := func(version uint64, retention time.Duration) {
			state := buildState(version)
			state.RetentionClock = time.Minute
			state.Indices = map[string]*protocol.Index{"scans": {FirstShardId: 1, Settings: &protocol.IndexSettings{ShardCount: 1, RetentionNs: int64(retention)}}}
			f.ApplyState(state, 1, nil, true)
			f.Flush()
		}
		p := f.primaries[1]
		p.logEntry(protocol.Entry{Operation: protocol.OperationCreate, Key: protocol.NewKey("", "scan")})
		p.logEntry(protocol.Entry{Operation: protocol.OperationClosePartition})
		p.logEntry(protocol.Entry{Operation: protocol.OperationStampPartitions, TargetSeqNo: p.log.getLast().SeqNo})
		applyRetention(2, retention)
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
