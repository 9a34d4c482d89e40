package dates

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"syncset/internal/query/plan"
	"syncset/internal/testutil"
)

// roundThroughEachTransition is roundInstant for a fixed interval, without its shortcut.
func roundThroughEachTransition(instant time.Time, lengthMs int64) time.Time {
	wallMs := getWallTime(instant).UnixMilli()
	wallTime := time.UnixMilli(wallMs - (wallMs%lengthMs+lengthMs)%lengthMs).UTC()
	transition, _ := instant.ZoneBounds()
	if rounded := wallTime.Add(-getOffset(instant)); transition.IsZero() || !rounded.Before(transition) {
		return rounded
	} else if previous := transition.Add(-time.Millisecond); !wallTime.After(getWallTime(previous)) {
		return roundThroughEachTransition(previous, lengthMs)
	}
	return transition
}

func TestLongIntervalSkipsOnlyIrrelevantTransitions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, zone := range []string{"Europe/Oslo", "America/Sao_Paulo", "Pacific/Apia", "Africa/Casablanca"} {
		for range 2000 {
			lengthMs := (1 + random.Int64N(36500*24>>random.IntN(16))) * time.Hour.Milliseconds()
			rounding, err := NewRounding(&plan.Interval{FixedMs: lengthMs, TimeZone: zone})
			testutil.RequireNoError(t, err)
			date := random.Int64N(4e12) - 1e12
			for _, date := range []int64{date, date/lengthMs*lengthMs + random.Int64N(2e8) - 1e8} {
				if actual, expected := rounding.RoundDate(date), roundThroughEachTransition(time.UnixMilli(date).In(rounding.zone), lengthMs).UnixMilli(); actual != expected {
					t.Fatalf("zone=%s, lengthMs=%d: the key of %d is %d, expected %d", zone, lengthMs, date, actual, expected)
				}
			}
		}
	}
}

// The shortest of many runs does not depend on the machine's load.
func TestRoundingTimeDoesNotGrowWithTheInterval(t *testing.T) {
	measureRounding := func(length time.Duration) time.Duration {
		rounding, err := NewRounding(&plan.Interval{FixedMs: length.Milliseconds(), TimeZone: "Europe/Oslo"})
		testutil.RequireNoError(t, err)
		shortest, date := time.Duration(math.MaxInt64), parseISO(t, "2060-01-01T00:00:00Z")
		for range 1000 {
			startTime := time.Now()
			rounding.RoundDate(date)
			shortest = min(shortest, time.Since(startTime))
		}
		return shortest
	}
	if long, short := measureRounding(MaxIntervalLength), measureRounding(day); long > 20*short {
		t.Errorf("rounding takes %s for the longest interval and %s for a day, expected at most 20 times as long", long, short)
	}
}
