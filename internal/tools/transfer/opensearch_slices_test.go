package transfer

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/tidwall/gjson"

	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/testutil"
	"syncset/internal/tools/client"
)

const (
	mockShardCount = 2
	// Each shard has a document at every _seq_no below mockSeqNoCount that is no multiple of three.
	mockSeqNoCount    = 4500
	mockDocumentCount = mockShardCount * mockSeqNoCount * 2 / 3
)

// openSearchMock answers the requests of a sliceReader and of a comparison.
type openSearchMock struct {
	// remainingPageCount pages succeed, and later ones lack their shard.
	remainingPageCount atomic.Int64
	// While recreatesIndex is set, each search changes the index's uuid.
	recreatesIndex atomic.Bool
	uuid           atomic.Int64
	// sharedSeqNoCount consecutive documents have one _seq_no, as after a _shrink. It is set before the first request.
	sharedSeqNoCount int
}

func formatMockDocument(shard, number, seqNo int) string {
	return fmt.Sprintf(`{"_id":"%d-%d","_routing":"P1","_version":7,"found":true,"_source":{"n": %[2]d},"sort":[%d]}`, shard, number, seqNo)
}

// serveScroll returns a slice, which is one shard, as one page.
func serveScroll(writer http.ResponseWriter, body gjson.Result) {
	var documents []string
	for number := range mockSeqNoCount {
		if number%3 != 0 && body.Get("slice").Exists() {
			documents = append(documents, formatMockDocument(int(body.Get("slice.id").Int()), number, number))
		}
	}
	fmt.Fprintf(writer, `{"_scroll_id":"s","hits":{"total":{"value":%d},"hits":[%s]}}`, len(documents), strings.Join(documents, ","))
}

func (m *openSearchMock) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	content, _ := io.ReadAll(request.Body)
	body, successCount := gjson.ParseBytes(content), 1
	var documents []string
	switch path := request.URL.Path; {
	case strings.Contains(path, "/_settings/"):
		fmt.Fprintf(writer, `{"scans":{"settings":{"index":{"uuid":"u%d","number_of_shards":"%d"}}}}`, m.uuid.Load(), mockShardCount)
	case strings.HasSuffix(path, "/_mget"):
		for _, key := range body.Get("docs").Array() {
			var shard, seqNo int
			if _, err := fmt.Sscanf(key.Get("_id").Str, "%d-%d", &shard, &seqNo); err == nil && seqNo%3 != 0 {
				documents = append(documents, formatMockDocument(shard, seqNo, seqNo))
			} else {
				documents = append(documents, `{"found":false}`)
			}
		}
		fmt.Fprintf(writer, `{"docs":[%s]}`, strings.Join(documents, ","))
	case request.URL.Query().Has("scroll") || path == "/_search/scroll":
		serveScroll(writer, body)
	case strings.HasSuffix(path, "/_search"):
		if m.recreatesIndex.Load() {
			m.uuid.Add(1)
		}
		shard, _ := strconv.Atoi(strings.TrimPrefix(request.URL.Query().Get("preference"), "_shards:"))
		for _, bounds := range body.Get("query.bool.filter|@reverse|0.bool.should.#.range._seq_no").Array() {
			start, end := int(bounds.Get("gte").Int())*m.sharedSeqNoCount, min(mockSeqNoCount, int(bounds.Get("lt").Int())*m.sharedSeqNoCount)
			for number := start; number < end && len(documents) < int(body.Get("size").Int()); number++ {
				if number%3 != 0 {
					documents = append(documents, formatMockDocument(shard, number, number/m.sharedSeqNoCount))
				}
			}
		}
		if len(documents) > 0 && m.remainingPageCount.Add(-1) < 0 {
			documents, successCount = nil, 0
		}
		fmt.Fprintf(writer, `{"_shards":{"successful":%d},"hits":{"hits":[%s]},"aggregations":{"first":{"value":0.0},"last":{"value":%d.0}}}`,
			successCount, strings.Join(documents, ","), mockSeqNoCount-1)
	default:
		fmt.Fprint(writer, "{}")
	}
}

func startOpenSearchMock(t *testing.T) (*openSearchMock, Options) {
	mock := &openSearchMock{sharedSeqNoCount: 1}
	mock.remainingPageCount.Store(1 << 30)
	server := httptest.NewServer(mock)
	t.Cleanup(server.Close)
	return mock, Options{Client: client.Options{URLs: []string{server.URL}}, Index: "scans", IsOpenSearch: true}
}

func assertEachDocumentOnce(t *testing.T, output []byte) {
	t.Helper()
	lines := slices.Sorted(strings.Lines(string(output)))
	if lineCount, uniqueCount := len(lines), len(slices.Compact(lines)); lineCount != mockDocumentCount || uniqueCount != mockDocumentCount {
		t.Errorf("the output has %d lines, %d of them unique, expected %d", lineCount, uniqueCount, mockDocumentCount)
	}
}

func TestSlicesDivideTheDocuments(t *testing.T) {
	_, options := startOpenSearchMock(t)
	for _, sliceCount := range []int{1, 2, 3, 16} {
		var output bytes.Buffer
		for number := 1; number <= sliceCount; number++ {
			testutil.RequireNoError(t, options.Slice.Set(fmt.Sprint(number, "/", sliceCount)))
			_, err := Export(t.Context(), options, &output)
			testutil.RequireNoError(t, err)
		}
		assertEachDocumentOnce(t, output.Bytes())
	}
	for _, text := range []string{"3", "5/4", "-1/4", "0/0", "1/2/3"} {
		if options.Slice.Set(text) == nil {
			t.Errorf("the slice %q is accepted", text)
		}
	}
}

