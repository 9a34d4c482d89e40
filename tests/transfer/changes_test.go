package transfer

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// writeScans stores scans first through end-1, each with its parcel's state, for three customers.
func writeScans(cluster *testcluster.Cluster, index string, first, end int) {
	var body strings.Builder
	for number := first; number < end; number++ {
		fmt.Fprintf(&body, `{"create":{"_id":"scan-%d","routing":"P%d"}}`+"\n"+`{"customer":"c'%d"}`+"\n"+`{"index":{"_id":"state-P%[2]d","routing":"P%[2]d"}}`+"\n"+`{"last":%[1]d}`+"\n",
			number, number%10, number%3)
	}
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/"+index+"/_bulk?timeout=60s", body.String())
}

// startKillable starts command in a process group of its own. killGroup ends all of its processes.
func startKillable(t *testing.T, command *exec.Cmd) (killGroup func()) {
	command.SysProcAttr, command.Stderr = &syscall.SysProcAttr{Setpgid: true}, t.Output()
	testutil.RequireNoError(t, command.Start())
	killGroup = func() {
		if command.ProcessState == nil {
			_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
			_ = command.Wait()
		}
	}
	t.Cleanup(killGroup)
	return killGroup
}

func waitForText(t *testing.T, expected string, getActual func() string) {
	t.Helper()
	testcluster.WaitUntil(t, func(context.Context) error {
		if actual := getActual(); actual != expected {
			return fmt.Errorf("got %q, expected %q", actual, expected)
		}
		return nil
	})
}

func requireCommandError(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	if _, err := testcluster.RunCommand(t, arguments...); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected it to contain %q", err, expected)
	}
}

func TestChangesCommandThroughAGateway(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{ControllerCount: 1, GatewayCount: 1, NodeFlags: []string{"--tombstone-retention=1s"}})
	cluster.RequireIndex("scans", 40, 2)
	writeScans(cluster, "scans", 0, 100)
	directory := t.TempDir()
	cursorPath, outputPath := filepath.Join(directory, "cursor"), filepath.Join(directory, "output")
	arguments := []string{"changes", "--url", cluster.GetGateways()[0].URL, "--cursor-file", cursorPath, "--index", "scans"}
	for _, expectedCount := range []int{110, 0} {
		output, err := testcluster.RunCommand(t, arguments...)
		if cluster.RequireNoError(err); strings.Count(output, "\n") != expectedCount {
			t.Fatalf("the output has %d lines, expected %d:\n%s", strings.Count(output, "\n"), expectedCount, output)
		}
	}

	// A follower that is killed, and then loses a primary, prints every new scan at least once.
	output, err := os.OpenFile(outputPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	cluster.RequireNoError(err)
	defer output.Close()
	for round := 1; round <= 2; round++ {
		_, err := output.WriteString(`{"_id":"partial`)
		cluster.RequireNoError(err)
		follower := exec.Command(testcluster.GetExecutable(t), append(arguments, "--follow")...)
		follower.Stdout = output
		killFollower := startKillable(t, follower)
		if round == 2 {
			cluster.GetNodes()[0].Kill()
		}
		writeScans(cluster, "scans", 100*round, 100*round+100)
		waitForText(t, fmt.Sprint(100*round), func() string {
			content, _ := os.ReadFile(outputPath)
			ids := map[string]bool{}
			for _, id := range regexp.MustCompile(`(?m)^\{"_id":"scan-\d+"`).FindAllString(string(content), -1) {
				ids[id] = true
			}
			return fmt.Sprint(len(ids))
		})
		if content, _ := os.ReadFile(outputPath); strings.Count(string(content), "partial\n") != round {
			t.Errorf("round %d continued the partial line that preceded it", round)
		}
		requireCommandError(t, "another process is using --cursor-file", arguments...)
		killFollower()
	}

	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/other", `{"settings":{"number_of_shards":40,"number_of_replicas":1}}`)
	requireCommandError(t, "belongs to index [scans]", append(arguments, "--index", "other")...)
	oldCursors, err := os.ReadFile(cursorPath)
	cluster.RequireNoError(err)
	cluster.RequireStatus(http.StatusOK, http.MethodDelete, "/scans/_doc/scan-1?routing=P1", "")
	testcluster.WaitUntil(t, func(context.Context) error {
		cluster.RequireNoError(os.WriteFile(cursorPath, oldCursors, 0o600))
		if _, err := testcluster.RunCommand(t, arguments...); err == nil || !strings.Contains(err.Error(), "[cursor] is too old") {
			return fmt.Errorf("the error is %w, expected a 410 after the tombstone's purge", err)
		}
		return nil
	})
	requireCommandError(t, "run again with --resume", arguments...)
	writeScans(cluster, "scans", 300, 301)
	if output, err := testcluster.RunCommand(t, append(arguments, "--resume")...); err != nil || !strings.Contains(output, `"scan-300"`) || strings.Contains(output, `"scan-2"`) {
		t.Errorf("--resume ends with %v, expected the new scan and none of the first run's in:\n%s", err, output)
	}
	requireCommandError(t, "expected a shard number or a range within 0-39", append(arguments, "--shards", "0-40")...)
	writeScans(cluster, "scans", 400, 500)
	lineCount := 0
	for _, shards := range []string{"0-9", "10-39", "0-39"} {
		output, err := testcluster.RunCommand(t, append(arguments, "--shards", shards)...)
		cluster.RequireNoError(err)
		if lineCount += strings.Count(output, "\n"); (lineCount == 200) == (shards == "0-9") {
			t.Errorf("the runs through --shards %s have printed %d of 200 changes", shards, lineCount)
		}
	}
	cluster.RequireNoError(os.WriteFile(cursorPath, []byte("{\"0-31\": \n"), 0o600))
	requireCommandError(t, "is not a readable JSON object", arguments...)
}
