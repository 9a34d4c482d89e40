package transfer

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/valyala/fasthttp"

	"syncset/internal/core/lineage"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/core/recordmerge"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/documents"
	"syncset/internal/httpapi/rest"
	"syncset/internal/tools/client"
)

// formatSalvagedLine returns the line of the entry at seqNo of a history with one term. An empty source gives a deletion.
func formatSalvagedLine(termID byte, seqNo uint64, id string, version uint64, source string) string {
	term := protocol.LineageElement{Position: protocol.Position{Term: 1, SeqNo: 1}, ID: protocol.TermID{termID}}
	stored := protocol.Document{Key: protocol.NewKey("", id), Version: version, IsLive: source != "", Source: []byte(source)}
	return string(documents.AppendSalvagedLine(nil, &stored, recordmerge.NewOrigin(lineage.New(term, protocol.Position{Term: 1, SeqNo: seqNo}), seqNo)))
}

func assertImportWithOptions(t *testing.T, serverURL string, options ImportOptions, input string, expected ImportResult) {
	t.Helper()
	options.Options, options.Concurrency, options.OnRejected = buildOptions(serverURL), 1, func(int, error) {}
	if result, err := Import(t.Context(), options, strings.NewReader(input)); err != nil || result != expected {
		t.Errorf("%q: result is %+v and error is %v, expected %+v", input, result, err, expected)
	}
}

func assertSource(t *testing.T, server *apitest.Client, id, expected string) {
	t.Helper()
	if actual := server.RequireStatus(http.StatusOK, "GET /scans/_source/"+id, "").Body; actual != expected {
		t.Errorf("id %q has the source %q, expected %q", id, actual, expected)
	}
}

// The later lines have lower versions, which decide nothing. A source with a line break is sent without _bulk.
func TestSalvagedFilesGiveTheLatestRecordInEitherOrder(t *testing.T) {
	outdated := formatSalvagedLine(1, 2, "updated", 9, `{"n":1}`) + formatSalvagedLine(1, 3, "deleted", 9, `{"n":1}`) + formatSalvagedLine(1, 4, "same", 1, "{}")
	latest := formatSalvagedLine(1, 5, "updated", 2, "{\n}") + formatSalvagedLine(1, 6, "deleted", 2, "") + formatSalvagedLine(1, 4, "same", 1, "{}")
	for _, test := range []struct {
		first, second string
		expected      ImportResult
	}{{outdated, latest, ImportResult{Imported: 2, Unchanged: 1}}, {latest, outdated, ImportResult{Superseded: 2, Unchanged: 1}}} {
		server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
		assertImportResult(t, server.URL, test.first, ImportResult{Imported: 3})
		assertImportResult(t, server.URL, test.second, test.expected)
		assertImportResult(t, server.URL, latest, ImportResult{Unchanged: 3})
		assertSource(t, server, "updated", "{\n}")
		server.RequireStatus(http.StatusConflict, "PUT /scans/_doc/deleted?version_type=external&version=2", "{}")
	}
}

func TestSalvagedLineReplacesAnotherHistoryOnlyIfAsked(t *testing.T) {
	const timestamp = 1_800_000_000
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	for _, id := range []string{"newer", "older", "deletion", "legacy"} {
		server.RequireStatus(http.StatusCreated, fmt.Sprintf("PUT /scans/_doc/%s?version_type=external&version=%d", id, timestamp), `{"n":0}`)
	}
	assertImportResult(t, server.URL, formatSalvagedLine(2, 2, "merged", timestamp, `{"n":0}`), ImportResult{Imported: 1})
	input := formatSalvagedLine(1, 2, "newer", timestamp+1, `{"n":1}`) + formatSalvagedLine(1, 3, "older", timestamp-1, `{"n":1}`) +
		formatSalvagedLine(1, 4, "deletion", timestamp+1, "") + formatSalvagedLine(1, 5, "merged", timestamp+1, `{"n":1}`) +
		`{"_id":"legacy","_version":1800000001,"_source":{"n":1},"_max_primary_term":9,"_max_seq_no":9}`
	assertImportResult(t, server.URL, input, ImportResult{Rejected: 5})
	assertImportWithOptions(t, server.URL, ImportOptions{KeepsExisting: true}, input, ImportResult{Kept: 5})
	assertImportWithOptions(t, server.URL, ImportOptions{PrefersHigherVersion: true}, input, ImportResult{Imported: 4, Superseded: 1})
	for id, expected := range map[string]string{"newer": `{"n":1}`, "older": `{"n":0}`, "merged": `{"n":1}`, "legacy": `{"n":1}`} {
		assertSource(t, server, id, expected)
	}
	server.RequireStatus(http.StatusNotFound, "GET /scans/_doc/deletion", "")

	// A lower version that follows the line in one history is a repair.
	assertImportResult(t, server.URL, formatSalvagedLine(1, 7, "repaired", timestamp, `{"n":2}`), ImportResult{Imported: 1})
	assertImportWithOptions(t, server.URL, ImportOptions{PrefersHigherVersion: true}, formatSalvagedLine(1, 6, "repaired", 2*timestamp, "{}"), ImportResult{Superseded: 1})
}

