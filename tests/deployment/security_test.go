// Package deployment tests what an operator does with the command line, on real processes.
package deployment

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"syncset/internal/httpapi/catalog"
	"syncset/internal/service"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// runCommand runs syncset in a new directory, checks whether it succeeds, and returns its output.
func runCommand(t *testing.T, expectsSuccess bool, environment []string, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, testcluster.GetExecutable(t), arguments...)
	command.Dir, command.Env = t.TempDir(), append(os.Environ(), environment...)
	output, err := command.CombinedOutput()
	if (err == nil) != expectsSuccess {
		t.Fatalf("syncset %v: error=%v, output: %s", arguments, err, output)
	}
	return string(output)
}

func assertContains(t *testing.T, output, expected string) {
	t.Helper()
	if !strings.Contains(output, expected) {
		t.Errorf("output lacks %q: %s", expected, output)
	}
}

func getLastWord(output string) string {
	words := strings.Fields(output)
	return words[len(words)-1]
}

// The processes refuse before they bind, so nothing listens on these addresses.
func TestPlaintextOffLoopbackIsRefused(t *testing.T) {
	node := []string{"node", "--name=a", "--data-dir=data", "--controllers=127.0.0.1:1"}
	assertContains(t, runCommand(t, false, nil, append(node, "--http-listen=0.0.0.0:0")...), "--http-listen 0.0.0.0:0 is not a loopback address")
	assertContains(t, runCommand(t, false, []string{"SYNCSET_TRANSPORT_LISTEN=:0"}, node...), "--transport-listen :0 is not a loopback address")
	assertContains(t, runCommand(t, false, nil, "controller", "--name=a", "--data-dir=data", "--listen=:0"), "--insecure")
}

func TestWildcardAddressIsNotAdvertised(t *testing.T) {
	output := runCommand(t, false, nil, "node", "--name=a", "--data-dir=data", "--controllers=127.0.0.1:1", "--transport-advertise=0.0.0.0:9300")
	assertContains(t, output, "set --transport-advertise")
}

func TestExampleConfigurationsAreAccepted(t *testing.T) {
	for _, role := range []string{"node", "controller"} {
		path, err := filepath.Abs("../../deploy/" + role + ".yaml")
		if err != nil {
			t.Fatal(err)
		}
		// Loading the certificate is the first step after all settings are parsed.
		assertContains(t, runCommand(t, false, nil, role, "--config", path, "--data-dir=data", "--tls-dir=absent"), "--tls-dir: open absent/ca.crt")
	}
}

func TestCompletionAndVersion(t *testing.T) {
	assertContains(t, runCommand(t, true, nil, "completion", "bash"), "__start_syncset")
	assertContains(t, runCommand(t, true, nil, "__complete", "users", "re"), "reset-admin")
	assertContains(t, runCommand(t, true, nil, "version", "--json"), `"max_wire_version":`)
}

func TestLocalClusterIsReopenedInSecureMode(t *testing.T) {
	options := devcluster.Options{DataDirectory: t.TempDir()}
	options.Host, options.Port = testcluster.PickAddress()
	plaintext := testcluster.Start(t, options)
	plaintext.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/1", "{}")
	plaintext.RequireNoError(errors.Join(plaintext.Stop(), options.EnableSecurity()))
	testcluster.Start(t, options).RequireStatus(http.StatusOK, http.MethodGet, "/scans/_doc/1", "")
}

