package dates

import (
	"fmt"
	"time"
)

func (p *pattern) formatDate(instant time.Time) string {
	return string(appendDate(nil, p.elements, instant))
}

// appendDate includes the optional sections.
func appendDate(output []byte, elements []element, instant time.Time) []byte {
	for i := range elements {
		switch e := &elements[i]; e.kind {
		case kindLiteral:
			output = append(output, e.text...)
		case kindOptional:
			output = appendDate(output, e.children, instant)
		case kindNumber:
			output = e.appendNumber(output, getFieldValue(instant, e.field))
		case kindName:
			output = append(output, e.names[getFieldValue(instant, e.field)-1]...)
		case kindOffset:
			output = e.appendOffset(output, int64(getOffset(instant)/time.Second))
		case kindZone:
			output = append(output, getZoneName(instant.Location())...)
		}
	}
	return output
}

func getFieldValue(instant time.Time, field dateField) int {
	year, month, dayOfMonth := instant.Date()
	hour, minute, second := instant.Clock()
	return [fieldCount]int{
		fieldYear: year, fieldYearOfEra: max(year, 1-year), fieldMonth: int(month), fieldDay: dayOfMonth, fieldDayOfWeek: int(instant.Weekday()) + 1,
		fieldHalfOfDay: hour/12 + 1, fieldHour: hour, fieldClockHour: (hour+23)%24 + 1, fieldHalfDayHour: hour % 12, fieldHalfDayClockHour: (hour+11)%12 + 1,
		fieldMinute: minute, fieldSecond: second, fieldNanosecond: instant.Nanosecond(),
	}[field]
}

func (e *element) appendNumber(output []byte, value int) []byte {
	switch {
	case e.field == fieldNanosecond:
		value /= int(powersOfTen[fractionWidth-e.minWidth])
	case value < 0:
		output, value = append(output, '-'), -value
	case e.needsPlusSign && int64(value) >= powersOfTen[e.minWidth]:
		output = append(output, '+')
	}
	return fmt.Appendf(output, "%0*d", e.minWidth, value)
}

// appendOffset omits an optional last part that is zero.
func (e *element) appendOffset(output []byte, seconds int64) []byte {
	separator := "+"
	if seconds < 0 {
		separator, seconds = "-", -seconds
	}
	if seconds -= seconds % offsetPartSeconds[e.maxWidth-1]; seconds == 0 {
		return append(output, e.text...)
	}
	for i := 0; i < e.minWidth || seconds > 0; i++ {
		output = fmt.Appendf(output, "%s%02d", separator, seconds/offsetPartSeconds[i])
		seconds, separator = seconds%offsetPartSeconds[i], e.separator
	}
	return output
}