func TestUnconfirmedLineIsStoredOnlyIfAsked(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	const unconfirmed = `{"_id":"1","_version":2,"_deleted":true,"_unconfirmed":true}` + "\n" + `{"_id":"2","_version":1,"_source":{},"_unconfirmed":true}`
	assertImportWithOptions(t, server.URL, ImportOptions{PrefersHigherVersion: true}, formatSalvagedLine(1, 2, "1", 1, "{}")+unconfirmed, ImportResult{Imported: 1, Rejected: 2})
	assertSource(t, server, "1", "{}")
	assertImportWithOptions(t, server.URL, ImportOptions{ReplacesExisting: true}, unconfirmed, ImportResult{Imported: 2})
}

func formatChange(id string, seqNo, version int, source string) string {
	suffix := `"deleted":true`
	if source != "" {
		suffix = `"deleted":false,"_source":` + source
	}
	return fmt.Sprintf(`{"_id":%q,"_routing":"P1","_shard":0,"_seq_no":%d,"_version":%d,%s}`+"\n", id, seqNo, version, suffix)
}

func TestChangesAreImportedWithRoutingAndDeletions(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	input := formatChange("a", 0, 1, `{"n":1}`) + formatChange("b", 1, 1, "{}") + formatChange("a", 2, 2, `{"n":2}`) + formatChange("b", 3, 2, "")
	assertImportResult(t, server.URL, input, ImportResult{Imported: 4})
	assertImportResult(t, server.URL, input+input, ImportResult{Unchanged: 4, Superseded: 4})
	assertSource(t, server, "a?routing=P1", `{"n":2}`)
	server.RequireStatus(http.StatusNotFound, "GET /scans/_doc/b?routing=P1", "")

	input += formatChange("a", 4, 1, `{"n":3}`)
	assertImportResult(t, server.URL, input, ImportResult{Unchanged: 2, Superseded: 2, Rejected: 1})
	assertImportWithOptions(t, server.URL, ImportOptions{ReplacesExisting: true}, input, ImportResult{Imported: 5})
	assertSource(t, server, "a?routing=P1", `{"n":3}`)
}

// creator has the role create on every index, without an id prefix.
type creator struct{}

func (creator) IsAllowed(role rest.Role, index string) bool {
	return index == "" && role == rest.RoleRead
}

func (creator) IsAllowedOnAnyIndex(role rest.Role) bool { return role == rest.RoleWrite }

func (creator) IsCreationAllowed(_, _ string, isExternallyVersioned bool) bool {
	return !isExternallyVersioned
}

func TestRoleCreateImportsOnlyNewDocuments(t *testing.T) {
	backend := apitest.NewBackend()
	server := apitest.StartServer(t, httpapi.Options{Backend: backend})
	restricted := apitest.StartServer(t, httpapi.Options{Backend: backend, Authenticate: func(*fasthttp.RequestCtx, rest.Role) (rest.Principal, error) {
		return creator{}, nil
	}})
	server.RequireStatus(http.StatusCreated, "PUT /scans/_doc/zero?version_type=external&version=0", `{"n":0}`)
	const input = `{"_id":"single","_source":{},"_source_text":"{\n}"}` + "\n" + `{"_id":"new","_source":{}}` + "\n" + `{"_id":"zero","_source":{}}`
	assertImportResult(t, restricted.URL, input, ImportResult{Imported: 2, Kept: 1})
	server.RequireStatus(http.StatusOK, "DELETE /scans/_doc/new", "")
	assertImportResult(t, restricted.URL, input[strings.Index(input, "\n"):], ImportResult{Kept: 2})
	server.RequireStatus(http.StatusNotFound, "GET /scans/_doc/new", "")
	assertImportResult(t, restricted.URL, `{"_id":"zero","_version":1,"_source":{},"_max_primary_term":1}`, ImportResult{Rejected: 1})
	assertSource(t, server, "zero", `{"n":0}`)
	for _, line := range []string{`{"_id":"other","_version":2,"_source":{}}`, formatSalvagedLine(1, 2, "other", 1, "{}")} {
		if _, err := importText(t, restricted.URL, line); client.GetStatusCode(err) != http.StatusForbidden {
			t.Errorf("%s: the error is %v, expected status 403", line, err)
		}
	}
}

