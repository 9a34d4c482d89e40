package formats

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/testutil"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/internal/tools/transfer"
	"syncset/tests/testcluster"
)

// From version 3 on, a fixture also has what clients store: recorded requests with their cursors, and a cursor file.
const (
	requestsFileName = "client-requests.json"
	cursorFileName   = "client.cursor"
	standbyFields    = "{state,tail,\"shards\":shards.#.{state,cursor}}"
	changeFields     = "{caught_up,\"changes\":changes.#.[_id,_seq_no,_version,deleted]}"
	hitFields        = "hits.hits.#.[_id,_version,_source]"
)

// recordedRequest is a request without an effect. Every later version must answer it as the fixture's writer did.
type recordedRequest struct {
	Method, Path, Body string
	Status             int
	// Fields is a gjson path, and Expected is its result.
	Fields, Expected string
}

func (r *recordedRequest) fetchFields(cluster *testcluster.Cluster) string {
	return gjson.GetBytes(cluster.RequireStatus(r.Status, r.Method, r.Path, r.Body), r.Fields).Raw
}

// version3Writer adds the formats of cluster version 3 to a fixture.
type version3Writer struct {
	t         *testing.T
	directory string
	// source is the other site of the fixture's standby indices.
	source   *testcluster.Cluster
	requests []recordedRequest
}

func (w *version3Writer) addRequest(status int, method, path, body, fields string) {
	w.requests = append(w.requests, recordedRequest{Method: method, Path: path, Body: body, Status: status, Fields: fields})
}

func (w *version3Writer) waitForField(cluster *testcluster.Cluster, path, field, expected string) {
	testcluster.WaitUntil(w.t, func(context.Context) error {
		if body := cluster.RequireStatus(http.StatusOK, http.MethodGet, path, ""); gjson.GetBytes(body, field).String() != expected {
			return fmt.Errorf("GET %s returned %s, expected %s=%s", path, body, field, expected)
		}
		return nil
	})
}

