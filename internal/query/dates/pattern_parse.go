package dates

import (
	"math"
	"strings"
	"time"
)

const (
	fractionWidth    = 9
	maxOffsetSeconds = 18 * 3600
)

var powersOfTen = [...]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9}

// parsedDate has the fields that a pattern has read.
type parsedDate struct {
	values [fieldCount]int64
	// presentFields has a bit for each field with a value.
	presentFields uint32
	namedZone     *time.Location
}

func (d *parsedDate) hasField(field dateField) bool {
	return d.presentFields&(1<<field) != 0
}

// setField reports whether value agrees with an earlier one.
func (d *parsedDate) setField(field dateField, value int64) bool {
	if d.hasField(field) {
		return d.values[field] == value
	}
	d.values[field], d.presentFields = value, d.presentFields|1<<field
	return true
}

func (d *parsedDate) getField(field dateField, defaultValue int64) int64 {
	if d.hasField(field) {
		return d.values[field]
	}
	return defaultValue
}

func (p *pattern) parseDate(text string, zone *time.Location, roundsUp bool) (int64, bool) {
	var parsed parsedDate
	if remaining, isValid := parsed.readElements(p.elements, text); !isValid || remaining != "" {
		return 0, false
	}
	return parsed.resolveDate(p.style, zone, roundsUp)
}

// readElements never backtracks, except that it skips an optional section that does not match.
func (d *parsedDate) readElements(elements []element, text string) (remaining string, isValid bool) {
	for i := range elements {
		var value int64
		e := &elements[i]
		switch e.kind {
		case kindLiteral:
			if text, isValid = strings.CutPrefix(text, e.text); !isValid {
				return "", false
			}
			continue
		case kindOptional:
			previousFields := d.presentFields
			if remaining, isValid := d.readElements(e.children, text); isValid {
				text = remaining
			} else {
				d.presentFields = previousFields
			}
			continue
		case kindNumber:
			value, text, isValid = e.readNumber(text)
		case kindName:
			value, text, isValid = e.readName(text)
		case kindOffset:
			value, text, isValid = e.readOffset(text)
		case kindZone:
			var namedZone *time.Location
			if namedZone, value, text, isValid = readZone(text); isValid {
				d.namedZone = namedZone
			}
		}
		if !isValid || !d.setField(e.field, value) {
			return "", false
		}
	}
	return text, true
}

func countDigits(text string, maxCount int) (count int) {
	for count < min(len(text), maxCount) && '0' <= text[count] && text[count] <= '9' {
		count++
	}
	return count
}

func convertDigits(text string) (value int64) {
	for i := range len(text) {
		value = 10*value + int64(text[i]-'0')
	}
	return value
}

func (e *element) readNumber(text string) (value int64, remaining string, isValid bool) {
	var sign byte
	if (e.field == fieldYear || e.field == fieldYearOfEra) && text != "" && (text[0] == '-' || text[0] == '+' && e.needsPlusSign) {
		sign, text = text[0], text[1:]
	}
	width := countDigits(text, e.maxWidth+e.reservedWidth)
	if width < e.minWidth {
		return 0, "", false
	}
	width = max(e.minWidth, width-e.reservedWidth)
	switch value = convertDigits(text[:width]); {
	case sign == '-':
		return -value, text[width:], value != 0
	case e.field == fieldNanosecond:
		value *= powersOfTen[fractionWidth-width]
	}
	return value, text[width:], !e.needsPlusSign || (sign == '+') == (width > e.minWidth)
}

func (e *element) readName(text string) (value int64, remaining string, isValid bool) {
	for _, names := range [...][]string{e.fullNames, e.names} {
		for i, name := range names {
			if remaining, isValid = strings.CutPrefix(text, name); isValid {
				return int64(i + 1), remaining, true
			}
		}
	}
	return 0, "", false
}

var offsetPartSeconds = [...]int64{3600, 60, 1}

func (e *element) readOffset(text string) (seconds int64, remaining string, isValid bool) {
	if remaining, isZero := strings.CutPrefix(text, e.text); isZero {
		return 0, remaining, true
	} else if text == "" || text[0] != '+' && text[0] != '-' {
		return 0, "", false
	}
	partCount, separator := 0, text[:1]
	for remaining = text; partCount < e.maxWidth; partCount++ {
		part, hasSeparator := strings.CutPrefix(remaining, separator)
		if !hasSeparator || countDigits(part, 2) < 2 || part[0] > '5' {
			break
		}
		seconds, remaining, separator = seconds+offsetPartSeconds[partCount]*convertDigits(part[:2]), part[2:], e.separator
	}
	if isValid = partCount >= e.minWidth && seconds <= maxOffsetSeconds; text[0] == '-' {
		seconds = -seconds
	}
	return seconds, remaining, isValid
}

var zoneOffsetElement = newOffsetElement(2, 3, ":", "Z")

// readZone reads a zone's name, or an offset with an optional prefix such as UTC. namedZone is nil for the latter.
func readZone(text string) (namedZone *time.Location, seconds int64, remaining string, isValid bool) {
	if text == "" || text == "Z" {
		return nil, 0, "", text != ""
	} else if prefix := getOffsetPrefix(text); prefix != "" && !strings.HasPrefix(text, "GMT0") {
		if seconds, remaining, isValid = zoneOffsetElement.readOffset(text[len(prefix):]); !isValid || text[len(prefix)] == 'Z' {
			return nil, 0, text[len(prefix):], true
		}
		return nil, seconds, remaining, true
	} else if name, zone := findZonePrefix(text); zone != nil {
		return zone, 0, text[len(name):], true
	}
	seconds, remaining, isValid = zoneOffsetElement.readOffset(text)
	return nil, seconds, remaining, isValid
}

