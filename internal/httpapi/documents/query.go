package documents

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

const (
	defaultHitCount = 10
	// maxHitCount bounds from + size.
	maxHitCount = 10_000
	// maxTermCount bounds the values of one ids or terms query.
	maxTermCount = 10_000
)

// search is a parsed _search or _count request. Its strings may share the request body's memory.
type search struct {
	// aliasVersion is that of the reads of the current attempt.
	aliasVersion uint64
	// routings and ids are sorted sets of allowed values. nil allows any.
	routings, ids []string
	from, size    int
	after         cursor
	selection     *fieldSelection
	// totalLimit is a number in track_total_hits, above which the total is reported as a lower bound.
	totalLimit    int
	hasTotalLimit bool
	// tracksExactTotal is set if the request asks for that, which is the default unless it uses secondary indexes.
	tracksExactTotal bool
	// Unless sliceCount is zero, the search reads the shards whose id modulo sliceCount is sliceID.
	sliceID, sliceCount uint64
	// allowsAnyOrder is set by sorting on _doc. Outside a scroll, that is the order of ids.
	allowsAnyOrder bool
	// needsFieldQuery is set by any part of the request that only a fieldQuery can represent or refuse.
	needsFieldQuery bool
	fieldQuery      *fieldQuery

	isSorted, isDescending          bool
	returnsPosition, returnsVersion bool
	omitsTotal, returnsTotalAsInt   bool
}

func newParsingError(format string, arguments ...any) error {
	return rest.NewError(http.StatusBadRequest, "parsing_exception", format, arguments...)
}

// parseSearch lets the query parameters override the body, as OpenSearch does.
func parseSearch(call *rest.Call) (s search, err error) {
	s.size = defaultHitCount
	body, err := call.ParseBody()
	if err != nil {
		return s, err
	}
	var searchAfter gjson.Result
	for key, value := range body.ForEach {
		if key.Str == "search_after" {
			searchAfter = value
		} else if err := s.setMember(call, key.Str, value); err != nil {
			return s, err
		}
	}
	for _, parameter := range call.GetParameters() {
		if _, err := s.setOption(parameter.Name, parameter.Value); err != nil {
			return s, err
		}
	}
	if s.needsFieldQuery {
		err = s.parseFieldQuery(call, body)
	} else if searchAfter.Exists() {
		s.after, err = parseCursor(searchAfter)
	}
	if err != nil {
		return s, err
	}
	call.GetChoice("search_type", "query_then_fetch", "dfs_query_then_fetch")
	s.selection, err = s.selection.applyParameters(call)
	switch {
	case call.GetCount("max_concurrent_shard_requests", 1) == 0:
		err = rest.NewArgumentError("parameter [max_concurrent_shard_requests] is [0], expected at least 1")
	case call.GetCount("pre_filter_shard_size", 1) == 0:
		err = rest.NewArgumentError("parameter [pre_filter_shard_size] is [0], expected at least 1")
	case call.GetCount("batched_reduce_size", 2) < 2:
		err = rest.NewArgumentError("parameter [batched_reduce_size] is [%s], expected at least 2", call.GetParameter("batched_reduce_size"))
	case s.hasTotalLimit && s.returnsTotalAsInt:
		err = rest.NewArgumentError("[rest_total_hits_as_int] requires [track_total_hits] to be [true] or [false], found [%d]", s.totalLimit)
	case s.from+s.size > maxHitCount:
		err = rest.NewArgumentError("from + size is [%d], which exceeds the limit of %d; page with [search_after]", s.from+s.size, maxHitCount)
	case s.after.id != "" && (!s.isSorted || s.from > 0):
		err = rest.NewArgumentError("[search_after] requires [sort] on [_id], and no [from]")
	}
	return s, cmp.Or(err, call.GetParameterError())
}

func (s *search) setMember(call *rest.Call, name string, value gjson.Result) (err error) {
	switch name {
	case "query":
		s.needsFieldQuery = !s.addKeyQuery(value) || s.needsFieldQuery
	case "sort":
		for clause := range jsonvalue.IterateElements(value) {
			if err := s.addSortClause(clause); err != nil {
				return err
			}
		}
	case "slice":
		err = s.setSlice(value)
	case "aggs", "aggregations":
		s.needsFieldQuery = s.needsFieldQuery || !value.IsObject() || !jsonvalue.IsEmpty(value)
	case "_source", "stored_fields":
		s.selection, err = s.selection.applyMember(call, name, value)
	default:
		var isKnown bool
		if isKnown, err = s.setOption(name, cmp.Or(value.String(), value.Raw)); !isKnown && !isDefaultSearchMember(name, value) {
			err = rest.NewUnsupportedError("[%s] in a search", name)
		}
	}
	return err
}

func (s *search) setSlice(slice gjson.Result) error {
	for name, value := range slice.ForEach {
		if name.Str != "id" && name.Str != "max" && (name.Str != "field" || value.Str != "_id") {
			return rest.NewUnsupportedError("[%s] with the value %s in [slice]", name.Str, value.Raw)
		}
	}
	id, idError := parseHitCount("slice.id", slice.Get("id").String())
	count, countError := parseHitCount("slice.max", slice.Get("max").String())
	if s.sliceID, s.sliceCount = uint64(id), uint64(count); cmp.Or(idError, countError) != nil || count < 2 || id >= count {
		return rest.NewArgumentError("[slice] is %s, expected a [max] above 1 and an [id] from 0 to max - 1", slice.Raw)
	}
	return nil
}

