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
	printer      notation
	alternatives []notation
	// fallbacks are the last of alternatives.
	fallbacks []notation
}

// notation is one way to write a date.
type notation interface {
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
	// Elasticsearch 6 marked the patterns of java.time with a leading 8.
	for name := range strings.SplitSeq(strings.TrimPrefix(text, "8"), "||") {
		notations, fallback, err := compileAlternative(name)
		if err != nil {
			return nil, err
		} else if fallback != nil {
			format.fallbacks = append(format.fallbacks, fallback)
		}
		if format.alternatives = append(format.alternatives, notations[1:]...); format.printer == nil {
			format.printer = notations[0]
		}
	}
	format.alternatives = append(format.alternatives, format.fallbacks...)
	return format, nil
}

// compileAlternative returns the notation that prints, and then those that parse. fallback, unless nil, reads the values
// that release 0.5.0 read although OpenSearch refuses them. It applies if no alternative of the format matches.
func compileAlternative(name string) (notations []notation, fallback notation, err error) {
	if layout := compileLayout(name); layout != nil {
		fallback = layout
	} else if strings.TrimPrefix(name, "strict_") == "date_optional_time" || name == "strict_date_optional_time_nanos" || name == "iso8601" {
		fallback = isoFormat{isStrict: name != "date_optional_time"}
	}
	if notations = findNamedFormat(name); notations != nil {
		return notations, fallback, nil
	}
	compiled, err := compilePattern(name, false)
	switch {
	case err == nil:
		return []notation{compiled, compiled}, fallback, nil
	case fallback != nil: // Stored mappings may have a pattern such as yyyy-mm-dd, which has a day but no month.
		return []notation{fallback, fallback}, nil, nil
	}
	return nil, nil, err
}

// IsKnownToVersion5 reports whether release 0.5.0 accepts the format.
func (f *Format) IsKnownToVersion5() bool {
	for name := range strings.SplitSeq(f.text, "||") {
		isKnownName := getNamedFormats()[name] != nil && name != "rfc3339_lenient"
		if !isKnownName && compileLayout(name) == nil {
			return false
		}
	}
	return true
}

// HasFallbackFor reports whether the rules of release 0.5.0 read text, so that it has a value even if OpenSearch refuses it.
func (f *Format) HasFallbackFor(text string) bool {
	_, isValid := (&Format{alternatives: f.fallbacks}).ParseDate(text)
	return isValid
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
	instant := time.UnixMilli(date).In(zone)
	if zone != time.UTC { // Each part of the date would otherwise evaluate the zone's rules again.
		instant = instant.In(time.FixedZone(zone.String(), int(getOffset(instant)/time.Second)))
	}
	return f.printer.formatDate(instant)
}

// convertWallTime returns the date of wallTime in zone.
func convertWallTime(wallTime time.Time, zone *time.Location) int64 {
	if zone == time.UTC {
		return wallTime.UnixMilli()
	}
	return resolveWallTime(wallTime, zone).UnixMilli()
}
