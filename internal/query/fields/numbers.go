package fields

import (
	"cmp"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"syncset/internal/query/plan"
)

// GetFloatBitSize returns the precision in which a field with the values of AppendFloat is parsed and printed, or 0 for any other.
func (f Field) GetFloatBitSize() int {
	switch f.Type {
	case plan.FieldType_FIELD_TYPE_HALF_FLOAT, plan.FieldType_FIELD_TYPE_FLOAT:
		return 32
	case plan.FieldType_FIELD_TYPE_SCALED_FLOAT, plan.FieldType_FIELD_TYPE_DOUBLE:
		return 64
	}
	return 0
}

// IsFloat reports whether the field's values are those of AppendFloat.
func (f Field) IsFloat() bool {
	return f.GetFloatBitSize() != 0
}

// RemoveRounding returns a field whose ParseValue keeps the digits that a half_float or a scaled_float drops.
func (f Field) RemoveRounding() Field {
	switch f.Type {
	case plan.FieldType_FIELD_TYPE_HALF_FLOAT:
		return Field{Field: &plan.Field{Type: plan.FieldType_FIELD_TYPE_FLOAT}}
	case plan.FieldType_FIELD_TYPE_SCALED_FLOAT:
		return Field{Field: &plan.Field{Type: plan.FieldType_FIELD_TYPE_DOUBLE}}
	}
	return f
}

// parseJavaFloat accepts what Java's Double.parseDouble does, such as surrounding whitespace and the suffixes f and d.
func parseJavaFloat(text string, bitSize int) (number float64, isValid bool) {
	text = strings.TrimFunc(text, func(character rune) bool { return character <= ' ' })
	if last := len(text) - 1; last > 0 && strings.IndexByte("fFdD", text[last]) >= 0 {
		text = text[:last]
	}
	number, err := strconv.ParseFloat(text, bitSize)
	return number, err == nil && !math.IsInf(number, 0) && strings.IndexByte(text, '_') < 0
}

func (f Field) parseFloat(text string, isString bool) (number float64, isValid bool) {
	if number, isValid = parseJavaFloat(text, f.GetFloatBitSize()); text == "-0" && !isString { // A JSON integer has no negative zero.
		number = 0
	}
	switch f.Type {
	case plan.FieldType_FIELD_TYPE_HALF_FLOAT:
		number = roundToHalfFloat(number)
	case plan.FieldType_FIELD_TYPE_SCALED_FLOAT:
		// The conversion prevents a fused multiply-add, which would round differently on some processors.
		number = roundToLong(float64(number*f.ScalingFactor)) * (1 / f.ScalingFactor)
	}
	return number, isValid && !math.IsNaN(number) && !math.IsInf(number, 0)
}

// roundToLong is Java's Math.round: a tie goes up, and the result is within the range of an int64.
func roundToLong(number float64) float64 {
	rounded := math.Floor(number)
	if number-rounded >= 0.5 {
		rounded++
	}
	if rounded == 0 {
		return 0 // An integer has no negative zero.
	}
	return min(max(rounded, math.MinInt64), math.MaxInt64)
}

// roundToHalfFloat returns the nearest IEEE 754 binary16 number.
func roundToHalfFloat(number float64) float64 {
	const significandBitCount, minExponent, maxNumber = 11, -24, 65504
	_, exponent := math.Frexp(number)
	exponent = max(exponent-significandBitCount, minExponent)
	if number = math.Ldexp(math.RoundToEven(math.Ldexp(number, -exponent)), exponent); math.Abs(number) > maxNumber {
		return math.Inf(1)
	}
	return number
}

func (f Field) getIntegerBitSize() int {
	switch f.Type {
	case plan.FieldType_FIELD_TYPE_BYTE:
		return 8
	case plan.FieldType_FIELD_TYPE_SHORT:
		return 16
	case plan.FieldType_FIELD_TYPE_INTEGER:
		return 32
	case plan.FieldType_FIELD_TYPE_LONG, plan.FieldType_FIELD_TYPE_UNSIGNED_LONG:
		return 64
	}
	return 0
}

// IsInteger reports whether the field has one of the integer types.
func (f Field) IsInteger() bool {
	return f.getIntegerBitSize() != 0
}

// IsUnsigned reports whether the field is an unsigned_long, whose values are those of AppendInteger for 2^63 less.
func (f Field) IsUnsigned() bool {
	return f.Type == plan.FieldType_FIELD_TYPE_UNSIGNED_LONG
}

