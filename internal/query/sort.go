package query

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"syncset/internal/query/fields"
	"syncset/internal/query/plan"
)

// A hit's sort key has one component for each sort clause, and then its id and its routing value. Merger adds the name of its index.

func (c *compiler) compileSort(clauses []gjson.Result, searchAfter gjson.Result) error {
	for _, clause := range clauses {
		if !clause.IsObject() {
			if err := c.addSortClause(clause.String(), gjson.Parse("{}")); err != nil {
				return err
			}
			continue
		}
		for name, options := range clause.ForEach {
			if options.Type == gjson.String {
				options = gjson.Parse(`{"order":` + options.Raw + `}`)
			}
			if err := c.addSortClause(name.Str, options); err != nil {
				return err
			}
		}
	}
	if searchAfter.Exists() {
		return c.compileSearchAfter(searchAfter)
	}
	return nil
}

func (c *compiler) addSortClause(name string, object gjson.Result) error {
	if len(c.Plan.Sort) == MaxSortClauseCount {
		return fmt.Errorf("[sort] has more than %d clauses", MaxSortClauseCount)
	}
	if name == "_doc" {
		name = idFieldName
	}
	// unmapped_type has no effect, because the field must be mapped.
	options, optionsError := parseOptions(object, "the sort by ["+name+"]", "order", "mode", "missing", "unmapped_type")
	fieldIndex, err := c.addField(name)
	if err = cmp.Or(optionsError, err); err != nil {
		return err
	}
	clause := &plan.SortClause{Field: fieldIndex}
	if order, isPresent := options["order"]; isPresent {
		if clause.IsDescending, err = parseDirection(order); err != nil {
			return err
		}
	}
	mode := options["mode"].String()
	if clause.UsesMax = mode == "max" || mode == "" && clause.IsDescending; mode != "" && mode != "min" && mode != "max" {
		return newUnsupportedError("sort [mode] with the value [%s]", mode)
	}
	missing := options["missing"]
	if clause.IsMissingFirst = missing.Str == "_first"; missing.Type == gjson.Null || clause.IsMissingFirst || missing.Str == "_last" {
		clause.MissingValue = getExtremeValue(c.fields[fieldIndex], clause.IsMissingFirst == clause.IsDescending)
	} else if clause.MissingValue, err = c.parseSortValue(fieldIndex, missing); err != nil {
		return fmt.Errorf("[missing] of the sort by [%s]: %w", name, err)
	}
	c.Plan.Sort = append(c.Plan.Sort, clause)
	return nil
}

// getExtremeValue returns the value by which OpenSearch sorts a document without one. A keyword has none.
func getExtremeValue(field fields.Field, isHighest bool) []byte {
	lowest, highest := fields.AppendInteger(nil, math.MinInt32), fields.AppendInteger(nil, math.MaxInt32)
	switch {
	case field.IsKeyword():
		return nil
	case field.IsFloat():
		lowest, highest = fields.AppendFloat(nil, math.Inf(-1)), fields.AppendFloat(nil, math.Inf(1))
	case field.Format != nil || field.Type == plan.FieldType_FIELD_TYPE_LONG || field.IsUnsigned():
		lowest, highest = fields.AppendInteger(nil, math.MinInt64), fields.AppendInteger(nil, math.MaxInt64)
	}
	if isHighest {
		return highest
	}
	return lowest
}

// parseSortValue is the inverse of appendValue. It also accepts the values of a query, and an extreme value
// that JavaScript has rounded beyond the range of its type.
func (c *compiler) parseSortValue(fieldIndex uint32, value gjson.Result) ([]byte, error) {
	field := c.fields[fieldIndex]
	number, err := strconv.ParseInt(value.Raw, 10, 64)
	switch {
	case field.IsKeyword() && value.Type == gjson.Null:
		return nil, nil
	case field.IsKeyword():
	case field.IsUnsigned():
		if _, err := strconv.ParseUint(value.Raw, 10, 64); err != nil && value.Num >= math.MaxUint64 {
			return getExtremeValue(field, true), nil
		}
	case field.IsFloat():
		if value.Str == "Infinity" || value.Str == "-Infinity" {
			return getExtremeValue(field, value.Str == "Infinity"), nil
		}
	case err == nil:
		return fields.AppendInteger(nil, number), nil
	case value.Type == gjson.Number && math.Abs(value.Num) >= math.MaxInt64:
		return getExtremeValue(field, value.Num > 0), nil
	}
	return c.newRangeBuilder(fieldIndex).parseValue(value)
}

