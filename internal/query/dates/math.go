package dates

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// maxYear keeps the arithmetic on dates far from an overflow.
const maxYear = 1_000_000

// calendarUnit is a unit of date math or of a calendar interval.
type calendarUnit struct {
	// length is approximate if monthCount is set.
	length     time.Duration
	monthCount int
}

var calendarUnits = map[string]calendarUnit{
	"y": {365 * day, 12}, "q": {90 * day, 3}, "M": {28 * day, 1}, "w": {length: 7 * day}, "d": {length: day},
	"h": {length: time.Hour}, "H": {length: time.Hour}, "m": {length: time.Minute}, "s": {length: time.Second},
}

// truncateWallTime returns the start of the unit that contains wallTime. A week starts on Monday, as the zero time does.
func (u calendarUnit) truncateWallTime(wallTime time.Time) time.Time {
	if u.monthCount == 0 {
		return wallTime.Truncate(u.length)
	}
	month := wallTime.Month() - (wallTime.Month()-1)%time.Month(u.monthCount)
	return time.Date(wallTime.Year(), month, 1, 0, 0, 0, 0, time.UTC)
}

// addUnits adds days and longer units to the wall time. A day that the resulting month lacks becomes its last.
func (u calendarUnit) addUnits(instant time.Time, count int) time.Time {
	wallTime := getWallTime(instant)
	switch {
	case u.length < day:
		return time.UnixMilli(instant.UnixMilli() + int64(count)*u.length.Milliseconds()).In(instant.Location())
	case u.monthCount == 0:
		return replaceWallTime(instant, wallTime.AddDate(0, 0, count*int(u.length/day)))
	}
	moved := wallTime.AddDate(0, count*u.monthCount, 0)
	if moved.Day() != wallTime.Day() {
		moved = moved.AddDate(0, 0, -moved.Day())
	}
	return replaceWallTime(instant, moved)
}

var operationPattern = regexp.MustCompile(`^(?:(/)|([+-])(\d{0,9}))([yMwdhHms])`)

// EvaluateMath returns the date of an expression such as now-1h, 2026-01-07||+1M/d or a plain date. With roundsUp,
// a rounding or a partial time of day gives the last millisecond of its unit, as the bounds gt and lte need.
func (f *Format) EvaluateMath(expression string, now int64, zone *time.Location, roundsUp bool) (int64, error) {
	date := now
	operations, isRelative := strings.CutPrefix(expression, "now")
	if !isRelative {
		var anchor string
		var hasOperations, isValid bool
		anchor, operations, hasOperations = strings.Cut(expression, "||")
		if date, isValid = f.parseInZone(anchor, zone, roundsUp && !hasOperations); !isValid {
			return 0, fmt.Errorf("date [%.100s] does not have the format [%s]", anchor, f.text)
		}
	}
	instant := time.UnixMilli(date).In(zone)
	for operations != "" {
		match := operationPattern.FindStringSubmatch(operations)
		if match == nil || len(expression) > maxDateLength {
			return 0, fmt.Errorf("date math is [%.100s], expected operations such as +1d, -2h or /d, in at most %d bytes", expression, maxDateLength)
		}
		operations = operations[len(match[0]):]
		unit := calendarUnits[match[4]]
		if match[1] == "" {
			count, err := strconv.Atoi(match[2] + match[3])
			if err != nil { // The count is omitted.
				count, _ = strconv.Atoi(match[2] + "1")
			}
			instant = unit.addUnits(instant, count)
		} else if instant = replaceWallTime(instant, unit.truncateWallTime(getWallTime(instant))); roundsUp {
			instant = unit.addUnits(instant, 1).Add(-time.Millisecond)
		}
		if year := instant.Year(); max(year, -year) > maxYear {
			return 0, fmt.Errorf("date math [%s] gives a year beyond %d", expression, maxYear)
		}
	}
	return instant.UnixMilli(), nil
}
