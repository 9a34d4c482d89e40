package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"syncset/internal/testutil"
)

func TestChangesSavesNoCursorPastUnreadLinesOfAPipe(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("X-Syncset-Shard-Count", "1")
		fmt.Fprint(writer, `{"changes":[{"_id":"1"}],"cursor":"end","caught_up":true}`)
	}))
	defer server.Close()
	for _, test := range []struct {
		name                    string
		follows, readsAllOutput bool
	}{{"a follower", true, true}, {"a reader that fails", false, false}, {"a reader that succeeds", false, true}} {
		reader, writer, err := os.Pipe()
		testutil.RequireNoError(t, err)
		go func() {
			defer reader.Close()
			if _, _ = reader.Read(make([]byte, 1)); test.readsAllOutput {
				_, _ = io.Copy(io.Discard, reader)
			}
		}()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		options := ChangesOptions{Options: buildOptions(server.URL), CursorPath: filepath.Join(t.TempDir(), "cursor"), Follows: test.follows}
		err = PrintChanges(ctx, options, writer)
		cancel()
		writer.Close()
		_, statError := os.Stat(options.CursorPath)
		if expected := test.readsAllOutput && !test.follows; (statError == nil) != expected || (err == nil) != expected || errors.Is(err, errFollowNeedsFile) != test.follows {
			t.Errorf("%s: err=%v and statError=%v, expected a saved cursor: %t", test.name, err, statError, expected)
		}
	}
}
