package standby

import (
	"testing"
	"time"

	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

func TestCompletenessFollowsThePrimaryClock(t *testing.T) {
	const arrivalTimeMs = 1 << 41
	clock := Clock{Term: 2, Now: time.Hour, MinTermAge: time.Minute}
	clockMs, shard := clock.readMs(), Shard{Config: &protocol.Shard{}, Summary: &partition.Summary{}}
	clock.Now += 3 * time.Second
	for i, step := range []struct {
		name                                           string
		clockMs, timeMs, expectedLagMs, expectedTimeMs uint64
	}{
		{"no reading", 0, arrivalTimeMs, 60_000, 0},
		{"three seconds in transit", clockMs, arrivalTimeMs, 3000, arrivalTimeMs - 3000},
		{"older reading", clockMs - 1, arrivalTimeMs, 3000, arrivalTimeMs - 3000},
		{"future reading", clockMs + 3001, arrivalTimeMs, 3000, arrivalTimeMs - 3000},
		{"reading of the previous term", Clock{Term: 1, Now: clock.Now}.readMs(), arrivalTimeMs, 3000, arrivalTimeMs - 3000},
		{"fast wall clock", clockMs + 1000, 2 * arrivalTimeMs, 2000, 2*arrivalTimeMs - 2000},
		{"correct wall clock", clockMs + 2000, arrivalTimeMs, 1000, arrivalTimeMs - 1000},
	} {
		writes := protocol.NewPageWrites(nil, "", protocol.StandbyPosition{Cursor: "cursor", CompleteTimeMs: step.timeMs, CompleteClockMs: step.clockMs})
		_, entry := shard.EvaluatePosition(&writes[0], clock)
		entry.Position = protocol.Position{Term: clock.Term, SeqNo: uint64(i + 1)}
		shard.Summary.ApplyEntry(&entry)
		status := shard.GetStatus()
		if clock.AddReadings(status); status.MinLagMs != step.expectedLagMs || status.CompleteTimeMs != step.expectedTimeMs || status.ClockMs != clockMs+3000 {
			t.Errorf("%s: the status is %+v, expected MinLagMs=%d and CompleteTimeMs=%d", step.name, status, step.expectedLagMs, step.expectedTimeMs)
		}
	}
}