// parseInteger splits a number within the range of an integer field into the argument of AppendInteger for its whole
// part, and the sign of its fraction. As in OpenSearch, only an unsigned_long, and a long in a string, keep the digits
// that a float64 lacks.
func (f Field) parseInteger(text string, isString bool) (whole int64, fractionSign int, isValid bool) {
	bitSize := f.getIntegerBitSize()
	if isExact := f.IsUnsigned() || bitSize == 64 && isString; isExact {
		text, fractionSign = truncateDecimal(text)
	} else if isString || strings.ContainsAny(text, ".eE") {
		number, isValid := parseJavaFloat(text, 64)
		if math.IsNaN(number) { // Java converts it to zero.
			return 0, 0, strings.Contains(text, "NaN")
		} else if !isValid || math.Abs(number) > 1<<63 {
			return 0, 0, false
		} else if number == 1<<63 {
			return math.MaxInt64, 0, bitSize == 64
		}
		whole = int64(number)
		return whole, cmp.Compare(number, math.Trunc(number)), whole>>(bitSize-1) == whole>>63
	}
	if f.IsUnsigned() {
		unsigned, err := strconv.ParseUint(text, 10, 64)
		return int64(unsigned ^ signBit), fractionSign, err == nil
	}
	whole, err := strconv.ParseInt(text, 10, bitSize)
	return whole, fractionSign, err == nil
}

// ParseIntegerBound is parseInteger for a value in a query, which may be any number. One beyond the 64-bit values
// is a fraction beyond the lowest or the highest of them.
func (f Field) ParseIntegerBound(text string) (whole int64, fractionSign int, isNumber bool) {
	if whole, fractionSign, isNumber = f.parseInteger(text, true); isNumber {
		return whole, fractionSign, true
	}
	number, isNumber := parseJavaFloat(text, 64)
	if !f.IsUnsigned() {
		f.Field = &plan.Field{Type: plan.FieldType_FIELD_TYPE_LONG}
	}
	if whole, fractionSign, isInRange := f.parseInteger(strconv.FormatFloat(number, 'e', -1, 64), true); isInRange || !isNumber {
		return whole, fractionSign, isNumber
	} else if number < 0 {
		return math.MinInt64, -1, true
	}
	return math.MaxInt64, 1, !math.IsNaN(number)
}

var decimalPattern = regexp.MustCompile(`^([+-]?)(\d*)\.?(\d*)(?:[eE]([+-]?\d{1,9}))?$`)

// truncateDecimal returns the digits and any minus sign of the whole part of a number of Java's BigDecimal. The text of
// an invalid or very large number is empty.
func truncateDecimal(text string) (wholeText string, fractionSign int) {
	const maxDigitCount, maxTextLength = 20, 1000
	if len(text) > maxTextLength {
		return "", 0
	} else if strings.TrimLeft(strings.TrimPrefix(text, "-"), "0123456789") == "" && !strings.HasPrefix(text, "-0") {
		return text, 0
	}
	match := decimalPattern.FindStringSubmatch(strings.Map(convertDigit, text))
	if match == nil || match[2]+match[3] == "" {
		return "", 0
	}
	exponent, _ := strconv.Atoi(match[4])
	digits := strings.TrimLeft(match[2]+match[3], "0")
	wholeCount := max(0, len(digits)-len(match[3])+exponent)
	if digits == "" {
		return "0", 0
	} else if wholeCount > maxDigitCount {
		return "", 0
	}
	digits += strings.Repeat("0", maxDigitCount)
	if strings.Trim(digits[wholeCount:], "0") != "" {
		fractionSign = 1
	}
	if match[1] == "-" && wholeCount > 0 {
		return "-" + digits[:wholeCount], -fractionSign
	} else if match[1] == "-" {
		fractionSign = -fractionSign
	}
	return "0" + digits[:wholeCount], fractionSign
}

// convertDigit returns the ASCII digit for a decimal digit of any script.
func convertDigit(character rune) rune {
	for i := 1; i < len(unicode.Nd.R16) && character > unicode.MaxASCII; i++ {
		if digits := unicode.Nd.R16[i]; rune(digits.Lo) <= character && character <= rune(digits.Hi) {
			return '0' + (character-rune(digits.Lo))%10
		}
	}
	return character
}

// FormatInteger appends the decimal text of a value of any field that is neither a keyword nor a float.
func (f Field) FormatInteger(output, value []byte) []byte {
	if f.IsUnsigned() {
		return strconv.AppendUint(output, uint64(DecodeInteger(value))^signBit, 10)
	}
	return strconv.AppendInt(output, DecodeInteger(value), 10)
}
