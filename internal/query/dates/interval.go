package dates

import (
	"fmt"
	"time"

	"syncset/internal/query/plan"
)

const (
	// maxRoundedDate is about maxYear. A date beyond it is rounded as if it were this one.
	maxRoundedDate = maxYear * 365 * int64(day/time.Millisecond)
	// MaxIntervalLength bounds a fixed interval and an offset.
	MaxIntervalLength = 36500 * day
)

// Rounding maps dates to the buckets of a histogram. A bucket's key is its first date.
type Rounding struct {
	unit     calendarUnit
	isFixed  bool
	offsetMs int64
	zone     *time.Location
}

// NewRounding validates interval.
func NewRounding(interval *plan.Interval) (*Rounding, error) {
	zone, err := LoadZone(interval.TimeZone)
	unit, isCalendar := calendarUnits[interval.CalendarUnit]
	if !isCalendar {
		unit.length = time.Duration(interval.FixedMs) * time.Millisecond
	}
	maxMs := MaxIntervalLength.Milliseconds()
	if unit.length <= 0 || interval.FixedMs < 0 || interval.FixedMs > maxMs || interval.OffsetMs > maxMs || interval.OffsetMs < -maxMs {
		err = fmt.Errorf("interval is %d ms and offset is %d ms, expected an interval of 1 to %d ms and no longer offset", interval.FixedMs, interval.OffsetMs, maxMs)
	}
	return &Rounding{unit: unit, isFixed: !isCalendar, offsetMs: interval.OffsetMs, zone: zone}, err
}

// GetZone returns the time zone of the buckets.
func (r *Rounding) GetZone() *time.Location {
	return r.zone
}

// RoundDate returns the key of the bucket that contains date.
func (r *Rounding) RoundDate(date int64) int64 {
	date = min(max(date, -maxRoundedDate), maxRoundedDate)
	return r.roundInstant(time.UnixMilli(date-r.offsetMs).In(r.zone)).UnixMilli() + r.offsetMs
}

func (r *Rounding) roundInstant(instant time.Time) time.Time {
	wallTime := getWallTime(instant)
	if r.isFixed {
		lengthMs := r.unit.length.Milliseconds()
		wallTime = time.UnixMilli(wallTime.UnixMilli() - (wallTime.UnixMilli()%lengthMs+lengthMs)%lengthMs).UTC()
	} else if wallTime = r.unit.truncateWallTime(wallTime); r.unit.length >= day {
		return resolveWallTime(wallTime, r.zone)
	}
	rounded := wallTime.Add(-getOffset(instant))
	transition, _ := instant.ZoneBounds()
	if transition.IsZero() || !rounded.Before(transition) {
		return rounded
	}
	// The bucket began before the offset changed, unless the change skipped its first wall time.
	previous := transition.Add(-time.Millisecond)
	if r.isFixed && wallTime.After(getWallTime(previous)) {
		return transition
	}
	// No transition that is over a day away from both ends of the bucket affects its key.
	if start := wallTime.Add(day); previous.After(start) && previous.Before(wallTime.Add(r.unit.length-day)) {
		previous = start.In(r.zone)
	}
	return r.roundInstant(previous)
}

// EstimateBucketCount returns about the number of buckets from the key first through the key last. The true number is at least half of that.
func (r *Rounding) EstimateBucketCount(first, last int64) int64 {
	return (last-first)/r.unit.length.Milliseconds() + 1
}

// GetNextKey returns the key of the bucket after the one with key, or false after the last bucket.
func (r *Rounding) GetNextKey(key int64) (next int64, exists bool) {
	step := r.unit.length.Milliseconds()
	next = key
	for date := key + step; next <= key; date += step {
		if date > maxRoundedDate {
			return 0, false
		}
		next = r.RoundDate(date)
	}
	// A transition can shorten a bucket, so that one step passes it.
	for previous := r.RoundDate(next - 1); previous > key && previous < next; previous = r.RoundDate(next - 1) {
		next = previous
	}
	return next, true
}
