package scenario

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/client"
)

func TestRewriteIsRepeatedOnlyForCopiesThatAreOutOfSync(t *testing.T) {
	const (
		success   = `{"_shards":{"failed":0}}`
		outOfSync = `{"_shards":{"failed":1}}`
		failure   = `{"_shards":{"failed":1,"failures":[{"shard":0}]}}`
	)
	for name, testCase := range map[string]struct {
		responses    []string
		expectsError bool
	}{
		"a copy returns":       {[]string{outOfSync, success}, false},
		"a copy never returns": {[]string{outOfSync, outOfSync, outOfSync}, true},
		"a merge fails":        {[]string{failure}, true},
	} {
		t.Run(name, func(t *testing.T) {
			var waitCount atomic.Int64
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				_, _ = io.WriteString(writer, testCase.responses[waitCount.Load()])
			}))
			defer server.Close()
			nodeClient, err := client.New(client.Options{URLs: []string{server.URL}})
			testutil.RequireNoError(t, err)
			defer nodeClient.Close()
			phase := &backgroundPhase{name: "rewrite", method: http.MethodPost, path: "/_forcemerge"}
			err = phase.sendRequest(t.Context(), nodeClient, func() error { waitCount.Add(1); return nil })
			if (err != nil) != testCase.expectsError || int(waitCount.Load()) != len(testCase.responses)-1 {
				t.Errorf("err=%v and waitCount=%d, expected %+v", err, waitCount.Load(), testCase)
			}
		})
	}
}
