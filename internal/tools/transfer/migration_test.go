package transfer

import (
	"net/http"
	"testing"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/testutil"
	"syncset/internal/tools/client"
)

func TestCompareExpectsTheLaterIndexUnlessVersionsAreTimestamps(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	for _, path := range []string{"day-1/_doc/counter?version=2", "day-2/_doc/counter?version=1", "day-1/_doc/time?version=1800000002", "day-2/_doc/time?version=1800000001"} {
		server.RequireStatus(http.StatusCreated, "PUT /"+path+"&version_type=external", "{}")
	}
	source, err := openSession(t.Context(), Options{Client: client.Options{URLs: []string{server.URL}}, Index: "day-1"})
	testutil.RequireNoError(t, err)
	defer source.client.Close()
	c := &comparison{source: source, indices: []sourceIndex{{name: "day-1"}, {name: "day-2"}}}
	originals, err := c.fetchOriginals(t.Context(), []documentKey{{ID: "counter"}, {ID: "time"}}, true)
	testutil.RequireNoError(t, err)
	for i, expected := range []string{"day-2", "day-1"} {
		if originals[i].Get("_index").Str != expected {
			t.Errorf("original=%s, expected the document of %s", originals[i].Raw, expected)
		}
	}
}

func TestChangeAfterARepairIsNotSupersededByTheWrongVersion(t *testing.T) {
	source, target := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()}), apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	for _, server := range []*apitest.Client{source, target} {
		server.RequireStatus(http.StatusCreated, "PUT /scans/_doc/1?version_type=external&version=4102444800", `{"state":"sorted"}`)
	}
	source.RequireStatus(http.StatusOK, "PUT /scans/_doc/1?version_type=force&version=1800000000", `{"state":"sorted"}`)
	source.RequireStatus(http.StatusOK, "PUT /scans/_doc/1?version_type=external&version=1800000001", `{"state":"delivered"}`)
	page := source.RequireStatus(http.StatusOK, "GET /_syncset/changes/scans", "")
	assertImportResult(t, target.URL, page.GetField("changes.@reverse.0").Raw, ImportResult{Rejected: 1})
}

// optionlessBackend decides a merge as a primary of release 0.5.0 does.
type optionlessBackend struct{ *apitest.Backend }

func (b optionlessBackend) Execute(requests []protocol.Request, timeout time.Duration) error {
	for _, request := range requests {
		for i := range request.Writes {
			request.Writes[i].SetMergeOption(protocol.MergeKeepsExisting, false)
		}
	}
	return b.Backend.Execute(requests, timeout)
}

func TestKeepExistingHoldsOnAPrimaryThatIgnoresMergeOptions(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: optionlessBackend{apitest.NewUnfinalizedBackend()}})
	assertImportResult(t, server.URL, formatSalvagedLine(1, 2, "1", 1, `{"n":1}`), ImportResult{Imported: 1})
	input := formatSalvagedLine(1, 3, "1", 2, `{"n":2}`) + formatSalvagedLine(1, 4, "2", 1, `{"n":2}`)
	assertImportWithOptions(t, server.URL, ImportOptions{KeepsExisting: true}, input, ImportResult{Imported: 1, Kept: 1})
	assertSource(t, server, "1", `{"n":1}`)
}
