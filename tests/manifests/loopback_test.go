package manifests

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kballard/go-shellquote"
	"github.com/tidwall/gjson"

	"syncset/internal/testutil"
	"syncset/internal/tools/client"
	"syncset/tests/testcluster"
)

const adminPassword = "password-of-the-test"

// loopbackCluster runs the pods' command lines as local processes. It replaces only their addresses and mount paths.
type loopbackCluster struct {
	t *testing.T
	// directory has one subdirectory for each secret and each volume claim.
	directory, host string
	pods            []*pod
	// addresses maps a pod's name and port number, as in "node-a-0:9200", to a loopback address.
	addresses map[string]string
	processes map[*pod]*exec.Cmd
}

// newLoopbackCluster has every controller, one node in each zone, one gateway and the init job.
func newLoopbackCluster(t *testing.T) *loopbackCluster {
	c := &loopbackCluster{t: t, directory: t.TempDir(), addresses: map[string]string{}, processes: map[*pod]*exec.Cmd{}}
	c.host, _ = testcluster.PickAddress()
	pods := listPods(t, loadObjects(t))
	for _, p := range pods {
		if p.ordinal == 0 || p.role == "controller" {
			c.pods = append(c.pods, p)
		}
	}
	testcluster.AcquireCapacity(t, len(c.pods))
	for _, p := range c.pods {
		for _, port := range p.container.Get("ports.#.containerPort").Array() {
			listener, err := net.Listen("tcp", c.host+":0")
			testutil.RequireNoError(t, err)
			defer listener.Close()
			c.addresses[p.name+":"+port.String()] = listener.Addr().String()
		}
	}
	c.createSecrets()
	return c
}

// createSecrets runs the manual's `syncset certs` commands with the loopback address as an additional host.
func (c *loopbackCluster) createSecrets() {
	for _, match := range regexp.MustCompile(`(?m)^ *syncset (certs .*)$`).FindAllStringSubmatch(readFile(c.t, manualPath), -1) {
		arguments, err := shellquote.Split(match[1])
		testutil.RequireNoError(c.t, err)
		command := exec.CommandContext(c.t.Context(), testcluster.GetExecutable(c.t), append(arguments, "--hosts="+c.host)...)
		command.Dir = c.directory
		if output, err := command.CombinedOutput(); err != nil {
			c.t.Fatalf("syncset %s: %v\n%s", match[1], err, output)
		}
	}
	testutil.RequireNoError(c.t, os.Mkdir(filepath.Join(c.directory, "syncset-admin"), 0o700))
	testutil.RequireNoError(c.t, os.WriteFile(filepath.Join(c.directory, "syncset-admin", "password"), []byte(adminPassword+"\n"), 0o600))
}

func (c *loopbackCluster) getAddress(p *pod, portName string) string {
	return c.addresses[p.name+":"+p.findPort(portName)]
}

func (c *loopbackCluster) newReplacer(p *pod) *strings.Replacer {
	var pairs []string
	for _, other := range c.pods {
		for _, port := range other.container.Get("ports").Array() {
			number, address := port.Get("containerPort").String(), c.getAddress(other, port.Get("name").Str)
			if other == p {
				pairs = append(pairs, "0.0.0.0:"+number, address)
			}
			if other.hostName != "" {
				pairs = append(pairs, other.hostName+":"+number, address)
			}
		}
	}
	for _, mount := range p.container.Get("volumeMounts").Array() {
		name := mount.Get("name").Str
		pairs = append(pairs, mount.Get("mountPath").Str, filepath.Join(c.directory, cmp.Or(p.findSecret(name), name+"-"+p.name)))
	}
	return strings.NewReplacer(pairs...)
}

