package compatibility

import (
	"fmt"
	"strings"
	"testing"

	"syncset/internal/httpapi/apitest"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestQueryExamples(t *testing.T) { checkExamples(t, startCluster(t), "../../docs/queries.md") }

// The history is too large for the workers of small queries, and its page is too large to copy during the scan.
func TestQueryReflectsAcknowledgedWritesOnEveryNodeAndAfterAFailover(t *testing.T) {
	const scanCount = 3000
	cluster := testcluster.Start(t, devcluster.Options{ControllerCount: 1})
	cluster.RequireIndex("scans", 1, 2)
	cluster.RequireGreen()
	primary, replicas := cluster.RequireAllCopies("scans", 0)
	client := apitest.NewClient(t, replicas[0].URL)
	client.RequireStatus(200, "PUT /scans/_mapping", `{"properties":{"number":{"type":"long"}}}`)
	var bulk strings.Builder
	for number := range scanCount {
		fmt.Fprintf(&bulk, "{\"index\":{\"_id\":\"%04d\"}}\n{\"number\":[%[1]d,\"unknown\"],\"padding\":%q}\n", number, strings.Repeat("x", 2000))
	}
	client.RequireStatus(200, "POST /scans/_bulk?routing=P1", bulk.String())
	requireNewest := func(node *devcluster.Process, expected string) {
		t.Helper()
		response := apitest.NewClient(t, node.URL).RequireStatus(200, "POST /scans/_search",
			`{"query":{"bool":{"filter":[{"term":{"_routing":"P1"}},{"range":{"number":{"gte":1000}}}]}},"sort":{"number":"desc"},"size":2000}`)
		if actual := response.GetField("[hits.total.value,hits.hits.0._id,hits.hits.0._source.number.0,hits.hits.@reverse.0._source.number.0]").Raw; actual != expected {
			t.Fatalf("%s returned %s, expected %s", node.Name, actual, expected)
		}
	}
	requireNewest(primary, `[2000,"2999",2999,1000]`)
	if metrics := apitest.NewClient(t, primary.URL).RequireStatus(200, "GET /metrics", "").Body; !strings.Contains(metrics, "\nsyncset_query_malformed_values_total 3000\n") {
		t.Errorf("the primary's metrics do not count %d malformed values", scanCount)
	}
	client.RequireStatus(200, "DELETE /scans/_doc/2999?routing=P1", "")
	requireNewest(replicas[1], `[1999,"2998",2998,1000]`)
	client.RequireStatus(200, "PUT /scans/_doc/1000?routing=P1", `{"number":[5000]}`)
	primary.Kill()
	for _, node := range replicas {
		requireNewest(node, `[1999,"1000",5000,1001]`)
	}
}
