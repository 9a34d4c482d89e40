// Package fields extracts the values of mapped fields from documents, and encodes values and keys so that their
// bytes compare in their order.
package fields

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
	"unsafe"

	"github.com/tidwall/gjson"

	"syncset/internal/query/dates"
	"syncset/internal/query/mapping"
	"syncset/internal/query/plan"
)

// MaxKeywordSize is the longest keyword in bytes that OpenSearch accepts in a document. Sort values and the keys of
// buckets are cut to it. Filters use the whole keyword.
const MaxKeywordSize = 32_766

// TruncateValue cuts a keyword to MaxKeywordSize, at the start of a character.
func TruncateValue(value []byte) []byte {
	if len(value) <= MaxKeywordSize {
		return value
	}
	size := MaxKeywordSize
	for size > 0 && !utf8.RuneStart(value[size]) {
		size--
	}
	return value[:size]
}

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
	if value, status := field.convertValue(nil, new(parameters["null_value"])); status == statusPresent {
		definition.NullValue = append([]byte{}, value...)
	}
	return field, nil
}

// The revisions count the changes of the values that documents have in a kind of field. Release 0.5.0 has zero for each.
const dateRevision, numberRevision = 1, 1

// GetRevision changes whenever a release changes the field's value in any document, so that stored values are derived again.
func (f Field) GetRevision() int {
	switch {
	case f.Format != nil:
		return dateRevision
	case f.IsInteger() || f.IsFloat():
		return numberRevision
	}
	return 0
}

// IsKeyword reports whether the field's values are text.
func (f Field) IsKeyword() bool {
	return f.Type == plan.FieldType_FIELD_TYPE_KEYWORD || f.IsInKey()
}

// IsInKey reports whether the field's value comes from the document's key instead of its source.
func (f Field) IsInKey() bool {
	return f.Type == plan.FieldType_FIELD_TYPE_ID || f.Type == plan.FieldType_FIELD_TYPE_ROUTING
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

// convertValue returns the value of anything but an array in a document, with OpenSearch's coercions. It appends a
// number to output. A keyword is not copied, and must not be modified.
func (f Field) convertValue(output []byte, value *gjson.Result) ([]byte, valueStatus) {
	text := value.Raw
	if value.Type == gjson.String {
		text = value.Str
	}
	switch {
	case value.Type == gjson.JSON:
		return output, statusMalformed
	case value.Type == gjson.Null:
		return f.getNullValue()
	case f.IsKeyword():
		if f.IgnoreAbove != nil && len(text) > int(*f.IgnoreAbove) && countCodeUnits(text) > int(*f.IgnoreAbove) {
			return output, statusAbsent
		} else if text == "" {
			return []byte{}, statusPresent
		}
		return unsafe.Slice(unsafe.StringData(text), len(text)), statusPresent
	case f.Type == plan.FieldType_FIELD_TYPE_BOOLEAN:
		return f.appendText(output, cmp.Or(text, "false"), true)
	case f.Format != nil:
		return f.appendText(output, text, true)
	case f.IsStrict && (value.Type == gjson.String || !f.IsFloat() && hasFraction(text)):
		return output, statusMalformed
	case text == "":
		return f.getNullValue()
	}
	return f.appendText(output, text, value.Type == gjson.String)
}

func hasFraction(text string) bool {
	number, _ := strconv.ParseFloat(text, 64)
	return number != math.Trunc(number)
}

func (f Field) getNullValue() ([]byte, valueStatus) {
	if f.NullValue == nil {
		return nil, statusAbsent
	}
	return f.NullValue, statusPresent
}

// ParseValue returns the value that text has in a document, as a JSON string or without quotes. An integer field drops a fraction.
func (f Field) ParseValue(text string, isString bool) (value []byte, isValid bool) {
	value, status := f.appendText([]byte{}, text, isString)
	return value, status == statusPresent
}

func (f Field) appendText(output []byte, text string, isString bool) ([]byte, valueStatus) {
	var number int64
	var isValid bool
	switch {
	case f.IsKeyword():
		return append(output, text...), statusPresent
	case f.IsFloat():
		if number, isValid := f.parseFloat(text, isString); isValid {
			return AppendFloat(output, number), statusPresent
		}
	case f.Format != nil:
		number, isValid = f.Format.ParseDate(text)
	case f.Type == plan.FieldType_FIELD_TYPE_BOOLEAN:
		if isValid = text == "true" || text == "false"; text == "true" {
			number = 1
		}
	default:
		number, _, isValid = f.parseInteger(text, isString)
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