func (c *loopbackCluster) startPod(p *pod) {
	replacer := c.newReplacer(p)
	translate := func(text string) string {
		text = replacer.Replace(text)
		if unmappedPattern.MatchString(text) {
			c.t.Fatalf("%s: %q has an address or a path that no pod or volume provides", p.name, text)
		}
		return text
	}
	command := exec.CommandContext(c.t.Context(), testcluster.GetExecutable(c.t))
	for _, argument := range p.arguments {
		command.Args = append(command.Args, translate(argument))
	}
	command.Env = os.Environ()
	for name, value := range p.variables {
		command.Env = append(command.Env, name+"="+translate(value))
	}
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	testutil.RequireNoError(c.t, command.Start())
	c.processes[p] = command
	c.t.Cleanup(func() {
		_ = command.Wait() // The end of the test has killed the process, unless stopPod has waited for it.
		if c.t.Failed() {
			c.t.Logf("the output of %s ends with:\n%s", p.name, output.Bytes()[max(0, output.Len()-2000):])
		}
	})
}

var unmappedPattern = regexp.MustCompile(`\.svc\b|0\.0\.0\.0|=/(etc|var/lib)/`)

func (c *loopbackCluster) stopPod(p *pod) {
	testutil.RequireNoError(c.t, c.processes[p].Process.Signal(syscall.SIGTERM))
	testutil.RequireNoError(c.t, c.processes[p].Wait())
}

func (c *loopbackCluster) findPod(name string) *pod {
	return c.pods[slices.IndexFunc(c.pods, func(p *pod) bool { return p.name == name })]
}

func (c *loopbackCluster) newClient(p *pod, user, password string) *client.Client {
	podClient, err := client.New(client.Options{
		URLs: []string{"https://" + c.getAddress(p, "https")}, CAFile: filepath.Join(c.directory, "syncset-tls", "ca.crt"), Username: user, Password: password,
	})
	testutil.RequireNoError(c.t, err)
	c.t.Cleanup(podClient.Close)
	return podClient
}

// runProbe returns nil if the probe succeeds, or if the container has none of that name.
func (c *loopbackCluster) runProbe(ctx context.Context, p *pod, name string) error {
	probe := p.container.Get(name)
	if !probe.Exists() {
		return nil
	}
	if port := probe.Get("tcpSocket.port"); port.Exists() {
		connection, err := net.Dial("tcp", c.getAddress(p, port.Str))
		if err != nil {
			return err
		}
		return connection.Close()
	}
	assertEqual(c.t, p.name+": the scheme and port of "+name, probe.Get("httpGet.[scheme,port]").Raw, `["HTTPS","https"]`)
	anonymous := c.newClient(p, "", "")
	defer anonymous.Close()
	return anonymous.SendJSON(ctx, http.MethodGet, probe.Get("httpGet.path").Str, nil, nil)
}

func (c *loopbackCluster) waitForProbes(names ...string) {
	for _, p := range c.pods {
		for _, name := range names {
			testcluster.WaitUntil(c.t, func(ctx context.Context) error { return c.runProbe(ctx, p, name) })
		}
	}
}

// waitForText repeats a request until its response contains expected.
func waitForText(t *testing.T, sender *client.Client, requestLine, body, expected string) {
	t.Helper()
	method, path, _ := strings.Cut(requestLine, " ")
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		response, err := sender.Send(ctx, method, path, []byte(body))
		if err == nil && !strings.Contains(string(response.Body), expected) {
			err = fmt.Errorf("%s: the response %.500s lacks %s", requestLine, response.Body, expected)
		}
		return err
	})
}

func TestCertificatesCoverTheNames(t *testing.T) {
	c := &loopbackCluster{t: t, directory: t.TempDir(), host: "127.0.0.1"}
	c.createSecrets()
	objects := loadObjects(t)
	for _, p := range listPods(t, objects) {
		directory := filepath.Join(c.directory, p.findSecret("tls"))
		certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, "tls.crt"), filepath.Join(directory, "tls.key"))
		testutil.RequireNoError(t, err)
		if p.hostName != "" {
			testutil.RequireNoError(t, certificate.Leaf.VerifyHostname(p.hostName))
		}
		for _, object := range objects {
			if object.Get("kind").Str == "Service" && !object.Get("spec.clusterIP").Exists() && p.matchesSelector(object.Get("spec.selector")) {
				testutil.RequireNoError(t, certificate.Leaf.VerifyHostname(object.Get("metadata.name").Str+".syncset.svc"))
			}
		}
	}
}

