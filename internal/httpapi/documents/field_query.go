package documents

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
	"syncset/internal/query"
	"syncset/internal/query/mapping"
)

const (
	// maxQueryReadCount bounds the product of routing values and indices of a fieldQuery.
	maxQueryReadCount = 10_000
	// maxSentPlansSize bounds the bytes of the plans in all of its reads, each of which a primary decodes.
	maxSentPlansSize = 32 << 20
)

type queryPlans map[*protocol.Index]*protocol.QueryPlan

// fieldQuery is the state of a search that needs package query: any but a conjunction of routing values and ids, in id order.
type fieldQuery struct {
	request query.Request
	// isIndexed is set if it has no routing values, and so needs a secondary index.
	isIndexed       bool
	sufficientCount *uint64
	// hasUnevenMatches is set once equal shares of sufficientCount have not sufficed.
	hasUnevenMatches bool
	// afterKey is the sort key of the last hit of a scroll.
	afterKey     []byte
	scrollNumber uint64

	// compiled is the query for one of the indices, or nil if there is none. plans has the plan of each.
	compiled *query.Query
	plans    queryPlans

	// hits has one element for each of searchResult.hits.
	hits         []query.Hit
	aggregations []byte
}

// parseFieldQuery replaces what the parser of plain searches made of the query and the sort.
func (s *search) parseFieldQuery(call *rest.Call, body gjson.Result) error {
	request := query.Request{Query: body.Get("query"), SearchAfter: body.Get("search_after"), Aggregations: body.Get("aggs"), Now: time.Now().UnixMilli()}
	if alternative := body.Get("aggregations"); alternative.Exists() && request.Aggregations.Exists() {
		return newParsingError("the request has both [aggs] and [aggregations], expected one")
	} else if alternative.Exists() {
		request.Aggregations = alternative
	}
	// One clause beyond the limit suffices for Compile to refuse the request.
	for clause := range jsonvalue.IterateElements(body.Get("sort")) {
		if len(request.SortClauses) <= query.MaxSortClauseCount {
			request.SortClauses = append(request.SortClauses, clause)
		}
	}
	parameterClauses := call.GetList("sort")
	for _, clause := range parameterClauses[:min(len(parameterClauses), query.MaxSortClauseCount+1)] {
		var value any = clause
		if field, order, hasOrder := strings.Cut(clause, ":"); hasOrder {
			value = map[string]string{field: order}
		}
		encoded, _ := json.Marshal(value)
		request.SortClauses = append(request.SortClauses, gjson.ParseBytes(encoded))
	}
	const compiledSizePerByte, maxCompiledSize = 64, 4 << 20
	if err := call.ReserveMemory(min(compiledSizePerByte*len(call.Body), maxCompiledSize+len(call.Body))); err != nil {
		return err
	}
	routings, err := query.ListRoutings(request.Query)
	if err != nil {
		return convertQueryError(err)
	}
	s.routings = slices.DeleteFunc(routings, func(routing string) bool { return routing == "" || len(routing) > protocol.MaxRoutingLength })
	s.ids, s.after, s.isSorted, s.fieldQuery = nil, cursor{}, len(request.SortClauses) > 0, &fieldQuery{request: request, isIndexed: routings == nil}
	if request.SearchAfter.Exists() && s.from > 0 {
		return rest.NewArgumentError("[search_after] requires that [from] is 0, found [%d]", s.from)
	}
	return nil
}

// maxLateStepCount lets a small search answer if its results arrive at its deadline. A step takes at most milliseconds.
const maxLateStepCount = 12

// newQueryBudget returns the query.Budget of call.
func newQueryBudget(call *rest.Call) query.Budget {
	deadline, lateStepCount := call.GetDeadline(), 0
	return func(size int) error {
		if time.Now().After(deadline) {
			lateStepCount++
		}
		if lateStepCount > maxLateStepCount {
			return rest.NewError(http.StatusServiceUnavailable, "search_phase_execution_exception", "the search did not finish within its timeout of %s", call.GetTimeout())
		}
		return call.ReserveMemory(size)
	}
}

func convertQueryError(err error) error {
	if refusal, isRefusal := errors.AsType[*rest.Error](err); isRefusal {
		return refusal
	} else if _, isSyntaxError := errors.AsType[query.SyntaxError](err); isSyntaxError {
		return newParsingError("%v", err)
	} else if errors.Is(err, query.ErrMalformedResult) {
		return err
	} else if errors.Is(err, query.ErrMatchesChanged) {
		return rest.NewError(http.StatusServiceUnavailable, "search_phase_execution_exception", "%v", err)
	}
	return rest.NewArgumentError("%v", err)
}

// compilePlans compiles the query once for each distinct mapping of indices.
func (q *fieldQuery) compilePlans(call *rest.Call, state *cluster.State, indices []*protocol.Index, s *search) error {
	routingCount := len(s.routings)
	q.sufficientCount = s.getSufficientCount()
	if len(indices)*routingCount > maxQueryReadCount {
		return rest.NewArgumentError("%d routing values in %d indices exceed the limit of %d shard reads for a search by fields", routingCount, len(indices), maxQueryReadCount)
	}
	q.compiled, q.plans, q.request.Budget = nil, queryPlans{}, newQueryBudget(call)
	plansByMappings, sentSize := map[[2]string]*protocol.QueryPlan{}, 0
	for _, index := range indices {
		mappings := [2]string{jsonvalue.View(index.Settings.Mappings).Raw, index.Settings.OtherSettings[catalog.SettingIndexedFields]}
		if plansByMappings[mappings] == nil {
			encoded, err := q.compilePlan(index)
			if err != nil {
				return err
			}
			plansByMappings[mappings] = &protocol.QueryPlan{Encoded: encoded}
		}
		q.plans[index] = plansByMappings[mappings]
		if sentSize += routingCount * len(q.plans[index].Encoded); sentSize > maxSentPlansSize {
			return rest.NewArgumentError("the query is sent once for each of its %d routing values and each index, which exceeds the limit of %d bytes; "+
				"use fewer routing values or fewer terms", routingCount, maxSentPlansSize)
		}
	}
	return nil
}

func (q *fieldQuery) compilePlan(index *protocol.Index) (encoded []byte, err error) {
	compiled, err := query.Compile(&q.request, catalog.GetMappings(index))
	if errors.Is(err, mapping.ErrUnmapped) {
		return nil, rest.NewArgumentError("%v in index [%s]; add it with PUT /%[2]s/_mapping, which also applies to the existing documents", err, index.Name)
	} else if err != nil {
		return nil, convertQueryError(err)
	}
	if !q.isIndexed {
		compiled.AssumeListedRouting()
	} else if err := compiled.CheckIndexes(index.Name, catalog.GetIndexedFields(index)); err != nil {
		return nil, convertQueryError(err)
	} else {
		compiled.Plan.SufficientCount, compiled.Plan.ScrollNumber = q.sufficientCount, q.scrollNumber
	}
	if q.afterKey != nil {
		compiled.Plan.AfterKey = q.afterKey
	}
	if q.compiled == nil {
		q.compiled = compiled
	} else if err := q.compiled.CheckMergeable(compiled); err != nil {
		return nil, convertQueryError(err)
	}
	if err := q.request.Budget(proto.Size(compiled.Plan)); err != nil {
		return nil, err
	}
	return proto.Marshal(compiled.Plan)
}
