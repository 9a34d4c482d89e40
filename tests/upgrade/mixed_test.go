package upgrade

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// administrativeRequests have a method, a path, a body and a text of the expected response. NAME is new for each run.
var administrativeRequests = [][4]string{
	{"PUT", "/_index_template/NAME", `{"index_patterns":["NAME*"],"template":{"settings":{"number_of_shards":3,"retention":"1d"}}}`, ""},
	{"PUT", "/NAME/_doc/1?timeout=60s", `{"event":"arrived"}`, "created"},
	{"PUT", "/NAME/_settings", `{"retention":"2d"}`, ""},
	{"GET", "/_cluster/health?wait_for_status=green&timeout=60s", "", "green"},
	{"POST", "/NAME/_forcemerge", "", `"failed":0`},
	{"PUT", "/_snapshot/NAME", `{"type":"fs","settings":{"location":"NAME"}}`, ""},
	{"POST", "/_snapshot/NAME/_verify", "", "node2"},
	{"PUT", "/_snapshot/NAME/first?wait_for_completion=true", `{"indices":"NAME"}`, "SUCCESS"},
	{"PUT", "/_snapshot/NAME/second?wait_for_completion=true", `{"indices":"NAME"}`, "SUCCESS"},
	{"GET", "/_snapshot/NAME/_all", "", "second"},
	{"GET", "/_snapshot/NAME/first/_status", "", "SUCCESS"},
	{"DELETE", "/_snapshot/NAME/first", "", ""},
	{"POST", "/_snapshot/NAME/_cleanup", "", "deleted_bytes"},
	{"DELETE", "/NAME", "", ""},
	{"POST", "/_snapshot/NAME/second/_restore?wait_for_completion=true", `{"include_global_state":true}`, `"failed":0`},
	{"GET", "/NAME/_doc/1?timeout=60s", "", "arrived"},
	{"GET", "/NAME/_search", "", "arrived"},
	{"GET", "/_syncset/changes/NAME", "", "arrived"},
	{"GET", "/_cat/indices/NAME?h=docs.count", "", "1"},
	{"GET", "/_syncset/nodes", "", "node2"},
	{"GET", "/_syncset/status", "", "gateway1"},
	{"GET", "/metrics", "", "syncset_"},
	{"DELETE", "/_snapshot/NAME", "", ""},
}

// Each node and gateway serves the administrative routes and the commands of both releases, under a leader of either.
func TestEveryProcessOfAMixedClusterServesAdministrators(t *testing.T) {
	previous, latest := buildReleases(t)
	options := testcluster.Prepare(t, devcluster.Options{Executable: previous, NodeCount: 3, ControllerCount: 1, GatewayCount: 2,
		NodeFlags: []string{"--repository-path", t.TempDir()}})
	testutil.RequireNoError(t, options.EnableSecurity())
	cluster := testcluster.Start(t, options)
	nodes, gateways := cluster.GetNodes(), cluster.GetGateways()
	runRequests := func(name string, process *devcluster.Process) {
		for _, request := range administrativeRequests {
			path, body := strings.ReplaceAll(request[1], "NAME", name), strings.ReplaceAll(request[2], "NAME", name)
			response, err := cluster.RequireClient(process).Send(t.Context(), request[0], path, []byte(body))
			cluster.RequireNoError(err)
			if response.StatusCode >= http.StatusMultipleChoices || !strings.Contains(string(response.Body), request[3]) {
				t.Errorf("%s %s returned %d %s, expected a success with %q", request[0], path, response.StatusCode, response.Body, request[3])
			}
		}
		for _, executable := range []string{previous, latest} {
			for _, arguments := range [][]string{{"verify"}, {"export", "--index", name}, {"changes", "--index", name, "--cursor-file", filepath.Join(t.TempDir(), "cursor")}} {
				command := exec.CommandContext(t.Context(), executable, append(arguments,
					"--url", process.URL, "--user", options.Client.Username, "--password", options.Client.Password, "--ca-file", options.Client.CAFile)...)
				if output, err := command.CombinedOutput(); err != nil || arguments[0] != "verify" && !strings.Contains(string(output), "arrived") {
					t.Errorf("%s returned %v and printed %q, expected a success", command, err, output)
				}
			}
		}
	}
	for step, replacement := range []struct {
		executable string
		processes  []*devcluster.Process
	}{
		{latest, []*devcluster.Process{nodes[0], gateways[0]}},
		{latest, []*devcluster.Process{nodes[1], cluster.GetControllers()[0]}},
		{previous, []*devcluster.Process{nodes[0], cluster.GetControllers()[0]}},
	} {
		for _, process := range replacement.processes {
			cluster.RequireNoError(process.Stop())
			process.Command[0] = replacement.executable
			cluster.RequireNoError(process.Start())
		}
		cluster.RequireGreen()
		for _, process := range slices.Concat(nodes, gateways) {
			testcluster.WaitUntil(t, func(ctx context.Context) error {
				return cluster.RequireClient(process).SendJSON(ctx, http.MethodGet, "/_cat/cluster_manager?format=json", nil, nil)
			})
			runRequests(fmt.Sprint(process.Name, "-", step), process)
		}
	}
}
