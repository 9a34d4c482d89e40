package schedule

import (
	"slices"
	"time"

	cron "github.com/netresearch/go-cron"
)

const (
	// transitionMargin exceeds every UTC offset, and is shorter than the interval between two changes of an offset.
	transitionMargin = 24 * time.Hour
	// allHours is the cron.SpecSchedule.Hour of an expression that matches every hour.
	allHours = 1<<24 - 1
)

// findNextRun returns the first run after now, in now's location, or the zero time. It evaluates schedule on local times
// that are expressed in UTC, because the library skips or repeats runs when the UTC offset changes.
func findNextRun(schedule cron.Schedule, now time.Time) (nextTime time.Time) {
	fields, isSpec := schedule.(*cron.SpecSchedule)
	isHourly := isSpec && fields.Hour&allHours == allHours
	for _, offset := range slices.Compact([]time.Duration{getOffset(now.Add(-transitionMargin)), getOffset(now.Add(transitionMargin))}) {
		for localTime := schedule.Next(now.UTC().Add(offset)); !localTime.IsZero(); localTime = schedule.Next(localTime) {
			runTimes := listRunTimes(localTime, now.Location(), isHourly)
			if i := slices.IndexFunc(runTimes, now.Before); i >= 0 {
				if nextTime.IsZero() || runTimes[i].Before(nextTime) {
					nextTime = runTimes[i]
				}
				break
			}
		}
	}
	return nextTime
}

// listRunTimes returns the runs for localTime, in ascending order. A local time that a transition omits has the offset
// from before the transition. One that occurs twice has a second run only if isHourly.
func listRunTimes(localTime time.Time, location *time.Location, isHourly bool) []time.Time {
	localTime = localTime.In(location)
	oldOffset, newOffset := getOffset(localTime.Add(-transitionMargin)), getOffset(localTime.Add(transitionMargin))
	first, second := localTime.Add(-oldOffset), localTime.Add(-newOffset)
	switch {
	case getOffset(second) != newOffset:
		return []time.Time{first}
	case getOffset(first) != oldOffset:
		return []time.Time{second}
	case isHourly:
		return []time.Time{first, second}
	default:
		return []time.Time{first}
	}
}

func getOffset(instant time.Time) time.Duration {
	_, seconds := instant.Zone()
	return time.Duration(seconds) * time.Second
}
