package upgrade

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// Release 0.4.0 lets the higher of two timestamps win in a merge.
func TestImportThroughAnUpgradedGatewayKeepsTheWritesOfAPreviousPrimary(t *testing.T) {
	previous, latest := buildReleases(t)
	cluster := testcluster.Start(t, testcluster.Prepare(t, devcluster.Options{Executable: previous, NodeCount: 1, ControllerCount: 1, GatewayCount: 1}))
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/scans", `{"settings":{"number_of_shards":1,"number_of_replicas":0}}`)
	const source = `{"writer":"client"}`
	for _, id := range []string{"updated", "deleted"} {
		cluster.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/"+id+"?version_type=external&version=1700000000", source)
	}
	const lineFormat = `{"_id":%q,"_version":1700000001,%s,"_max_primary_term":1}` + "\n"
	path, gateway := filepath.Join(t.TempDir(), "salvaged.jsonl"), cluster.GetGateways()[0]
	cluster.RequireNoError(os.WriteFile(path, fmt.Appendf(nil, strings.Repeat(lineFormat, 4),
		"updated", `"_source":{}`, "deleted", `"_deleted":true`, "missing", `"_source":{}`, "tombstone", `"_deleted":true`), 0o600))
	for _, step := range []struct {
		process       *devcluster.Process
		rejectedCount int
	}{{gateway, 3}, {cluster.GetNodes()[0], 2}} {
		cluster.RequireNoError(step.process.Stop())
		step.process.Command[0] = latest
		cluster.RequireNoError(step.process.Start())
		cluster.RequireGreen()
		_, err := testcluster.RunCommand(t, "import", "--url", gateway.URL, "--index", "scans", path)
		if expected := fmt.Sprintf("rejected lines: %d;", step.rejectedCount); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("after the upgrade of %s the import returned %v, expected %q", step.process.Name, err, expected)
		}
		for id, expected := range map[string]string{"updated": source, "deleted": source, "missing": "{}"} {
			if actual := cluster.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_source/"+id, ""); string(actual) != expected {
				t.Errorf("document %q is %s, expected %s", id, actual, expected)
			}
		}
	}
}