func TestSecureCluster(t *testing.T) {
	options := devcluster.Options{DataDirectory: t.TempDir()}
	options.Host, options.Port = testcluster.PickAddress()
	if err := options.EnableSecurity(); err != nil {
		t.Fatal(err)
	}
	cluster := testcluster.Start(t, options)
	cluster.RequireIndex("scans", 3, 2)
	environment := []string{"SYNCSET_URL=" + cluster.GetNodes()[0].URL, "SYNCSET_CA_FILE=" + options.Client.CAFile,
		"SYNCSET_USER=admin", "SYNCSET_PASSWORD=" + options.Client.Password}
	waitForWriteStatus := func(name, password string, expected int) {
		for _, node := range cluster.GetNodes() {
			nodeClient, err := client.New(client.Options{URLs: []string{node.URL}, Username: name, Password: password, CAFile: options.Client.CAFile})
			cluster.RequireNoError(err)
			testcluster.WaitUntil(t, func(ctx context.Context) error {
				response, err := nodeClient.Send(ctx, http.MethodPost, "/scans/_doc", []byte("{}"))
				if err == nil && response.StatusCode != expected {
					err = fmt.Errorf("%s: status %d, expected %d", node.Name, response.StatusCode, expected)
				}
				return err
			})
			nodeClient.Close()
		}
	}

	testcluster.WaitUntil(t, func(ctx context.Context) error {
		var exposition []byte // One of the nodes reports on the controllers.
		for _, node := range cluster.GetNodes() {
			if response, err := cluster.RequireClient(node).Send(ctx, http.MethodGet, "/metrics", nil); err == nil {
				exposition = append(exposition, response.Body...)
			}
		}
		if count := bytes.Count(exposition, []byte("syncset_cluster_controller_certificate_expiry_timestamp_seconds{")); count != len(cluster.GetControllers()) {
			return fmt.Errorf("/metrics has the certificate expiry of %d controllers", count)
		}
		return nil
	})

	scannerPassword := getLastWord(runCommand(t, true, environment, "users", "set", "scanner", "--grant=write:scans*", "--generate-password"))
	waitForWriteStatus("scanner", scannerPassword, http.StatusCreated)
	rotatedPassword := getLastWord(runCommand(t, true, environment, "users", "set", "scanner", "--generate-password", "--keep-old-password"))
	waitForWriteStatus("scanner", rotatedPassword, http.StatusCreated)
	waitForWriteStatus("scanner", scannerPassword, http.StatusCreated)
	runCommand(t, true, environment, "users", "set", "scanner", "--revoke-old-passwords")
	waitForWriteStatus("scanner", scannerPassword, http.StatusUnauthorized)
	scannerPassword = rotatedPassword
	assertContains(t, runCommand(t, true, environment, "users", "set", "a", "b", "--grant=create:scans", "--generate-password", "--json"), `{"name":"b","password":"ssk_`)
	runCommand(t, true, environment, "users", "set", "scanner", "--grant=read:scans*")
	waitForWriteStatus("scanner", scannerPassword, http.StatusForbidden)
	assertContains(t, runCommand(t, true, environment, "users", "list", "--json"), `{"name":"scanner","grants":["read:scans*"]}`)
	runCommand(t, true, environment, "users", "delete", "scanner")
	waitForWriteStatus("scanner", scannerPassword, http.StatusUnauthorized)

	controllers := "--controllers=" + cluster.RequireLeader().ListenAddress
	otherDirectory := filepath.Join(t.TempDir(), "tls")
	assertContains(t, runCommand(t, true, nil, "certs", "--hosts", options.Host, "--output-dir", otherDirectory), "Created a new CA")
	assertContains(t, runCommand(t, false, nil, "users", "reset-admin", controllers, "--tls-dir", otherDirectory, "--timeout=2s"), "certificate")
	assertContains(t, runCommand(t, false, nil, "init", controllers, "--timeout=2s"), "TLS")
	waitForWriteStatus("admin", options.Client.Password, http.StatusCreated)

	resetTime := time.Now()
	adminPassword := getLastWord(runCommand(t, true, nil, "users", "reset-admin", controllers, "--tls-dir", filepath.Join(options.DataDirectory, "tls")))
	if duration := time.Since(resetTime); duration < catalog.NodeQueryTimeout+service.MinDetectedPause {
		t.Errorf("reset-admin ended after %s, while a node may still accept the replaced password", duration)
	}
	waitForWriteStatus("admin", adminPassword, http.StatusCreated)
	waitForWriteStatus("admin", options.Client.Password, http.StatusUnauthorized)

	cluster.RequireNoError(cluster.Kill())
	cluster.RequireNoError(filepath.WalkDir(options.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || entry.Name() == devcluster.AdminPasswordFileName {
			return err
		}
		content, err := os.ReadFile(path)
		for _, password := range []string{options.Client.Password, scannerPassword, adminPassword} {
			if bytes.Contains(content, []byte(password)) {
				err = errors.Join(err, fmt.Errorf("%s contains a password", path))
			}
		}
		return err
	}))
}
