package query

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/query/dates"
	"syncset/internal/query/fields"
	"syncset/internal/query/plan"
)

// rangeBuilder converts the values in a request to ranges of one field's encoded values.
type rangeBuilder struct {
	field fields.Field
	now   int64
	zone  *time.Location
}

// bound is one end of a range. A null value is unbounded.
type bound struct {
	value       gjson.Result
	isExclusive bool
}

func (c *compiler) newRangeBuilder(fieldIndex uint32) *rangeBuilder {
	return &rangeBuilder{field: c.fields[fieldIndex], now: c.now, zone: time.UTC}
}

// setDateOptions applies the options format and time_zone, which other types ignore.
func (b *rangeBuilder) setDateOptions(options map[string]gjson.Result) (err error) {
	if format := options["format"]; format.Type != gjson.Null && b.field.Format != nil {
		if b.field.Format, err = dates.ParseFormat(format.String()); err != nil {
			return err
		}
	}
	b.zone, err = dates.LoadZone(options["time_zone"].String())
	return err
}

// buildTerms returns sorted, disjoint ranges. A date without a complete time of day stands for all times that start with it.
func (b *rangeBuilder) buildTerms(terms []gjson.Result) (ranges []*plan.Range, err error) {
	for _, term := range terms {
		if ranges, err = b.appendRange(ranges, bound{value: term}, bound{value: term}); err != nil {
			return nil, err
		}
	}
	return mergeRanges(ranges), nil
}

// mergeRanges sorts ranges and joins those that overlap, without a change to any of them.
func mergeRanges(ranges []*plan.Range) []*plan.Range {
	slices.SortFunc(ranges, func(left, right *plan.Range) int { return bytes.Compare(left.Start, right.Start) })
	merged := ranges[:min(1, len(ranges))]
	for _, next := range ranges[len(merged):] {
		switch last := merged[len(merged)-1]; {
		case last.End == nil:
		case bytes.Compare(next.Start, last.End) >= 0:
			merged = append(merged, next)
		case next.End == nil || bytes.Compare(next.End, last.End) > 0:
			merged[len(merged)-1] = &plan.Range{Start: last.Start, End: next.End}
		}
	}
	return merged
}

// appendRange appends nothing if the range is empty.
func (b *rangeBuilder) appendRange(ranges []*plan.Range, lower, upper bound) (_ []*plan.Range, err error) {
	added := &plan.Range{}
	if lower.value.Type != gjson.Null {
		if added.Start, err = b.computeBoundary(lower.value, lower.isExclusive); err != nil {
			return nil, err
		}
	}
	if upper.value.Type != gjson.Null {
		if added.End, err = b.computeBoundary(upper.value, !upper.isExclusive); err != nil || bytes.Compare(added.Start, added.End) >= 0 {
			return ranges, err
		}
	}
	return append(ranges, added), nil
}

// computeBoundary returns a byte string that is above the values below value, and with isAbove also above those equal to it.
// All other values are at least that string.
func (b *rangeBuilder) computeBoundary(value gjson.Result, isAbove bool) (boundary []byte, err error) {
	text, isValid := b.getText(value), true
	switch {
	case b.field.Format != nil:
		date, err := b.field.Format.EvaluateMath(text, b.now, b.zone, isAbove)
		if boundary = fields.AppendInteger(nil, date); err != nil {
			return nil, err
		}
	case b.field.IsInteger():
		if value.Type == gjson.Number && strings.ContainsAny(text, ".eE") { // OpenSearch takes the shortest text of the nearest double.
			text = strconv.FormatFloat(value.Num, 'e', -1, 64)
		}
		whole, fractionSign, isNumber := b.field.ParseIntegerBound(text)
		boundary, isValid, isAbove = fields.AppendInteger(nil, whole), isNumber, fractionSign > 0 || fractionSign == 0 && isAbove
	default:
		boundary, isValid = b.field.ParseValue(text, value.Type == gjson.String)
	}
	if !isValid {
		return nil, newValueError(b.field, value)
	} else if isAbove {
		return fields.GetSuccessor(boundary), nil
	}
	return boundary, nil
}

// parseValue converts a value of the options missing or search_after.
func (b *rangeBuilder) parseValue(value gjson.Result) ([]byte, error) {
	if value.Type == gjson.JSON {
		return nil, newValueError(b.field, value)
	}
	if b.field.Format != nil {
		return b.computeBoundary(value, false)
	}
	parsed, isValid := b.field.RemoveRounding().ParseValue(b.getText(value), value.Type == gjson.String)
	if !isValid {
		return nil, newValueError(b.field, value)
	}
	return parsed, nil
}

func (b *rangeBuilder) getText(value gjson.Result) string {
	switch {
	case value.Type == gjson.String:
		return value.Str
	case value.Type == gjson.Number && b.field.Type == plan.FieldType_FIELD_TYPE_KEYWORD && strings.ContainsAny(value.Raw, ".eE"):
		return formatFloat(value.Num, 64)
	case value.Raw == "-0":
		return "0"
	}
	return value.Raw
}

func newValueError(field fields.Field, value gjson.Result) error {
	typeName := strings.ToLower(strings.TrimPrefix(field.Type.String(), "FIELD_TYPE_"))
	return fmt.Errorf("value is %.100s, expected one of type [%s]", value.Raw, typeName)
}
