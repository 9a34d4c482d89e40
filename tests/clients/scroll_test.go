package clients

import (
	"bufio"
	"fmt"
	"maps"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/tests/testcluster"
)

// The scans are many times larger than a pipe's buffer, so a reader cannot finish before the test has read its output.
const scrolledScanCount = 4000

const elasticdumpPath = "javascript/node_modules/elasticdump/bin/elasticdump"

func getLargeScanSource(number int) string {
	return fmt.Sprintf(`{"number":%d,"note":"%s"}`, number, strings.Repeat("é", 250))
}

// requireWholeIndex runs Node.js, calls interrupt after the first line of output, and expects each of the first scans on one line.
func requireWholeIndex(t *testing.T, cluster *testcluster.Cluster, interrupt func(), arguments ...string) {
	command := exec.CommandContext(t.Context(), "node", arguments...)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.StdoutPipe()
	cluster.RequireNoError(err)
	cluster.RequireNoError(command.Start())
	numbers := map[int]bool{}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if len(numbers) == 0 {
			interrupt()
		}
		hit := gjson.Parse(lines.Text())
		number := int(hit.Get("_id").Int())
		if numbers[number] || hit.Get("_source").Raw != getLargeScanSource(number) || hit.Get("_routing").Str != fmt.Sprint("parcel-", number/4) {
			t.Errorf("%s printed a repeated or wrong line: %s", arguments[0], hit.Raw)
		}
		numbers[number] = true
	}
	maps.DeleteFunc(numbers, func(number int, _ bool) bool { return number >= scrolledScanCount })
	if err := command.Wait(); err != nil || len(numbers) != scrolledScanCount {
		t.Fatalf("%s printed %d of %d scans: %v\n%s", arguments[0], len(numbers), scrolledScanCount, err, errorOutput.String())
	}
}

func writeLargeScans(cluster *testcluster.Cluster, first int) {
	var body strings.Builder
	for number := first; number < first+scrolledScanCount; number++ {
		fmt.Fprintf(&body, `{"create":{"_id":"%d","routing":"parcel-%d"}}`+"\n%s\n", number, number/4, getLargeScanSource(number))
	}
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk?timeout=60s", body.String())
}

func TestElasticdumpReadsEveryOldDocumentDuringWrites(t *testing.T) {
	skipWithoutJavaScript(t)
	cluster, _ := startScanCluster(t)
	writeLargeScans(cluster, 0)
	requireWholeIndex(t, cluster, func() { writeLargeScans(cluster, scrolledScanCount) },
		elasticdumpPath, "--input="+cluster.GetNodes()[0].URL+"/scans", "--output=$", "--limit=250", "--intervalCap=1000")
}

func TestJavaScriptScrollHelperAndElasticdumpSurviveANodeFailure(t *testing.T) {
	skipWithoutJavaScript(t)
	cluster, _ := startScanCluster(t)
	writeLargeScans(cluster, 0)

	// Each victim has the primary of the shard that is read last. The first one also serves the client.
	victim, survivors := cluster.RequireAllCopies("scans", 5)
	requireWholeIndex(t, cluster, victim.Kill, "javascript/reader.js", victim.URL, survivors[0].URL)
	cluster.RequireNoError(victim.Start())
	cluster.RequireGreen()
	victim, survivors = cluster.RequireAllCopies("scans", 5)
	requireWholeIndex(t, cluster, victim.Kill, elasticdumpPath, "--input="+survivors[0].URL+"/scans", "--output=$", "--limit=1000")
}
