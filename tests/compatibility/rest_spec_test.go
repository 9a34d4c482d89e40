package compatibility

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/tidwall/gjson"
	"go.yaml.in/yaml/v3"
	"golang.org/x/mod/semver"

	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// startCluster returns a client of the first node of a new cluster.
func startCluster(t *testing.T) *apitest.Client {
	return apitest.NewClient(t, testcluster.Start(t, devcluster.Options{}).RequireClient().GetEndpoints()[0].URL.String())
}

// specCase is one case of the suite. Its steps are converted to JSON.
type specCase struct {
	name  string
	steps []gjson.Result
}

// additionalAPIs describes the requests that the alias cases make, in case the suite has only the document APIs.
var additionalAPIs = fstest.MapFS{
	"api/indices.get.json":       {Data: []byte(`{"indices.get":{"url":{"paths":[{"path":"/{index}","methods":["GET"]}]}}}`)},
	"api/indices.put_alias.json": {Data: []byte(`{"indices.put_alias":{"url":{"paths":[{"path":"/{index}/_alias/{name}","methods":["PUT"]}]}}}`)},
}

// TestRESTSpec runs every case under $SYNCSET_REST_SPEC_DIR/test. A case that fails is skipped only
// if it uses one of the excludedFeatures.
func TestRESTSpec(t *testing.T) {
	suite := openSuite(t, "SYNCSET_REST_SPEC_DIR")
	runSuite(t, []fs.FS{suite, additionalAPIs}, func(testCase *specCase, _ error) string { return testCase.findExcludedFeature() })
}

// TestSnapshotRESTSpec runs the cases under $SYNCSET_SNAPSHOT_SPEC_DIR/test, which also use the other suite's APIs.
// One cannot apply from its step indices.close on, because no index can be closed and a restore always creates one.
func TestSnapshotRESTSpec(t *testing.T) {
	suites := []fs.FS{openSuite(t, "SYNCSET_SNAPSHOT_SPEC_DIR"), openSuite(t, "SYNCSET_REST_SPEC_DIR")}
	runSuite(t, suites, func(testCase *specCase, err error) string {
		if strings.HasPrefix(testCase.name, "snapshot.restore/") && strings.HasPrefix(err.Error(), `step {"do":{"indices.close"`) {
			return "unsupported feature: a restore over a closed index"
		}
		return ""
	})
}

func openSuite(t *testing.T, variableName string) fs.FS {
	directory := os.Getenv(variableName)
	if directory == "" {
		t.Skip(variableName + " is not set")
	}
	return os.DirFS(directory)
}

// runSuite runs the cases of the first of suites. A case that fails is skipped if findExclusion returns a reason.
func runSuite(t *testing.T, suites []fs.FS, findExclusion func(*specCase, error) string) {
	t.Setenv("SYNCSET_REPOSITORY_PATH", t.TempDir())
	suite := suites[0]
	var cases []specCase
	err := fs.WalkDir(suite, "test", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && (strings.HasSuffix(path, ".yml") || strings.HasSuffix(path, ".yaml")) {
			cases = append(cases, readCases(t, suite, path)...)
		}
		return err
	})
	if err != nil || len(cases) == 0 {
		t.Fatalf("found %d cases in %s: %v", len(cases), suite, err)
	}
	baseURL, passedCount, skippedCount := startCluster(t).URL, 0, 0
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			runner := &stepRunner{client: apitest.NewClient(t, baseURL), suites: suites, stash: map[string]gjson.Result{}}
			defer resetCluster(runner.client)
			skipReason, err := testCase.findDeclaredSkip(), error(nil)
			if skipReason == "" {
				if err = runner.runSteps(testCase.steps); err == nil {
					passedCount++
					return
				}
				if skipReason = findExclusion(&testCase, err); skipReason == "" {
					t.Fatal(err)
				}
			}
			skippedCount++
			t.Skipf("%s (%v)", skipReason, err)
		})
	}
	t.Logf("%d of %d cases passed, %d skipped", passedCount, len(cases), skippedCount)
}

func resetCluster(client *apitest.Client) {
	client.RequireStatus(200, "PUT /_cluster/settings", `{"persistent":{"action.destructive_requires_name":false}}`)
	for name, definition := range gjson.Parse(client.RequireStatus(200, "GET /_snapshot", "").Body).ForEach {
		if !definition.Get("settings.readonly").Bool() {
			client.RequireStatus(200, "DELETE /_snapshot/"+name.Str+"/_all", "")
		}
		client.RequireStatus(200, "DELETE /_snapshot/"+name.Str, "")
	}
	client.RequireStatus(200, "DELETE /_all", "")
	client.RequireStatus(200, "DELETE /_index_template/*", "")
	client.RequireStatus(200, "PUT /_cluster/settings", `{"persistent":{"action.auto_create_index":null}}`)
}

