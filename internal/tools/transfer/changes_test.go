package transfer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"syncset/internal/tools/client"
)

func TestChangesReducesAPageThatExceedsTheTimeout(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("X-Syncset-Shard-Count", "1")
		fmt.Fprint(w, `{"changes":[{"_id":"1"}],`)
		if size, _ := strconv.Atoi(request.URL.Query().Get("size")); size > 1000 {
			_ = http.NewResponseController(w).Flush()
			<-t.Context().Done()
		}
		fmt.Fprint(w, `"cursor":"end","caught_up":true}`)
	}))
	t.Cleanup(server.Close)
	var output strings.Builder
	err := PrintChanges(t.Context(), ChangesOptions{
		Options:    Options{Client: client.Options{URLs: []string{server.URL}, Timeout: 2 * time.Second}, Index: "scans", RetryTimeout: 3 * time.Second},
		CursorPath: filepath.Join(t.TempDir(), "cursor"),
	}, &output)
	if expected := `{"_id":"1"}` + "\n"; err != nil || output.String() != expected {
		t.Errorf("output=%q and err=%v, expected %q", output.String(), err, expected)
	}
}
