package httpapi_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/rest"
)

// getVersionAfter returns a version in the unit 100micros.
func getVersionAfter(lead time.Duration) int64 {
	return time.Now().Add(lead).UnixMilli() * 10
}

func TestVersionInTheFutureIsRefused(t *testing.T) {
	client, backend := startServer(t)
	client.RequireStatus(200, "PUT /scans", `{"settings": {"version_time_unit": "100micros"}}`)
	future := getVersionAfter(70 * time.Minute)
	for _, requestLine := range []string{"PUT /scans/_doc/a?version_type=external", "PUT /scans/_doc/a?version_type=external_gte", "DELETE /scans/_doc/a?version_type=external"} {
		body := map[bool]string{true: "{}"}[strings.HasPrefix(requestLine, "PUT")]
		for _, version := range []int64{future, 1<<63 - 1} {
			requireField(t, client.RequireStatus(400, fmt.Sprint(requestLine, "&version=", version), body), "error.type", "version_in_future_exception")
		}
	}
	client.RequireStatus(201, fmt.Sprint("PUT /scans/_doc/a?version_type=external&version=", getVersionAfter(50*time.Minute)), "{}")

	for i, query := range []string{"", "&atomic=true"} {
		body := fmt.Sprintf(`{"create":{"_id":"scan%d"}}`+"\n{}\n"+`{"index":{"_id":"state","version_type":"external","version":%d}}`+"\n{}\n", i, future)
		requireField(t, client.RequireStatus(200, "POST /scans/_bulk?routing=P1"+query, body), "items.#.*.status", "[201,400]")
	}
	client.RequireStatus(404, "GET /scans/_doc/state?routing=P1", "")

	backend.SetFaults(apitest.Faults{IsClockSkewed: true})
	client.RequireStatus(201, fmt.Sprint("PUT /scans/_doc/b?version_type=external&version=", future), "{}")
	backend.SetFaults(apitest.Faults{})
	for _, value := range []string{`"0ms"`, `100`, `"2s"`, `"-1"`, `"micros"`, `true`} {
		client.RequireStatus(400, "PUT /scans/_settings", `{"version_time_unit": `+value+`}`)
	}
	client.RequireStatus(200, "PUT /scans/_settings", `{"version_time_unit": null}`)
	client.RequireStatus(201, fmt.Sprint("PUT /scans/_doc/c?version_type=external&version=", future), "{}")
}

func TestForcedVersionNeedsAdministrator(t *testing.T) {
	backend := apitest.NewBackend()
	administrator, writer := startServerAs(t, backend, rest.RoleRead, rest.RoleWrite, rest.RoleAdmin), startServerAs(t, backend, rest.RoleWrite)
	writer.RequireStatus(201, "PUT /scans/_doc/state?version_type=external&version=900", "{}")
	for _, client := range []*apitest.Client{writer, startServerAs(t, backend)} {
		client.RequireStatus(403, "PUT /scans/_doc/state?version_type=force&version=5", "{}")
		client.RequireStatus(403, "DELETE /scans/_doc/state?version_type=force&version=5", "")
		response := client.RequireStatus(200, "POST /scans/_bulk", `{"index":{"_id":"state","version_type":"force","version":5}}`+"\n{}\n")
		requireField(t, response, "items.0.index.status", "403")
	}
	requireField(t, administrator.RequireStatus(200, "PUT /scans/_doc/state?version_type=force&version=5", "{}"), "_version", "5")
	writer.RequireStatus(409, "PUT /scans/_doc/state?version_type=external&version=5", "{}")
	writer.RequireStatus(200, "DELETE /scans/_doc/state?version_type=external&version=900", "")
	requireField(t, administrator.RequireStatus(201, "PUT /scans/_doc/state?version_type=force&version=0", "{}"), "_version", "0")
	writer.RequireStatus(200, "PUT /scans/_doc/state?version_type=external&version=1", "{}")

	administrator.RequireStatus(400, "PUT /scans/_doc/state?version_type=force", "{}")
	writer.RequireStatus(403, "PUT /scans/_create/new?version_type=force&version=7", "{}")
	administrator.RequireStatus(400, "PUT /scans/_create/new?version_type=force", "{}")
	administrator.RequireStatus(400, "PUT /scans/_create/new?version_type=external&version=7", "{}")
	requireField(t, administrator.RequireStatus(201, "PUT /scans/_create/new?version_type=force&version=7", "{}"), "_version", "7")
	administrator.RequireStatus(409, "PUT /scans/_create/new?version_type=force&version=8", "{}")
	administrator.RequireStatus(400, "POST /scans/_update/state?version_type=force&version=1", `{"doc":{}}`)
	administrator.RequireStatus(400, "GET /scans/_doc/state?version_type=force&version=1", "")
	administrator.RequireStatus(400, "POST /scans/_mget", `{"docs":[{"_id":"state","version_type":"force","version":1}]}`)
}

func TestMergeWithoutAnOriginReplacesNothing(t *testing.T) {
	client, _ := startServer(t)
	client.RequireStatus(201, "PUT /scans/_doc/a?version_type=merge&version=1800000000", "{}")
	client.RequireStatus(409, "PUT /scans/_doc/a?version_type=merge&version=1800000001&store_missing=true", "{}")
	client.RequireStatus(409, "DELETE /scans/_doc/a?version_type=merge&version=1800000001", "")
	client.RequireStatus(200, "DELETE /scans/_doc/a", "")
	client.RequireStatus(409, "PUT /scans/_doc/a?version_type=merge&version=1900000000", "{}")
	for _, query := range []string{"version_type=merge", "version_type=merge&version=1&origin=x", "version_type=external&version=1&store_missing=true"} {
		client.RequireStatus(400, "PUT /scans/_doc/b?"+query, "{}")
	}
	client.RequireStatus(400, "GET /scans/_doc/a?version_type=merge&version=1", "")
	// The import of release 0.4.0 must not get an unconditional external write.
	client.RequireStatus(400, "PUT /scans/_doc/b?version_type=external&version=1&max_primary_term=1", "{}")
	client.RequireStatus(400, "POST /scans/_bulk", `{"index":{"_id":"b","version_type":"external","version":1,"max_primary_term":1}}`+"\n{}\n")
}
