package frontend

import (
	"net/http"
	"testing"

	"syncset/internal/httpapi/rest"
)

func TestIndexedSearchReadsOnlyGrantedIndices(t *testing.T) {
	f := startFixture(t)
	const search, setting = `{"query":{"term":{"depot":"OSL"}}}`, `{"index.indexed_fields":["depot"]}`
	for _, index := range []string{"/public", "/private"} {
		f.requireAdminStatus(http.StatusOK, "PUT "+index+"/_mapping", `{"properties":{"depot":{"type":"keyword"}}}`)
		f.requireAdminStatus(http.StatusOK, "PUT "+index+"/_settings", setting)
		f.requireAdminStatus(http.StatusCreated, "PUT "+index+"/_doc/scan", `{"depot":"OSL"}`)
	}
	f.putUser("clerk", rest.RoleRead, "public")
	headers := buildAuthorization("clerk", testPassword)
	if indices := f.RequireStatus(http.StatusOK, "POST /public/_search", search, headers...).GetField("hits.hits.#._index").Raw; indices != `["public"]` {
		t.Errorf("the hits are from %s, expected one from the granted index", indices)
	}
	for _, requestLine := range []string{"POST /private/_search", "POST /public,private/_count", "POST /p*/_search"} {
		f.RequireStatus(http.StatusForbidden, requestLine, search, headers...)
	}
	f.RequireStatus(http.StatusForbidden, "PUT /public/_settings", setting, headers...)
}

func TestScrollKeepsItsIndicesWhenGrantsChange(t *testing.T) {
	f := startFixture(t)
	for _, index := range []string{"/public", "/private"} {
		f.requireAdminStatus(http.StatusOK, "PUT "+index+"/_mapping", `{"properties":{"depot":{"type":"keyword"}}}`)
		for _, id := range []string{"a", "b"} {
			f.requireAdminStatus(http.StatusCreated, "PUT "+index+"/_doc/"+id, `{"depot":"OSL"}`)
		}
	}
	f.requireAdminStatus(http.StatusOK, "PUT /public/_settings", `{"index.indexed_fields":["depot"]}`)
	headers := buildAuthorization("clerk", testPassword)
	for _, search := range []string{`{"query":{"term":{"depot":"OSL"}},"size":1}`, `{"query":{"ids":{"values":["a","b"]}},"size":1}`} {
		f.putUser("clerk", rest.RoleRead, "public")
		nextPage := `{"scroll_id":` + f.RequireStatus(http.StatusOK, "POST /_search?scroll=1m", search, headers...).GetField("_scroll_id").Raw + `}`
		f.putUser("clerk", rest.RoleRead, "*")
		if hit := f.RequireStatus(http.StatusOK, "POST /_search/scroll", nextPage, headers...).GetField("hits.hits.0.[_index,_id]").Raw; hit != `["public","b"]` {
			t.Errorf("the second page of %s has the hit %s, expected the second one of the index public", search, hit)
		}
		f.putUser("clerk", rest.RoleRead, "private")
		f.RequireStatus(http.StatusForbidden, "POST /_search/scroll", nextPage, headers...)
	}
}
