package httpapi_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"syncset/internal/httpapi/apitest"
)

// listHits returns the index, routing value and id of every hit, in pages of pageSize.
func listHits(client *apitest.Client, query, order string, pageSize int) (hits []string) {
	for after := ""; ; {
		body := fmt.Sprintf(`{"query":%s,"sort":{"_id":%q},"size":%d%s}`, query, order, pageSize, after)
		page := client.RequireStatus(200, "POST /scans-*/_search", body).GetField("hits.hits").Array()
		for _, hit := range page {
			hits, after = append(hits, hit.Get("[_index,_routing,_id]").Raw), `,"search_after":`+hit.Get("sort").Raw
		}
		if len(page) < pageSize {
			return hits
		}
	}
}

func TestSearchAfterReturnsEveryDocumentWithAnEqualID(t *testing.T) {
	client, _ := startServer(t)
	var body strings.Builder
	for _, id := range []string{`\u0000`, "a", `a\u0000`, "b", "bé", "c", "é"} {
		for i := range 100 {
			fmt.Fprintf(&body, `{"create":{"_index":"scans-%d","_id":"%s","routing":"P%d"}}`+"\n{}\n", i%2, id, i/2)
		}
	}
	requireField(t, client.RequireStatus(200, "POST /_bulk", body.String()), "errors", "false")
	for query, expectedCount := range map[string]int{`{"match_all":{}}`: 700, `{"term":{"_routing":"P1"}}`: 14, `{"terms":{"_routing":["P1","P2","P30"]}}`: 42} {
		for _, order := range []string{"asc", "desc"} {
			expected := listHits(client, query, order, 1000)
			for _, pageSize := range []int{3, 50, 140} {
				if hits := listHits(client, query, order, pageSize); len(hits) != expectedCount || !slices.Equal(hits, expected) {
					t.Errorf("query=%s order=%s size=%d: %d hits, expected the %d of a single page", query, order, pageSize, len(hits), expectedCount)
				}
			}
		}
	}
}
