package dates

import (
	"fmt"
	"strconv"
	"strings"
)

// dateField is a part of a date that a pattern can read.
type dateField uint8

const (
	fieldYear dateField = iota
	fieldYearOfEra
	fieldMonth
	fieldDay
	fieldDayOfWeek
	fieldHalfOfDay
	fieldHour
	// fieldClockHour is 1 to 24, fieldHalfDayHour 0 to 11, and fieldHalfDayClockHour 1 to 12.
	fieldClockHour
	fieldHalfDayHour
	fieldHalfDayClockHour
	fieldMinute
	fieldSecond
	fieldNanosecond
	fieldOffset
	// fieldZone has an offset in seconds, unless the zone has a name.
	fieldZone
	fieldCount
)

type elementKind uint8

const (
	kindLiteral elementKind = iota
	kindNumber
	kindName
	kindOffset
	kindZone
	kindOptional
)

// element is one step of a pattern. Its kind determines which other fields apply.
type element struct {
	kind  elementKind
	field dateField
	// minWidth and maxWidth count the digits of a number, or the parts of an offset.
	minWidth, maxWidth int
	// reservedWidth counts the digits that a number leaves to the fixed-width numbers that directly follow it.
	reservedWidth int
	// needsPlusSign is set for a year that has a plus sign exactly if it is longer than minWidth.
	needsPlusSign bool
	// text is a literal, or the spelling of a zero offset. separator is between the parts of an offset.
	text, separator string
	// names are the spellings of the values from 1 on. The root locale has no fullNames, so those are only read.
	names, fullNames []string
	children         []element
}

const maxNumberWidth = 18

var numberFields = map[byte]dateField{
	'u': fieldYear, 'y': fieldYearOfEra, 'M': fieldMonth, 'L': fieldMonth, 'd': fieldDay, 'H': fieldHour, 'k': fieldClockHour,
	'K': fieldHalfDayHour, 'h': fieldHalfDayClockHour, 'm': fieldMinute, 's': fieldSecond, 'S': fieldNanosecond,
}

// newNameElement also reads the full names if isFull is set.
func newNameElement(field dateField, isFull bool) element {
	const abbreviationLength = 3
	names := "January February March April May June July August September October November December"
	if field == fieldDayOfWeek {
		names = "Sunday Monday Tuesday Wednesday Thursday Friday Saturday"
	}
	e := element{kind: kindName, field: field}
	for name := range strings.FieldsSeq(names) {
		if e.names = append(e.names, name[:abbreviationLength]); isFull {
			e.fullNames = append(e.fullNames, name)
		}
	}
	return e
}

func newOffsetElement(minPartCount, maxPartCount int, separator, zeroText string) element {
	return element{kind: kindOffset, field: fieldOffset, minWidth: minPartCount, maxWidth: maxPartCount, separator: separator, text: zeroText}
}

// otherElements has the runs of pattern letters that are no numbers.
var otherElements = map[string]element{
	"MMM": newNameElement(fieldMonth, false), "MMMM": newNameElement(fieldMonth, true), "LLL": newNameElement(fieldMonth, false), "LLLL": newNameElement(fieldMonth, true),
	"E": newNameElement(fieldDayOfWeek, false), "EE": newNameElement(fieldDayOfWeek, false), "EEE": newNameElement(fieldDayOfWeek, false), "EEEE": newNameElement(fieldDayOfWeek, true),
	"a": {kind: kindName, field: fieldHalfOfDay, names: []string{"AM", "PM"}}, "VV": {kind: kindZone, field: fieldZone},
	"X": newOffsetElement(1, 2, "", "Z"), "XX": newOffsetElement(2, 2, "", "Z"), "XXX": newOffsetElement(2, 2, ":", "Z"),
	"XXXX": newOffsetElement(2, 3, "", "Z"), "XXXXX": newOffsetElement(2, 3, ":", "Z"), "ZZZZZ": newOffsetElement(2, 3, ":", "Z"),
	"x": newOffsetElement(1, 2, "", "+00"), "xx": newOffsetElement(2, 2, "", "+0000"), "xxx": newOffsetElement(2, 2, ":", "+00:00"),
	"xxxx": newOffsetElement(2, 3, "", "+0000"), "xxxxx": newOffsetElement(2, 3, ":", "+00:00"),
	"Z": newOffsetElement(2, 2, "", "+0000"), "ZZ": newOffsetElement(2, 2, "", "+0000"), "ZZZ": newOffsetElement(2, 2, "", "+0000"),
}

