package httpapi_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestAliasActionRefusesBothFormsOfAMember(t *testing.T) {
	client, _ := startAliasServer(t)
	for _, members := range []string{`"index":"old","indices":["new"],"alias":"a"`, `"index":"old","aliases":["a"],"alias":"b"`} {
		client.RequireStatus(400, "POST /_aliases", `{"actions":[{"add":{`+members+`}}]}`)
	}
}

// The removal needs 200 million comparisons within one index, during which no other conditional change can start.
func TestAliasPatternsAreMatchedOnlyUntilTheTimeout(t *testing.T) {
	client, _ := startAliasServer(t)
	formatList := func(format string, count int) string {
		terms := make([]string, count)
		for i := range terms {
			terms[i] = fmt.Sprintf(format, i)
		}
		return strings.Join(terms, ",")
	}
	client.RequireStatus(200, "POST /_aliases", `{"actions":[{"add":{"index":"new","aliases":[`+formatList(`"a%d"`, 10_000)+`]}}]}`)
	client.RequireStatus(503, "POST /_aliases?timeout=200ms", `{"actions":[{"remove":{"index":"new","aliases":[`+formatList(`"*b%d*"`, 20_000)+`]}}]}`)
	client.RequireStatus(200, "GET /_alias/a1?timeout=0s&local=true", "")
}
