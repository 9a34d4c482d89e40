package dates

import (
	"math"
	"strconv"
	"strings"
	"time"
)

const (
	digits         = "0123456789"
	timeCharacters = digits + ":.,"
	day            = 24 * time.Hour
)

// epochFormat is epoch_millis or epoch_second. As in OpenSearch, a query's time zone makes such a number a wall time.
type epochFormat struct{ isInSeconds bool }

func (f epochFormat) parseDate(text string, zone *time.Location, roundsUp bool) (int64, bool) {
	whole, fraction, hasFraction := strings.Cut(text, ".")
	date, err := strconv.ParseInt(whole, 10, 64)
	if err != nil || whole[0] == '+' || strings.Trim(fraction, digits) != "" {
		return 0, false
	}
	isNegative := whole[0] == '-'
	if f.isInSeconds {
		if date >= math.MaxInt64/1000 || date <= math.MinInt64/1000 {
			return 0, false
		}
		fraction += "000"
		milliseconds, _ := strconv.ParseInt(fraction[:3], 10, 64)
		if isNegative {
			milliseconds = -milliseconds
		}
		if roundsUp && !hasFraction {
			milliseconds = 999
		}
		date, fraction = 1000*date+milliseconds, fraction[3:]
	}
	if isNegative && strings.Trim(fraction, "0") != "" && date > math.MinInt64 {
		date--
	}
	if zone == time.UTC {
		return date, true
	}
	return completeWallTime(time.UnixMilli(date).UTC(), zone, time.Millisecond, false), true
}

func (f epochFormat) formatDate(instant time.Time) string {
	if f.isInSeconds {
		return strconv.FormatFloat(float64(instant.UnixMilli())/1000, 'f', -1, 64)
	}
	return strconv.FormatInt(instant.UnixMilli(), 10)
}

// isoFormat is date_optional_time: a year, and then any leading part of the rest of an ISO 8601 time, with an optional zone.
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
		if zone = findZone(zoneName); zone == nil {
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

func (isoFormat) formatDate(instant time.Time) string {
	return instant.Format("2006-01-02T15:04:05.000Z07:00")
}

// namedPatterns has the other formats that OpenSearch names. Each name also exists with the prefix strict_.
var namedPatterns = map[string]string{
	"basic_date":                       "yyyyMMdd",
	"basic_date_time":                  "yyyyMMdd'T'HHmmss.SSSXXX",
	"basic_date_time_no_millis":        "yyyyMMdd'T'HHmmssXXX",
	"date":                             "yyyy-MM-dd",
	"date_hour":                        "yyyy-MM-dd'T'HH",
	"date_hour_minute":                 "yyyy-MM-dd'T'HH:mm",
	"date_hour_minute_second":          "yyyy-MM-dd'T'HH:mm:ss",
	"date_hour_minute_second_fraction": "yyyy-MM-dd'T'HH:mm:ss.SSS",
	"date_hour_minute_second_millis":   "yyyy-MM-dd'T'HH:mm:ss.SSS",
	"date_time":                        "yyyy-MM-dd'T'HH:mm:ss.SSSXXX",
	"date_time_no_millis":              "yyyy-MM-dd'T'HH:mm:ssXXX",
	"year":                             "yyyy",
	"year_month":                       "yyyy-MM",
	"year_month_day":                   "yyyy-MM-dd",
}