// resolverStyle says how a pattern treats a part beyond its range, as Java's ResolverStyle does.
type resolverStyle uint8

const (
	styleStrict resolverStyle = iota
	// styleSmart takes a day up to 31 for the last of a shorter month, and 24:00 for the next midnight.
	styleSmart
	// styleLenient carries a month or a day over into the next longer part.
	styleLenient
)

// pattern is a pattern of Java's DateTimeFormatter, in the root locale.
type pattern struct {
	elements []element
	style    resolverStyle
}

type patternCompiler struct {
	remaining string
	// allowsWidths permits a suffix such as {1,2} on a letter, which gives its range of digits. Java reserves braces.
	allowsWidths bool
	usedFields   [fieldCount]bool
	isValid      bool
}

// compilePattern requires a four-digit year, and a month for a day.
func compilePattern(text string, allowsWidths bool) (*pattern, error) {
	c := patternCompiler{remaining: text, allowsWidths: allowsWidths, isValid: true}
	elements := c.compileSection()
	hasYear := c.usedFields[fieldYear] || c.usedFields[fieldYearOfEra]
	if !c.isValid || c.remaining != "" || !hasYear || c.usedFields[fieldDay] && !c.usedFields[fieldMonth] {
		return nil, fmt.Errorf("date format [%s] is not supported by syncset", text)
	}
	return &pattern{elements, styleStrict}, nil
}

// compileSection stops at a closing bracket.
func (c *patternCompiler) compileSection() (elements []element) {
	for c.isValid && c.remaining != "" && c.remaining[0] != ']' {
		switch first := c.remaining[0]; {
		case first == '[':
			c.remaining = c.remaining[1:]
			elements = append(elements, element{kind: kindOptional, children: c.compileSection()})
			c.remaining = strings.TrimPrefix(c.remaining, "]")
		case first == '\'':
			elements = append(elements, element{text: c.readQuotedText()})
		case 'a' <= first && first <= 'z' || 'A' <= first && first <= 'Z':
			elements = append(elements, c.compileLetters())
			c.usedFields[elements[len(elements)-1].field] = true
		default:
			elements = append(elements, element{text: c.remaining[:1]})
			c.remaining, c.isValid = c.remaining[1:], first != '{' && first != '}' && first != '#'
		}
	}
	for i := range elements {
		end, width := i+1, 0
		for ; end < len(elements) && elements[end].kind == kindNumber && elements[end].minWidth == elements[end].maxWidth; end++ {
			width += elements[end].minWidth
		}
		if elements[i].minWidth < elements[i].maxWidth && (end == len(elements) || elements[end].kind != kindNumber) {
			elements[i].reservedWidth = width
		}
	}
	return elements
}

// readQuotedText takes two quotes for one, inside and outside of a text.
func (c *patternCompiler) readQuotedText() string {
	var parts []string
	for c.isValid && strings.HasPrefix(c.remaining, "'") {
		var part string
		part, c.remaining, c.isValid = strings.Cut(c.remaining[1:], "'")
		parts = append(parts, part)
	}
	if text := strings.Join(parts, "'"); text != "" {
		return text
	}
	return "'"
}

func (c *patternCompiler) compileLetters() element {
	letter, count := c.remaining[0], len(c.remaining)-len(strings.TrimLeft(c.remaining, c.remaining[:1]))
	other, isOther := otherElements[c.remaining[:count]]
	if c.remaining = c.remaining[count:]; isOther {
		return other
	}
	number := element{kind: kindNumber, minWidth: count, maxWidth: count}
	number.field, c.isValid = numberFields[letter]
	switch {
	case c.allowsWidths && strings.HasPrefix(c.remaining, "{"):
		var widths string
		widths, c.remaining, _ = strings.Cut(c.remaining[1:], "}")
		minText, maxText, _ := strings.Cut(widths, ",")
		number.minWidth, _ = strconv.Atoi(minText)
		number.maxWidth, _ = strconv.Atoi(maxText)
	case letter == 'u' || letter == 'y':
		number.maxWidth, number.needsPlusSign, c.isValid = maxNumberWidth, true, count == 4
	case letter == 'S':
		c.isValid = count <= fractionWidth
	case count == 1:
		number.maxWidth = maxNumberWidth
	case count > 2:
		c.isValid = false
	}
	return number
}
