package manifests

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/testutil"
	"syncset/tests/testcluster"
)

func assertEqual[T comparable](t *testing.T, description string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %v, expected %v", description, actual, expected)
	}
}

// A process ignores a variable that matches none of its flags, so only this test notices a misspelled one.
func TestFlagsAndVariablesExist(t *testing.T) {
	for _, p := range listPods(t, loadObjects(t)) {
		if p.ordinal > 0 {
			continue
		}
		assertEqual(t, p.name+": the command", p.arguments[0], p.role)
		help, err := testcluster.RunCommand(t, p.role, "--help")
		testutil.RequireNoError(t, err)
		flags := slices.Clone(p.arguments[1:])
		for name := range p.variables {
			if suffix, isSetting := strings.CutPrefix(name, "SYNCSET_"); isSetting {
				flags = append(flags, "--"+strings.ToLower(strings.ReplaceAll(suffix, "_", "-")))
			} else if !strings.Contains(p.container.Get("args").Raw, "$("+name+")") {
				t.Errorf("%s: no argument uses the variable %s", p.name, name)
			}
		}
		for _, flag := range flags {
			if name, _, _ := strings.Cut(flag, "="); !strings.Contains(help, "  "+name+" ") {
				t.Errorf("%s: `syncset %s` has no flag %s", p.name, p.role, name)
			}
		}
	}
}

func TestSelectorsAndServicePortsAgree(t *testing.T) {
	objects := loadObjects(t)
	pods := listPods(t, objects)
	for _, object := range objects {
		name := object.Get("kind").Str + " " + object.Get("metadata.name").Str
		assertEqual(t, name+": the namespace", object.Get("metadata.namespace").Str, "syncset")
		switch object.Get("kind").Str {
		case "StatefulSet", "Deployment":
			for _, p := range pods {
				assertEqual(t, name+": the selection of "+p.name, p.matchesSelector(object.Get("spec.selector.matchLabels")), p.owner.Raw == object.Raw)
			}
		case "Service":
			selected := selectPods(pods, object.Get("spec.selector"))
			assertEqual(t, name+": the presence of pods", len(selected) > 0, true)
			for _, p := range selected {
				for _, port := range object.Get("spec.ports").Array() {
					assertEqual(t, name+": the target port in "+p.name, p.findPort(port.Get("targetPort").Str), port.Get("port").String())
				}
			}
		}
	}
}

func TestAddressesAndZonesAgree(t *testing.T) {
	objects := loadObjects(t)
	var controllerAddresses []string
	podCounts := map[string]map[string]int{"controller": {}, "node": {}}
	for _, p := range listPods(t, objects) {
		for flag, portName := range map[string]string{"listen": "control", "http-listen": "https", "transport-listen": "transport"} {
			port := p.findPort(portName)
			assertEqual(t, p.name+": the port of --"+flag, strings.TrimPrefix(p.getFlag(flag), "0.0.0.0:"), port)
			if advertiseFlag := strings.Replace(flag, "listen", "advertise", 1); port != "" && p.hostName != "" {
				assertEqual(t, p.name+": --"+advertiseFlag, strings.TrimPrefix(p.getFlag(advertiseFlag), "https://"), p.hostName+":"+port)
			}
		}
		if p.hostName == "" {
			continue
		}
		service := findObject(t, objects, "Service", p.owner.Get("spec.serviceName").Str).Get("spec")
		if !p.matchesSelector(service.Get("selector")) || service.Get("clusterIP").Str != "None" || !service.Get("publishNotReadyAddresses").Bool() {
			t.Errorf("%s does not resolve before its pod is ready: %s", p.hostName, service)
		}
		zone := p.spec.Get(`nodeSelector.topology\.kubernetes\.io/zone`).Str
		assertEqual(t, p.name+": --rack", p.getFlag("rack"), zone)
		assertEqual(t, p.name+": --name", p.getFlag("name"), p.name)
		podCounts[p.role][zone]++
		if p.role == "controller" {
			controllerAddresses = append(controllerAddresses, p.getFlag("advertise"))
		}
	}
	assertEqual(t, "the number of pods by role and zone", fmt.Sprint(podCounts), "map[controller:map[zone-a:2 zone-b:2 zone-c:2] node:map[zone-a:2 zone-b:2 zone-c:2]]")
	assertEqual(t, "SYNCSET_CONTROLLERS", findObject(t, objects, "ConfigMap", "settings").Get("data.SYNCSET_CONTROLLERS").Str, strings.Join(controllerAddresses, ","))
}

