package fields

import (
	"math"
	"strconv"
	"strings"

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

func (f Field) parseFloat(text string) (number float64, isValid bool) {
	number, err := strconv.ParseFloat(strings.TrimSpace(text), f.GetFloatBitSize())
	switch f.Type {
	case plan.FieldType_FIELD_TYPE_HALF_FLOAT:
		number = roundToHalfFloat(number)
	case plan.FieldType_FIELD_TYPE_SCALED_FLOAT:
		// The conversion prevents a fused multiply-add, which would round differently on some processors.
		number = math.Floor(float64(number*f.ScalingFactor)+0.5) * (1 / f.ScalingFactor)
	}
	return number, err == nil && !math.IsNaN(number) && !math.IsInf(number, 0)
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

// ParseInteger splits a number within the range of an integer field into the argument of AppendInteger for its whole
// part, and its signed fraction.
func (f Field) ParseInteger(text string) (whole int64, fraction float64, isValid bool) {
	if strings.ContainsAny(text, ".eE") {
		number, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return 0, 0, false
		}
		// Without an exponent, the text has the low digits that a float64 lacks.
		if strings.ContainsAny(text, "eE") || math.Abs(number) < 1 {
			text = strconv.FormatFloat(number, 'f', -1, 64)
		}
		wholeText, fractionText, _ := strings.Cut(text, ".")
		fraction, _ = strconv.ParseFloat("0."+fractionText, 64)
		text, fraction = wholeText, math.Copysign(fraction, number)
	}
	if f.IsUnsigned() {
		unsigned, err := strconv.ParseUint(text, 10, 64)
		return int64(unsigned ^ signBit), fraction, err == nil
	}
	whole, err := strconv.ParseInt(text, 10, f.getIntegerBitSize())
	return whole, fraction, err == nil
}

// FormatInteger appends the decimal text of a value of any field that is neither a keyword nor a float.
func (f Field) FormatInteger(output, value []byte) []byte {
	if f.IsUnsigned() {
		return strconv.AppendUint(output, uint64(DecodeInteger(value))^signBit, 10)
	}
	return strconv.AppendInt(output, DecodeInteger(value), 10)
}
