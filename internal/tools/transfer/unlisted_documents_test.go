package transfer

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"syncset/internal/core/document"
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

// formatLongHistory returns the whole file of a copy of shardNumber whose documents precede the terms that an origin keeps.
func formatLongHistory(shardNumber byte, termCount, purgeHorizon uint64, ids ...string) string {
	history := lineage.Lineage{Last: protocol.Position{Term: termCount, SeqNo: 100 * termCount}}
	for term := uint64(1); term <= termCount; term++ {
		history.Terms = append(history.Terms, protocol.LineageElement{Position: protocol.Position{Term: term, SeqNo: 100*term - 99}, ID: protocol.TermID{shardNumber + 1, byte(term)}})
	}
	selector := recordmerge.NewSelector([]recordmerge.Copy{{
		History: history, CommittedSeqNo: history.Last.SeqNo, Summary: partition.Summary{PurgeHorizon: purgeHorizon}, HasAllRecords: true,
	}})
	var lines []byte
	var checksum uint64
	for index, id := range ids {
		stored := protocol.Document{Position: protocol.Position{Term: 1, SeqNo: uint64(2 + index)}, Key: protocol.NewKey("", id), Version: 1 << 40, IsLive: true, Source: []byte("{}")}
		lines = documents.AppendSalvagedLine(lines, &stored, selector.SelectRecords([]recordmerge.Record{{Document: stored}})[0].Offered)
		checksum += recordmerge.HashKey(stored.Key)
	}
	if purgeHorizon != 0 {
		lines = documents.AddRemovalProof(lines, selector.NewRemovalOrigin(), checksum)
	}
	return string(lines)
}

func TestImportNeitherNamesNorDeletesDocumentsOfAnotherShard(t *testing.T) {
	settings := &protocol.IndexSettings{ShardCount: 2, RoutingShardCount: document.GetDefaultRoutingShardCount(2)}
	var idsByShard [2][]string
	for number := 0; len(idsByShard[0]) < 2 || len(idsByShard[1]) < 2; number++ {
		shard := document.GetShardNumber(settings, fmt.Sprint(number))
		idsByShard[shard] = append(idsByShard[shard], fmt.Sprint(number))
	}
	ownShard := document.GetShardNumber(settings, "deleted")
	keptID, otherIDs := idsByShard[ownShard][0], idsByShard[1-ownShard][:2]
	for name, test := range map[string]struct {
		shardCount           int
		termCount            uint64
		keepsExisting        bool
		expectedUnlistedIDs  []string
		expectedDeletedCount int
		expectedError        string
	}{
		"the same shards":    {2, 21, false, nil, 1, ""},
		"one shard":          {1, 21, false, nil, 1, "no history is proven for 2 "},
		"--keep-existing":    {2, 21, true, []string{"deleted"}, 0, "of the 1 that are listed"},
		"no shared term ids": {2, 40, false, nil, 0, "no history is proven for 1 "},
	} {
		server := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
		server.RequireStatus(http.StatusOK, "PUT /scans", fmt.Sprintf(`{"settings": {"number_of_shards": %d}}`, test.shardCount))
		assertImportResult(t, server.URL, formatLongHistory(0, 20, 0, keptID, "deleted")+formatLongHistory(1, 20, 0, otherIDs...), ImportResult{Imported: 4})
		var unlistedIDs []string
		options := ImportOptions{Options: buildOptions(server.URL), Concurrency: 1, KeepsExisting: test.keepsExisting, PrefersHigherVersion: !test.keepsExisting, OnRejected: func(int, error) {}}
		options.OnUnlisted = func(id, _ string) { unlistedIDs = append(unlistedIDs, id) }
		result, err := Import(t.Context(), options, strings.NewReader(formatLongHistory(0, test.termCount, 2050, keptID)))
		if result.Deleted != test.expectedDeletedCount || !slices.Equal(unlistedIDs, test.expectedUnlistedIDs) || (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("%s: result=%+v, err=%v and unlistedIDs=%q, expected %+v", name, result, err, unlistedIDs, test)
		}
		for _, id := range append(otherIDs, keptID) {
			assertSource(t, server, id, "{}")
		}
	}
}