// resolveDay returns the start of the day, as a wall time.
func (d *parsedDate) resolveDay(style resolverStyle) (midnight time.Time, isValid bool) {
	const maxParsedYear, maxSeconds = 300_000_000, math.MaxInt64/1000 - 3*24*3600
	year := d.getField(fieldYear, d.getField(fieldYearOfEra, math.MaxInt64))
	month, dayOfMonth := d.getField(fieldMonth, 1), d.getField(fieldDay, 1)
	isInRange := 1 <= month && month <= 12 && 1 <= dayOfMonth && dayOfMonth <= 31
	if max(year, -year) > maxParsedYear || d.getField(fieldYearOfEra, 1) < 1 || !isInRange && style != styleLenient {
		return midnight, false
	}
	midnight = time.Date(int(year), time.Month(month), int(dayOfMonth), 0, 0, 0, 0, time.UTC)
	if dayOfMonth > 28 && style != styleLenient && midnight.Day() != int(dayOfMonth) {
		return midnight.AddDate(0, 0, -midnight.Day()), style == styleSmart
	}
	// Java checks the day of the week only if it knows the era.
	hasWrongDayOfWeek := d.hasField(fieldYear) && d.hasField(fieldDay) && d.hasField(fieldDayOfWeek) && d.values[fieldDayOfWeek] != int64(midnight.Weekday())+1
	return midnight, !hasWrongDayOfWeek && max(midnight.Unix(), -midnight.Unix()) <= maxSeconds
}

// resolveDate combines the fields as OpenSearch does.
func (d *parsedDate) resolveDate(style resolverStyle, zone *time.Location, roundsUp bool) (date int64, isValid bool) {
	midnight, isDayValid := d.resolveDay(style)
	isEndOfDay := style == styleSmart && d.getField(fieldHour, 0) == 24
	if isEndOfDay {
		d.values[fieldHour] = 0
	}
	timeOfDay, hasTime, isValid := d.resolveTimeOfDay(roundsUp)
	switch {
	case !isValid || !isDayValid || isEndOfDay && timeOfDay > 0:
		return 0, false
	case isEndOfDay:
		timeOfDay = day
	case hasTime && !roundsUp && !d.hasField(fieldMonth): // OpenSearch drops the year of 2026T14:15.
		midnight = time.Unix(0, 0).UTC()
	}
	wallTime := midnight.Add(timeOfDay)
	switch {
	case d.hasField(fieldZone) && d.namedZone != nil:
		return convertWallTime(wallTime, d.namedZone), true
	case d.hasField(fieldZone) || d.hasField(fieldOffset):
		return wallTime.UnixMilli() - 1000*d.getField(fieldZone, d.values[fieldOffset]), true
	}
	return convertWallTime(wallTime, zone), true
}

// resolveHour sets fieldHour from the other fields with an hour. An hour of a half day needs to know which half.
func (d *parsedDate) resolveHour() (isValid bool) {
	clockHour, halfDayClockHour := d.getField(fieldClockHour, 1), d.getField(fieldHalfDayClockHour, 1)
	if clockHour < 1 || clockHour > 24 || halfDayClockHour < 1 || halfDayClockHour > 12 ||
		d.hasField(fieldClockHour) && !d.setField(fieldHour, clockHour%24) ||
		d.hasField(fieldHalfDayClockHour) && !d.setField(fieldHalfDayHour, halfDayClockHour%12) {
		return false
	} else if !d.hasField(fieldHalfOfDay) {
		return true
	}
	firstHour := 12 * (d.values[fieldHalfOfDay] - 1)
	if d.hasField(fieldHalfDayHour) && !d.setField(fieldHour, firstHour+d.values[fieldHalfDayHour]) {
		return false
	}
	hour := d.getField(fieldHour, firstHour)
	return firstHour <= hour && hour < firstHour+12
}

// resolveTimeOfDay has no time if a part is present without all longer ones, as in Java.
func (d *parsedDate) resolveTimeOfDay(roundsUp bool) (timeOfDay time.Duration, hasTime, isValid bool) {
	if !d.resolveHour() {
		return 0, false, false
	}
	parts := [...]struct {
		field    dateField
		unit     time.Duration
		maxValue int64
	}{{fieldHour, time.Hour, 23}, {fieldMinute, time.Minute, 59}, {fieldSecond, time.Second, 59}, {fieldNanosecond, time.Nanosecond, 1e9 - 1}}
	hasGap, isDiscarded := false, false
	for _, part := range parts {
		switch value := d.getField(part.field, part.maxValue); {
		case value > part.maxValue:
			return 0, false, false
		case !d.hasField(part.field) && !roundsUp:
			hasGap = true
		case hasGap:
			timeOfDay, isDiscarded = 0, true
		default:
			timeOfDay += time.Duration(value) * part.unit
		}
	}
	return timeOfDay, !isDiscarded && (roundsUp || d.hasField(fieldHour)), true
}
