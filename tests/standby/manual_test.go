package standby

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/testutil"
	"syncset/internal/timeutil"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func waitForValue(t *testing.T, cluster *testcluster.Cluster, path, query, expected string) {
	t.Helper()
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		response, err := cluster.RequireClient().Send(ctx, http.MethodGet, path, nil)
		if err == nil && gjson.GetBytes(response.Body, query).String() != expected {
			return fmt.Errorf("%s is %s, expected %s=%s", path, response.Body, query, expected)
		}
		return err
	})
}

func waitUntilCaughtUp(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	waitForValue(t, cluster, "/_syncset/standby/scans", `shards.#(state!="caught_up")#`, "[]")
}

// startScanner sends scans to site, and retries only the statuses that parcel-tracking.md of release 0.5.0 lists.
// finishScanner sends the pending scan to newSite, and returns the number of scans that have left the scanner's queue.
func startScanner(t *testing.T, site *testcluster.Cluster) (finishScanner func(newSite *testcluster.Cluster) (scanCount int)) {
	scanCount, siteClient := 0, site.RequireClient()
	sendScan := func(siteClient *client.Client) {
		response, err := siteClient.Send(t.Context(), http.MethodPut, fmt.Sprint("/scans/_create/scan-", scanCount), []byte("{}"))
		if err == nil && response.StatusCode != http.StatusTooManyRequests && response.StatusCode < http.StatusInternalServerError {
			scanCount++
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	var scanner sync.WaitGroup
	scanner.Go(func() {
		for timeutil.SleepFor(ctx, time.Millisecond) {
			sendScan(siteClient)
		}
	})
	t.Cleanup(scanner.Wait)
	return func(newSite *testcluster.Cluster) int {
		cancel()
		scanner.Wait()
		sendScan(siteClient)
		sendScan(newSite.RequireClient())
		return scanCount
	}
}

func TestManualRunsAsWritten(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	options := devcluster.Options{NodeCount: 1, ControllerCount: 1, NodeFlags: []string{"--repository-path", t.TempDir()}}
	east, west, directory := testcluster.Start(t, options), testcluster.Start(t, options), t.TempDir()
	page, err := os.ReadFile("../../docs/standby.md")
	testutil.RequireNoError(t, err)
	scripts := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1)
	// newNextScript replaces the shell by a final replicator, so that killing it leaves no process.
	newNextScript := func() *exec.Cmd {
		script := regexp.MustCompile(`syncset replicate .* scans\n`).ReplaceAllString(string(scripts[0][1]), "exec $0")
		command := exec.CommandContext(t.Context(), "sh", "-ec", `curl() { command curl --silent --show-error --fail-with-body "$@"; }`+"\n"+script)
		command.Env = append(os.Environ(), "EAST="+joinURLs(east), "WEST="+joinURLs(west), "PATH="+filepath.Dir(testcluster.GetExecutable(t))+":"+os.Getenv("PATH"))
		command.Dir, scripts = directory, scripts[1:]
		return command
	}
	runNextScript := func(expected string) {
		t.Helper()
		command := newNextScript()
		if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), expected) {
			t.Fatalf("%s\nhas the output %s and the error %v, expected %q", command, output, err, expected)
		}
	}
	startNextScript := func() (kill func()) {
		command := newNextScript()
		testutil.RequireNoError(t, command.Start())
		kill = func() { _, _ = command.Process.Kill(), command.Wait() } // It may have exited after a promotion.
		t.Cleanup(kill)
		return kill
	}

	east.RequireIndex("scans", 2, 0)
	east.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/restored", "{}")
	east.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type":"fs","settings":{"location":"backups"}}`)
	east.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/monday?wait_for_completion=true", "")
	west.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type":"fs","settings":{"location":"backups","readonly":true}}`)
	east.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/replicated", "{}")
	runNextScript("monday")
	killReplicator := startNextScript()
	waitUntilCaughtUp(t, west)
	waitForValue(t, west, "/scans/_count", "count", "2")
	killReplicator()
	runNextScript("Standby index scans has a lag of")
	if metrics := string(west.RequireStatus(http.StatusOK, http.MethodGet, "/metrics", "")); !strings.Contains(metrics, "\nsyncset_cluster_standby_lag_seconds ") {
		t.Errorf("without a replicator the metrics are:\n%s\nexpected the standby's lag", metrics)
	}

	east.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/tail", "{}")
	east.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/state?version=20&version_type=external", `{"site":"east"}`)
	runNextScript("is promoted, and takes writes. Its lag was")
	west.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/west", `{"type":"fs","settings":{"location":"west"}}`)
	west.RequireStatus(http.StatusCreated, http.MethodPost, "/_plugins/_sm/policies/nightly",
		`{"creation":{"schedule":{"cron":{"expression":"0 2 * * *","timezone":"UTC"}}},"snapshot_config":{"repository":"west"}}`)
	west.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/state?version=10&version_type=external", `{"site":"west"}`)
	runNextScript("1 applied, 0 already present, 1 conflicts")
	waitForValue(t, west, "/scans/_doc/state", "_source.site", "west")
	runNextScript("1 imported")

	startNextScript()
	waitUntilCaughtUp(t, east)
	west.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/last", "{}")
	finishScanner := startScanner(t, west)
	runNextScript("0 applied, 0 already present, 0 conflicts")
	scanCount := finishScanner(east)
	east.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/after-the-move", "{}")
	waitForValue(t, east, "/scans/_count", "count", fmt.Sprint(6+scanCount))
	waitForValue(t, east, "/scans/_doc/state", "_source.site", "east")
	if len(scripts) > 0 {
		t.Errorf("the test has not run %s", scripts[0][1])
	}
}
