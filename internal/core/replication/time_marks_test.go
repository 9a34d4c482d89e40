package replication

import (
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// markFixture is a hostFixture at cluster version 5, with a leader whose clocks follow the node's.
type markFixture struct {
	*hostFixture
	index        *protocol.Index
	barrierCount int
}

func newMarkFixture(retention time.Duration) *markFixture {
	f := &markFixture{hostFixture: newHostFixture()}
	f.applyIndex(retention, nil)
	return f
}

func (f *markFixture) applyIndex(retention time.Duration, watermark *int64) {
	f.index = &protocol.Index{Name: "scans", FirstShardId: 1, Settings: &protocol.IndexSettings{ShardCount: 1, RetentionNs: int64(retention)}, ExpiryWatermarkNs: watermark}
	f.applyClock(f.state.RetentionClock)
}

func (f *markFixture) applyClock(clock time.Duration) {
	state := buildState(f.state.Version + 1)
	state.ClusterVersion, state.RetentionClock, state.Indices = cluster.Version5, clock, map[string]*protocol.Index{"scans": f.index}
	f.ApplyState(state, 1, nil, true)
	f.Flush()
	f.completeSync()
}

func (f *markFixture) executeWrite(write protocol.Write) {
	f.deliverAttempt(f.lastAttempt+1, protocol.Attempt{Writes: []protocol.Write{write}})
	f.completeAllJobs()
	f.completeSync()
}

func (f *markFixture) writeDocument() {
	f.executeWrite(protocol.Write{Key: protocol.NewKey("", f.now.String()), Source: []byte("{}")})
}

func (f *markFixture) answerBarrier(reading time.Duration) {
	if f.barriers.sentID > f.barriers.confirmedID {
		f.barrierCount++
		f.HandleControllerMessage(&protocol.ControllerMessage{BarrierId: f.barriers.sentID, BarrierRetentionClockNs: int64(reading)})
		f.Flush()
	}
	f.completeSync()
}

// runFor calls step, unless it is nil, ten times per second.
func (f *markFixture) runFor(duration time.Duration, step func()) {
	for endTime := f.now + duration; f.now < endTime; {
		f.SetLeaderTime(f.now.Milliseconds())
		f.advanceClock(100 * time.Millisecond)
		if f.answerBarrier(f.now); step != nil {
			step()
		}
	}
}

func TestTimeMarksRideOnWritesAndEndWithOneEntry(t *testing.T) {
	for retention, expected := range map[time.Duration]struct{ maxBarrierCount, extraEntryCount int }{0: {0, 0}, time.Hour: {11, 1}} {
		f := newMarkFixture(retention)
		logged := &f.findPrimary(1).retention.logged
		f.runFor(10*time.Second, f.writeDocument)
		if markCount := len(logged.Timeline.ListMarks()); logged.Applied.SeqNo != 101 || markCount != 10 {
			t.Errorf("retention=%v: %d entries and %d marks, expected a no-op, 100 writes and 10 marks", retention, logged.Applied.SeqNo, markCount)
		}
		f.runFor(time.Minute, nil)
		if extraCount := int(logged.Applied.SeqNo) - 101; extraCount != expected.extraEntryCount || f.barrierCount > expected.maxBarrierCount || f.HasTimers() {
			t.Errorf("retention=%v: extraEntryCount=%d, barrierCount=%d and HasTimers()=%t, expected %+v and no timer", retention, extraCount, f.barrierCount, f.HasTimers(), expected)
		}
		if stampedCount := len(logged.Timeline.ListStamped()); stampedCount != 10*expected.extraEntryCount {
			t.Errorf("retention=%v: stampedCount=%d, expected all marks with a retention and otherwise none", retention, stampedCount)
		}
	}
}

// A partial expiry would make the engine rewrite a partition that it is about to delete.
func TestConstantRetentionExpiresWholePartitions(t *testing.T) {
	const retention = 640 * time.Second
	f := newMarkFixture(retention)
	logged, closeSeqNos := &f.findPrimary(1).retention.logged, map[uint64]bool{}
	for f.now < 2*retention {
		f.runFor(retention/cluster.RetentionTickCount, f.writeDocument)
		f.applyClock(f.now)
		closeSeqNos[logged.GetLastCloseSeqNo()] = true
		// The first partition may have documents from before the marks.
		if f.now > retention*9/8 && !closeSeqNos[logged.ExpiryHorizon] {
			t.Fatalf("ExpiryHorizon=%d at %v, expected the end of a partition", logged.ExpiryHorizon, f.now)
		}
	}
}

func TestShortenedRetentionExpiresEveryDocumentWithinAnEighth(t *testing.T) {
	for _, retention := range []time.Duration{40 * time.Second, 5 * time.Minute, 20 * time.Minute} {
		f := newMarkFixture(90 * 24 * time.Hour)
		logged, writeTimes := &f.findPrimary(1).retention.logged, map[uint64]time.Duration{}
		for f.now < 30*time.Minute {
			f.runFor(700*time.Millisecond, nil)
			f.writeDocument()
			writeTimes[logged.Applied.SeqNo] = f.now
		}
		f.applyIndex(retention, nil)
		for len(writeTimes) > 0 {
			f.applyClock(f.now)
			f.runFor(retention/cluster.RetentionTickCount, nil)
			for seqNo, writeTime := range writeTimes {
				age, isExpired := f.now-writeTime, seqNo <= logged.ExpiryHorizon
				if isExpired && f.state.RetentionClock-writeTime < retention || !isExpired && age > retention*9/8 {
					t.Fatalf("retention=%v: seq_no %d has isExpired=%t at age=%v", retention, seqNo, isExpired, age)
				} else if isExpired {
					delete(writeTimes, seqNo)
				}
			}
			if logged.DocumentCount != uint64(len(writeTimes)) {
				t.Fatalf("retention=%v: DocumentCount=%d, expected %d", retention, logged.DocumentCount, len(writeTimes))
			}
		}
	}
}

func TestStampThatArrivesAfterTheWatermarkExpiresNothing(t *testing.T) {
	f := newMarkFixture(time.Second)
	f.writeDocument()
	f.applyClock(time.Second) // This closes the partition.
	f.advanceClock(time.Second)
	f.applyIndex(0, new(int64(time.Minute)))
	for range 2 {
		f.answerBarrier(2 * time.Second)
		f.advanceClock(time.Minute)
	}
	f.applyIndex(0, new(int64(time.Minute)))
	if logged := &f.findPrimary(1).retention.logged; logged.DocumentCount != 1 || !logged.Closed[0].IsStamped || len(logged.Timeline.ListStamped()) != 1 {
		t.Errorf("summary=%+v, expected one document with a stamped partition and mark", logged)
	}
}

func TestExpiryNeedsNoTimelyBarrierAndHoldsNoRequest(t *testing.T) {
	f := newMarkFixture(10 * time.Second)
	f.writeDocument()
	f.applyClock(time.Second)
	for range 4 {
		f.advanceClock(time.Second)
		f.advanceClock(time.Minute)
		f.answerBarrier(2 * time.Second)
	}
	f.applyClock(time.Minute)
	f.advanceClock(2 * time.Second)
	f.deliverAttempt(0, protocol.Attempt{Read: &protocol.Read{Keys: []protocol.Key{protocol.NewKey("", "scan")}}})
	if count := f.findPrimary(1).retention.logged.DocumentCount; count != 0 || len(f.jobs) != 1 {
		t.Errorf("DocumentCount=%d and jobCount=%d, expected no document and the job of the read", count, len(f.jobs))
	}
}

// The clock runs while the index has no retention. A shorter retention afterwards needs marks as narrow as the documents' ages.
func TestTimeWithoutARetentionDoesNotWidenEarlierMarks(t *testing.T) {
	f := newMarkFixture(time.Hour)
	f.runFor(40*time.Second, f.writeDocument)
	marks := &f.findPrimary(1).retention.logged.Timeline
	lastSeqNo, markCount := marks.ListStamped()[30].LastSeqNo, 31
	f.index = &protocol.Index{Name: "scans", FirstShardId: 1, Settings: f.index.Settings, AgePause: &protocol.AgePause{StartNs: int64(f.now), FollowsRemoval: true}}
	f.applyClock(0)
	f.runFor(5*time.Minute, f.writeDocument)
	if count := marks.CountMarksThrough(lastSeqNo); count != markCount || len(marks.ListMarks()) > markCount+150 {
		t.Errorf("%d of %d marks precede the pause, expected %d, and the later ones thinned", count, len(marks.ListMarks()), markCount)
	}
}