// Each input is a later run of `syncset changes`, so only the index has the earlier changes of its key.
func TestLastChangeOfAKeyIsNeverSupersededSilently(t *testing.T) {
	for name, test := range map[string]struct{ earlier, later string }{
		"created after its tombstone was purged": {formatChange("a", 1, 2, ""), formatChange("a", 2, 1, "{}")},
		"created with the tombstone's version":   {formatChange("a", 1, 2, ""), formatChange("a", 2, 2, "{}")},
		"created after its expiry":               {formatChange("a", 1, 3, `{"n":1}`), formatChange("a", 2, 1, "{}")},
		"deleted after its expiry":               {formatChange("a", 1, 3, `{"n":1}`), formatChange("a", 2, 1, "")},
		"forced from version 1 to 0":             {formatChange("a", 1, 1, `{"n":1}`), formatChange("a", 2, 0, "{}")},
	} {
		t.Run(name, func(t *testing.T) {
			server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
			assertImportResult(t, server.URL, test.earlier, ImportResult{Imported: 1})
			assertImportResult(t, server.URL, test.later, ImportResult{Rejected: 1})
			assertImportWithOptions(t, server.URL, ImportOptions{ReplacesExisting: true}, test.later, ImportResult{Imported: 1})
		})
	}
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	assertImportResult(t, server.URL, formatChange("a", 2, 1_800_000_001, `{"n":2}`), ImportResult{Imported: 1})
	assertImportResult(t, server.URL, formatChange("a", 1, 1_800_000_000, `{"n":1}`), ImportResult{Superseded: 1})
}

func TestSalvagedDeletionOfAMissingKeyLeavesATombstoneUnlessKeeping(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	const deletion = `{"_id":"absent","_routing":"P1","_version":5,"_deleted":true`
	input := deletion + `,"_max_primary_term":1}`
	assertImportResult(t, server.URL, deletion+"}", ImportResult{Rejected: 1})
	assertImportWithOptions(t, server.URL, ImportOptions{KeepsExisting: true}, input, ImportResult{Kept: 1})
	assertImportResult(t, server.URL, input, ImportResult{Imported: 1})
	assertImportResult(t, server.URL, input, ImportResult{Unchanged: 1})
	server.RequireStatus(http.StatusConflict, "PUT /scans/_doc/absent?routing=P1&version_type=external&version=4", "{}")
}

func TestNoOptionChoosesBetweenTwoSalvagedLinesOfAKey(t *testing.T) {
	input := formatSalvagedLine(1, 2, "a", 1, `{"n":1}`) + formatSalvagedLine(2, 2, "a", 2, `{"n":2}`)
	for _, options := range []ImportOptions{{}, {KeepsExisting: true}, {ReplacesExisting: true}} {
		server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
		assertImportWithOptions(t, server.URL, options, input, ImportResult{Imported: 1, Rejected: 1})
		assertSource(t, server, "a", `{"n":1}`)
	}
}

// formatCopy returns the file of a copy of one history. The copy ends at lastSeqNo, and has the documents ids from seq_no 2 on.
func formatCopy(lastSeqNo, purgeHorizon uint64, ids ...string) string {
	term := protocol.LineageElement{Position: protocol.Position{Term: 1, SeqNo: 1}, ID: protocol.TermID{1}}
	selector := recordmerge.NewSelector([]recordmerge.Copy{{
		History: lineage.New(term, protocol.Position{Term: 1, SeqNo: lastSeqNo}), CommittedSeqNo: lastSeqNo, Summary: partition.Summary{PurgeHorizon: purgeHorizon},
	}})
	var lines []byte
	for index, id := range ids {
		stored := protocol.Document{Position: protocol.Position{Term: 1, SeqNo: uint64(2 + index)}, Key: protocol.NewKey("", id), Version: 1, IsLive: true, Source: []byte("{}")}
		lines = documents.AppendSalvagedLine(lines, &stored, selector.SelectRecords([]recordmerge.Record{{Document: stored}})[0].Offered)
	}
	return string(lines)
}