// findIDClause returns the index of the sort clause on _id, or -1.
func (q *Query) findIDClause() int {
	return slices.IndexFunc(q.Plan.Sort, func(clause *plan.SortClause) bool { return q.fields[clause.Field].Type == plan.FieldType_FIELD_TYPE_ID })
}

func (c *compiler) compileSearchAfter(searchAfter gjson.Result) error {
	clauseCount, idClause, valueCount := len(c.Plan.Sort), c.findIDClause(), int(searchAfter.Get("#").Int())
	hasTieBreakers := idClause >= 0 && valueCount == clauseCount+2
	if !searchAfter.IsArray() || clauseCount == 0 || valueCount != clauseCount && !hasTieBreakers {
		return fmt.Errorf("[search_after] is %.200s, expected the [sort] array of a hit, with the %d values of this request's [sort]", searchAfter.Raw, clauseCount)
	}
	var key []byte
	values := searchAfter.Array()
	for i, clause := range c.Plan.Sort {
		value, err := c.parseSortValue(clause.Field, values[i])
		if err != nil {
			return fmt.Errorf("[search_after] for field [%s]: %w", c.fieldNames[clause.Field], err)
		}
		key = appendSortComponent(key, clause, value)
	}
	if !hasTieBreakers {
		c.Plan.AfterKey = fields.AppendKeyLimit(key)
		return nil
	}
	for _, value := range []gjson.Result{values[idClause], values[clauseCount], values[clauseCount+1]} {
		key = fields.AppendComponent(key, value.String(), false)
	}
	c.Plan.AfterKey = key
	return nil
}

// appendSortComponent takes a nil value as missing.
func appendSortComponent(key []byte, clause *plan.SortClause, value []byte) []byte {
	if value == nil {
		value = clause.MissingValue
	}
	if value == nil {
		return fields.AppendMissingComponent(key, clause.IsMissingFirst)
	}
	return fields.AppendComponent(key, value, clause.IsDescending)
}

// AppendSortValues appends the sort array of hits[index]. If the sort includes _id and the next hit has the
// same values, the array ends with the routing value and the index name, so that search_after does not skip that hit.
func (q *Query) AppendSortValues(output []byte, hits []Hit, index int) []byte {
	key := hits[index].SortKey
	remainder, separator := key, byte('[')
	for _, clause := range q.Plan.Sort {
		var value []byte
		value, remainder = fields.CutComponent(remainder, clause.IsDescending)
		field := q.fields[clause.Field]
		output, separator = appendValue(append(output, separator), field, value, field.GetFloatBitSize()), ','
	}
	if valuesSize := len(key) - len(remainder); q.findIDClause() >= 0 && index+1 < len(hits) {
		if next := hits[index+1].SortKey; slices.Equal(next[:min(valuesSize, len(next))], key[:valuesSize]) {
			output = appendQuoted(append(output, ','), hits[index].Document.Key.GetRouting())
			output = appendQuoted(append(output, ','), hits[index].Index.Name)
		}
	}
	return append(output, ']')
}

// appendValue appends the JSON of a sort value or of a bucket's key. floatBitSize selects the digits of a float.
func appendValue(output []byte, field fields.Field, value []byte, floatBitSize int) []byte {
	switch {
	case value == nil || !field.IsValidValue(value):
		return append(output, "null"...)
	case field.IsKeyword():
		return appendQuoted(output, string(value))
	case !field.IsFloat():
		return field.FormatInteger(output, value)
	}
	switch number := fields.DecodeFloat(value); {
	case math.IsInf(number, 1):
		return append(output, `"Infinity"`...)
	case math.IsInf(number, -1):
		return append(output, `"-Infinity"`...)
	default:
		return append(output, formatFloat(number, floatBitSize)...)
	}
}

// appendQuoted replaces invalid UTF-8 by U+FFFD.
func appendQuoted(output []byte, text string) []byte {
	output, _ = jsontext.AppendQuote(output, text)
	return output
}
