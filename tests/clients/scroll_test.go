package clients

import (
	"bufio"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// The scans are many times larger than a pipe's buffer, so a reader cannot finish before the test has read its output.
const scrolledScanCount = 4000

func getLargeScanSource(number int) string {
	return fmt.Sprintf(`{"number":%d,"note":"%s"}`, number, strings.Repeat("é", 250))
}

// requireWholeIndex runs Node.js, kills victim after the first line of output, and expects each scan on one line.
func requireWholeIndex(t *testing.T, cluster *testcluster.Cluster, victim *devcluster.Process, arguments ...string) {
	command := exec.CommandContext(t.Context(), "node", arguments...)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.StdoutPipe()
	cluster.RequireNoError(err)
	cluster.RequireNoError(command.Start())
	numbers := map[int]bool{}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if len(numbers) == 0 {
			victim.Kill()
		}
		hit := gjson.Parse(lines.Text())
		number := int(hit.Get("_id").Int())
		if numbers[number] || hit.Get("_source").Raw != getLargeScanSource(number) || hit.Get("_routing").Str != fmt.Sprint("parcel-", number/4) {
			t.Errorf("%s printed a repeated or wrong line: %s", arguments[0], hit.Raw)
		}
		numbers[number] = true
	}
	if err := command.Wait(); err != nil || len(numbers) != scrolledScanCount {
		t.Fatalf("%s printed %d of %d scans: %v\n%s", arguments[0], len(numbers), scrolledScanCount, err, errorOutput.String())
	}
}

func TestJavaScriptScrollHelperAndElasticdumpSurviveANodeFailure(t *testing.T) {
	skipWithoutJavaScript(t)
	cluster, _ := startScanCluster(t)
	var body strings.Builder
	for number := range scrolledScanCount {
		fmt.Fprintf(&body, `{"create":{"_id":"%d","routing":"parcel-%d"}}`+"\n%s\n", number, number/4, getLargeScanSource(number))
	}
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk?timeout=60s", body.String())

	// Each victim has the primary of the shard that is read last. The first one also serves the client.
	victim, survivors := cluster.RequireCopies("scans", 5)
	requireWholeIndex(t, cluster, victim, "javascript/reader.js", victim.URL, survivors[0].URL)
	cluster.RequireNoError(victim.Start())
	cluster.RequireGreen()
	victim, survivors = cluster.RequireCopies("scans", 5)
	requireWholeIndex(t, cluster, victim, "javascript/node_modules/elasticdump/bin/elasticdump", "--input="+survivors[0].URL+"/scans", "--output=$", "--limit=1000")
}