func TestPurgedDeletionIsReportedInEitherOrder(t *testing.T) {
	outdated, latest := formatCopy(3, 0, "kept", "deleted"), formatCopy(9, 4, "kept")
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	server.RequireStatus(http.StatusOK, "PUT /scans", `{"settings": {"number_of_shards": 1}}`)
	assertImportResult(t, server.URL, latest, ImportResult{Imported: 1})
	assertImportResult(t, server.URL, outdated, ImportResult{Unchanged: 1, Rejected: 1})
	assertImportResult(t, server.URL, latest, ImportResult{Unchanged: 1})
	server.RequireStatus(http.StatusNotFound, "GET /scans/_doc/deleted", "")

	server = apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	server.RequireStatus(http.StatusOK, "PUT /scans", `{"settings": {"number_of_shards": 1}}`)
	assertImportResult(t, server.URL, outdated, ImportResult{Imported: 2})
	result, err := Import(t.Context(), ImportOptions{Options: buildOptions(server.URL), Concurrency: 1}, strings.NewReader(latest))
	if !errors.Is(err, ErrPurgedDeletions) || result != (ImportResult{Unchanged: 1}) {
		t.Errorf("result is %+v and error is %v, expected an unchanged line and the purged deletions", result, err)
	}
}

// formatVersionedLine is formatSalvagedLine for a version of a known type.
func formatVersionedLine(seqNo uint64, id string, version uint64, isExternal bool, source string) string {
	term := protocol.LineageElement{Position: protocol.Position{Term: 1, SeqNo: 1}, ID: protocol.TermID{1}}
	stored := protocol.Document{Key: protocol.NewKey("", id), Version: version, VersionFlags: protocol.NewVersionFlags(version, isExternal), IsLive: source != "", Source: []byte(source)}
	return string(documents.AppendSalvagedLine(nil, &stored, recordmerge.NewOrigin(lineage.New(term, protocol.Position{Term: 1, SeqNo: seqNo}), seqNo)))
}

func TestOnlyVersionsThatClientsHaveSetAreCompared(t *testing.T) {
	const timestamp, external = 1_800_000_000, "PUT /scans/_doc/1?version_type=external&version="
	for name, test := range map[string]struct {
		requests   []string
		version    uint64
		isExternal bool
		expected   ImportResult
	}{
		"two counters":           {[]string{"PUT /scans/_doc/1", "PUT /scans/_doc/1"}, 3, false, ImportResult{Rejected: 1}},
		"a lower counter":        {[]string{"PUT /scans/_doc/1", "PUT /scans/_doc/1"}, 1, false, ImportResult{Rejected: 1}},
		"small external":         {[]string{external + "5"}, 9, true, ImportResult{Imported: 1}},
		"incremented in a line":  {[]string{external + "1800000001"}, timestamp + 2, false, ImportResult{Rejected: 1}},
		"incremented by a write": {[]string{external + "1800000000", "PUT /scans/_doc/1"}, timestamp + 9, true, ImportResult{Rejected: 1}},
		"repaired": {
			[]string{external + "4000000000", "PUT /scans/_doc/1?version_type=force&version=1800000000", external + "1800000001"}, 4_000_000_001, true, ImportResult{Rejected: 1},
		},
	} {
		t.Run(name, func(t *testing.T) {
			server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
			for i, request := range test.requests {
				server.RequireStatus(map[bool]int{true: http.StatusCreated, false: http.StatusOK}[i == 0], request, `{"n":0}`)
			}
			assertImportWithOptions(t, server.URL, ImportOptions{PrefersHigherVersion: true}, formatVersionedLine(2, "1", test.version, test.isExternal, `{"n":1}`), test.expected)
			assertSource(t, server, "1", fmt.Sprintf(`{"n":%d}`, test.expected.Imported))
		})
	}
}

func TestHigherTombstoneIsListedAndThenStored(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	server.RequireStatus(http.StatusNotFound, "DELETE /scans/_doc/1?version_type=external&version=5", "")
	assertImportResult(t, server.URL, formatVersionedLine(2, "1", 5, true, ""), ImportResult{Unchanged: 1})
	deletion := formatVersionedLine(3, "1", 9, true, "")
	assertImportResult(t, server.URL, deletion, ImportResult{Rejected: 1})
	assertImportWithOptions(t, server.URL, ImportOptions{PrefersHigherVersion: true}, deletion, ImportResult{Imported: 1})
	server.RequireStatus(http.StatusConflict, "PUT /scans/_doc/1?version_type=external&version=7", "{}")
	// The shard's own deletion still conflicts with the later records of the line's history.
	assertImportResult(t, server.URL, formatVersionedLine(4, "1", 10, false, "{}"), ImportResult{Rejected: 1})
}

