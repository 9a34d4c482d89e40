package compatibility

import (
	"fmt"
	"strings"
	"testing"

	"syncset/internal/httpapi/apitest"
	"syncset/internal/testutil"
)

// TestDifferentialIndexedQueries is TestDifferentialQueries for searches without a routing value.
func TestDifferentialIndexedQueries(t *testing.T) {
	compareRandomQueries(t, true)
}

// addIndexedFields flushes the documents of index, and then waits for the build of their postings.
func addIndexedFields(t *testing.T, client *apitest.Client, index string, generator *queryGenerator) {
	client.RequireStatus(200, "POST "+index+"/_forcemerge", "")
	client.RequireStatus(200, "PUT "+index+"/_settings", generator.pickIndexedFields())
	testutil.WaitUntil(t, "the secondary indexes are built", func() bool {
		return client.Send("POST "+index+"/_count", fmt.Sprintf(`{"query":{"exists":{"field":%q}}}`, generator.entries[0][0])).Status != 503
	})
}

// pickIndexedFields chooses the entries of index.indexed_fields, and returns that setting.
func (g *queryGenerator) pickIndexedFields() string {
	g.entries = [][]string{
		{g.pickText("time", "due", "count", "price")},
		{g.pickText("event", "state", "depot.keyword", "site", "signed"), g.pickText("time", "weight", "fee", "serial", "width", "stop.city")},
		{g.pickText("stop.city", "stop.geo.zone"), g.pickText("rank", "level"), g.pickText("time", "due", "state")},
	}
	var texts []string
	for _, entry := range g.entries {
		texts = append(texts, strings.Join(entry, ","))
	}
	return `{"index.indexed_fields":["` + strings.Join(texts, `","`) + `"]}`
}

// generateIndexedQuery makes one of the entries usable, and pickField favor its last field.
func (g *queryGenerator) generateIndexedQuery() string {
	entry := g.entries[g.IntN(len(g.entries))]
	g.favoredField = entry[len(entry)-1]
	var clauses []string
	for _, field := range entry[:len(entry)-1] {
		values := g.generateList(5, func() string { return g.generateValue(field) })
		clauses = append(clauses, g.pickText(fmt.Sprintf(`{"term":{%q:%s}}`, field, g.generateValue(field)), fmt.Sprintf(`{"terms":{%q:%s}}`, field, values)))
	}
	if len(entry) == 1 || g.IntN(3) == 0 {
		clauses = append(clauses, fmt.Sprintf(`{"range":{%q:{%s}}}`, g.favoredField, g.generateRange(g.favoredField)))
	}
	if g.IntN(3) == 0 {
		clauses = append(clauses, g.generateFilter(g.IntN(3)))
	}
	return `{"bool":{"filter":[` + strings.Join(clauses, ",") + `]}}`
}