func TestExportKeepsDocumentsThatShareASeqNo(t *testing.T) {
	for _, sharedSeqNoCount := range []int{7, 2 * blockSize} {
		mock, options := startOpenSearchMock(t)
		mock.sharedSeqNoCount, options.Slice = sharedSeqNoCount, Slice{0, 1}
		var output bytes.Buffer
		_, err := Export(t.Context(), options, &output)
		testutil.RequireNoError(t, err)
		assertEachDocumentOnce(t, output.Bytes())
	}
}

func TestInterruptedExportContinuesWithoutGapsOrRepetitions(t *testing.T) {
	for _, name := range []string{"scans.jsonl", "scans.jsonl.gz"} {
		mock, options := startOpenSearchMock(t)
		outputPath, cursorPath := filepath.Join(t.TempDir(), name), filepath.Join(t.TempDir(), "cursor")
		// Each run saves its first page, and receives a second one that no cursor covers.
		for runCount := 1; ; runCount++ {
			mock.remainingPageCount.Store(2)
			documentCount, err := ExportResumable(t.Context(), options, outputPath, cursorPath)
			if err == nil && runCount > 2 && documentCount == mockDocumentCount {
				break
			} else if _, statError := os.Stat(outputPath); err == nil || statError == nil || runCount > 10 {
				t.Fatalf("run %d returns %d documents, err=%v, and stat of the output gives %v", runCount, documentCount, err, statError)
			}
		}
		mock.remainingPageCount.Store(0)
		_, err := ExportResumable(t.Context(), options, outputPath, cursorPath)
		testutil.RequireNoError(t, err)
		options.Query = `{"match_all":{}}`
		if _, err := ExportResumable(t.Context(), options, outputPath, cursorPath); err == nil {
			t.Error("the cursor of another query is accepted")
		}
		output, err := os.ReadFile(outputPath)
		testutil.RequireNoError(t, err)
		if reader, err := gzip.NewReader(bytes.NewReader(output)); err == nil {
			output, err = io.ReadAll(reader)
			testutil.RequireNoError(t, err)
		}
		assertEachDocumentOnce(t, output)
	}
}

func TestExportRefusesACursorWithoutItsPartialFile(t *testing.T) {
	mock, options := startOpenSearchMock(t)
	outputPath, cursorPath := filepath.Join(t.TempDir(), "scans.jsonl"), filepath.Join(t.TempDir(), "cursor")
	mock.remainingPageCount.Store(1)
	_, _ = ExportResumable(t.Context(), options, outputPath, cursorPath) // It fails at the second page.
	testutil.RequireNoError(t, os.Remove(outputPath+".partial"))
	mock.remainingPageCount.Store(1 << 30)
	if _, err := ExportResumable(t.Context(), options, outputPath, cursorPath); err == nil || !strings.Contains(err.Error(), "expected at least") {
		t.Errorf("err=%v, expected the refusal of a short partial file", err)
	}
}

func TestCompareReportsEachKindOfDifferenceInOneSlice(t *testing.T) {
	_, source := startOpenSearchMock(t)
	target := apitest.StartServer(t, httpapi.Options{Backend: apitest.NewBackend()})
	var body []byte
	for number := range mockShardCount * mockSeqNoCount {
		if shard, seqNo := number/mockSeqNoCount, number%mockSeqNoCount; seqNo%3 != 0 {
			body = fmt.Appendf(body, `{"index":{"_id":"%d-%d","version":7,"version_type":"external"}}`+"\n"+`{"n":%[2]d}`+"\n", shard, seqNo)
		}
	}
	target.RequireStatus(200, "POST /scans/_bulk?routing=P1", string(body))
	target.RequireStatus(200, "DELETE /scans/_doc/0-1?routing=P1", "")
	target.RequireStatus(200, "PUT /scans/_doc/0-2?routing=P1", `{"n":2}`)
	target.RequireStatus(200, "PUT /scans/_doc/1-4000?routing=P1&version=7&version_type=external_gte", `{"n":0}`)
	target.RequireStatus(201, "PUT /scans/_doc/1-4000?routing=P2&version=7&version_type=external", `{"n":4000}`)

	var differences []string
	options := CompareOptions{Options: Options{Client: client.Options{URLs: []string{target.URL}}, Index: "scans"}, OpenSearch: source.Client}
	options.OnDifference = func(difference Difference) error {
		differences = append(differences, fmt.Sprint(difference.Kind, " ", difference.Routing, "/", difference.ID))
		return nil
	}
	var total CompareResult
	for number := range int64(2) {
		options.Slice = Slice{number, 2}
		result, err := Compare(t.Context(), options)
		testutil.RequireNoError(t, err)
		total = CompareResult{total.OpenSearchCount + result.OpenSearchCount, total.SyncsetCount + result.SyncsetCount, total.DifferenceCount + result.DifferenceCount}
	}
	expected := []string{"missing_in_opensearch P2/1-4000", "missing_in_syncset P1/0-1", "source P1/1-4000", "version P1/0-2"}
	if slices.Sort(differences); !slices.Equal(differences, expected) || total != (CompareResult{mockDocumentCount, mockDocumentCount, len(expected)}) {
		t.Errorf("differences=%q and total=%+v, expected %q among %d documents", differences, total, expected, mockDocumentCount)
	}
}
