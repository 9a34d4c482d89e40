package httpapi_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/apitest"
)

const (
	numberMapping  = `{"properties":{"number":{"type":"long"}}}`
	searchByNumber = `{"query":{"term":{"_routing":"P1"}},"sort":"number"}`
)

func TestLaggingNodeFindsAnAcknowledgedMapping(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(201, "PUT /scans/_doc/1?routing=P1", `{"number":7}`)
	earlier := backend.GetState()
	client.RequireStatus(200, "PUT /scans/_mapping", numberMapping)
	backend.SetKnownState(earlier)
	requireField(t, client.RequireStatus(200, "POST /scans/_search", searchByNumber), "hits.hits.0.sort.0", "7")
}

func TestInvalidMappingOfAnEarlierReleaseAcceptsAdditions(t *testing.T) {
	client, backend := startServer(t)
	backend.ApplyChange(&protocol.Change{Operation: &protocol.Change_Admin{Admin: &protocol.AdminRequest{Operation: &protocol.AdminRequest_PutTemplate{
		PutTemplate: &protocol.Template{Name: "scans", IndexPatterns: []string{"scans"}, Body: []byte(
			`{"template":{"mappings":{"properties":{"depot":{"type":"keywrod"},"note":"text","time":null,"stop":{"properties":7}}}}}`)},
	}}}})
	client.RequireStatus(201, "PUT /scans/_doc/1?routing=P1", `{"number":7,"depot":"OSL"}`)
	client.RequireStatus(200, "PUT /scans/_settings", `{"number_of_replicas":1}`)
	client.RequireStatus(200, "PUT /scans/_mapping", numberMapping)
	requireField(t, client.RequireStatus(200, "POST /scans/_search", searchByNumber), "hits.hits.0.sort.0", "7")

	searchByDepot := strings.ReplaceAll(searchByNumber, "number", "depot")
	client.RequireStatus(400, "POST /scans/_search", searchByDepot)
	client.RequireStatus(200, "PUT /scans/_mapping", `{"properties":{"depot":{"type":"keyword"},"note":{"type":"text"},"stop":{"properties":{"city":{"type":"keyword"}}}}}`)
	requireField(t, client.RequireStatus(200, "POST /scans/_search", searchByDepot), "hits.hits.0.sort.0", "OSL")
}

// The search needs several rounds, and its results are copied between them.
func TestScrollByFieldsReturnsEveryMatchOnceInOrder(t *testing.T) {
	const parcelCount = 100
	client, _ := startServer(t)
	client.RequireStatus(200, "PUT /scans", `{"mappings":`+numberMapping+`}`)
	var routings, expected, actual []string
	for parcel := range parcelCount {
		routings = append(routings, fmt.Sprintf(`"P%02d"`, parcel))
		client.RequireStatus(201, fmt.Sprintf("PUT /scans/_doc/state?routing=P%02d", parcel), fmt.Sprintf(`{"number":%d,"padding":%q}`, parcel%4, strings.Repeat("x", 200_000)))
	}
	for number := 3; number >= 1; number-- {
		for parcel := number; parcel < parcelCount; parcel += 4 {
			expected = append(expected, fmt.Sprintf("P%02d=%d", parcel, number))
		}
	}
	page := client.RequireStatus(200, "POST /scans/_search?scroll=1m&size=20&_source=number",
		`{"query":{"bool":{"filter":[{"terms":{"_routing":[`+strings.Join(routings, ",")+`]}},{"range":{"number":{"gt":0}}}]}},"sort":{"number":"desc"}}`)
	for len(page.GetField("hits.hits").Array()) > 0 && len(actual) <= parcelCount {
		for _, hit := range page.GetField("hits.hits").Array() {
			actual = append(actual, hit.Get("_routing").Str+"="+hit.Get("_source.number").Raw)
		}
		page = client.RequireStatus(200, "POST /_search/scroll", `{"scroll_id":`+page.GetField("_scroll_id").Raw+`}`)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the scroll returned %v, expected %v", actual, expected)
	}
}

func TestMappingUpdateKeepsFieldsQueryable(t *testing.T) {
	client, _ := startServer(t)
	client.RequireStatus(200, "PUT /scans", `{"mappings":{"properties":{"stop":{"properties":{"time":{"type":"date","format":"bogus"}}},
		"depot":{"type":"text","fields":{"raw":{"type":"keyword","ignore_above":3},"short":{"type":"keyword","ignore_above":3}}},"site":{"type":"alias","path":"depot.raw"}}}}`)
	client.RequireStatus(201, "PUT /scans/_doc/1?routing=P1", `{"depot":"Bergen","stop":{"time":"2026"}}`)
	for _, fields := range []string{`{"site":{"type":"alias","path":"missing"}}`, `{"site":{"type":"alias","path":"site"}}`, `{"stop":{"enabled":false}}`} {
		client.RequireStatus(400, "PUT /scans/_mapping", `{"properties":`+fields+`}`)
	}
	client.RequireStatus(200, "PUT /scans/_mapping", `{"properties":{"stop":{"properties":{"time":{"type":"date","format":"yyyy"}}},
		"depot":{"type":"text","fields":{"raw":{"type":"keyword"}}}}}`)
	response := client.RequireStatus(200, "POST /scans/_search", `{"query":{"term":{"_routing":"P1"}},"sort":["site","depot.short","stop.time"]}`)
	requireField(t, response, "hits.hits.0.sort", `["Bergen",null,1767225600000]`)
}

func TestPlanDoesNotGrowWithTheRoutingValues(t *testing.T) {
	client, _ := startServer(t)
	client.RequireStatus(200, "PUT /scans", `{"mappings":`+numberMapping+`}`)
	client.RequireStatus(201, "PUT /scans/_doc/1?routing=4000", `{"number":7}`)
	var numbers []string
	for number := range 5000 {
		numbers = append(numbers, fmt.Sprint(number))
	}
	list := "[" + strings.Join(numbers, ",") + "]"
	count := func(status int, numberClause string) apitest.Response {
		return client.RequireStatus(status, "POST /scans/_count", `{"query":{"bool":{"filter":[{"terms":{"_routing":`+list+`}},`+numberClause+`]}}}`)
	}
	requireField(t, count(200, `{"term":{"number":7}}`), "count", "1")
	if response := count(400, `{"terms":{"number":`+list+`}}`); !strings.Contains(response.Body, "fewer routing values") {
		t.Errorf("the response is %s, expected advice to use fewer routing values", response.Body)
	}
}
