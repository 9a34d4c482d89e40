package resources

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"syncset/internal/certificates"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func waitForWrite(t *testing.T, nodeClient *client.Client) {
	t.Helper()
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		return nodeClient.SendJSON(ctx, http.MethodPost, "/scans/_doc", struct{}{}, nil)
	})
}

func TestExcessConnectionsAreRefused(t *testing.T) {
	const descriptorLimit = 512
	cluster := testcluster.Start(t, devcluster.Options{
		NodeCount: 1, ControllerCount: 1, NodeFlags: []string{"--log-segment-size=16KiB"},
		CommandPrefix: []string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, descriptorLimit), "sh"},
	})
	cluster.RequireIndex("scans", 1, 0)
	writer := cluster.RequireClient()
	waitForWrite(t, writer)
	var connections []net.Conn
	node := cluster.GetNodes()[0]
	for address, connectionCount := range map[string]int{strings.TrimPrefix(node.URL, "http://"): descriptorLimit + 64, node.ListenAddress: descriptorLimit / 2} {
		for range connectionCount {
			connection, err := net.Dial("tcp", address)
			cluster.RequireNoError(err)
			defer connection.Close()
			connections = append(connections, connection)
		}
	}
	for range 50 { // These need new log segments, and use the connection that is already open.
		cluster.RequireNoError(writer.SendJSON(t.Context(), http.MethodPost, "/scans/_doc?timeout=1m", map[string]string{"text": strings.Repeat("x", 8<<10)}, nil))
	}
	for _, connection := range connections {
		_ = connection.Close()
	}
	writer.Close()
	waitForWrite(t, writer)
}

func TestHangupReloadsCertificates(t *testing.T) {
	options := testcluster.Prepare(t, devcluster.Options{NodeCount: 2, ControllerCount: 1})
	if err := options.EnableSecurity(); err != nil {
		t.Fatal(err)
	}
	cluster := testcluster.Start(t, options)
	directory := filepath.Dir(options.Client.CAFile)
	sendHangups := func(expectedLogText string) {
		for _, process := range cluster.GetProcesses() {
			cluster.RequireNoError(syscall.Kill(process.GetPID(), syscall.SIGHUP))
			testcluster.WaitUntil(t, func(context.Context) error {
				if text, _ := os.ReadFile(process.LogPath); !strings.Contains(string(text), expectedLogText) && process.IsActive() {
					return fmt.Errorf("the log of %s lacks %q", process.Name, expectedLogText)
				}
				return nil
			})
			cluster.RequireNoError(process.TakeExitError())
		}
	}

	cluster.RequireNoError(os.WriteFile(filepath.Join(directory, certificates.MemberKeyFile), []byte("truncated"), 0o600))
	sendHangups("previous certificates stay in use")
	cluster.RequireClient().Close()
	cluster.RequireIndex("scans", 2, 1)

	cluster.RequireNoError(os.RemoveAll(directory))
	cluster.RequireNoError(certificates.CreateMemberDirectory(t.TempDir(), directory, []string{options.Host}, time.Hour))
	sendHangups("reloaded certificates")
	// A restarted node and a new client have only the new CA, and each write needs both nodes.
	cluster.RequireNoError(cluster.GetNodes()[1].Restart())
	for _, node := range cluster.GetNodes() {
		options.Client.URLs = []string{node.URL}
		nodeClient, err := client.New(options.Client)
		cluster.RequireNoError(err)
		defer nodeClient.Close()
		waitForWrite(t, nodeClient)
	}
}

func TestNodeOutlivesItsStandardError(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 1, ControllerCount: 1})
	cluster.RequireIndex("scans", 1, 0)
	node := cluster.GetNodes()[0]
	nodeClient := cluster.RequireClient(node)
	node.Kill()
	for _, state := range []string{"closed", "full"} {
		reader, writer, err := os.Pipe()
		cluster.RequireNoError(err)
		defer reader.Close()
		defer writer.Close()
		if state == "closed" {
			cluster.RequireNoError(reader.Close())
		} else { // The write ends at its deadline, with the pipe full.
			cluster.RequireNoError(writer.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)))
			_, _ = writer.Write(make([]byte, 4<<20))
		}
		t.Run(state, func(t *testing.T) {
			command := exec.Command(node.Command[0], node.Command[1:]...)
			command.Stderr = writer
			if err := command.Start(); err != nil {
				t.Fatal(err)
			}
			defer func() {
				_ = command.Process.Kill()
				_ = command.Wait() // It reports the signal.
			}()
			waitForWrite(t, nodeClient)
		})
	}
}
