package backup

import (
	"testing"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestRestoreBringsBackAliasesAndBlocksWithoutDisruptingALiveAlias(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 1, ControllerCount: 1, NodeFlags: []string{"--repository-path", t.TempDir()}})
	cluster.RequireIndex("scans-1", 1, 0)
	cluster.RequireIndex("scans-2", 1, 0)
	s := newSession(t, cluster, cluster.GetNodes()[0])
	s.requireStatus(200, "PUT /scans-1/_alias/scans", "")
	s.requireStatus(201, "PUT /scans/_doc/1?timeout=60s", "{}")
	s.requireStatus(200, "PUT /scans/_block/write", "")
	s.requireStatus(200, "PUT /_snapshot/backups", `{"type":"fs","settings":{"location":"."}}`)
	s.requireStatus(200, "PUT /_snapshot/backups/first?wait_for_completion=true", `{"indices":"scans"}`, `"indices":["scans-1"]`)

	const restore, renaming = "POST /_snapshot/backups/first/_restore?wait_for_completion=true", `"rename_pattern":".+","rename_replacement":`
	s.requireStatus(400, restore, `{`+renaming+`"copy"}`, "include_aliases")
	s.requireStatus(400, restore, `{`+renaming+`"scans","include_aliases":false}`, "an alias has that name")
	s.requireStatus(200, restore, `{`+renaming+`"copy","include_aliases":false,"ignore_index_settings":["index.blocks.write"]}`)
	s.requireStatus(201, "PUT /copy/_doc/2?timeout=60s", "{}")

	s.requireStatus(200, "POST /_aliases", `{"actions":[{"remove_index":{"index":"scans-1"}},{"add":{"index":"scans-2","alias":"scans"}}]}`, `"acknowledged":true`)
	s.requireStatus(400, restore, "{}", "include_aliases")
	s.requireStatus(200, "DELETE /scans-2", "")
	s.requireStatus(200, restore, "{}")
	s.requireStatus(200, "GET /scans/_doc/1?timeout=60s", "", `"_index":"scans-1"`)
	s.requireStatus(403, "PUT /scans/_doc/2?timeout=60s", "{}")
}
