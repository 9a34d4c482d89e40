package query

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
	"syncset/internal/query/plan"
)

// GetScrollName identifies the pages of one scroll whose next matches are worth keeping: their order does not depend
// on the documents' values, and is not that of scan. For any other query it is empty.
func (c *IndexCollector) GetScrollName(scan *IndexScan) string {
	compiled := c.evaluator.plan
	dependsOnSource := func(clause *plan.SortClause) bool { return !c.evaluator.planFields[clause.Field].IsInKey() }
	if compiled.ScrollNumber == 0 || scan.isOrdered || c.top.limit == 0 || c.isCounting() || slices.ContainsFunc(compiled.Sort, dependsOnSource) {
		return ""
	}
	// A client can change everything in a scroll id, and an update of the mappings changes the fields.
	encoded, _ := proto.Marshal(&plan.Plan{Fields: compiled.Fields, Filter: compiled.Filter, Sort: compiled.Sort, ScrollNumber: compiled.ScrollNumber})
	hash := xxh3.Hash128(encoded).Bytes()
	return string(hash[:])
}

// GetAfterKey returns the plan's after_key.
func (c *IndexCollector) GetAfterKey() []byte {
	return c.evaluator.plan.AfterKey
}

// HasTooLargeSortKeys reports whether the query has failed, and might not with fewer hits.
func (c *IndexCollector) HasTooLargeSortKeys() bool {
	return errors.Is(c.err, errSortKeysTooLarge)
}

// AddNextDocument takes documents in the order of their sort keys, until IsFull. It returns the new hit, if any, or the error of Pace.
func (c *IndexCollector) AddNextDocument(document *protocol.Document) (*Hit, error) {
	hitCount := len(c.top.hits)
	if c.AddDocument(document); !c.chargeWork(loadWork) || len(c.top.hits) == hitCount {
		return nil, c.readError
	}
	return &c.top.hits[hitCount], nil
}

// IsFull reports whether there are as many hits as were requested.
func (c *IndexCollector) IsFull() bool {
	return len(c.top.hits) >= c.top.limit
}
