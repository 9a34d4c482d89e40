package compatibility

import (
	"cmp"
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"syncset/internal/httpapi/apitest"
)

const (
	queryDocumentCount = 60
	queriesPerSeed     = 300
)

// TestDifferentialQueries compares the hits, order, totals and buckets of random searches by fields with those of
// the OpenSearch at $SYNCSET_OPENSEARCH_URL. It uses that server and $SYNCSET_DIFFERENTIAL_SEEDS as TestDifferential does.
func TestDifferentialQueries(t *testing.T) {
	compareRandomQueries(t, false)
}

func compareRandomQueries(t *testing.T, isIndexed bool) {
	referenceURL, seedCount := requireReference(t)
	baseURL := startCluster(t).URL
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			subject, reference := apitest.NewClient(t, baseURL), apitest.NewClient(t, referenceURL)
			generator := newQueryGenerator(rand.New(rand.NewPCG(seed, 1)))
			index, bulk := "/differential-"+strings.ToLower(cryptorand.Text()), generator.generateBulk()
			// With one shard, OpenSearch's counts of terms are exact.
			for client, shardCount := range map[*apitest.Client]uint64{subject: []uint64{1, 2, 3, 16}[seed%4], reference: 1} {
				client.RequireStatus(200, "PUT "+index, fmt.Sprintf(`{"settings":{"number_of_shards":%d,"number_of_replicas":0},"mappings":%s}`, shardCount, queryMappings))
				defer client.RequireStatus(200, "DELETE "+index, "")
				if response := client.RequireStatus(200, "POST "+index+"/_bulk?refresh=true", bulk); response.GetField("errors").Bool() {
					t.Fatalf("_bulk failed: %s", response.GetField("items.#.index.error"))
				}
			}
			if isIndexed {
				addIndexedFields(t, subject, index, generator)
				laterBulk := generator.generateBulk()
				for _, client := range []*apitest.Client{subject, reference} { // These replace documents that have postings in tables.
					client.RequireStatus(200, "POST "+index+"/_bulk?refresh=true", laterBulk)
				}
			}
			compareResponses := func(requestLine, body string) apitest.Response {
				actual, expected := subject.Send(requestLine, body), reference.Send(requestLine, body)
				if actual, expected := normalizeQueryResponse(actual), normalizeQueryResponse(expected); actual != expected {
					t.Errorf("%s\n%s\nsyncset:    %s\nOpenSearch: %s", requestLine, body, actual, expected)
				} else if !strings.HasPrefix(actual, "200 ") {
					t.Errorf("%s\n%s\nboth returned %s, expected a valid request", requestLine, body, actual)
				}
				return actual
			}
			for i := 0; i < queriesPerSeed && !t.Failed(); i++ {
				query := generator.generateQuery()
				if i%10 == 0 {
					compareScrolls(t, subject, reference, index, query)
				}
				switch generator.IntN(5) {
				case 0:
					compareResponses("POST "+index+"/_count", `{"query":`+query+`}`)
				case 1, 2:
					compareResponses("POST "+index+"/_search?typed_keys", fmt.Sprintf(`{"query":%s,"size":0,"aggs":{"a":%s}}`, query, generator.generateAggregation()))
				default:
					members := fmt.Sprintf(`"query":%s,"size":%d,"sort":%s,"_source":false`, query, 1+generator.IntN(12), generator.generateSort())
					for paging, page := generator.pickText("", `,"from":2`), 0; page < 4; page++ {
						hits := compareResponses("POST "+index+"/_search", "{"+members+paging+"}").GetField("hits.hits")
						// Without an exact total, a sorted scan ends early. OpenSearch then loses hits or fails, so it is no reference for that.
						untracked := "{" + members + paging + `,"track_total_hits":` + generator.pickText("false", "2") + "}"
						if actual := subject.RequireStatus(200, "POST "+index+"/_search", untracked).GetField("hits.hits"); actual.Raw != hits.Raw {
							t.Errorf("%s\nhas the hits %s, expected %s", untracked, actual.Raw, hits.Raw)
						}
						last := hits.Get("@reverse|0.sort")
						if paging = `,"search_after":` + last.Raw; !last.Exists() {
							break
						}
					}
				}
			}
		})
	}
}

// compareScrolls compares the matches of query in the scrolls whose order is arbitrary.
func compareScrolls(t *testing.T, subject, reference *apitest.Client, index, query string) {
	listIDs := func(client *apitest.Client, body string) (ids []string) {
		page := client.RequireStatus(200, "POST "+index+"/_search?scroll=1m", body)
		for page.GetField("hits.hits.#").Int() > 0 {
			for _, hit := range page.GetField("hits.hits").Array() {
				ids = append(ids, hit.Get("[_routing,_id]").Raw)
			}
			page = client.RequireStatus(200, "POST /_search/scroll", `{"scroll":"1m","scroll_id":`+page.GetField("_scroll_id").Raw+`}`)
		}
		client.Send("DELETE /_search/scroll", `{"scroll_id":`+page.GetField("_scroll_id").Raw+`}`)
		slices.Sort(ids)
		return ids
	}
	for _, sort := range []string{"", `,"sort":["_doc"]`} {
		body := `{"query":` + query + `,"size":17,"_source":false` + sort + "}"
		if actual, expected := listIDs(subject, body), listIDs(reference, body); !slices.Equal(actual, expected) {
			t.Errorf("the scroll %s\nsyncset:    %s\nOpenSearch: %s", body, actual, expected)
		}
	}
}

// requireReference skips the test unless it has an OpenSearch to compare with, and makes it parallel.
func requireReference(t *testing.T) (referenceURL string, seedCount uint64) {
	if referenceURL = os.Getenv("SYNCSET_OPENSEARCH_URL"); referenceURL == "" {
		t.Skip("SYNCSET_OPENSEARCH_URL is not set")
	}
	t.Parallel()
	seedCount, err := strconv.ParseUint(cmp.Or(os.Getenv("SYNCSET_DIFFERENTIAL_SEEDS"), "10"), 10, 32)
	if err != nil {
		t.Fatal(err)
	}
	return referenceURL, seedCount
}

// normalizeQueryResponse keeps the text of numbers, so that it compares all their digits.
func normalizeQueryResponse(response apitest.Response) string {
	var parts any
	decoder := json.NewDecoder(strings.NewReader(response.GetField(`[count,hits.total,hits.hits.#._id,hits.hits.#.sort,aggregations,error.root_cause]`).Raw))
	decoder.UseNumber()
	err := decoder.Decode(&parts)
	encoded, _ := json.Marshal(parts)
	return fmt.Sprintf("%d %s %v", response.Status, encoded, err)
}
