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
