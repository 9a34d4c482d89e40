// Package query compiles OpenSearch's filters, sorts and aggregations to a plan, evaluates a plan on documents, and
// merges the results of shards. It reads no clock and starts no goroutine, and does not know where documents come from.
//
// Compile runs on the node that received the request, Collector on each primary, and Merger again on the first node.
package query

import (
	"fmt"
	"slices"

	"github.com/tidwall/gjson"

	"syncset/internal/query/fields"
	"syncset/internal/query/mapping"
	"syncset/internal/query/plan"
)

// The limits of one query.
const (
	MaxClauseCount      = 1024
	MaxClauseDepth      = 20
	MaxTermCount        = 10_000
	MaxSortClauseCount  = 8
	MaxAggregationCount = 8
	// MaxBucketCount and maxBucketKeysSize bound the buckets that all aggregations return. The former also bounds the
	// documents of one read that have a value which no earlier one had.
	MaxBucketCount    = 65_535
	maxBucketKeysSize = 4 << 20
	// maxSortKeysSize bounds the encoded sort values of all hits.
	maxSortKeysSize = 8 << 20
)

// Request has the members of a search that determine its matches, their order and its buckets. Each may be absent.
type Request struct {
	Query, SearchAfter, Aggregations gjson.Result
	SortClauses                      []gjson.Result
	// Now is the date of "now" in date math.
	Now int64
	// Budget is charged for each field, whose definition can be as large as the mappings.
	Budget Budget
}

// Query is a Request that is compiled for one index's mappings.
type Query struct {
	Plan *plan.Plan
	// fields and fieldNames have one element for each of Plan.Fields.
	fields       []fields.Field
	fieldNames   []string
	aggregations []aggregation
}

// SyntaxError reports a request that is malformed whatever the mappings are.
type SyntaxError struct{ error }

func newSyntaxError(format string, arguments ...any) error {
	return SyntaxError{fmt.Errorf(format, arguments...)}
}

func newUnsupportedError(format string, arguments ...any) error {
	return fmt.Errorf(format+" is not supported by syncset", arguments...)
}

type compiler struct {
	Query
	// mappings is nil while only _id and _routing are compiled.
	mappings               *mapping.Mappings
	budget                 Budget
	now                    int64
	clauseCount, termCount int
}

// Compile validates request against mappings. An error wraps mapping.ErrUnmapped if adding a field would remove it.
func Compile(request *Request, mappings *mapping.Mappings) (_ *Query, err error) {
	c := compiler{Query: Query{Plan: &plan.Plan{}}, mappings: mappings, budget: request.Budget, now: request.Now}
	if request.Query.Exists() {
		if c.Plan.Filter, err = c.compileFilter(request.Query, 1); err != nil {
			return nil, err
		}
	}
	if err := c.compileSort(request.SortClauses, request.SearchAfter); err != nil {
		return nil, err
	}
	if err := c.compileAggregations(request.Aggregations); err != nil {
		return nil, err
	}
	return &c.Query, nil
}

// ListRoutings returns the sorted routing values of which every match has one, or nil if filter allows any.
// It also reports the errors of filter that do not depend on mappings.
func ListRoutings(filter gjson.Result) (routings []string, err error) {
	if !filter.Exists() {
		return nil, nil
	}
	c := compiler{Query: Query{Plan: &plan.Plan{}}}
	compiled, err := c.compileFilter(filter, 1)
	if fieldIndex := slices.Index(c.fieldNames, routingFieldName); err == nil && fieldIndex >= 0 {
		routings = ListRequiredValues(compiled, uint32(fieldIndex))
	}
	return routings, err
}

