package httpapi_test

import (
	"fmt"
	"testing"

	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
)

// The expected values are those of a search in OpenSearch 3.5.
func TestStoredFieldsHaveTheValuesThatQueriesFind(t *testing.T) {
	client, _ := startServer(t)
	client.RequireStatus(200, "PUT /scans", `{"mappings":{"properties":{
		"text":{"type":"text","fields":{"raw":{"type":"keyword","store":true}}},
		"code":{"type":"keyword","store":true,"null_value":"N"},"alias":{"type":"alias","path":"code"},
		"items":{"type":"nested","properties":{"x":{"type":"keyword","store":true}}},
		"copied":{"type":"keyword","copy_to":"all"},"all":{"type":"keyword","store":true},
		"empty":{"type":"keyword","store":true},"parcel.code":{"type":"keyword","store":true}}}}`)
	client.RequireStatus(201, "PUT /scans/_doc/1",
		`{"text":["b","a","a"],"code":["z",null,["y"]],"items":{"x":"1"},"copied":"s","all":"own","empty":[],"parcel":[{"code":"1"},{"code":null}],"parcel.code":"2"}`)
	requireField(t, client.RequireStatus(200, "GET /scans/_search?stored_fields=*", ""), "hits.hits.0.fields",
		`{"text.raw":["b","a","a"],"code":["z","N","y"],"alias":["z","N","y"],"all":["s","own"],"parcel.code":["1","2"]}`)
	requireField(t, client.RequireStatus(200, "GET /scans/_doc/1?stored_fields=parcel.code,copied,empty", ""), "fields", `{"parcel.code":["1","2"]}`)
}

func TestRepeatedStoredValuesAreReserved(t *testing.T) {
	client := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend(), MemoryBudget: 8 << 20})
	client.RequireStatus(200, "PUT /scans", `{"mappings":{"properties":{"a":{"type":"text","fields":`+buildWideObject(300, `{"type":"text","store":true}`)+"}}}}")
	client.RequireStatus(201, "PUT /scans/_doc/1", `{"a":`+newDocumentOfSize(1<<20)+"}")
	client.RequireStatus(200, "GET /scans/_doc/1?stored_fields=a.0,a.1", "")
	client.RequireStatus(413, "GET /scans/_doc/1?stored_fields=*", "")
}

func TestStoredFieldsAreResolvedOnceForAllHits(t *testing.T) {
	const hitCount, maxSize = 200, 4 << 20
	client, _ := startServer(t)
	aliases := buildWideObject(50, `{"type":"alias","path":"code"}`)
	client.RequireStatus(200, "PUT /scans", `{"mappings":{"properties":{"code":{"type":"keyword"},`+aliases[1:]+"}}")
	for id := range hitCount {
		client.RequireStatus(201, fmt.Sprint("PUT /scans/_doc/", id), `{"code":"a"}`)
	}
	if size := measureAllocatedSize(func() { client.RequireStatus(200, "GET /scans/_search?size=200&stored_fields=*", "") }); size > maxSize {
		t.Errorf("allocated %d bytes, expected at most %d", size, maxSize)
	}
}
