package frontend

import (
	"net/http"
	"testing"

	"syncset/internal/httpapi/rest"
)

func TestCursorsAndScrollIDsGrantNoAccess(t *testing.T) {
	f := startFixture(t)
	f.putUser("reader", rest.RoleRead, "public")
	reader := buildAuthorization("reader", testPassword)
	for index, status := range map[string]int{"public": http.StatusOK, "private": http.StatusForbidden} {
		f.requireAdminStatus(http.StatusCreated, "PUT /"+index+"/_doc/2", "{}")
		feedRequest := "GET /_syncset/changes/" + index + "?size=1&cursor="
		requests := []string{feedRequest + f.requireAdminStatus(http.StatusOK, feedRequest, "").GetField("cursor").Str}
		for _, sort := range []string{"_doc", "_id"} {
			page := f.requireAdminStatus(http.StatusOK, "GET /"+index+"/_search?scroll=1m&size=1&sort="+sort, "")
			requests = append(requests, "GET /_search/scroll/"+page.GetField("_scroll_id").Str)
		}
		for _, request := range requests {
			f.RequireStatus(status, request, "", reader...)
			f.RequireStatus(http.StatusUnauthorized, request, "")
		}
	}
}
