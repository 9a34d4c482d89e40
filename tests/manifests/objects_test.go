// Package manifests checks the Containerfile, the Kubernetes manifests and the Grafana dashboard in deploy/
// without a container engine, Kubernetes or Grafana.
package manifests

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
	"go.yaml.in/yaml/v3"

	"syncset/internal/testutil"
)

const (
	repositoryRoot = "../../"
	manualPath     = "docs/kubernetes.md"
)

var referencePattern = regexp.MustCompile(`\$\((\w+)\)`)

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(repositoryRoot + path)
	testutil.RequireNoError(t, err)
	return string(content)
}

// loadObjects returns the objects of all manifests, with their YAML anchors and lists expanded.
func loadObjects(t *testing.T) (objects []gjson.Result) {
	t.Helper()
	paths, err := filepath.Glob(repositoryRoot + "deploy/kubernetes/cluster/*")
	testutil.RequireNoError(t, err)
	for _, path := range append(paths, repositoryRoot+"deploy/kubernetes/init.yaml") {
		var document any
		testutil.RequireNoError(t, yaml.Unmarshal([]byte(readFile(t, strings.TrimPrefix(path, repositoryRoot))), &document))
		encoded, err := json.Marshal(document)
		testutil.RequireNoError(t, err)
		if object := gjson.ParseBytes(encoded); object.Get("kind").Str == "List" {
			objects = append(objects, object.Get("items").Array()...)
		} else {
			objects = append(objects, object)
		}
	}
	return objects
}

func findObject(t *testing.T, objects []gjson.Result, kind, name string) gjson.Result {
	t.Helper()
	for _, object := range objects {
		if object.Get("kind").Str == kind && object.Get("metadata.name").Str == name {
			return object
		}
	}
	t.Fatalf("no manifest has the %s %q", kind, name)
	return gjson.Result{}
}

// pod is one replica of a stateful set, a deployment or a job, as Kubernetes would create it.
type pod struct {
	name, role string
	ordinal    int
	// hostName is empty unless the owner is a stateful set.
	hostName                       string
	owner, labels, spec, container gjson.Result
	variables                      map[string]string
	// arguments have their $(VARIABLE) references expanded.
	arguments []string
}

func listPods(t *testing.T, objects []gjson.Result) (pods []*pod) {
	t.Helper()
	for _, owner := range objects {
		template := owner.Get("spec.template")
		if !template.Exists() {
			continue
		}
		for ordinal := range max(1, int(owner.Get("spec.replicas").Int())) {
			p := &pod{
				name: fmt.Sprintf("%s-%d", owner.Get("metadata.name"), ordinal), role: template.Get("metadata.labels.role").Str, ordinal: ordinal,
				owner: owner, labels: template.Get("metadata.labels"), spec: template.Get("spec"), container: template.Get("spec.containers.0"),
			}
			if service := owner.Get("spec.serviceName"); service.Exists() {
				p.hostName = fmt.Sprintf("%s.%s.%s.svc", p.name, service, owner.Get("metadata.namespace"))
			}
			p.expandVariables(t, objects)
			pods = append(pods, p)
		}
	}
	return pods
}

func (p *pod) expandVariables(t *testing.T, objects []gjson.Result) {
	t.Helper()
	p.variables = map[string]string{}
	for _, name := range p.container.Get("envFrom.#.configMapRef.name").Array() {
		for key, value := range findObject(t, objects, "ConfigMap", name.Str).Get("data").Map() {
			p.variables[key] = value.Str
		}
	}
	fields := map[string]string{"metadata.name": p.name, "metadata.labels['zone']": p.labels.Get("zone").Str}
	for _, variable := range p.container.Get("env").Array() {
		p.variables[variable.Get("name").Str] = variable.Get("value").Str + fields[variable.Get("valueFrom.fieldRef.fieldPath").Str]
	}
	for _, argument := range p.container.Get("args").Array() {
		p.arguments = append(p.arguments, referencePattern.ReplaceAllStringFunc(argument.Str, func(reference string) string {
			value := p.variables[strings.Trim(reference, "$()")]
			if value == "" {
				t.Errorf("%s: %s has no value", p.name, reference)
			}
			return value
		}))
	}
}

func (p *pod) getFlag(name string) string {
	for _, argument := range p.arguments {
		if value, isFound := strings.CutPrefix(argument, "--"+name+"="); isFound {
			return value
		}
	}
	return ""
}

// findPort returns the number of the container's port with that name, or "".
func (p *pod) findPort(name string) string {
	return p.container.Get(fmt.Sprintf("ports.#(name==%q).containerPort", name)).String()
}

// findSecret returns the name of the secret in the volume with that name, or "".
func (p *pod) findSecret(volumeName string) string {
	return p.spec.Get(fmt.Sprintf("volumes.#(name==%q).secret.secretName", volumeName)).Str
}

func (p *pod) matchesSelector(selector gjson.Result) bool {
	for key, value := range selector.Map() {
		if p.labels.Get(key).Str != value.Str {
			return false
		}
	}
	return len(selector.Map()) > 0
}

func selectPods(pods []*pod, selector gjson.Result) []*pod {
	return slices.DeleteFunc(slices.Clone(pods), func(p *pod) bool { return !p.matchesSelector(selector) })
}
