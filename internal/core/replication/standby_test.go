package replication

import (
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// applyIndexMode installs the next state, in which the shard belongs to an index with the given mode.
func (f *hostFixture) applyIndexMode(isStandby bool, promotion *protocol.StandbyPromotion) {
	index := &protocol.Index{Name: "scans", FirstShardId: 1, StandbyPromotion: promotion, Settings: &protocol.IndexSettings{ShardCount: 1}}
	if isStandby {
		index.Settings.OtherSettings = map[string]string{cluster.SettingStandby: "true"}
	}
	state := buildState(f.state.Version + 1)
	state.Indices = map[string]*protocol.Index{index.Name: index}
	f.ApplyState(state, 1, nil, true)
	f.Flush()
}

// logWrites leaves writes uncommitted.
func (f *hostFixture) logWrites(writes ...protocol.Write) {
	f.deliverAttempt(f.lastAttempt+1, protocol.Attempt{Writes: writes})
	f.completeAllJobs()
}

// commitWrites returns the last result.
func (f *hostFixture) commitWrites(writes ...protocol.Write) protocol.WriteResult {
	f.logWrites(writes...)
	f.completeSync()
	return f.replies[len(f.replies)-1].WriteResults[len(writes)-1]
}

func buildDeletion(id string) protocol.Write {
	return protocol.Write{Action: protocol.ActionDelete, Key: protocol.NewKey("", id), Condition: protocol.ConditionForce, Version: 1}
}

func buildFirstPage() []protocol.Write {
	return protocol.NewPageWrites([]protocol.Write{buildDeletion("replicated")}, "", protocol.StandbyPosition{Cursor: "first"})
}

func TestTombstonesStayWhileATailMayNeedThem(t *testing.T) {
	pending, closed := &protocol.StandbyPromotion{Phase: protocol.StandbyPromotion_TAIL_PENDING}, &protocol.StandbyPromotion{Phase: protocol.StandbyPromotion_TAIL_CLOSED}
	for name, test := range map[string]struct {
		isReplicated, isStandby, isPurged bool
		promotion                         *protocol.StandbyPromotion
	}{
		"ordinary index":      {isPurged: true},
		"fenced source":       {isStandby: true},
		"standby":             {isReplicated: true, isStandby: true, isPurged: true},
		"pending tail":        {isReplicated: true, promotion: pending},
		"closed tail":         {isReplicated: true, promotion: closed, isPurged: true},
		"promoted and fenced": {isReplicated: true, promotion: closed, isStandby: true},
	} {
		f := newHostFixture()
		f.applyIndexMode(test.isReplicated, nil)
		f.commitWrites(buildFirstPage()...) // The mode accepts exactly one of the two deletions.
		f.commitWrites(buildDeletion("a"))
		f.advanceClock(f.options.TombstoneRetention / 2)
		f.applyIndexMode(test.isStandby, test.promotion)
		for range 3 {
			f.advanceClock(f.options.TombstoneRetention)
			f.completeSync()
		}
		if isPurged := f.summary.LastTombstoneSeqNo == 0; isPurged != test.isPurged {
			t.Errorf("%s: isPurged=%t, expected %t", name, isPurged, test.isPurged)
		}
	}
}

// readStandbyStatus returns nil unless the primary answers at once.
func (f *hostFixture) readStandbyStatus(minStateVersion uint64) *protocol.StandbyStatus {
	f.replies = []protocol.AttemptReply{{}}
	f.deliverAttempt(0, protocol.Attempt{Read: &protocol.Read{Kind: protocol.ReadStandbyStatus, MinStateVersion: minStateVersion}})
	return f.replies[len(f.replies)-1].ReadResult.Standby
}

func TestFenceIsConfirmedAfterEarlierWritesAndRefusesLaterOnes(t *testing.T) {
	f := newHostFixture()
	if f.readStandbyStatus(f.state.Version+1) != nil {
		t.Error("the primary confirms a fence that it has not received")
	}
	f.logWrites(buildDeletion("logged"))
	f.deliverAttempt(f.lastAttempt+1, protocol.Attempt{Writes: []protocol.Write{buildDeletion("queued")}})
	f.applyIndexMode(true, nil)
	if f.readStandbyStatus(f.state.Version) != nil {
		t.Error("the primary confirms the fence while an earlier write is uncommitted")
	}
	f.completeSync()
	if status := f.readStandbyStatus(f.state.Version); status == nil || !status.HasLaterWrites {
		t.Errorf("the status is %+v, expected one with HasLaterWrites", status)
	}
	fencedPosition := f.summary.Applied
	if outcome := f.commitWrites(buildDeletion("late")).Outcome; outcome != protocol.OutcomeWrongMode {
		t.Errorf("a client write has outcome %d, expected OutcomeWrongMode", outcome)
	}
	if outcome := f.commitWrites(buildFirstPage()...).Outcome; outcome != protocol.OutcomeConflict {
		t.Errorf("a page for the unrelated shard has outcome %d, expected OutcomeConflict", outcome)
	}
	if f.summary.Applied != fencedPosition {
		t.Errorf("the shard is at %s, expected %s as at the fence's confirmation", f.summary.Applied, fencedPosition)
	}
}

func TestCompletenessFollowsThePrimaryClock(t *testing.T) {
	const arrivalTimeMs = 1 << 41
	f := newHostFixture()
	f.applyIndexMode(true, nil)
	f.advanceClock(time.Minute)
	clockMs := f.commitWrites(buildFirstPage()...).Version
	f.SetTime(f.now, f.driverTime+3*time.Second) // The process has stalled.
	for _, step := range []struct {
		name                                           string
		clockMs, timeMs, expectedLagMs, expectedTimeMs uint64
	}{
		{"no reading", 0, arrivalTimeMs, 63_000, 0},
		{"three seconds in transit", clockMs, arrivalTimeMs, 3000, arrivalTimeMs - 3000},
		{"older reading", clockMs - 1, arrivalTimeMs, 3000, arrivalTimeMs - 3000},
		{"future reading", clockMs + 3001, arrivalTimeMs, 3000, arrivalTimeMs - 3000},
		{"reading of the previous term", clockMs + 1000 - 1<<40, arrivalTimeMs, 3000, arrivalTimeMs - 3000},
		{"fast wall clock", clockMs + 1000, 2 * arrivalTimeMs, 2000, 2*arrivalTimeMs - 2000},
		{"correct wall clock", clockMs + 2000, arrivalTimeMs, 1000, arrivalTimeMs - 1000},
	} {
		f.commitWrites(protocol.NewPageWrites(nil, "first", protocol.StandbyPosition{Cursor: "first", CompleteTimeMs: step.timeMs, CompleteClockMs: step.clockMs})...)
		if status := f.readStandbyStatus(0); status.MinLagMs != step.expectedLagMs || status.CompleteTimeMs != step.expectedTimeMs || status.ClockMs != clockMs+3000 {
			t.Errorf("%s: the status is %+v, expected MinLagMs=%d and CompleteTimeMs=%d", step.name, status, step.expectedLagMs, step.expectedTimeMs)
		}
	}
}
