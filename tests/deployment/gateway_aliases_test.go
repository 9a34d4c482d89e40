package deployment

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/tools/devcluster"
)

func TestGatewayChangesOnlyTheAliasesWithinItsGrants(t *testing.T) {
	c, dataDirectory := startClusterWithUsers(t, devcluster.Options{GatewayCount: 1}, "--grant", "admin:scans*")
	c.RequireStatus(http.StatusOK, http.MethodPut, "/private/_alias/scans-private", "")
	c.RequireStatus(http.StatusOK, http.MethodPut, "/_index_template/daily", `{"index_patterns":["scans-day-*"],"template":{"aliases":{"days":{}}}}`)
	for _, request := range [][3]string{
		{"PUT /scans/_alias/scans-current", "", `"acknowledged":true`},
		{"PUT /scans-2", `{"aliases":{"scans-current":{"is_write_index":true}}}`, `"acknowledged":true`},
		{"PUT /scans-current/_doc/1", "{}", `"_index":"scans-2"`},
		{"POST /_aliases", `{"actions":[{"remove_index":{"index":"scans"}},{"add":{"index":"scans-2","alias":"scans"}}]}`, `"acknowledged":true`},
		{"PUT /scans-private/_doc/1", "{}", "security_exception"},
		{"PUT /scans-day-1/_doc/1", "{}", `"result":"created"`},
		// The controller could create this index from its name, but that would drop the setting.
		{"PUT /scans-day-2", `{"settings":{"number_of_shards":1}}`, "exceed the grants"},
	} {
		assertContains(t, sendAsUser(t, c.GetGateways()[0], dataDirectory, "scans-admin", request[0], request[1]), request[2])
	}

	g := startBareGateway(t, c, dataDirectory, "admin:scans*")
	g.executeAdmin(&protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStateVersion{GetStateVersion: true}})
	state := g.state.Load()
	for index, alias := range map[string]string{"scans-2": "scans-private", "scans-day-1": "other", "private": "scans-other"} {
		replacement := &protocol.Index{Uuid: state.Indices[index].Uuid, Aliases: []*protocol.Alias{{Name: alias}}}
		change := &protocol.AliasChange{Indices: []*protocol.Index{replacement}, BaseStateVersion: state.Version}
		assertContains(t, g.executeAdmin(&protocol.AdminRequest{Operation: &protocol.AdminRequest_ChangeAliases{ChangeAliases: change}}).ErrorReason, "exceeds the grants")
	}
	fences := &protocol.AliasFences{IndexUuids: []string{state.Indices["scans-2"].Uuid}, StateVersion: state.Version}
	assertContains(t, g.executeAdmin(&protocol.AdminRequest{Operation: &protocol.AdminRequest_ConfirmAliasFences{ConfirmAliasFences: fences}}).ErrorReason, "send this request to a node")
}

func TestGatewayAcknowledgesAnAliasThatAnIndexOutsideItsGrantsHas(t *testing.T) {
	c, dataDirectory := startClusterWithUsers(t, devcluster.Options{GatewayCount: 1}, "--grant", "admin:scans*")
	c.RequireStatus(http.StatusOK, http.MethodPut, "/_index_template/daily", `{"index_patterns":["scans-day-*"],"template":{"aliases":{"scans-all":{}}}}`)
	c.RequireStatus(http.StatusOK, http.MethodPut, "/private/_alias/scans-all", "")
	c.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_alias/scans-own", "")
	for _, request := range [][3]string{
		{"PUT /scans-day-1?timeout=10s", "", `"acknowledged":true`},
		// An automatic creation waits for no fence, so the next request finds the alias unfenced.
		{"PUT /scans-day-2/_doc/1", "{}", `"result":"created"`},
		{"POST /_aliases?timeout=10s", `{"actions":[{"remove":{"index":"scans","alias":"scans-*"}}]}`, `"acknowledged":true`},
	} {
		assertContains(t, sendAsUser(t, c.GetGateways()[0], dataDirectory, "scans-admin", request[0], request[1]), request[2])
	}
}

func TestGatewayAcknowledgesNoAliasChangeBeforeEveryShardEnforcesIt(t *testing.T) {
	c, dataDirectory := startClusterWithUsers(t, devcluster.Options{GatewayCount: 1}, "--grant", "admin:scans*")
	c.RequireStatus(http.StatusOK, http.MethodPut, "/single", `{"settings":{"number_of_shards":3,"number_of_replicas":0},"aliases":{"scans-all":{}}}`)
	c.RequireStatus(http.StatusOK, http.MethodPut, "/_index_template/daily", `{"index_patterns":["scans-day-*"],"template":{"aliases":{"scans-all":{}}}}`)
	c.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_alias/scans-own", "")
	node, _ := c.RequireCopies("single", 1) // The primary of shard 0 runs the fence.
	node.Kill()
	requireResponse := func(requestLine, body, expected string) {
		t.Helper()
		assertContains(t, sendAsUser(t, c.GetGateways()[0], dataDirectory, "scans-admin", requestLine, body), expected)
	}
	requireResponse("PUT /scans-day-1?timeout=3s", "", `"acknowledged":false`)
	requireResponse("PUT /scans/_alias/scans-own?timeout=10s", `{"is_write_index":true}`, `"acknowledged":true`)
	c.RequireNoError(node.Start())
	requireResponse("POST /_aliases?timeout=15s", `{"actions":[{"remove":{"index":"scans","alias":"scans-*"}}]}`, `"acknowledged":true`)
}

// Each fence of the index then ends after its next change.
func TestGatewayAcknowledgesAnAliasWhileOthersOfItsIndexKeepChanging(t *testing.T) {
	c, dataDirectory := startClusterWithUsers(t, devcluster.Options{GatewayCount: 1}, "--grant", "admin:scans*")
	putAlias := func(name, timeout string, isWriteIndex bool) string {
		return sendAsUser(t, c.GetGateways()[0], dataDirectory, "scans-admin", "PUT /scans/_alias/"+name+"?timeout="+timeout, fmt.Sprintf(`{"is_write_index":%t}`, isWriteIndex))
	}
	putAlias("scans-own", "10s", false)
	var isOver atomic.Bool
	var changes sync.WaitGroup
	for number := range 4 {
		changes.Go(func() {
			for isWriteIndex := true; !isOver.Load(); isWriteIndex = !isWriteIndex {
				putAlias(fmt.Sprint("scans-other-", number), "60ms", isWriteIndex)
			}
		})
	}
	defer changes.Wait()
	defer isOver.Store(true)
	for number := 0; number < 10 && !t.Failed(); number++ {
		assertContains(t, putAlias("scans-own", "8s", number%2 == 0), `"acknowledged":true`)
	}
}