func TestUnconfirmedLineReplacesNoLaterRecord(t *testing.T) {
	unconfirmed := strings.ReplaceAll(formatSalvagedLine(1, 4, "deleted", 2, "{}")+formatSalvagedLine(1, 5, "earlier", 2, "{}"), "}\n", `,"_unconfirmed":true}`+"\n")
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	assertImportResult(t, server.URL, formatSalvagedLine(1, 2, "deleted", 1, "{}")+formatSalvagedLine(1, 3, "earlier", 1, `{"n":1}`), ImportResult{Imported: 2})
	server.RequireStatus(http.StatusOK, "DELETE /scans/_doc/deleted", "")
	assertImportWithOptions(t, server.URL, ImportOptions{KeepsExisting: true}, unconfirmed, ImportResult{Kept: 1, Rejected: 1})
	assertImportWithOptions(t, server.URL, ImportOptions{IncludesUnconfirmed: true}, unconfirmed, ImportResult{Imported: 1, Rejected: 1})
	assertSource(t, server, "earlier", "{}")
	server.RequireStatus(http.StatusNotFound, "GET /scans/_doc/deleted", "")
}

// writer has the role write on every index.
type writer struct{ creator }

func (writer) IsAllowed(role rest.Role, _ string) bool { return role != rest.RoleAdmin }

func TestRoleWriteLowersNoVersion(t *testing.T) {
	backend := apitest.NewBackend()
	server := apitest.StartServer(t, httpapi.Options{Backend: backend})
	restricted := apitest.StartServer(t, httpapi.Options{Backend: backend, Authenticate: func(*fasthttp.RequestCtx, rest.Role) (rest.Principal, error) {
		return writer{}, nil
	}})
	assertImportResult(t, server.URL, formatSalvagedLine(1, 2, "1", 8, "{}"), ImportResult{Imported: 1})
	assertImportResult(t, restricted.URL, formatSalvagedLine(1, 3, "1", 9, "{}"), ImportResult{Imported: 1})
	lowering := formatSalvagedLine(1, 4, "1", 2, `{"n":1}`)
	assertImportResult(t, restricted.URL, lowering, ImportResult{Rejected: 1})
	assertImportResult(t, server.URL, lowering, ImportResult{Imported: 1})
}

func TestPurgeCheckDoesNotDependOnItsLine(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	server.RequireStatus(http.StatusOK, "PUT /scans", `{"settings": {"number_of_shards": 1, "version_time_unit": "1ms"}}`)
	assertImportResult(t, server.URL, formatCopy(3, 0, "kept", "deleted"), ImportResult{Imported: 2})
	refused := strings.Replace(formatCopy(9, 4, "kept"), `"_version":1`, `"_version":9000000000000`, 1)
	result, err := Import(t.Context(), ImportOptions{Options: buildOptions(server.URL), Concurrency: 1, OnRejected: func(int, error) {}}, strings.NewReader(refused))
	if !errors.Is(err, ErrPurgedDeletions) || result != (ImportResult{Rejected: 1}) {
		t.Errorf("result is %+v and error is %v, expected a rejected line and the purged deletions", result, err)
	}
}

func TestChangeAfterARestoreIsNeverSupersededSilently(t *testing.T) {
	for _, version := range []int{2, 1_800_000_000} {
		server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
		input := formatChange("a", 22, version+1, `{"mistake":true}`) + formatChange("a", 1, version, `{"voided":true}`)
		assertImportResult(t, server.URL, input, ImportResult{Imported: 1, Rejected: 1})
	}
}

func TestKeepExistingRefusesChanges(t *testing.T) {
	server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	options := ImportOptions{Options: buildOptions(server.URL), Concurrency: 1, KeepsExisting: true}
	result, err := Import(t.Context(), options, strings.NewReader(formatChange("a", 0, 1, "{}")+formatChange("a", 1, 2, "")))
	if err == nil || !strings.Contains(err.Error(), "oldest change") || result != (ImportResult{}) {
		t.Errorf("result is %+v and error is %v, expected only a refusal", result, err)
	}
}