// setOption handles the options that can be in the body or in the query string.
func (s *search) setOption(name, text string) (isKnown bool, err error) {
	switch name {
	case "size":
		s.size, err = parseHitCount(name, text)
	case "from":
		s.from, err = parseHitCount(name, text)
	case "seq_no_primary_term":
		s.returnsPosition, err = parseBool(name, cmp.Or(text, "true"))
	case "version":
		s.returnsVersion, err = parseBool(name, cmp.Or(text, "true"))
	case "rest_total_hits_as_int":
		s.returnsTotalAsInt, err = parseBool(name, cmp.Or(text, "true"))
	case "track_total_hits":
		s.omitsTotal, s.tracksExactTotal = text == "false" || text == "-1", text == "true" || text == ""
		if s.hasTotalLimit = !s.omitsTotal && text != "true" && text != ""; s.hasTotalLimit {
			s.totalLimit, err = parseHitCount(name, text)
		}
	case "sort":
		for clause := range strings.SplitSeq(text, ",") {
			field, order, _ := strings.Cut(clause, ":")
			err = cmp.Or(err, s.setSort(field, order))
		}
	default:
		return false, nil
	}
	return true, err
}

func parseHitCount(name, text string) (int, error) {
	count, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, rest.NewArgumentError("[%s] is [%s], expected a non-negative integer", name, text)
	}
	return int(count), nil
}

func (s *search) addSortClause(clause gjson.Result) error {
	if !clause.IsObject() {
		return s.setSort(clause.String(), "")
	}
	for field, order := range clause.ForEach {
		if option, value, isSingle := jsonvalue.GetOnlyMember(order); isSingle && option == "order" {
			order = value
		}
		if order.IsObject() {
			s.needsFieldQuery = true
		} else if err := s.setSort(field.Str, order.String()); err != nil {
			return err
		}
	}
	return nil
}

func (s *search) setSort(field, order string) error {
	if field != "_id" && field != "_doc" {
		s.needsFieldQuery = true
	}
	isDescending := strings.EqualFold(order, "desc")
	if !s.isSorted { // A later clause only breaks the first one's ties.
		s.isSorted, s.isDescending, s.allowsAnyOrder = true, isDescending, field == "_doc" && !isDescending
	}
	if order != "" && !isDescending && !strings.EqualFold(order, "asc") {
		return rest.NewArgumentError("sort order is [%s], expected [asc] or [desc]", order)
	}
	return nil
}

// addKeyQuery restricts the search to the documents that query matches, if that is a valid conjunction of
// routing values and ids. Such a search parses no document.
func (s *search) addKeyQuery(query gjson.Result) (isAdded bool) {
	kind, arguments, isSingle := jsonvalue.GetOnlyMember(query)
	if !isSingle || !arguments.IsObject() {
		return false
	}
	switch kind {
	case "term", "terms":
		field, values, isSingle := jsonvalue.GetOnlyMember(arguments)
		if kind == "terms" { // Its options are beside the field.
			field, values, isSingle = getOnlyQueryOption(arguments)
		}
		if option, value, isSingle := getOnlyQueryOption(values); isSingle && option == "value" {
			values = value
		}
		if !isSingle || values.IsArray() != (kind == "terms") {
			return false
		}
		return s.restrictField(field, values)
	case "ids":
		if option, values, isSingle := getOnlyQueryOption(arguments); isSingle && option == "values" {
			return s.restrictField("_id", values)
		}
		return false
	case "match_all", "bool", "constant_score":
		if option, filter, isSingle := getOnlyQueryOption(arguments); kind == "constant_score" && (!isSingle || option != "filter" || !filter.IsObject()) {
			return false
		}
		for occurrence, clauses := range iterateQueryOptions(arguments) {
			if kind == "match_all" || (occurrence != "filter" && occurrence != "must") {
				return false
			}
			for clause := range jsonvalue.IterateElements(clauses) {
				if !s.addKeyQuery(clause) {
					return false
				}
			}
		}
		return true
	default:
		return false
	}
}

func (s *search) restrictField(field string, values gjson.Result) (isAdded bool) {
	allowed, maxLength := &s.ids, protocol.MaxIDLength
	if field == "_routing" {
		allowed, maxLength = &s.routings, protocol.MaxRoutingLength
	} else if field != "_id" {
		return false
	}
	texts, areScalars := jsonvalue.GetScalarTexts(values)
	if !areScalars || len(texts) > maxTermCount {
		return false
	}
	slices.Sort(texts)
	*allowed = slices.DeleteFunc(slices.Compact(texts), func(text string) bool {
		_, wasAllowed := slices.BinarySearch(*allowed, text)
		return text == "" || len(text) > maxLength || (*allowed != nil && !wasAllowed)
	})
	return true
}
