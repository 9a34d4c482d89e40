package transfer

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
)

// The 410 of one range cancels the request of the other, which then has that error but no response.
func TestChangesCommandReportsARefusalWhileAnotherRangeWaits(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // Until then, the server does not notice a closed connection.
		response.Header().Set("X-Syncset-Shard-Count", "40")
		switch request.URL.Query().Get("shard") {
		case "0-31":
			response.WriteHeader(http.StatusGone)
			_, _ = io.WriteString(response, `{"cause":"restored","last_surviving_seq_no":{"0":7},"resume_cursor":"next"}`)
		case "32-39":
			<-request.Context().Done()
		}
	}))
	defer server.Close()
	requireCommandError(t, "run again with --resume", "changes", "--url", server.URL, "--index", "scans", "--cursor-file", filepath.Join(t.TempDir(), "cursor"))
}