// replicateDocuments writes ten documents at the source, and replicates until the standby has them.
func (w *version3Writer) replicateDocuments(cluster *testcluster.Cluster, index string, first int) {
	const documentCount = 10
	for number := first; number < first+documentCount; number++ {
		w.source.RequireStatus(http.StatusCreated, http.MethodPut, fmt.Sprintf("/%s/_doc/%d", index, number), getScanSource(number, 1))
	}
	ctx, cancel := context.WithCancel(w.t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() {
		result <- transfer.Replicate(ctx, transfer.ReplicateOptions{
			Index: index, Source: client.Options{URLs: []string{w.source.GetNodes()[0].URL}}, Target: client.Options{URLs: []string{cluster.GetNodes()[0].URL}},
		})
	}()
	w.waitForField(cluster, "/"+index+"/_count", "count", fmt.Sprint(first+documentCount))
	w.waitForField(cluster, "/_syncset/standby/"+index, "shards.#.state", `["caught_up","caught_up"]`)
	cancel()
	if err := <-result; !errors.Is(err, context.Canceled) {
		cluster.RequireNoError(err)
	}
}

// writeFlushedPart precedes the clean stop, so its standby positions are in manifests.
func (w *version3Writer) writeFlushedPart(cluster *testcluster.Cluster) {
	w.source = testcluster.Start(w.t, devcluster.Options{NodeCount: 1, ControllerCount: 1})
	for _, index := range []string{"flushed-standby", "logged-standby", "promoted"} {
		w.source.RequireIndex(index, 2, 0)
		cluster.RequireStatus(http.StatusOK, http.MethodPut, "/"+index, `{"settings":{"number_of_shards":2,"standby":true}}`)
		cluster.RequireGreen()
		w.replicateDocuments(cluster, index, 0)
		w.addRequest(http.StatusOK, http.MethodGet, "/_syncset/standby/"+index, "", standbyFields)
		w.addRequest(http.StatusOK, http.MethodGet, "/"+index+"/_search?size=100&version=true", "", hitFields)
	}
	_, err := runChanges(w.t, cluster, w.directory)
	cluster.RequireNoError(err)
	// The first cursor is within a pass in key order, and the second follows the log.
	for _, size := range []int{7, scanCount} {
		page := cluster.RequireStatus(http.StatusOK, http.MethodGet, fmt.Sprintf("/_syncset/changes/%s?shard=0&size=%d", indexName, size), "")
		cursor := gjson.GetBytes(page, "{cursor}").Raw
		w.addRequest(http.StatusOK, http.MethodPost, "/_syncset/changes/"+indexName, cursor, changeFields)
		w.addRequest(http.StatusGone, http.MethodPost, "/_syncset/changes/restored", cursor, "{cause,last_surviving_seq_no}")
	}
	scroll := cluster.RequireStatus(http.StatusOK, http.MethodGet, "/"+indexName+"/_search?scroll=1m&size=30", "")
	w.addRequest(http.StatusOK, http.MethodPost, "/_search/scroll", gjson.GetBytes(scroll, `{"scroll_id":_scroll_id}`).Raw, hitFields)
}

// writeLoggedPart follows the snapshot "fixture", and precedes the kill.
func (w *version3Writer) writeLoggedPart(cluster *testcluster.Cluster) {
	w.replicateDocuments(cluster, "logged-standby", 10)
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/_syncset/standby/promoted/_promote", "")
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/promoted/_doc/0", "{}")
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/standby?wait_for_completion=true", `{"indices":"*-standby"}`)

	// The index "restored" has an origin, an age pause and the new settings.
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/_snapshot/backups/fixture/_restore?wait_for_completion=true",
		`{"rename_pattern":".+","rename_replacement":"restored"}`)
	cluster.RequireGreen()
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/restored/_settings", `{"retention":"90d","deletion_protection":true,"version_time_unit":"1s"}`)
	w.addRequest(http.StatusOK, http.MethodGet, "/restored/_settings", "", "restored.settings.index.{retention,deletion_protection,version_time_unit}")
	w.addRequest(http.StatusBadRequest, http.MethodDelete, "/restored", "", "error.type")
	w.addRequest(http.StatusOK, http.MethodGet, "/restored/_count", "", "count")

	const policyPath = "/_plugins/_sm/policies/frequent"
	cluster.RequireStatus(http.StatusCreated, http.MethodPost, policyPath, `{"creation":{"schedule":{"cron":{"expression":"*/10 * * * * *"}}},
		"deletion":{"condition":{"max_count":5}},"snapshot_config":{"repository":"backups","indices":"promoted"}}`)
	w.waitForField(cluster, policyPath+"/_explain", "policies.0.creation.latest_execution.status", "SUCCESS")
	cluster.RequireStatus(http.StatusOK, http.MethodPost, policyPath+"/_stop", "")
	w.addRequest(http.StatusOK, http.MethodGet, policyPath, "", "sm_policy.{name,enabled,creation,deletion,snapshot_config}")
	w.addRequest(http.StatusOK, http.MethodGet, policyPath+"/_explain", "", "policies.0.creation.latest_execution.{status,start_time,end_time}")
	w.addRequest(http.StatusOK, http.MethodGet, "/_snapshot/backups/_all", "", "snapshots.#.[snapshot,state,indices]")

	for i := range w.requests {
		w.requests[i].Expected = w.requests[i].fetchFields(cluster)
	}
	content, err := json.MarshalIndent(w.requests, "", "  ")
	cluster.RequireNoError(errors.Join(err, os.WriteFile(filepath.Join(w.directory, requestsFileName), content, 0o600)))
}

func runChanges(t *testing.T, cluster *testcluster.Cluster, directory string) (string, error) {
	return testcluster.RunCommand(t, "changes", "--url", cluster.GetNodes()[0].URL, "--index", indexName, "--cursor-file", filepath.Join(directory, cursorFileName))
}

// assertRecordedResponses repeats the fixture's requests whose path contains pathPart.
func assertRecordedResponses(t *testing.T, cluster *testcluster.Cluster, directory, pathPart string) {
	var requests []recordedRequest
	content, err := os.ReadFile(filepath.Join(directory, requestsFileName))
	testutil.RequireNoError(t, errors.Join(err, json.Unmarshal(content, &requests)))
	for _, request := range requests {
		if !strings.Contains(request.Path, pathPart) {
			continue
		}
		if actual := request.fetchFields(cluster); actual != request.Expected {
			t.Errorf("%s %s returned %s, expected %s", request.Method, request.Path, actual, request.Expected)
		}
	}
}

// assertCursorFileContinues expects exactly the changes that followed the clean stop.
func assertCursorFileContinues(t *testing.T, cluster *testcluster.Cluster, directory string) {
	output, err := runChanges(t, cluster, directory)
	cluster.RequireNoError(err)
	const expectedCount = scanCount - flushedCount + 2
	if changeCount := gjson.Get(output, "..#").Int(); changeCount != expectedCount {
		t.Errorf("the cursor file continued with %d changes, expected %d", changeCount, expectedCount)
	}
}
