package load

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/tools/bench"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

var requireNoError = testutil.RequireNoError

// runSyncset returns the standard output. Its error includes the standard error.
func runSyncset(ctx context.Context, executable string, arguments ...string) ([]byte, error) {
	var messages bytes.Buffer
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Stderr = &messages
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("syncset %s: %w\n%s%s", arguments, err, &messages, output)
	}
	return output, nil
}

func requireCorrectSummary(t *testing.T, output []byte) (summary bench.Summary) {
	t.Helper()
	requireNoError(t, json.Unmarshal(output, &summary))
	if summary.Lost == nil || *summary.Lost+summary.Stale+summary.Wrong+summary.AbandonedCount != 0 || summary.OperationCount == 0 || summary.ReadBackCount == 0 {
		t.Fatalf("summary is %s, expected checked operations and no violation", output)
	}
	return summary
}

func startProcess(t *testing.T, command []string) *devcluster.Process {
	t.Helper()
	process := devcluster.NewProcess(devcluster.Spec{Name: command[1]}, command, filepath.Join(t.TempDir(), "output.log"))
	requireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Stop() }) // Stop kills the process if it fails.
	return process
}

func startDev(t *testing.T, directory string, port int) (dev *devcluster.Process, manifest devcluster.Manifest) {
	t.Helper()
	dev = startProcess(t, []string{testcluster.GetExecutable(t), "dev", "--data-dir", directory, "--port", strconv.Itoa(port)})
	testcluster.WaitUntil(t, func(context.Context) error {
		requireNoError(t, dev.TakeExitError())
		content, err := os.ReadFile(filepath.Join(directory, devcluster.ManifestFileName))
		if err != nil {
			return err
		}
		return json.Unmarshal(content, &manifest)
	})
	return dev, manifest
}

func requireClosedPort(t *testing.T, url string) {
	t.Helper()
	testcluster.WaitUntil(t, func(context.Context) error { return devcluster.CheckAddressFree(strings.TrimPrefix(url, "http://")) })
}

func TestDevFollowsTheLocalClusterContract(t *testing.T) {
	t.Parallel()
	executable, directory, port := testcluster.GetExecutable(t), t.TempDir(), testcluster.ReserveDefaultHostPorts(t, 6)
	dev, manifest := startDev(t, directory, port)
	var urls []string
	for _, entry := range manifest.Processes {
		if entry.Role != devcluster.RoleNode {
			continue
		}
		if index := len(urls); entry.URL != fmt.Sprintf("http://127.0.0.1:%d", port+index) || entry.Rack != fmt.Sprintf("rack%d", index%3) {
			t.Errorf("node %d is %+v with --port %d", index, entry, port)
		}
		urls = append(urls, entry.URL)
	}
	if len(urls) != 6 || len(manifest.Processes) != 11 {
		t.Fatalf("cluster.json has %d nodes among %d processes, expected 6 among 11", len(urls), len(manifest.Processes))
	}
	if _, err := runSyncset(t.Context(), executable, "dev", "--data-dir", directory); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("a second dev on the directory gave %v, expected it to be in use", err)
	}
	clusterClient, err := client.New(client.Options{URLs: urls})
	requireNoError(t, err)
	requireNoError(t, clusterClient.CreateIndex(t.Context(), "bench", 12, 2))

	// Two generators run while a node is killed from outside and restarted with its command.
	killTime := time.Now().Add(2 * time.Second)
	resultPaths, benchErrors := []string{filepath.Join(directory, "a.gz"), filepath.Join(directory, "b.gz")}, make(chan error, 2)
	for _, path := range resultPaths {
		go func() {
			_, err := runSyncset(t.Context(), executable, "bench", "--url", strings.Join(urls, ","), "--rate", "300", "--connections", "30",
				"--warm-up", "0s", "--duration", "8s", "--output", path)
			benchErrors <- err
		}()
	}
	time.Sleep(time.Until(killTime))
	victim := manifest.Processes[1]
	requireNoError(t, syscall.Kill(victim.PID, syscall.SIGKILL))
	testcluster.WaitUntil(t, func(context.Context) error {
		if syscall.Kill(victim.PID, 0) == nil {
			return fmt.Errorf("pid %d still exists", victim.PID)
		}
		return nil
	})
	restarted := startProcess(t, victim.Command)
	requireNoError(t, <-benchErrors)
	requireNoError(t, <-benchErrors)
	svgPath := filepath.Join(directory, "timeline.svg")
	output, err := runSyncset(t.Context(), executable, append([]string{"bench", "merge", "--svg", svgPath}, resultPaths...)...)
	requireNoError(t, err)
	if summary := requireCorrectSummary(t, output); summary.OfferedRate != 600 || len(summary.Seeds) != 2 {
		t.Errorf("merged summary is %s, expected two generators with 600 requests/s", output)
	}
	_, err = os.Stat(svgPath)
	requireNoError(t, err)

	countDocuments := func() int {
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
		defer cancel()
		requireNoError(t, clusterClient.WaitForGreen(ctx, len(urls)))
		_, err := runSyncset(ctx, executable, "verify", "--url", urls[0])
		requireNoError(t, err)
		var response struct{ Count int }
		requireNoError(t, clusterClient.SendJSON(ctx, "GET", "/bench/_count", nil, &response))
		return response.Count
	}
	documentCount := countDocuments()
	requireNoError(t, restarted.Stop())
	requireNoError(t, dev.Stop())
	dev, _ = startDev(t, directory, port)
	if reopenedCount := countDocuments(); reopenedCount != documentCount || documentCount == 0 {
		t.Errorf("the reopened cluster has %d documents, expected %d", reopenedCount, documentCount)
	}
	if runtime.GOOS == "linux" {
		dev.Kill()
		for _, url := range urls {
			requireClosedPort(t, url)
		}
	}
}

func TestDevNamesABusyPort(t *testing.T) {
	t.Parallel()
	port := testcluster.ReserveDefaultHostPorts(t, 6)
	address := fmt.Sprintf("127.0.0.1:%d", port+2)
	listener, err := net.Listen("tcp", address)
	requireNoError(t, err)
	defer listener.Close()
	_, err = runSyncset(t.Context(), testcluster.GetExecutable(t), "dev", "--data-dir", t.TempDir(), "--port", strconv.Itoa(port))
	if err == nil || !strings.Contains(err.Error(), address) || !strings.Contains(err.Error(), "choose another --port") {
		t.Errorf("error is %v, expected one that names %s", err, address)
	}
}

func TestBenchRunsEveryWorkload(t *testing.T) {
	t.Parallel()
	testcluster.AcquireCapacity(t, 6)
	executable := testcluster.GetExecutable(t)
	arguments := []string{"bench", "--warm-up", "0s", "--duration", "1m", "--requests", "60", "--connections", "6", "--parcels", "3"}
	output, err := runSyncset(t.Context(), executable, append(arguments, "--nodes", "3", "--controllers", "1")...)
	requireNoError(t, err)
	requireCorrectSummary(t, output)

	cluster := testcluster.Start(t, devcluster.Options{})
	for _, name := range bench.ListWorkloads() {
		output, err := runSyncset(t.Context(), executable, append(arguments, "--workload", name, "--url", strings.Join(cluster.GetClientOptions().URLs, ","))...)
		requireNoError(t, err)
		requireCorrectSummary(t, output)
	}
}
