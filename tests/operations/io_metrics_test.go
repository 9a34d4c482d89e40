package operations

import (
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestLogBytesAreCountedOncePerCopy(t *testing.T) {
	t.Parallel()
	const documentCount, documentSize = 100, 10_000
	f := &fixture{Cluster: testcluster.Start(t, devcluster.Options{ControllerCount: 1}), t: t}
	f.RequireIndex("scans", 1, 2)
	item := "{\"index\":{}}\n{\"text\":\"" + strings.Repeat("x", documentSize) + "\"}\n"
	_, err := f.RequireClient(f.GetNodes()[0]).Send(t.Context(), http.MethodPost, "/scans/_bulk", []byte(strings.Repeat(item, documentCount)))
	f.RequireNoError(err)
	for _, node := range f.GetNodes() {
		response, err := f.RequireClient(node).Send(t.Context(), http.MethodGet, "/metrics", nil)
		f.RequireNoError(err)
		match := regexp.MustCompile(`syncset_io_bytes_total\{purpose="log"\} (\S+)`).FindSubmatch(response.Body)
		if match == nil {
			t.Fatalf("%s exports no syncset_io_bytes_total for its log", node.Name)
		}
		if size, _ := strconv.ParseFloat(string(match[1]), 64); size < documentCount*documentSize || size > 1.05*documentCount*documentSize {
			t.Errorf("%s counts %.0f bytes for its log, expected %d and at most 5%% more", node.Name, size, documentCount*documentSize)
		}
	}
}
