package transfer

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"syncset/internal/testutil"
)

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("err=%v, expected %q", err, expected)
	}
}

// The second export starts the partial file again, and leaves it long enough for the first one's cursor.
func TestExportRefusesThePartialFileOfAnotherSlice(t *testing.T) {
	mock, options := startOpenSearchMock(t)
	directory := t.TempDir()
	exportSlice := func(number, pageCount int64) error {
		mock.remainingPageCount.Store(pageCount)
		options.Slice = Slice{number, 2}
		_, err := ExportResumable(t.Context(), options, filepath.Join(directory, "scans.jsonl"), filepath.Join(directory, fmt.Sprint(number)))
		return err
	}
	requireErrorText(t, exportSlice(0, 1), "incomplete")
	requireErrorText(t, exportSlice(1, 2), "incomplete")
	requireErrorText(t, exportSlice(0, 1<<30), "differs from")
}

func TestExportRefusesAChangedCursor(t *testing.T) {
	mock, options := startOpenSearchMock(t)
	outputPath, cursorPath := filepath.Join(t.TempDir(), "scans.jsonl"), filepath.Join(t.TempDir(), "cursor")
	mock.remainingPageCount.Store(1)
	_, err := ExportResumable(t.Context(), options, outputPath, cursorPath)
	requireErrorText(t, err, "incomplete")
	cursor, err := os.ReadFile(cursorPath)
	testutil.RequireNoError(t, err)
	mock.remainingPageCount.Store(1 << 30)
	resumeExport := func(content []byte) error {
		testutil.RequireNoError(t, os.WriteFile(cursorPath, content, 0o600))
		_, err := ExportResumable(t.Context(), options, outputPath, cursorPath)
		return err
	}
	position, previousCursor := regexp.MustCompile(`/0":\d+`), regexp.MustCompile(`,"checksum":\d+`).ReplaceAll(cursor, nil)
	requireErrorText(t, resumeExport(position.ReplaceAll(cursor, []byte(`/0":4000`))), "cursor of an export")
	requireErrorText(t, resumeExport(position.ReplaceAll(previousCursor, []byte(`/0":null`))), "cursor of an export")
	testutil.RequireNoError(t, resumeExport(previousCursor))
}

func TestCompleteExportRequiresItsOutput(t *testing.T) {
	_, options := startOpenSearchMock(t)
	outputPath, cursorPath := filepath.Join(t.TempDir(), "scans.jsonl"), filepath.Join(t.TempDir(), "cursor")
	_, err := ExportResumable(t.Context(), options, outputPath, cursorPath)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.Truncate(outputPath, 100))
	_, err = ExportResumable(t.Context(), options, outputPath, cursorPath)
	requireErrorText(t, err, "delete --cursor-file")
	_, err = ExportResumable(t.Context(), options, filepath.Join(t.TempDir(), "scans.jsonl"), cursorPath)
	requireErrorText(t, err, "delete --cursor-file")
}

func TestExportRefusesACursorFileThatIsItsOutput(t *testing.T) {
	_, options := startOpenSearchMock(t)
	directory := t.TempDir()
	t.Chdir(directory)
	for _, cursorPath := range []string{"scans.jsonl.partial", filepath.Join(directory, "scans.jsonl")} {
		_, err := ExportResumable(t.Context(), options, "scans.jsonl", cursorPath)
		requireErrorText(t, err, "other than --cursor-file")
	}
}

// OpenSearch names the cause of a shard's failure only in root_cause.
func TestExportReadsTheRootCauseOfASearchFailure(t *testing.T) {
	mock, options := startOpenSearchMock(t)
	failures := make(chan [2]string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/_search") || len(failures) == 0 {
			mock.ServeHTTP(writer, request)
			return
		}
		failure := <-failures
		writer.WriteHeader(map[string]int{"query_shard_exception": 400, "circuit_breaking_exception": 429}[failure[0]])
		fmt.Fprintf(writer, `{"error":{"root_cause":[{"type":%q,"reason":%q}],"type":"search_phase_execution_exception","reason":"all shards failed"}}`, failure[0], failure[1])
	}))
	defer server.Close()
	options.Client.URLs, options.RetryTimeout = []string{server.URL}, time.Minute
	opened, err := openSession(t.Context(), options)
	testutil.RequireNoError(t, err)
	defer opened.client.Close()
	reader, err := newSliceReader(t.Context(), opened, options)
	testutil.RequireNoError(t, err)
	searchShard := func() error {
		_, err := reader.searchShard(t.Context(), &reader.indices[0], 0, nil, func() string { return `"size":0` })
		return err
	}
	failures <- [2]string{"circuit_breaking_exception", "Data too large"}
	if testutil.RequireNoError(t, searchShard()); reader.pageSize >= blockSize {
		t.Errorf("pageSize=%d, expected less than %d", reader.pageSize, blockSize)
	}
	failures <- [2]string{"query_shard_exception", "failed to create query"}
	requireErrorText(t, searchShard(), "failed to create query")
}

// The positions in one index mean nothing in another of the same name.
func TestExportRefusesARecreatedIndex(t *testing.T) {
	mock, options := startOpenSearchMock(t)
	outputPath, cursorPath := filepath.Join(t.TempDir(), "scans.jsonl"), filepath.Join(t.TempDir(), "cursor")
	mock.recreatesIndex.Store(true)
	for range 2 {
		_, err := ExportResumable(t.Context(), options, outputPath, cursorPath)
		requireErrorText(t, err, "was recreated")
		mock.recreatesIndex.Store(false)
	}
	mock.recreatesIndex.Store(true)
	options.Slice = Slice{0, 1}
	_, err := Export(t.Context(), options, io.Discard)
	requireErrorText(t, err, "was recreated")
}
