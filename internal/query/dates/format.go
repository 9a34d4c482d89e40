package dates

import (
	"fmt"
	"strings"
	"time"
)

const (
	maxFormatLength = 256
	maxDateLength   = 256
)

// DefaultFormat is the format of a date field that declares none.
const DefaultFormat = "strict_date_optional_time||epoch_millis"

// Format is a list of alternative date formats. The first one prints.
type Format struct {
	text         string
	alternatives []alternative
}

type alternative interface {
	// parseDate reads text in zone, unless it has its own. With roundsUp, omitted parts of the time of day get their highest values.
	parseDate(text string, zone *time.Location, roundsUp bool) (date int64, isValid bool)
	formatDate(instant time.Time) string
}

// ParseFormat parses the names and Java patterns of an OpenSearch format, which || separates.
func ParseFormat(text string) (*Format, error) {
	if len(text) > maxFormatLength {
		return nil, fmt.Errorf("date format has %d bytes, expected at most %d", len(text), maxFormatLength)
	}
	format := &Format{text: text}
	for name := range strings.SplitSeq(text, "||") {
		var parsed alternative
		switch baseName := strings.TrimPrefix(name, "strict_"); {
		case name == "epoch_millis":
			parsed = epochFormat{}
		case name == "epoch_second":
			parsed = epochFormat{isInSeconds: true}
		case baseName == "date_optional_time" || name == "strict_date_optional_time_nanos" || name == "iso8601":
			parsed = isoFormat{isStrict: name != "date_optional_time"}
		default:
			pattern, err := parsePattern(name)
			if err != nil {
				return nil, err
			}
			parsed = pattern
		}
		format.alternatives = append(format.alternatives, parsed)
	}
	return format, nil
}

// GetAlternativeCount returns the most attempts that ParseDate makes.
func (f *Format) GetAlternativeCount() int {
	return len(f.alternatives)
}

// ParseDate parses a date of a document.
func (f *Format) ParseDate(text string) (date int64, isValid bool) {
	return f.parseInZone(text, time.UTC, false)
}

func (f *Format) parseInZone(text string, zone *time.Location, roundsUp bool) (date int64, isValid bool) {
	for i := 0; i < len(f.alternatives) && !isValid && text != "" && len(text) <= maxDateLength; i++ {
		date, isValid = f.alternatives[i].parseDate(text, zone, roundsUp)
	}
	return date, isValid
}

// FormatDate prints date in zone.
func (f *Format) FormatDate(date int64, zone *time.Location) string {
	return f.alternatives[0].formatDate(time.UnixMilli(date).In(zone))
}

// completeWallTime returns the date of wallTime in zone. precision is the last part of the time of day that its text had.
func completeWallTime(wallTime time.Time, zone *time.Location, precision time.Duration, roundsUp bool) int64 {
	if roundsUp {
		wallTime = wallTime.Add(precision - time.Nanosecond)
	}
	if zone == time.UTC {
		return wallTime.UnixMilli()
	}
	return resolveWallTime(wallTime, zone).UnixMilli()
}
