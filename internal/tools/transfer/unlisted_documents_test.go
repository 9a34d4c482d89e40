package transfer

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"syncset/internal/core/lineage"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/core/recordmerge"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/documents"
)

// formatCompleteCopy is formatCopy for a copy with all its records.
func formatCompleteCopy(lastSeqNo, purgeHorizon uint64, ids ...string) string {
	term := protocol.LineageElement{Position: protocol.Position{Term: 1, SeqNo: 1}, ID: protocol.TermID{1}}
	selector := recordmerge.NewSelector([]recordmerge.Copy{{
		History: lineage.New(term, protocol.Position{Term: 1, SeqNo: lastSeqNo}), CommittedSeqNo: lastSeqNo, Summary: partition.Summary{PurgeHorizon: purgeHorizon}, HasAllRecords: true,
	}})
	var checksum uint64
	for _, id := range ids {
		checksum += recordmerge.HashKey(protocol.NewKey("", id))
	}
	return string(documents.AddRemovalProof([]byte(formatCopy(lastSeqNo, purgeHorizon, ids...)), selector.NewRemovalOrigin(), checksum))
}

func TestLaterFileRemovesOrNamesPurgedDeletions(t *testing.T) {
	deletedIDs := []string{}
	for number := range 2*maxUnlistedBatchCount + 1 {
		deletedIDs = append(deletedIDs, fmt.Sprint("deleted-", number))
	}
	outdated, latest := formatCopy(1000, 0, append([]string{"a", "b", "rewritten"}, deletedIDs...)...), formatCompleteCopy(3000, 2000, "a", "b")
	_, lastLine, _ := strings.Cut(latest, "\n")
	for name, test := range map[string]struct {
		input                string
		shardCount           int
		keepsExisting        bool
		expectedUnlistedIDs  []string
		expectedDeletedCount int
	}{
		"a whole file":     {latest, 1, false, nil, len(deletedIDs)},
		"more shards":      {latest, 5, false, nil, len(deletedIDs)},
		"--keep-existing":  {latest, 1, true, deletedIDs, 0},
		"a part of a file": {lastLine, 1, false, append([]string{"a"}, deletedIDs...), 0},
		"an unproven file": {formatCopy(3000, 2000, "a", "b"), 1, false, deletedIDs, 0},
	} {
		server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
		server.RequireStatus(http.StatusOK, "PUT /scans", fmt.Sprintf(`{"settings": {"number_of_shards": %d}}`, test.shardCount))
		assertImportResult(t, server.URL, outdated, ImportResult{Imported: 3 + len(deletedIDs)})
		server.RequireStatus(http.StatusOK, "PUT /scans/_doc/rewritten", "{}")
		server.RequireStatus(http.StatusCreated, "PUT /scans/_doc/created", "{}")
		var unlistedIDs []string
		options := ImportOptions{Options: buildOptions(server.URL), Concurrency: 1, KeepsExisting: test.keepsExisting, OnRejected: func(int, error) {}}
		options.OnUnlisted = func(id, _ string) { unlistedIDs = append(unlistedIDs, id) }
		result, err := Import(t.Context(), options, strings.NewReader(test.input))
		expectedIDs := slices.Sorted(slices.Values(test.expectedUnlistedIDs))
		if slices.Sort(unlistedIDs); result.Deleted != test.expectedDeletedCount || !slices.Equal(unlistedIDs, expectedIDs) || errors.Is(err, ErrPurgedDeletions) != (len(expectedIDs) > 0) {
			t.Errorf("%s: result=%+v, err=%v and %d unlisted ids, expected %d deleted and %d unlisted", name, result, err, len(unlistedIDs), test.expectedDeletedCount, len(expectedIDs))
		}
		for _, id := range []string{"a", "b", "rewritten", "created"} {
			assertSource(t, server, id, "{}")
		}
		if name == "an unproven file" { // The older file's lines do not count as the later one's.
			unlistedIDs = nil
			if _, err := Import(t.Context(), options, strings.NewReader(outdated+latest)); !errors.Is(err, ErrPurgedDeletions) || len(unlistedIDs) != len(deletedIDs) {
				t.Errorf("both files: err=%v and %d unlisted ids, expected %d", err, len(unlistedIDs), len(deletedIDs))
			}
		} else if test.expectedDeletedCount > 0 {
			assertImportResult(t, server.URL, latest, ImportResult{Unchanged: 2})
			assertImportResult(t, server.URL, outdated, ImportResult{Unchanged: 3, Superseded: len(deletedIDs)})
			server.RequireStatus(http.StatusNotFound, "GET /scans/_doc/deleted-0", "")
		}
	}
}
