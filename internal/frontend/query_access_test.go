package frontend

import (
	"net/http"
	"strings"
	"testing"

	"syncset/internal/httpapi/rest"
)

func TestSearchByFieldsAppliesGrants(t *testing.T) {
	const search = `{"query":{"term":{"_routing":"P1"}},"sort":"content","aggs":{"a":{"terms":{"field":"content"}}}}`
	f := startFixture(t)
	f.putUser("reader", rest.RoleRead, "public")
	for _, index := range []string{"private", "public"} {
		f.requireAdminStatus(http.StatusOK, "PUT /"+index+"/_mapping", `{"properties":{"content":{"type":"keyword"}}}`)
		f.requireAdminStatus(http.StatusCreated, "PUT /"+index+"/_doc/2?routing=P1", `{"content":"`+index+`-content"}`)
	}
	authorization := buildAuthorization("reader", testPassword)
	f.RequireStatus(http.StatusForbidden, "POST /private/_search", search, authorization...)
	if body := f.RequireStatus(http.StatusOK, "POST /_search", search, authorization...).Body; strings.Contains(body, "private") || !strings.Contains(body, `"key":"public-content"`) {
		t.Errorf("a search of all indices returned %s, expected only the index public", body)
	}
}
