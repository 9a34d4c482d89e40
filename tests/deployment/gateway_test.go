package deployment

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/certificates"
	controlclient "syncset/internal/controller/client"
	"syncset/internal/core/protocol"
	"syncset/internal/tools/devcluster"
	"syncset/internal/transport"
	"syncset/tests/testcluster"
)

func TestExampleGatewayConfigurationIsAccepted(t *testing.T) {
	path, err := filepath.Abs("../../deploy/gateway.yaml")
	if err != nil {
		t.Fatal(err)
	}
	assertContains(t, runCommand(t, false, nil, "gateway", "--config", path, "--tls-dir=absent"), "--tls-dir: open absent/ca.crt")
	assertContains(t, runCommand(t, false, nil, "gateway", "--controllers=127.0.0.1:1", "--http-listen=0.0.0.0:0"), "is not a loopback address")
}

func TestSecureGateway(t *testing.T) {
	options := testcluster.Prepare(t, devcluster.Options{ControllerCount: 1, GatewayCount: 1})
	if err := options.EnableSecurity(); err != nil {
		t.Fatal(err)
	}
	cluster := testcluster.Start(t, options)
	gateway, controller, tlsDirectory := cluster.GetGateways()[0], cluster.GetControllers()[0], filepath.Join(options.DataDirectory, "gateway-tls")
	send := func(expectedStatus int, method, path, body string) string {
		t.Helper()
		response, err := cluster.RequireClient(gateway).Send(t.Context(), method, path, []byte(body))
		cluster.RequireNoError(err)
		if response.StatusCode != expectedStatus {
			t.Fatalf("%s %s: status %d, expected %d: %s", method, path, response.StatusCode, expectedStatus, response.Body)
		}
		return string(response.Body)
	}

	send(http.StatusCreated, http.MethodPut, "/scans/_doc/1?timeout=60s", "{}")
	send(http.StatusOK, http.MethodGet, "/_syncset/ready", "")
	cluster.RequireGreen()
	assertContains(t, send(http.StatusOK, http.MethodGet, "/", ""), `"name":"gateway0"`)
	if addresses := gjson.Get(send(http.StatusOK, http.MethodGet, "/_nodes/http", ""), "nodes.@values.#.http.publish_address").Raw; addresses != `["`+gateway.HTTPAddress+`"]` {
		t.Errorf("discovery lists %s, expected only %s", addresses, gateway.HTTPAddress)
	}
	metrics := send(http.StatusOK, http.MethodGet, "/metrics", "")
	assertContains(t, metrics, `syncset_operations_succeeded_total{kind="write"} 1`)
	if strings.Contains(metrics, "syncset_disk_free_bytes") {
		t.Error("the gateway exports disk metrics")
	}
	testcluster.WaitUntil(t, func(context.Context) error {
		status := gjson.ParseBytes(cluster.RequireStatus(http.StatusOK, http.MethodGet, "/_syncset/status", ""))
		if status.Get("nodes.#").Int() != 3 || status.Get(`gateways.#(name=="gateway0").report.outcomes.writes.succeeded_count`).Int() != 1 {
			return fmt.Errorf("the status lacks 3 nodes or the gateway's write: %s", status.Raw)
		}
		return nil
	})
	manifest, err := os.ReadFile(filepath.Join(options.DataDirectory, devcluster.ManifestFileName))
	cluster.RequireNoError(err)
	if url := gjson.GetBytes(manifest, `processes.#(role=="gateway").url`).Str; url != fmt.Sprintf("https://%s:%d", options.Host, options.Port+3) {
		t.Errorf("cluster.json lists the gateway at %q, expected the port after those of the nodes", url)
	}

	t.Log("The certificate has no rights of a node or an operator.")
	const refusal = "a gateway's certificate cannot be used"
	controllerFlags := []string{"--controllers", controller.ListenAddress, "--tls-dir", tlsDirectory}
	for _, arguments := range [][]string{
		{"node", "--name=extra", "--data-dir=data", "--http-listen", options.Host + ":0", "--transport-listen", options.Host + ":0"},
		{"users", "reset-admin", "--admin-password-file", filepath.Join(options.DataDirectory, devcluster.AdminPasswordFileName)},
		{"override-recovery", "--accept-data-loss"},
	} {
		assertContains(t, runCommand(t, false, nil, append(arguments, controllerFlags...)...), refusal)
	}
	tlsConfig, err := certificates.LoadMemberDirectory(tlsDirectory)
	cluster.RequireNoError(err)
	endpoint, err := transport.Listen(transport.Options{TLS: tlsConfig})
	cluster.RequireNoError(err)
	defer endpoint.Close()
	if infos := controlclient.ListControllers(t.Context(), endpoint, []string{controller.ListenAddress}); strings.Contains(infos[0].Problem, refusal) {
		t.Errorf("the controller refuses its status to a gateway: %s", infos[0].Problem)
	}
	results := make(chan string, 1)
	session := controlclient.Start(controlclient.Options{
		Endpoint: endpoint, Addresses: []string{controller.ListenAddress}, Node: &protocol.Node{Id: 99, Name: "extra"},
		GetHealth: func() *protocol.NodeHealth { return nil }, OnFailure: func(err error) { results <- err.Error() },
	})
	defer session.Close()
	assertContains(t, <-results, refusal)
	assertContains(t, send(http.StatusBadRequest, http.MethodPut, "/_syncset/nodes/node0/drain", ""), "send this request to a node")
	assertContains(t, send(http.StatusBadRequest, http.MethodPut, "/_syncset/users/extra", `{"password":"a long enough password","grants":["admin:*"]}`), "send this request to a node")

	cluster.RequireNoError(syscall.Kill(gateway.GetPID(), syscall.SIGHUP))
	testcluster.WaitUntil(t, func(context.Context) error {
		if text, _ := os.ReadFile(gateway.LogPath); !strings.Contains(string(text), "reloaded certificates") {
			return fmt.Errorf("the gateway has not reloaded its certificates")
		}
		return nil
	})

	t.Log("A paused gateway delays no change of the index list, and then confirms its own without the control plane.")
	cluster.RequireNoError(gateway.Pause())
	cluster.RequireStatus(http.StatusCreated, http.MethodPut, "/scans-2/_doc/2?timeout=60s", "{}")
	cluster.RequireStatus(http.StatusCreated, http.MethodPut, "/deleted/_doc/3?timeout=60s", "{}")
	cluster.RequireStatus(http.StatusOK, http.MethodDelete, "/deleted", "")
	cluster.RequireNoError(cluster.WaitForConvergence(t.Context()))
	controller.Kill()
	cluster.RequireNoError(gateway.Resume())
	assertContains(t, send(http.StatusOK, http.MethodGet, "/scans*/_count?timeout=60s", ""), `"count":2`)
	send(http.StatusOK, http.MethodPut, "/scans-2/_doc/2?timeout=60s", "{}")
	cluster.RequireNoError(gateway.Stop())
}
