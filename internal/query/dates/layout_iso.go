package dates

import (
	"strings"
	"time"
)

const timeCharacters = digits + ":.,"

// isoFormat is date_optional_time as in release 0.5.0: a year, and then any leading part of the rest of an ISO 8601 time, with an optional zone.
type isoFormat struct{ isStrict bool }

// The layouts are indexed by the number of separators in the text. The precisions are those of the time layouts.
var (
	isoDateLayouts = [...]string{"2006", "2006-1", "2006-1-2"}
	isoTimeLayouts = [...]string{"15", "15:4", "15:4:5"}
	isoPrecisions  = [...]time.Duration{time.Hour, time.Minute, time.Second}
)

func (f isoFormat) parseDate(text string, zone *time.Location, roundsUp bool) (int64, bool) {
	dateText, timeText, _ := strings.Cut(text, "T")
	dashCount := strings.Count(dateText, "-")
	if dashCount >= len(isoDateLayouts) || f.isStrict && len(dateText) != len("2006")+len("-01")*dashCount {
		return 0, false
	}
	wallTime, err := time.Parse(isoDateLayouts[dashCount], dateText)
	if err != nil || timeText == "" {
		return completeWallTime(wallTime, zone, day, roundsUp), err == nil
	}
	if zoneName := strings.TrimLeft(timeText, timeCharacters); zoneName != "" {
		timeText = strings.TrimSuffix(timeText, zoneName)
		if zone = findISOZone(zoneName); zone == nil {
			return 0, false
		}
	}
	wholeLength := strings.IndexAny(timeText, ".,")
	hasFraction, colonCount := wholeLength >= 0, strings.Count(timeText, ":")
	if !hasFraction {
		wholeLength = len(timeText)
	}
	if colonCount >= len(isoTimeLayouts) || len(timeText)-wholeLength > len(".123456789") || f.isStrict && wholeLength != len("15")+len(":04")*colonCount {
		return 0, false
	}
	timeOfDay, err := time.Parse(isoTimeLayouts[colonCount], timeText)
	wallTime = wallTime.Add(timeOfDay.Sub(timeOfDay.Truncate(day)))
	return completeWallTime(wallTime, zone, isoPrecisions[colonCount], roundsUp && !hasFraction), err == nil
}

// offsetLayouts is indexed by the length of the text.
var offsetLayouts = map[int]string{3: "-07", 5: "-0700", 6: "-07:00"}

// findISOZone returns nil for an unknown name. Unlike LoadZone, it accepts an offset with 60 minutes.
func findISOZone(name string) *time.Location {
	offsetText := strings.TrimPrefix(strings.TrimPrefix(name, "UTC"), "GMT")
	if name == "Z" {
		return time.UTC
	} else if layout := offsetLayouts[len(offsetText)]; layout != "" && strings.ContainsAny(offsetText[:1], "+-") {
		parsed, err := time.ParseInLocation(layout, offsetText, time.UTC)
		if _, offset := parsed.Zone(); err == nil && max(offset, -offset) <= maxOffsetSeconds {
			return time.FixedZone("", offset)
		}
	} else if prefix, zone := findZonePrefix(name); prefix == name {
		return zone
	}
	return nil
}

func (isoFormat) formatDate(instant time.Time) string {
	return instant.Format("2006-01-02T15:04:05.000Z07:00")
}
