package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"
)

const (
	depotCount = 4
	// maxQueryHitCount exceeds the number of values in a query's range.
	maxQueryHitCount = 5000
	maxQueryRange    = 4000
)

// indexedFieldChoices are values of index.indexed_fields that each serve every query.
var indexedFieldChoices = []string{`["depot,value"]`, `["value"]`, `["depot,value","value"]`}

// queryFilter selects the documents of the first DepotCount depots whose value is from MinValue to MaxValue.
type queryFilter struct {
	DepotCount int64 `json:"depot_count"`
	MinValue   int64 `json:"min_value"`
	MaxValue   int64 `json:"max_value"`
}

func getDepot(value int64) string { return fmt.Sprint("D", value%depotCount) }

func (f *queryFilter) matchesValue(value int64) bool {
	return value%depotCount < f.DepotCount && f.MinValue <= value && value <= f.MaxValue
}

func (r *Recorder) getQueryIndices() []string {
	return []string{r.GetRegisterIndex(), r.getGroupIndex(), r.getExpiringIndex()}
}

// startQueries maps and indexes fields of documents that the load already writes, and starts the clients that query them.
func (r *Recorder) startQueries() error {
	const clientCount = 2
	for _, index := range r.getQueryIndices() {
		if err := r.SendOperatorRequest(http.MethodPut, "/"+index+"/_mapping", `{"properties":{"depot":{"type":"keyword"},"value":{"type":"long"}}}`); err != nil {
			return err
		}
	}
	if err := r.SetIndexedFields(0); err != nil {
		return err
	}
	r.hasQueries = true
	for range clientCount {
		r.startClient(r.newAdditionalClient().runQueryLoad)
	}
	return nil
}

// SetIndexedFields selects one of several lists of secondary indexes, so that the nodes build or drop postings.
func (r *Recorder) SetIndexedFields(choice int) error {
	body := `{"index.indexed_fields":` + indexedFieldChoices[choice%len(indexedFieldChoices)] + "}"
	for _, index := range r.getQueryIndices() {
		if err := r.SendOperatorRequest(http.MethodPut, "/"+index+"/_settings", body); err != nil {
			return err
		}
	}
	return nil
}

// newQuery returns a query of index. Most cover the values that are being written.
func (c *workloadClient) newQuery(index string) *operation {
	maxValue := c.lastValue.Load() + 200
	if c.random.IntN(4) == 0 {
		maxValue = c.random.Int64N(maxValue)
	}
	o := &operation{Kind: kindQuery, documentKey: documentKey{Index: index},
		Filter: &queryFilter{DepotCount: 1 + c.random.Int64N(depotCount), MinValue: max(1, maxValue-c.random.Int64N(maxQueryRange)), MaxValue: maxValue}}
	if index == c.getGroupIndex() && c.random.IntN(2) == 0 {
		o.Routing = groupPrefix + c.selectName(16)
	}
	return o
}

func (c *workloadClient) runQueryLoad(ctx context.Context) {
	for SleepFor(ctx, 100*time.Millisecond) {
		c.sendOperations(c.newQuery(c.selectKind(c.getQueryIndices()...)))
	}
}

// finishQueries requires that every secondary index answers after the faults.
func (r *Recorder) finishQueries(ctx context.Context) (err error) {
	if !r.hasQueries {
		return nil
	}
	c := r.newAdditionalClient()
	for _, index := range r.getQueryIndices() {
		err = errors.Join(err, r.retryOnNodes(ctx, func(node int) error {
			o := c.newQuery(index)
			o.Routing = ""
			if r.executeRequest(node, "5s", o); !o.isSuccessful() {
				return fmt.Errorf("final query failed until --settle-timeout: %s", o)
			}
			return nil
		}))
	}
	return err
}

// sendQuery sends a filter with a sort by value and a terms aggregation.
func (c *Client) sendQuery(o *operation, timeout string) {
	var depots []string
	for depot := range o.Filter.DepotCount {
		depots = append(depots, getDepot(depot))
	}
	terms, _ := json.Marshal(depots) // strings only
	filters := fmt.Sprintf(`{"terms":{"depot":%s}},{"range":{"value":{"gte":%d,"lte":%d}}}`, terms, o.Filter.MinValue, o.Filter.MaxValue)
	if o.Routing != "" {
		filters += fmt.Sprintf(`,{"term":{"_routing":%q}}`, o.Routing)
	}
	response := c.sendSearch([]*operation{o}, timeout, fmt.Sprintf(
		`"query":{"bool":{"filter":[%s]}},"sort":[{"value":"desc"}],"size":%d,"aggs":{"depots":{"terms":{"field":"depot"}}}`, filters, maxQueryHitCount))
	if response == nil {
		return
	}
	o.Total, o.DepotCounts = response.Hits.Total.Value, map[string]int{}
	for _, document := range response.Hits.Hits {
		o.Hits = append(o.Hits, hit{documentKey{document.Index, document.Routing, document.ID}, document.getRevision()})
	}
	for _, bucket := range response.Aggregations.Depots.Buckets {
		o.DepotCounts[bucket.Key] += bucket.Count
	}
}
