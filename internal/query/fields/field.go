// Package fields extracts the values of mapped fields from documents, and encodes values and keys so that their
// bytes compare in their order.
package fields

import (
	"cmp"
	"fmt"
	"math"
	"unicode/utf16"

	"github.com/tidwall/gjson"

	"syncset/internal/query/dates"
	"syncset/internal/query/mapping"
	"syncset/internal/query/plan"
)

// MaxKeywordSize is the longest keyword in bytes that OpenSearch accepts in a document. A longer one is malformed.
const MaxKeywordSize = 32_766

// Field converts the JSON values of one field.
type Field struct {
	*plan.Field
	// Format is set for a date.
	Format *dates.Format
}

var typesByName = map[string]plan.FieldType{
	"keyword": plan.FieldType_FIELD_TYPE_KEYWORD, "boolean": plan.FieldType_FIELD_TYPE_BOOLEAN, "date": plan.FieldType_FIELD_TYPE_DATE,
	"byte": plan.FieldType_FIELD_TYPE_BYTE, "short": plan.FieldType_FIELD_TYPE_SHORT, "integer": plan.FieldType_FIELD_TYPE_INTEGER,
	"long": plan.FieldType_FIELD_TYPE_LONG, "float": plan.FieldType_FIELD_TYPE_FLOAT, "double": plan.FieldType_FIELD_TYPE_DOUBLE,
	"half_float": plan.FieldType_FIELD_TYPE_HALF_FLOAT, "scaled_float": plan.FieldType_FIELD_TYPE_SCALED_FLOAT, "unsigned_long": plan.FieldType_FIELD_TYPE_UNSIGNED_LONG,
}

// NewField validates a field of a plan.
func NewField(definition *plan.Field) (field Field, err error) {
	field.Field = definition
	if definition.Type == plan.FieldType_FIELD_TYPE_DATE {
		field.Format, err = dates.ParseFormat(definition.DateFormat)
	}
	if _, isKnown := plan.FieldType_name[int32(definition.Type)]; !isKnown || !field.IsValidValue(definition.NullValue) {
		err = fmt.Errorf("field [%s] has an invalid type or null_value", definition.Path)
	}
	return field, err
}

// Resolve returns the field with a name in mappings, or why it cannot be queried.
func Resolve(mappings *mapping.Mappings, name string) (Field, error) {
	mapped, err := mappings.FindField(name)
	if err != nil {
		return Field{}, err
	}
	fieldType, isSupported := typesByName[mapped.Type]
	if !isSupported {
		return Field{}, fmt.Errorf("field [%s] has the type [%s], expected keyword, date, boolean or a numeric type", name, mapped.Type)
	}
	parameters := mapped.Definition.Map()
	for _, parameter := range []string{"normalizer", "locale", "print_format"} {
		if parameters[parameter].String() != "" {
			return Field{}, fmt.Errorf("field [%s] has the mapping parameter [%s], which queries do not support", name, parameter)
		}
	}
	definition := &plan.Field{Type: fieldType, Path: mapped.SourcePath, IsStrict: parameters["coerce"].String() == "false"}
	if fieldType == plan.FieldType_FIELD_TYPE_DATE {
		definition.DateFormat = cmp.Or(parameters["format"].Str, dates.DefaultFormat)
	}
	if definition.ScalingFactor = parameters["scaling_factor"].Float(); fieldType == plan.FieldType_FIELD_TYPE_SCALED_FLOAT && !(definition.ScalingFactor > 0) {
		return Field{}, fmt.Errorf("field [%s] has the type [scaled_float], but no positive [scaling_factor]", name)
	}
	if limit := parameters["ignore_above"]; limit.Type != gjson.Null {
		definition.IgnoreAbove = new(uint32(min(limit.Uint(), math.MaxUint32)))
	}
	field, err := NewField(definition)
	if err != nil {
		return Field{}, fmt.Errorf("field [%s]: %w", name, err)
	}
	if value, status := field.appendValue([]byte{}, parameters["null_value"]); status == statusPresent {
		definition.NullValue = value
	}
	return field, nil
}

// IsKeyword reports whether the field's values are text.
func (f Field) IsKeyword() bool {
	return f.Type == plan.FieldType_FIELD_TYPE_KEYWORD || f.Type == plan.FieldType_FIELD_TYPE_ID || f.Type == plan.FieldType_FIELD_TYPE_ROUTING
}

// IsValidValue reports whether value is nil, or can be decoded as one of the field's.
func (f Field) IsValidValue(value []byte) bool {
	return value == nil || f.IsKeyword() || len(value) == NumberSize
}

type valueStatus int

const (
	statusPresent valueStatus = iota
	statusAbsent
	statusMalformed
)

// appendValue appends the value of anything but an array in a document, with OpenSearch's coercions.
func (f Field) appendValue(output []byte, value gjson.Result) ([]byte, valueStatus) {
	text := value.Raw
	if value.Type == gjson.String {
		text = value.Str
	}
	switch {
	case value.Type == gjson.JSON:
		return output, statusMalformed
	case value.Type == gjson.Null:
		return f.appendNullValue(output)
	case f.IsKeyword():
		if f.IgnoreAbove != nil && len(text) > int(*f.IgnoreAbove) && countCodeUnits(text) > int(*f.IgnoreAbove) {
			return output, statusAbsent
		} else if len(text) > MaxKeywordSize {
			return output, statusMalformed
		}
		return append(output, text...), statusPresent
	case f.Type == plan.FieldType_FIELD_TYPE_BOOLEAN:
		return f.appendText(output, cmp.Or(text, "false"))
	case f.Format != nil:
		return f.appendText(output, text)
	case f.IsStrict && (value.Type == gjson.String || !f.IsFloat() && value.Num != math.Trunc(value.Num)):
		return output, statusMalformed
	case text == "":
		return f.appendNullValue(output)
	}
	return f.appendText(output, text)
}

func (f Field) appendNullValue(output []byte) ([]byte, valueStatus) {
	if f.NullValue == nil {
		return output, statusAbsent
	}
	return append(output, f.NullValue...), statusPresent
}

// ParseValue returns the value that text has in a document. An integer field drops a fraction.
func (f Field) ParseValue(text string) (value []byte, isValid bool) {
	value, status := f.appendText([]byte{}, text)
	return value, status == statusPresent
}

func (f Field) appendText(output []byte, text string) ([]byte, valueStatus) {
	var number int64
	var isValid bool
	switch {
	case f.IsKeyword():
		return append(output, text...), statusPresent
	case f.IsFloat():
		if number, isValid := f.parseFloat(text); isValid {
			return AppendFloat(output, number), statusPresent
		}
	case f.Format != nil:
		number, isValid = f.Format.ParseDate(text)
	case f.Type == plan.FieldType_FIELD_TYPE_BOOLEAN:
		if isValid = text == "true" || text == "false"; text == "true" {
			number = 1
		}
	default:
		number, _, isValid = f.ParseInteger(text)
	}
	if !isValid {
		return output, statusMalformed
	}
	return AppendInteger(output, number), statusPresent
}

func countCodeUnits(text string) (count int) {
	for _, character := range text {
		count += utf16.RuneLen(character)
	}
	return count
}