// readCases surrounds each case of a file with the file's setup and teardown.
func readCases(t *testing.T, suite fs.FS, path string) (cases []specCase) {
	content, err := fs.ReadFile(suite, path)
	if err != nil {
		t.Fatal(err)
	}
	shared := map[string][]gjson.Result{}
	for decoder := yaml.NewDecoder(bytes.NewReader(content)); ; {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		for name, steps := range gjson.ParseBytes(appendAsJSON(nil, document.Content[0])).ForEach {
			if name.Str == "setup" || name.Str == "teardown" {
				shared[name.Str] = steps.Array()
			} else if steps.IsArray() {
				cases = append(cases, specCase{strings.TrimPrefix(path, "test/") + "/" + name.Str, steps.Array()})
			}
		}
	}
	for i := range cases {
		cases[i].steps = slices.Concat(shared["setup"], cases[i].steps, shared["teardown"])
	}
	return cases
}

// appendAsJSON keeps the order of members, which decoding into a map would lose.
func appendAsJSON(output []byte, node *yaml.Node) []byte {
	switch {
	case node.Kind == yaml.AliasNode:
		return appendAsJSON(output, node.Alias)
	case node.Kind == yaml.MappingNode:
		output = append(output, '{')
		for pair := range slices.Chunk(node.Content, 2) {
			output = appendAsJSON(append(jsonvalue.AppendString(jsonvalue.AppendSeparator(output), "", pair[0].Value), ':'), pair[1])
		}
		return append(output, '}')
	case node.Kind == yaml.SequenceNode:
		output = append(output, '[')
		for _, element := range node.Content {
			output = appendAsJSON(jsonvalue.AppendSeparator(output), element)
		}
		return append(output, ']')
	case node.Tag == "!!null":
		return append(output, "null"...)
	case node.Tag != "!!str" && gjson.Valid(strings.ToLower(node.Value)):
		return append(output, strings.ToLower(node.Value)...)
	default:
		return jsonvalue.AppendString(output, "", node.Value)
	}
}

// findDeclaredSkip returns the reason if the case itself excludes the version that syncset reports.
func (c *specCase) findDeclaredSkip() string {
	const version = "v3.5.0"
	for _, step := range c.steps {
		for versionRange := range strings.SplitSeq(step.Get("skip.version").Str, ",") {
			lowest, highest, isRange := strings.Cut(strings.ReplaceAll(versionRange, " ", ""), "-")
			if lowest == "all" || (isRange && semver.Compare("v"+cmp.Or(lowest, "0"), version) <= 0 && semver.Compare(version, "v"+cmp.Or(highest, "999")) <= 0) {
				return "the case excludes this version: " + step.Get("skip.reason").Str
			}
		}
	}
	return ""
}

var supportedAPIPattern = regexp.MustCompile(`^(bulk|count|create|delete|exists|exists_source|get|get_source|index|info|mget|ping|search|update|` +
	`cluster\.(health|get_settings|put_settings)|nodes\.info|cat\.(health|nodes|indices|shards|recovery|cluster_manager)|` +
	`indices\.(create|delete|exists|get|get_mapping|get_settings|put_settings|put_alias|refresh|(put|get|delete|exists)_index_template))$`)

// excludedFeatures are the deliberate differences and unsupported features of docs/migration.md. Each
// pattern is matched against the JSON of a case's requests.
var excludedFeatures = []struct {
	name    string
	pattern *regexp.Regexp
}{
	{"deliberate difference: a write is visible without a refresh", regexp.MustCompile(`refresh_interval":"?-1|"realtime":false`)},
	{"deliberate difference: mappings are not enforced", regexp.MustCompile(`"_source":\{"enabled":false|"type":"nested"|"dynamic":"strict`)},
	{"unsupported feature: filters and routing in aliases", regexp.MustCompile(`"aliases":\{"[^}]*(filter|routing)":`)},
	{"unsupported feature: scripts", regexp.MustCompile(`"script(_fields)?\\?":`)},
	{"unsupported feature: ingest pipelines", regexp.MustCompile(`pipeline\\?":`)},
	{"unsupported feature: aggregations", regexp.MustCompile(`"agg(regation)?s":`)},
	{"unsupported feature: component templates and data streams", regexp.MustCompile(`"composed_of":\["|"data_stream":`)},
	{"unsupported feature: queries on document fields", regexp.MustCompile(
		`"q":|"(match|match_phrase|range|query_string|prefix|wildcard|exists)":\{"[^i]|"terms?":\{"[^_]`)},
}

func (c *specCase) findExcludedFeature() string {
	for _, step := range c.steps {
		request := step.Get("do")
		if name, _ := findAPICall(request); request.Exists() && !supportedAPIPattern.MatchString(name) {
			return fmt.Sprintf("unsupported feature: the %s API", name)
		}
		for _, feature := range excludedFeatures {
			if feature.pattern.MatchString(request.Raw) {
				return feature.name
			}
		}
	}
	return ""
}
