package query

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"syncset/internal/query/fields"
	"syncset/internal/query/plan"
	"syncset/internal/query/postings"
)

// maxPrefixCount bounds the combinations of the values of a scan's leading fields.
const maxPrefixCount = MaxTermCount

// componentRange has the key suffixes from start to before end.
type componentRange struct{ start, end []byte }

var (
	missingComponent = fields.AppendMissingComponent(nil, false)
	valuesRange      = componentRange{end: missingComponent}
	missingRange     = componentRange{start: missingComponent, end: fields.AppendKeyLimit(nil)}
)

// IndexScan is the part of one secondary index that has a posting for every match of a plan.
type IndexScan struct {
	Definition *postings.Definition
	// leadingValues has the allowed values of the first equalityCount fields, as the starts of ranges. Each of their
	// prefixCount combinations is the prefix of some keys, whose next component is in one of ranges.
	leadingValues              [][]*plan.Range
	equalityCount, prefixCount int
	ranges                     []componentRange
	// firstHashes has the postings.HashValue of each allowed value of the first field.
	firstHashes []uint64
	// singleValueRanges replaces ranges for documents with at most one value in that component.
	singleValueRanges []componentRange
	// hasCondition is set if the filter restricts that component, and isOrdered if it is also the first of the sort key.
	hasCondition, isOrdered bool
	// componentIndexes has the index in a posting of each of the plan's fields, or -1.
	componentIndexes []int
	// isCovering is set if a posting without siblings has all that the plan needs from its document.
	isCovering bool
}

// planIndexScans returns a scan for each usable definition, the best first. That is the first in the setting, unless a
// later one uses its fields and more, because the setting's order is all that is known about their selectivity.
func planIndexScans(compiled *plan.Plan, planFields []fields.Field, definitions postings.Definitions) (scans []*IndexScan) {
	for _, definition := range definitions {
		scan := planIndexScan(compiled, planFields, definition)
		if scan == nil {
			continue
		}
		index := slices.IndexFunc(scans, scan.isBetterThan)
		if index < 0 {
			index = len(scans)
		}
		scans = slices.Insert(scans, index, scan)
	}
	return scans
}

func (s *IndexScan) listUsedFields() []fields.Field {
	if s.equalityCount < len(s.Definition.Fields) && (s.hasCondition || s.isOrdered) {
		return s.Definition.Fields[:s.equalityCount+1]
	}
	return s.Definition.Fields[:s.equalityCount]
}

func (s *IndexScan) isBetterThan(other *IndexScan) bool {
	used, otherUsed := s.listUsedFields(), other.listUsedFields()
	switch {
	case other.equalityCount == 0 && s.equalityCount > 0:
		return true
	case slices.ContainsFunc(otherUsed, func(field fields.Field) bool { return postings.FindField(used, field) < 0 }):
		return false
	}
	return len(used) > len(otherUsed) || s.isOrdered && !other.isOrdered
}

// planIndexScan returns nil unless the filter has values for the definition's first field, or that is its only field
// and has a range or the sort.
func planIndexScan(compiled *plan.Plan, planFields []fields.Field, definition *postings.Definition) *IndexScan {
	fieldCount := len(definition.Fields)
	s := &IndexScan{Definition: definition, prefixCount: 1, isCovering: true}
	for _, field := range planFields {
		index := postings.FindField(definition.Fields, field)
		if field.Type == plan.FieldType_FIELD_TYPE_ID {
			index = fieldCount
		}
		s.componentIndexes, s.isCovering = append(s.componentIndexes, index), s.isCovering && index >= 0
	}
	var conditions [][]*plan.Range
	for ; s.equalityCount <= fieldCount; s.equalityCount++ {
		conditions = listRequiredRanges(compiled.Filter, func(field uint32) bool { return s.componentIndexes[field] == s.equalityCount })
		values := selectFewestValues(conditions)
		if s.equalityCount == fieldCount || values == nil || len(values)*s.prefixCount > maxPrefixCount {
			break
		}
		for i := 0; i < len(values) && s.equalityCount == 0; i++ {
			s.firstHashes = append(s.firstHashes, postings.HashValue(string(values[i].Start)))
		}
		// A document with a longer value has only an overflow posting.
		values = slices.DeleteFunc(values, func(value *plan.Range) bool { return len(value.Start) > postings.MaxValueSize })
		s.leadingValues, s.prefixCount = append(s.leadingValues, values), s.prefixCount*len(values)
	}
	s.setRanges(conditions)
	if len(compiled.Sort) == 0 {
		s.isOrdered = s.equalityCount == fieldCount
	} else {
		s.isOrdered = s.equalityCount >= fieldCount-1 && s.componentIndexes[compiled.Sort[0].Field] == s.equalityCount
	}
	if s.equalityCount == 0 && (fieldCount > 1 || !s.hasCondition && !s.isOrdered) {
		return nil
	}
	return s
}

// appendPrefix appends the prefix with an index below prefixCount. They are in ascending order.
func (s *IndexScan) appendPrefix(key []byte, index int) []byte {
	key, stride := s.Definition.ID.AppendPrefix(key), s.prefixCount
	for _, values := range s.leadingValues {
		stride /= len(values)
		key = fields.AppendComponent(key, values[index/stride%len(values)].Start, false)
	}
	return key
}