func TestCommandLinesFormACluster(t *testing.T) {
	c := newLoopbackCluster(t)
	job, gateway, node := c.findPod("init-0"), c.findPod("gateway-0"), c.findPod("node-a-0")
	for _, p := range c.pods {
		if p != job {
			c.startPod(p)
		}
	}
	// Kubernetes must neither restart nor use a pod that waits for the job.
	c.waitForProbes("startupProbe", "livenessProbe")
	for _, p := range []*pod{node, gateway} {
		assertEqual(t, p.name+": the readiness before the job", c.runProbe(t.Context(), p, "readinessProbe") == nil, false)
	}
	c.startPod(job)
	testutil.RequireNoError(t, c.processes[job].Wait())
	c.waitForProbes("readinessProbe")

	admin := c.newClient(c.findPod("node-b-0"), "admin", adminPassword)
	waitForText(t, admin, "PUT /_syncset/users/writer", `{"password":"`+adminPassword+`","grants":["write:scans"]}`, "true")
	testutil.RequireNoError(t, admin.SendJSON(t.Context(), http.MethodPut, "/scans", map[string]any{"settings": map[string]int{"number_of_shards": 1, "number_of_replicas": 2}}, nil))
	waitForText(t, admin, "GET /_cluster/health", "", `"green"`)
	c.checkDashboardMetrics()

	zone := selectPods(c.pods, gjson.Parse(`{"zone":"zone-a"}`))
	for _, p := range zone {
		c.stopPod(p)
	}
	writer := c.newClient(gateway, "writer", adminPassword)
	for index := range 4 {
		waitForText(t, writer, fmt.Sprintf("PUT /scans/_doc/%d", index), `{"padding":"`+strings.Repeat("x", 1<<20)+`"}`, `"_seq_no"`)
	}
	for _, p := range zone {
		c.startPod(p)
	}
	c.waitForProbes("readinessProbe")
	// There is no retry: once the node is ready, the budget allows the eviction of a node in another zone.
	response, err := c.newClient(node, "admin", adminPassword).Send(t.Context(), http.MethodGet, "/_cluster/health", nil)
	testutil.RequireNoError(t, err)
	assertEqual(t, "the health after the node has become ready", gjson.GetBytes(response.Body, "status").Str, "green")
}

// checkDashboardMetrics scrapes every node, because only one of them reports on the controllers.
func (c *loopbackCluster) checkDashboardMetrics() {
	selectorPattern := regexp.MustCompile(`(\w+)\{job="\$job",?([^}]*)\}`)
	queries := listDashboardQueries(c.t)
	testcluster.WaitUntil(c.t, func(ctx context.Context) (failure error) {
		var exposition []byte
		for _, p := range selectPods(c.pods, gjson.Parse(`{"role":"node"}`)) {
			response, err := c.newClient(p, "admin", adminPassword).Send(ctx, http.MethodGet, "/metrics", nil)
			if err != nil {
				return err
			}
			exposition = append(exposition, response.Body...)
		}
		for _, query := range queries {
			selectors := selectorPattern.FindAllStringSubmatch(query.Str, -1)
			if len(selectors) == 0 {
				return fmt.Errorf("the query %s selects no metric of $job", query)
			}
			for _, selector := range selectors {
				if !regexp.MustCompile(`(?m)^` + selector[1] + `[{ ].*` + regexp.QuoteMeta(selector[2])).Match(exposition) {
					failure = errors.Join(failure, fmt.Errorf("no node exports %s", selector[0]))
				}
			}
		}
		return failure
	})
}
