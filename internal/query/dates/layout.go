package dates

import (
	"regexp"
	"strings"
	"time"
)

// layoutFormat is a pattern of Java's DateTimeFormatter, translated to a layout of package time as in release 0.5.0.
// Stored mappings and documents rely on what it accepts, so that must not change.
type layoutFormat struct {
	layout    string
	precision time.Duration
	hasZone   bool
	// lenientLayouts is set for a named format, whose fraction has any length and whose offset has any form.
	lenientLayouts []string
	// hasFixedWidths is unset if a field accepts a leading zero that it does not print.
	hasFixedWidths bool
}

// layoutPatterns has the named formats with a layout. Each name also exists with the prefix strict_.
var layoutPatterns = map[string]string{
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

// layoutElements translates the runs of pattern letters.
var layoutElements = map[string]string{
	"yyyy": "2006", "uuuu": "2006", "M": "1", "MM": "01", "MMM": "Jan", "MMMM": "January", "d": "2", "dd": "02", "E": "Mon", "EEE": "Mon", "EEEE": "Monday",
	"HH": "15", "h": "3", "hh": "03", "a": "PM", "m": "4", "mm": "04", "s": "5", "ss": "05",
	"S": "0", "SS": "00", "SSS": "000", "SSSSSS": "000000", "SSSSSSSSS": "000000000",
	"X": "Z07", "XX": "Z0700", "XXX": "Z07:00", "xx": "-0700", "xxx": "-07:00", "Z": "-0700", "ZZ": "-0700", "ZZZ": "-0700",
}

var (
	letterPrecisions = map[byte]time.Duration{'H': time.Hour, 'h': time.Hour, 'm': time.Minute, 's': time.Second, 'S': time.Nanosecond}
	// literalPattern matches the text that package time cannot mistake for an element of a layout.
	literalPattern = regexp.MustCompile(`^[-/:.,+ TZ]$`)
)

// compileLayout returns nil for a name or a pattern that has no layout.
func compileLayout(name string) *layoutFormat {
	pattern, isNamed := layoutPatterns[strings.TrimPrefix(name, "strict_")]
	if !isNamed {
		pattern = name
	}
	format := &layoutFormat{precision: day, hasFixedWidths: !isNamed || strings.HasPrefix(name, "strict_")}
	isSupported := strings.Contains(pattern, "yyyy") || strings.Contains(pattern, "uuuu")
	for isQuoted := false; pattern != "" && isSupported; {
		run := pattern[:len(pattern)-len(strings.TrimLeft(pattern, pattern[:1]))]
		element, isElement := layoutElements[run]
		switch {
		case run == "'":
			isQuoted = !isQuoted
		case isElement && !isQuoted:
			isSupported = run[0] != 'S' || strings.HasSuffix(format.layout, ".") || strings.HasSuffix(format.layout, ",")
			format.layout += element
			format.hasZone = format.hasZone || strings.ContainsAny(run, "XxZ")
			format.hasFixedWidths = format.hasFixedWidths && (len(run) > 1 || !strings.ContainsAny(run, "Mdhms"))
			if precision, isTimeOfDay := letterPrecisions[run[0]]; isTimeOfDay {
				format.precision = min(format.precision, precision)
			}
		default:
			run = pattern[:1]
			isSupported = literalPattern.MatchString(run) && (isQuoted || !strings.ContainsAny(run, "TZ"))
			format.layout += run
		}
		pattern = pattern[len(run):]
	}
	if !isSupported {
		return nil
	}
	if isNamed {
		format.lenientLayouts = listLenientLayouts(format.layout, format.hasFixedWidths)
	}
	return format
}

func listLenientLayouts(layout string, isStrict bool) []string {
	layout = strings.Replace(layout, ".000", ".999", 1)
	if !isStrict {
		layout = strings.NewReplacer("-01", "-1", "-02", "-2", ":04", ":4", ":05", ":5").Replace(layout)
	}
	if prefix, hasZone := strings.CutSuffix(layout, "Z07:00"); hasZone {
		return []string{layout, prefix + "Z0700", prefix + "Z07"}
	}
	return []string{layout}
}

func (f *layoutFormat) parseDate(text string, zone *time.Location, roundsUp bool) (int64, bool) {
	parsed, isValid := f.parseLayouts(text)
	if !isValid {
		return 0, false
	} else if f.hasZone {
		zone = time.FixedZone("", int(getOffset(parsed)/time.Second))
	}
	return completeWallTime(getWallTime(parsed), zone, f.precision, roundsUp), true
}

// completeWallTime returns the date of wallTime in zone. precision is the last part of the time of day that its text had.
func completeWallTime(wallTime time.Time, zone *time.Location, precision time.Duration, roundsUp bool) int64 {
	if roundsUp {
		wallTime = wallTime.Add(precision - time.Nanosecond)
	}
	return convertWallTime(wallTime, zone)
}

func (f *layoutFormat) parseLayouts(text string) (parsed time.Time, isValid bool) {
	for _, layout := range f.lenientLayouts {
		if parsed, err := time.ParseInLocation(layout, text, time.UTC); err == nil {
			return parsed, f.precision == time.Nanosecond || parsed.Nanosecond() == 0
		}
	}
	parsed, err := time.ParseInLocation(f.layout, text, time.UTC)
	// Package time also accepts a one-digit hour, and a fraction that the layout lacks. A zero offset has two spellings.
	isExact := !f.hasFixedWidths || f.hasZone && getOffset(parsed) == 0 || parsed.Format(f.layout) == text
	return parsed, err == nil && isExact && (f.precision == time.Nanosecond || parsed.Nanosecond() == 0)
}

func (f *layoutFormat) formatDate(instant time.Time) string {
	return instant.Format(f.layout)
}