// ListRequiredValues returns a sorted set of values of which every match of filter has one, or nil if it finds
// none. The field must have at most one value in a document.
func ListRequiredValues(filter *plan.Filter, fieldIndex uint32) (values []string) {
	restrictValues := func(allowed []string) {
		if values == nil {
			values = allowed
		} else if allowed != nil {
			values = slices.DeleteFunc(values, func(value string) bool {
				_, isAllowed := slices.BinarySearch(allowed, value)
				return !isAllowed
			})
		}
	}
	if condition := filter.Condition; condition != nil && condition.Field == fieldIndex {
		values = listSingleValues(condition.Ranges)
	}
	for _, clause := range filter.Must {
		restrictValues(ListRequiredValues(clause, fieldIndex))
	}
	if filter.MinShouldCount == 0 {
		return values
	}
	union := []string{}
	for _, clause := range filter.Should {
		allowed := ListRequiredValues(clause, fieldIndex)
		if allowed == nil {
			return values
		}
		union = append(union, allowed...)
	}
	slices.Sort(union)
	restrictValues(slices.Compact(union))
	return values
}

// AssumeListedRouting removes the conditions that hold for every document with one of the values of ListRoutings.
// A plan that is sent once for each of those values would otherwise make the query's cost quadratic in their number.
func (q *Query) AssumeListedRouting() {
	var removeConditions func(filter *plan.Filter)
	removeConditions = func(filter *plan.Filter) {
		condition := filter.GetCondition()
		if condition != nil && q.fields[condition.Field].Type == plan.FieldType_FIELD_TYPE_ROUTING && hasOnlySingleValues(condition.Ranges) {
			filter.Condition = nil
		}
		for _, clause := range filter.GetMust() {
			removeConditions(clause)
		}
	}
	removeConditions(q.Plan.Filter)
}

// listSingleValues returns nil unless each range has one value.
func listSingleValues(ranges []*plan.Range) []string {
	if !hasOnlySingleValues(ranges) {
		return nil
	}
	values := make([]string, 0, len(ranges))
	for _, valueRange := range ranges {
		values = append(values, string(valueRange.Start))
	}
	return values
}

const (
	idFieldName      = "_id"
	routingFieldName = "_routing"
)

func isKeyField(name string) bool {
	return name == idFieldName || name == routingFieldName
}

// addField returns the index in the plan of the field with this name.
func (c *compiler) addField(name string) (index uint32, err error) {
	if i := slices.Index(c.fieldNames, name); i >= 0 {
		return uint32(i), nil
	}
	var field fields.Field
	switch {
	case len(c.fields) == fields.MaxFieldCount:
		err = fmt.Errorf("the request uses more than %d fields", fields.MaxFieldCount)
	case name == idFieldName:
		field.Field = &plan.Field{Type: plan.FieldType_FIELD_TYPE_ID}
	case name == routingFieldName:
		field.Field = &plan.Field{Type: plan.FieldType_FIELD_TYPE_ROUTING}
	case name == "_score" || name == "_index" || name == "_seq_no" || name == "_version":
		err = newUnsupportedError("field [%s] in a query, sort or aggregation", name)
	default:
		if field, err = fields.Resolve(c.mappings, name); err == nil {
			err = c.budget.reserveMemory(len(field.Path) + len(field.NullValue))
		}
	}
	if err != nil {
		return 0, err
	}
	c.fieldNames, c.fields, c.Plan.Fields = append(c.fieldNames, name), append(c.fields, field), append(c.Plan.Fields, field.Field)
	return uint32(len(c.fields) - 1), nil
}

// CheckMergeable returns an error unless the results of two compilations of one request can be merged.
func (q *Query) CheckMergeable(other *Query) error {
	var fieldIndexes []uint32
	for _, clause := range q.Plan.Sort {
		fieldIndexes = append(fieldIndexes, clause.Field)
	}
	for _, aggregation := range q.Plan.Aggregations {
		fieldIndexes = append(fieldIndexes, aggregation.Field)
	}
	for _, i := range fieldIndexes {
		if q.fields[i].Type != other.fields[i].Type {
			return fmt.Errorf("field [%s] of a sort or aggregation has different types in the searched indices", q.fields[i].Path)
		}
	}
	if !slices.Equal(q.Plan.AfterKey, other.Plan.AfterKey) {
		return fmt.Errorf("[search_after] has different meanings in the searched indices; pass the [sort] array of a hit")
	}
	return nil
}