// setRanges takes the conditions on the component after the prefixes. Different values of an array can satisfy
// different conditions, so only one of them applies to a posting in general.
func (s *IndexScan) setRanges(conditions [][]*plan.Range) {
	if s.hasCondition = len(conditions) > 0; !s.hasCondition {
		s.ranges = []componentRange{valuesRange, missingRange}
		s.singleValueRanges = s.ranges
		return
	}
	s.ranges = encodeRanges(conditions[0])
	s.singleValueRanges = s.ranges
	for _, condition := range conditions[1:] {
		s.singleValueRanges = intersectRanges(s.singleValueRanges, encodeRanges(condition))
	}
}

// listRequiredRanges returns lists of sorted, disjoint ranges. Every match of filter has a value of the field in each list.
func listRequiredRanges(filter *plan.Filter, isField func(uint32) bool) (conditions [][]*plan.Range) {
	if filter == nil {
		return nil
	} else if filter.Condition != nil && isField(filter.Condition.Field) {
		conditions = append(conditions, filter.Condition.Ranges)
	}
	for _, clause := range filter.Must {
		conditions = append(conditions, listRequiredRanges(clause, isField)...)
	}
	if filter.MinShouldCount == 0 || len(filter.Should) == 0 {
		return conditions
	}
	var union []*plan.Range
	for _, clause := range filter.Should {
		alternatives := listRequiredRanges(clause, isField)
		if len(alternatives) == 0 {
			return conditions
		}
		index := slices.IndexFunc(alternatives, hasOnlySingleValues)
		union = append(union, alternatives[max(index, 0)]...)
	}
	return append(conditions, mergeRanges(union))
}

// selectFewestValues returns a copy of the shortest condition that has only single values, or nil.
func selectFewestValues(conditions [][]*plan.Range) (fewest []*plan.Range) {
	for _, condition := range conditions {
		if hasOnlySingleValues(condition) && (fewest == nil || len(condition) < len(fewest)) {
			fewest = append([]*plan.Range{}, condition...)
		}
	}
	return fewest
}

func hasOnlySingleValues(ranges []*plan.Range) bool {
	return !slices.ContainsFunc(ranges, func(valueRange *plan.Range) bool {
		suffix, hasStart := bytes.CutPrefix(valueRange.End, valueRange.Start)
		return !hasStart || string(suffix) != "\x00"
	})
}

// encodeBound cuts a long bound to a prefix that compares in the same way with every value of a posting.
func encodeBound(bound []byte) []byte {
	return fields.AppendComponent(nil, bound[:min(len(bound), postings.MaxValueSize+1)], false)
}

func encodeRanges(ranges []*plan.Range) []componentRange {
	encoded := make([]componentRange, len(ranges))
	for i, valueRange := range ranges {
		if encoded[i] = (componentRange{encodeBound(valueRange.Start), missingComponent}); valueRange.End != nil {
			encoded[i].end = encodeBound(valueRange.End)
		}
	}
	return encoded
}

func (r componentRange) intersect(other componentRange) componentRange {
	if bytes.Compare(other.start, r.start) > 0 {
		r.start = other.start
	}
	if bytes.Compare(other.end, r.end) < 0 {
		r.end = other.end
	}
	return r
}

func (r componentRange) isEmpty() bool {
	return bytes.Compare(r.start, r.end) >= 0
}

// intersectRanges takes sorted, disjoint ranges.
func intersectRanges(left, right []componentRange) (common []componentRange) {
	for len(left) > 0 && len(right) > 0 {
		if overlap := left[0].intersect(right[0]); !overlap.isEmpty() {
			common = append(common, overlap)
		}
		if bytes.Compare(left[0].end, right[0].end) < 0 {
			left = left[1:]
		} else {
			right = right[1:]
		}
	}
	return common
}

// CheckIndexes returns nil if one of definitions can answer the query, and otherwise an error that names one that would.
func (q *Query) CheckIndexes(indexName string, definitions postings.Definitions) error {
	if len(planIndexScans(q.Plan, q.fields, definitions)) > 0 {
		return nil
	}
	const reason = "it would read every document of index [%s]; add a [term] query on [_routing] to its [filter]"
	if entry := q.suggestEntry(); entry != "" {
		return fmt.Errorf("the search has no usable secondary index, so "+reason+", or add the entry %q to the setting [%s]", indexName, entry, postings.SettingName)
	}
	return fmt.Errorf("the search requires no value or range of a field, and has no sort by one, so "+reason+", or a [term] or [range] query on a field in the setting [%s]",
		indexName, postings.SettingName)
}

// suggestEntry lists the fields with required values, and then the one with the sort or a range. It is empty if there are none.
func (q *Query) suggestEntry() string {
	var leading []fields.Field
	var names []string
	lastIndex := -1
	for i, field := range q.fields {
		if isKeyField(q.fieldNames[i]) || strings.Contains(q.fieldNames[i], ",") || postings.FindField(leading, field) >= 0 {
			continue
		}
		conditions := listRequiredRanges(q.Plan.Filter, func(index uint32) bool { return postings.FindField(q.fields[index:index+1], field) == 0 })
		switch {
		case selectFewestValues(conditions) != nil && len(leading) < postings.MaxFieldCount-1:
			leading, names = append(leading, field), append(names, q.fieldNames[i])
		case len(q.Plan.Sort) > 0 && q.Plan.Sort[0].Field == uint32(i), len(conditions) > 0 && lastIndex < 0:
			lastIndex = i
		}
	}
	if lastIndex >= 0 {
		names = append(names, q.fieldNames[lastIndex])
	}
	return strings.Join(names, ",")
}
