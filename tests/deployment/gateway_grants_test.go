package deployment

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const userPassword = "password-of-the-test"

// startClusterWithUsers starts a secure cluster with the indices "scans" and "private", and a user for each
// role. Its gateway, if options has one, gets a certificate from `syncset certs --gateway` with certsFlags.
func startClusterWithUsers(t *testing.T, options devcluster.Options, certsFlags ...string) (_ *testcluster.Cluster, dataDirectory string) {
	t.Parallel()
	options.ControllerCount = 1
	options = testcluster.Prepare(t, options)
	if err := options.EnableSecurity(); err != nil {
		t.Fatal(err)
	}
	cluster := testcluster.Start(t, options)
	for name, grant := range map[string]string{"writer": "write:*", "operator": "admin:*", "scans-admin": "admin:scans*", "scanner": "create:*"} {
		putUser(cluster, name, grant)
	}
	cluster.RequireIndex("scans", 1, 2)
	cluster.RequireIndex("private", 1, 2)
	for _, gateway := range cluster.GetGateways() {
		gatewayDirectory := filepath.Join(options.DataDirectory, "gateway-tls")
		cluster.RequireNoError(errors.Join(gateway.Stop(), os.RemoveAll(gatewayDirectory)))
		runCommand(t, true, nil, append([]string{
			"certs", "--gateway", "--hosts", options.Host, "--ca-dir", filepath.Join(options.DataDirectory, "ca"), "--output-dir", gatewayDirectory,
		}, certsFlags...)...)
		cluster.RequireNoError(gateway.Start())
		testcluster.WaitUntil(t, func(ctx context.Context) error {
			return cluster.RequireClient(gateway).SendJSON(ctx, http.MethodGet, "/_syncset/ready", nil, nil)
		})
	}
	return cluster, options.DataDirectory
}

func putUser(cluster *testcluster.Cluster, name, grant string) {
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_syncset/users/"+name, fmt.Sprintf(`{"password":%q,"grants":[%q]}`, userPassword, grant))
}

// sendAsUser sends "METHOD PATH" to process, and returns the status and the body as one text.
func sendAsUser(t *testing.T, process *devcluster.Process, dataDirectory, user, requestLine, body string) string {
	t.Helper()
	userClient, err := client.New(client.Options{
		URLs: []string{"https://" + process.HTTPAddress}, Username: user, Password: userPassword, CAFile: filepath.Join(dataDirectory, "tls", "ca.crt"),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer userClient.Close()
	method, path, _ := strings.Cut(requestLine, " ")
	response, err := userClient.Send(t.Context(), method, path, []byte(body))
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("status=%d %s", response.StatusCode, response.Body)
}

func TestGatewayServesWhatBothItsCertificateAndTheUserAllow(t *testing.T) {
	cluster, dataDirectory := startClusterWithUsers(t, devcluster.Options{GatewayCount: 1},
		"--grant=admin:scans*", "--grant=write:events-*", "--grant=create:private")
	gateway := cluster.GetGateways()[0]
	for _, test := range []struct{ user, requestLine, body, expected string }{
		{"writer", "PUT /scans/_doc/1?timeout=60s", "{}", "status=201"},
		{"writer", "GET /scans/_doc/1?timeout=60s", "", "status=200"},
		{"writer", "PUT /events-1/_doc/1?timeout=60s", "{}", "status=201"},
		{"writer", "PUT /private/_create/1?timeout=60s", "{}", "status=201"},
		{"writer", "GET /_cat/indices", "", "status=200"},
		{"writer", "GET /private/_doc/1", "", "whose certificate grants [admin:scans*,write:events-*,create:private]"},
		{"writer", "GET /_count", "", "status=403"},
		{"writer", "GET /*/_search", "", "whose certificate grants"},
		{"writer", "GET /*,-private/_count?timeout=60s", "", `"count":2`},
		{"writer", "DELETE /private/_doc/1", "", "status=403"},
		{"writer", "PUT /other/_doc/1", "{}", "status=403"},
		{"writer", "DELETE /scans", "", "status=403"},
		{"scanner", "PUT /scans/_create/2?timeout=60s", "{}", "status=201"},
		{"scanner", "PUT /scans/_doc/2", "{}", "status=403"},
		{"writer", "PUT /scans/_doc/1?version_type=force&version=9", "{}", "status=403"},
		{"scans-admin", "PUT /scans/_doc/1?version_type=force&version=9&timeout=60s", "{}", "status=200"},
		{"scans-admin", "PUT /scans-2", "", "status=200"},
		{"scans-admin", "PUT /scans/_settings", `{"index.retention":"1d"}`, "status=200"},
		{"scans-admin", "DELETE /scans", "", "status=200"},
		{"operator", "GET /", "", "status=403"},
		{"operator", "GET /", "", "send the request to a node"},
	} {
		if result := sendAsUser(t, gateway, dataDirectory, test.user, test.requestLine, test.body); !strings.Contains(result, test.expected) {
			t.Errorf("%s as %s: %s, expected %s", test.requestLine, test.user, result, test.expected)
		}
	}
	testcluster.WaitUntil(t, func(context.Context) error {
		text, _ := os.ReadFile(cluster.GetControllers()[0].LogPath)
		if !strings.Contains(string(text), "gateway=gateway0") || !strings.Contains(string(text), "operation=delete_index result=applied") {
			return fmt.Errorf("the controller has not logged the gateway's deletion: %s", text)
		}
		return nil
	})
}

func TestCertsRefusesInvalidGrants(t *testing.T) {
	assertContains(t, runCommand(t, false, nil, "certs", "--hosts=localhost", "--grant=read:scans"), "--grant needs --gateway")
	assertContains(t, runCommand(t, false, nil, "certs", "--hosts=localhost", "--gateway", "--grant=root:*"), "must be ROLE:PATTERN")
}
