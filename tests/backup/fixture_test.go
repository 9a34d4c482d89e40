// Package backup tests snapshots and restores on real processes.
package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/testutil"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// session sends requests to one process.
type session struct {
	t *testing.T
	*client.Client
}

func newSession(t *testing.T, cluster *testcluster.Cluster, process *devcluster.Process) session {
	return session{t, cluster.RequireClient(process)}
}

// requireStatus sends request, a method and a path, and checks that the response contains each of expectedTexts.
func (s session) requireStatus(expectedStatus int, request, body string, expectedTexts ...string) gjson.Result {
	s.t.Helper()
	method, path, _ := strings.Cut(request, " ")
	response, err := s.Send(s.t.Context(), method, path, []byte(body))
	testutil.RequireNoError(s.t, err)
	if response.StatusCode != expectedStatus {
		s.t.Fatalf("%s: status %d, expected %d: %s", request, response.StatusCode, expectedStatus, response.Body)
	}
	for _, text := range expectedTexts {
		if !bytes.Contains(response.Body, []byte(text)) {
			s.t.Fatalf("%s: response %s lacks %s", request, response.Body, text)
		}
	}
	return gjson.ParseBytes(response.Body)
}

// waitForText waits until GET path succeeds with a response that contains text.
func (s session) waitForText(path, text string) {
	s.t.Helper()
	testcluster.WaitUntil(s.t, func(ctx context.Context) error {
		response, err := s.Send(ctx, http.MethodGet, path, nil)
		if err == nil && (response.StatusCode != http.StatusOK || !bytes.Contains(response.Body, []byte(text))) {
			return fmt.Errorf("GET %s: response %s lacks %s", path, response.Body, text)
		}
		return err
	})
}

// writeDocuments writes documents of about 10 kB that cannot be compressed much.
func (s session) writeDocuments(index, idPrefix string, documentCount int) {
	s.t.Helper()
	var bulk strings.Builder
	for i := range documentCount {
		random := make([]byte, 5000)
		_, _ = rand.Read(random)
		fmt.Fprintf(&bulk, "{\"create\":{\"_id\":\"%s-%d\"}}\n{\"signature\":\"%x\"}\n", idPrefix, i, random)
	}
	s.requireStatus(http.StatusOK, "POST /"+index+"/_bulk?timeout=60s&filter_path=errors", bulk.String(), `"errors":false`)
}

// readDocuments returns the version, position and source of each document, by id.
func (s session) readDocuments(index string) map[string]gjson.Result {
	s.t.Helper()
	documents, after := map[string]gjson.Result{}, ""
	for {
		hits := s.requireStatus(http.StatusOK, "POST /"+index+"/_search?timeout=60s",
			`{"size": 1000, "version": true, "seq_no_primary_term": true, "sort": ["_id"]`+after+`}`, `"failed":0`).Get("hits.hits").Array()
		if len(hits) == 0 {
			return documents
		}
		for _, hit := range hits {
			documents[hit.Get("_id").Str] = hit.Get("{_version,_seq_no,_primary_term,_routing,_source}")
		}
		after = `, "search_after": ` + hits[len(hits)-1].Get("sort").Raw
	}
}

func (s session) requireDocuments(index string, expected map[string]gjson.Result) {
	s.t.Helper()
	actual := s.readDocuments(index)
	if len(actual) != len(expected) {
		s.t.Fatalf("index %s has %d documents, expected %d", index, len(actual), len(expected))
	}
	for id, document := range expected {
		if actual[id].Raw != document.Raw {
			s.t.Fatalf("index %s has %s=%.200s, expected %.200s", index, id, actual[id].Raw, document.Raw)
		}
	}
}

func formatRename(from, to string) string {
	return fmt.Sprintf(`{"indices": %q, "rename_pattern": ".+", "rename_replacement": %q}`, from, to)
}
