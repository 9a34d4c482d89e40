package backup

import (
	"fmt"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// requireNoReadIsServed sends every kind of read to an index whose restore cannot finish.
func (s session) requireNoReadIsServed(index string) {
	s.t.Helper()
	for _, read := range [][2]string{
		{"POST /%s/_count?", ""},
		{"POST /%s*/_count?", ""},
		{"POST /%s/_search?", `{"query": {"term": {"_routing": "first-1"}}}`},
		{"POST /%s/_search?", `{"query": {"ids": {"values": ["first-1"]}}}`},
		{"POST /%s/_search?scroll=1m&", ""},
		{"GET /%s/_doc/first-1?", ""},
		{"GET /%s/_source/first-1?", ""},
		{"GET /_syncset/changes/%s?", ""},
		{"GET /_syncset/export/%s?shard=0&", ""},
	} {
		s.requireStatus(503, fmt.Sprintf(read[0], index)+"timeout=100ms", read[1])
	}
	s.requireStatus(200, "POST /"+index+"/_mget?timeout=100ms", `{"ids": ["first-1"]}`, "no_shard_available_action_exception")
}

func TestRestoringIndexIsNeverReadAsEmpty(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 6, ControllerCount: 1, NodeFlags: []string{"--repository-path", t.TempDir()}})
	cluster.RequireIndex("scans", 1, 1)
	nodes := cluster.GetNodes()
	s := newSession(t, cluster, nodes[0])
	s.writeDocuments("scans", "first", 400)
	// At one byte per second, a transfer of more than the initial burst does not end.
	s.requireStatus(200, "PUT /_snapshot/backups", `{"type": "fs", "settings": {"location": "backups", "max_restore_bytes_per_sec": "1"}}`)
	s.requireStatus(200, "PUT /_snapshot/backups/first?wait_for_completion=true", "", `"state":"SUCCESS"`)

	s.requireStatus(200, "POST /_snapshot/backups/first/_restore", formatRename("scans", "placed"))
	s.waitForText("/_cat/shards/placed", "INITIALIZING")
	s.requireNoReadIsServed("placed")
	for _, path := range []string{"/_cat/indices/placed?format=json&h=docs.count", "/_cat/shards/placed?format=json&h=docs"} {
		for _, count := range s.requireStatus(200, "GET "+path, "").Get("#.*").Array() {
			if count.Type != gjson.Null {
				t.Errorf("GET %s has a count of %s, expected null", path, count.Raw)
			}
		}
	}

	// The leader places a new index only after half of the nodes have applied its creation.
	for _, node := range nodes[2:] {
		cluster.RequireNoError(node.Pause())
	}
	s.waitForText("/_cluster/health", `"number_of_nodes":2`)
	s.requireStatus(200, "POST /_snapshot/backups/first/_restore", formatRename("scans", "unplaced"))
	s.requireNoReadIsServed("unplaced")
}
