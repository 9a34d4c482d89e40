package clients

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/opensearch-project/opensearch-go/v4"
	"github.com/opensearch-project/opensearch-go/v4/opensearchapi"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const swapActions = `{"actions": [{"remove": {"index": "old", "alias": "scans"}}, {"add": {"index": "new", "alias": "scans", "is_write_index": true}}]}`

func startAliasCluster(t *testing.T) (url string) {
	cluster := testcluster.Start(t, devcluster.Options{ControllerCount: 1})
	cluster.RequireIndex("old", 2, 2)
	cluster.RequireIndex("new", 2, 2)
	return cluster.GetNodes()[0].URL
}

func TestGoClientSwapsAnAliasAndBlocksAnIndex(t *testing.T) {
	client, err := opensearchapi.NewClient(opensearchapi.Config{Client: opensearch.Config{Addresses: []string{startAliasCluster(t)}}})
	testutil.RequireNoError(t, err)
	ctx, aliases, scans := t.Context(), client.Indices.Alias, []string{"scans"}
	_, err = aliases.Put(ctx, opensearchapi.AliasPutReq{Indices: []string{"old"}, Alias: "scans"})
	testutil.RequireNoError(t, err)
	swapped, err := client.Aliases(ctx, opensearchapi.AliasesReq{Body: strings.NewReader(swapActions)})
	testutil.RequireNoError(t, err)
	blocked, err := client.Indices.Block(ctx, opensearchapi.IndicesBlockReq{Indices: []string{"old"}, Block: "write"})
	testutil.RequireNoError(t, err)
	written, err := client.Index(ctx, opensearchapi.IndexReq{Index: "scans", Body: strings.NewReader("{}")})
	testutil.RequireNoError(t, err)
	listed, err := aliases.Get(ctx, opensearchapi.AliasGetReq{Indices: []string{"*"}, Alias: scans})
	testutil.RequireNoError(t, err)
	table, err := client.Cat.Aliases(ctx, nil)
	testutil.RequireNoError(t, err)
	if !swapped.Acknowledged || !blocked.Indices[0].Blocked || written.Index != "new" || len(listed.GetIndices()["new"].Aliases) != 1 || table.Aliases[0].IsWriteIndex != "true" {
		t.Errorf("unexpected responses: %+v, %+v, %+v, %+v, %+v", swapped, blocked, written, listed, table)
	}
	if refused, err := client.Index(ctx, opensearchapi.IndexReq{Index: "old", Body: strings.NewReader("{}")}); err == nil || refused.Inspect().Response.StatusCode != http.StatusForbidden {
		t.Errorf("a write to the blocked index gives err=%v, expected status 403", err)
	}
	_, err = aliases.Delete(ctx, opensearchapi.AliasDeleteReq{Indices: []string{"new"}, Alias: scans})
	testutil.RequireNoError(t, err)
	if response, _ := aliases.Exists(ctx, opensearchapi.AliasExistsReq{Indices: []string{"new"}, Alias: scans}); response.StatusCode != http.StatusNotFound {
		t.Errorf("the deleted alias has status %d, expected 404", response.StatusCode)
	}
}

func TestJavaScriptClientSwapsAnAliasAndBlocksAnIndex(t *testing.T) {
	skipWithoutJavaScript(t)
	const script = `import { Client } from "@opensearch-project/opensearch";
const client = new Client({ node: process.argv[1] });
const { indices } = client;
console.log(JSON.stringify([
  (await indices.existsAlias({ name: "scans" })).body,
  (await indices.putAlias({ index: "old", name: "scans" })).body.acknowledged,
  (await indices.existsAlias({ name: "scans" })).body,
  (await indices.updateAliases({ body: ` + swapActions + ` })).body.acknowledged,
  (await indices.addBlock({ index: "old", block: "write" })).body.acknowledged,
  (await client.index({ index: "scans", body: {}, require_alias: true })).body._index,
  await client.index({ index: "old", body: {} }).catch((error) => error.body.error.type),
  (await indices.getAlias({ name: "scans" })).body,
  (await client.cat.aliases({ h: "alias,index" })).body,
  (await indices.deleteAlias({ index: "_all", name: "scans" })).body.acknowledged,
]));
await client.close();`
	command := exec.CommandContext(t.Context(), "node", "--input-type=module", "--eval", script, startAliasCluster(t))
	command.Dir, command.Stderr = "javascript", t.Output()
	const expected = `[false,true,true,true,true,"new","cluster_block_exception",{"new":{"aliases":{"scans":{"is_write_index":true}}}},"scans new\n",true]` + "\n"
	if output, err := command.Output(); err != nil || string(output) != expected {
		t.Errorf("the script printed %s, expected %s; err=%v", output, expected, err)
	}
}