func TestVolumesAndSecretsAgree(t *testing.T) {
	manual := readFile(t, manualPath)
	for _, p := range listPods(t, loadObjects(t)) {
		for _, mount := range p.container.Get("volumeMounts").Array() {
			name := mount.Get("name").Str
			if secret := p.findSecret(name); secret != "" {
				command := fmt.Sprintf("create secret generic %s --from-file=%[1]s\n", secret)
				assertEqual(t, p.name+": the presence of the secret "+secret+" in the manual", strings.Contains(manual, command), true)
				continue
			}
			assertEqual(t, p.name+": the volume claim", p.owner.Get("spec.volumeClaimTemplates.0.metadata.name").Str, name)
			assertEqual(t, p.name+": --data-dir", p.getFlag("data-dir"), mount.Get("mountPath").Str+"/"+p.role)
		}
	}
}

func TestDisruptionsStopOnePodOfARole(t *testing.T) {
	objects := loadObjects(t)
	pods := listPods(t, objects)
	for _, p := range pods {
		if p.role == "init" {
			continue
		}
		budget := findObject(t, objects, "PodDisruptionBudget", p.role+"s").Get("spec")
		assertEqual(t, p.name+": maxUnavailable", budget.Get("maxUnavailable").Raw, "1")
		assertEqual(t, p.name+": the selection by its budget", p.matchesSelector(budget.Get("selector.matchLabels")), true)
		if p.hostName != "" {
			assertEqual(t, p.name+": the update strategy", p.owner.Get("spec.updateStrategy.type").Str, "OnDelete")
		}
		if p.role == "node" {
			assertEqual(t, p.name+": the readiness probe", p.container.Get("readinessProbe.httpGet.path").Str, "/_syncset/in_sync")
		}
		stopTimeout := fmt.Sprintf("\nTimeoutStopSec=%d\n", p.spec.Get("terminationGracePeriodSeconds").Int())
		assertEqual(t, p.name+": the equality of the grace period and the unit's", strings.Contains(readFile(t, "deploy/syncset@.service"), stopTimeout), true)
	}
}

func TestImageMatchesTheSourcesAndThePods(t *testing.T) {
	containerfile := readFile(t, "deploy/Containerfile")
	requireText := func(content, expected string) {
		t.Helper()
		if !strings.Contains(content, expected) {
			t.Errorf("%q is missing from:\n%s", expected, content)
		}
	}
	requireText(containerfile, "golang:"+regexp.MustCompile(`\ngo (\d+\.\d+)`).FindStringSubmatch(readFile(t, "go.mod"))[1]+"\n")
	packages, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "syncset/cmd/syncset").Output()
	testutil.RequireNoError(t, err)
	ignoreFile := readFile(t, "deploy/Containerfile.dockerignore")
	for _, match := range regexp.MustCompile(`(?m)^syncset/(\w+)`).FindAllSubmatch(packages, -1) {
		requireText(containerfile, fmt.Sprintf("\nCOPY %s %[1]s\n", match[1]))
		requireText(ignoreFile, fmt.Sprintf("\n!%s\n", match[1]))
	}
	image := "syncset:" + regexp.MustCompile(`const number = "(.*)"`).FindStringSubmatch(readFile(t, "internal/version/version.go"))[1]
	requireText(readFile(t, manualPath), "s|"+image+"|")
	for _, p := range listPods(t, loadObjects(t)) {
		assertEqual(t, p.name+": the image", p.container.Get("image").Str, image)
		requireText(containerfile, fmt.Sprintf("\nUSER %s:%s\n", p.spec.Get("securityContext.runAsUser"), p.spec.Get("securityContext.fsGroup")))
	}
}

func listDashboardQueries(t *testing.T) []gjson.Result {
	t.Helper()
	dashboard := readFile(t, "deploy/grafana-dashboard.json")
	queries := gjson.Get(dashboard, "panels.#.targets.#.expr|@flatten").Array()
	if !gjson.Valid(dashboard) || len(queries) == 0 {
		t.Fatalf("the dashboard has %d queries, expected valid JSON with at least one", len(queries))
	}
	return queries
}

func TestDashboardQueriesAreValid(t *testing.T) {
	if os.Getenv("SYNCSET_DEPLOYMENT_TESTS") == "" {
		t.Skip("install promtool, and set SYNCSET_DEPLOYMENT_TESTS=1 to run this test")
	}
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for index, query := range listDashboardQueries(t) {
		rules += fmt.Sprintf("  - {record: query%d, expr: %q}\n", index, strings.ReplaceAll(query.Str, "$__rate_interval", "1m"))
	}
	path := filepath.Join(t.TempDir(), "rules.yaml")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(rules), 0o600))
	if output, err := exec.CommandContext(t.Context(), "promtool", "check", "rules", path).CombinedOutput(); err != nil {
		t.Errorf("promtool: %v\n%s", err, output)
	}
}
