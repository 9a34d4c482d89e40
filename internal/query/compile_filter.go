package query

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"syncset/internal/query/plan"
)

func (c *compiler) compileFilter(clause gjson.Result, depth int) (*plan.Filter, error) {
	if c.clauseCount++; c.clauseCount > MaxClauseCount || depth > MaxClauseDepth {
		return nil, fmt.Errorf("the query has more than %d clauses, or more than %d levels", MaxClauseCount, MaxClauseDepth)
	}
	kind, arguments, isSingle := getOnlyMember(clause, false)
	if !isSingle || !arguments.IsObject() {
		return nil, newSyntaxError("query is %s, expected an object with one query type", clause.Raw)
	}
	switch kind {
	case "bool":
		return c.compileBool(arguments, depth)
	case "match_all":
		_, err := parseOptions(arguments, "a [match_all] query")
		return &plan.Filter{}, err
	case "constant_score":
		option, filter, isSingle := getOnlyMember(arguments, true)
		if !isSingle || option != "filter" || !filter.IsObject() {
			return nil, newSyntaxError("[constant_score] query is %s, expected only [filter] with one query", arguments.Raw)
		}
		return c.compileFilter(filter, depth+1)
	case "ids":
		option, values, isSingle := getOnlyMember(arguments, true)
		if !isSingle || option != "values" {
			return nil, newSyntaxError("[ids] query is %s, expected only [values]", arguments.Raw)
		}
		return c.compileTerms(idFieldName, values)
	case "term", "terms":
		name, values, isSingle := getOnlyMember(arguments, kind == "terms")
		if option, value, isSingle := getOnlyMember(values, true); isSingle && option == "value" && kind == "term" {
			values = value
		}
		if !isSingle || values.IsArray() != (kind == "terms") || values.Type == gjson.Null {
			return nil, newSyntaxError("[%s] query is %s, expected one field with one value for [term] or an array for [terms]", kind, arguments.Raw)
		}
		return c.compileTerms(name, values)
	case "range":
		return c.compileRange(arguments)
	case "exists":
		option, name, isSingle := getOnlyMember(arguments, true)
		if !isSingle || option != "field" || name.Type != gjson.String {
			return nil, newSyntaxError("[exists] query is %s, expected only [field] with a name", arguments.Raw)
		}
		return c.compileCondition(name.Str, func(*rangeBuilder) ([]*plan.Range, error) { return []*plan.Range{{}}, nil })
	}
	return nil, newUnsupportedError("[%s] query", kind)
}

func (c *compiler) compileBool(arguments gjson.Result, depth int) (*plan.Filter, error) {
	options, err := parseOptions(arguments, "a [bool] query", "filter", "must", "must_not", "should", "minimum_should_match")
	filter := &plan.Filter{}
	addClauses := func(occurrence string, clauses *[]*plan.Filter) error {
		return forEachElement(options[occurrence], func(clause gjson.Result) error {
			compiled, err := c.compileFilter(clause, depth+1)
			*clauses = append(*clauses, compiled)
			return err
		})
	}
	err = cmp.Or(err, addClauses("filter", &filter.Must), addClauses("must", &filter.Must), addClauses("must_not", &filter.MustNot), addClauses("should", &filter.Should))
	if err != nil {
		return nil, err
	}
	if minimum := options["minimum_should_match"]; minimum.Type != gjson.Null && len(filter.Must)+len(filter.Should) > 0 {
		filter.MinShouldCount, err = parseMinShouldCount(minimum.String(), len(filter.Should))
	}
	if len(filter.Must) == 0 && len(filter.Should) > 0 {
		filter.MinShouldCount = max(filter.MinShouldCount, 1)
	}
	return filter, err
}

// parseMinShouldCount parses a count or a percentage. A negative one says how many clauses may fail.
func parseMinShouldCount(text string, clauseCount int) (uint32, error) {
	numberText, isPercentage := strings.CutSuffix(strings.TrimSpace(text), "%")
	number, err := strconv.ParseInt(numberText, 10, 16)
	if err != nil {
		return 0, newUnsupportedError("[minimum_should_match] with the value [%.100s], or any but an integer or a percentage,", text)
	}
	count := int(number)
	if isPercentage {
		count = clauseCount * count / 100
	}
	if number < 0 {
		count += clauseCount
	}
	return uint32(max(count, 0)), nil
}

func (c *compiler) compileTerms(name string, values gjson.Result) (*plan.Filter, error) {
	var terms []gjson.Result
	err := forEachElement(values, func(term gjson.Result) error {
		if term.Type == gjson.JSON || term.Type == gjson.Null || len(terms) == MaxTermCount {
			return newSyntaxError("a query on [%s] takes at most %d scalar values and no options, found %s", name, MaxTermCount, values.Raw)
		} else if c.termCount++; c.termCount > MaxTermCount {
			return fmt.Errorf("the clauses of the query have more than %d values in total", MaxTermCount)
		}
		terms = append(terms, term)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return c.compileCondition(name, func(builder *rangeBuilder) ([]*plan.Range, error) { return builder.buildTerms(terms) })
}

func (c *compiler) compileRange(arguments gjson.Result) (*plan.Filter, error) {
	name, object, isSingle := getOnlyMember(arguments, false)
	if !isSingle {
		return nil, newSyntaxError("[range] query is %s, expected one field", arguments.Raw)
	} else if isKeyField(name) {
		return nil, newUnsupportedError("[range] query on [%s]", name)
	}
	options, err := parseOptions(object, "a [range] query", "gt", "gte", "lt", "lte", "from", "to", "include_lower", "include_upper", "format", "time_zone")
	if err != nil {
		return nil, err
	}
	var lower, upper bound
	for option, value := range object.ForEach { // A later option replaces an earlier one.
		switch option.Str {
		case "gt", "gte":
			lower = bound{value, option.Str == "gt"}
		case "lt", "lte":
			upper = bound{value, option.Str == "lt"}
		case "from":
			lower.value = value
		case "to":
			upper.value = value
		case "include_lower":
			lower.isExclusive = !value.Bool()
		case "include_upper":
			upper.isExclusive = !value.Bool()
		}
		if value.Type == gjson.JSON {
			return nil, newSyntaxError("[%s] of a [range] query is %s, expected a scalar", option.Str, value.Raw)
		}
	}
	return c.compileCondition(name, func(builder *rangeBuilder) ([]*plan.Range, error) {
		if err := builder.setDateOptions(options); err != nil {
			return nil, err
		}
		if builder.field.Type == plan.FieldType_FIELD_TYPE_HALF_FLOAT { // OpenSearch rounds its terms, but not its bounds.
			builder.field = builder.field.RemoveRounding()
		}
		return builder.appendRange(nil, lower, upper)
	})
}

func (c *compiler) compileCondition(name string, buildRanges func(*rangeBuilder) ([]*plan.Range, error)) (*plan.Filter, error) {
	if c.mappings == nil && !isKeyField(name) {
		return &plan.Filter{}, nil
	}
	fieldIndex, err := c.addField(name)
	if err != nil {
		return nil, err
	}
	ranges, err := buildRanges(c.newRangeBuilder(fieldIndex))
	if err != nil {
		return nil, fmt.Errorf("query on field [%s]: %w", name, err)
	}
	return &plan.Filter{Condition: &plan.Condition{Field: fieldIndex, Ranges: ranges}}, nil
}
