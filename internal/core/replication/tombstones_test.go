package replication

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// The update changes nothing at first. By the retry, its document has been deleted and purged.
func TestRetryOfGroupAnswersNoItemFromAPurgedKey(t *testing.T) {
	f := newHostFixture()
	f.options.TombstoneRetention = 0
	executeAttempt := func(requestNumber uint64, attempt protocol.Attempt) {
		f.deliverAttempt(requestNumber, attempt)
		f.completeAllJobs()
		f.completeSync()
	}
	key, source := protocol.NewKey("parcel", "state"), []byte(`{"n":1}`)
	group := []protocol.Write{{Key: protocol.NewKey("parcel", "scan"), Source: source}, {Action: protocol.ActionUpdate, Flags: protocol.FlagDetectNoop, Key: key, Source: source}}
	protocol.MarkGroup(group)
	executeAttempt(1, protocol.Attempt{Writes: []protocol.Write{{Key: key, Source: source}}})
	executeAttempt(2, protocol.Attempt{Writes: group})
	executeAttempt(3, protocol.Attempt{Writes: []protocol.Write{{Action: protocol.ActionDelete, Key: key}}})
	for range 2 { // The first scan marks the tombstone.
		f.purgeTombstones()
	}
	delete(f.documents, key)
	executeAttempt(2, protocol.Attempt{Writes: group, InDoubtSince: 1})
	if outcomes := listOutcomes(&f.replies[len(f.replies)-1]); len(outcomes) != 2 || outcomes[1] != protocol.OutcomeNoop {
		t.Errorf("outcomes=%v, expected OutcomeNoop for the update", outcomes)
	}
}

func TestEachTombstoneIsPurgedSoonAfterItsRetention(t *testing.T) {
	f := newHostFixture()
	summary, scanInterval := &f.findPrimary(1).retention.logged, f.options.TombstoneRetention/purgeScanCount
	deletionTimes := map[uint64]time.Duration{}
	for scanNumber := range uint64(3 * purgeScanCount) {
		if scanNumber%5 == 0 {
			f.deliverAttempt(scanNumber+1, protocol.Attempt{Writes: []protocol.Write{{Action: protocol.ActionDelete, Key: protocol.NewKey("", "scan")}}})
			f.completeAllJobs()
			f.completeSync()
			deletionTimes[summary.LastTombstoneSeqNo] = f.now
		}
		for range scanInterval / time.Second {
			f.advanceClock(time.Second)
		}
		f.completeSync()
		for seqNo, deletionTime := range deletionTimes {
			age, isPurged := f.now-deletionTime, seqNo <= summary.PurgeHorizon
			if isPurged && age < f.options.TombstoneRetention || !isPurged && age > f.options.TombstoneRetention+2*scanInterval {
				t.Fatalf("seq_no=%d has isPurged=%t at age=%s", seqNo, isPurged, age)
			}
		}
	}
}
