package clients

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/opensearch-project/opensearch-go/v4"
	"github.com/opensearch-project/opensearch-go/v4/opensearchapi"
	"github.com/tidwall/gjson"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

var (
	// successfulExamplePattern captures the method, the path and the body of an example with status 200.
	successfulExamplePattern = regexp.MustCompile("```http\n(\\S+) (\\S+)\n([^`]*?)\n200 ")
	// newestFirst is the result of the page's examples in Go, JavaScript and Python.
	newestFirst = []string{"sc77-0312", "sc52-0019", "sc31-0007", "sc12-0950"}
)

// queryExample is a search or a count of docs/queries.md. tests/compatibility compares its response with the page.
type queryExample struct {
	index string
	// method is "search" or "count".
	method, body string
	response     []byte
}

// startQueryCluster sends the examples of docs/queries.md without a client library, and returns the page.
func startQueryCluster(t *testing.T) (url, page string, examples []queryExample) {
	cluster := testcluster.Start(t, devcluster.Options{ControllerCount: 1})
	content, err := os.ReadFile("../../docs/queries.md")
	cluster.RequireNoError(err)
	for _, match := range successfulExamplePattern.FindAllStringSubmatch(string(content), -1) {
		response := cluster.RequireStatus(http.StatusOK, match[1], match[2], match[3])
		if index, method, _ := strings.Cut(match[2][1:], "/_"); method == "search" || method == "count" {
			examples = append(examples, queryExample{index, method, match[3], response})
		}
	}
	for _, index := range []string{"scans", "events"} {
		if !slices.ContainsFunc(examples, func(example queryExample) bool { return example.index == index }) {
			t.Fatalf("docs/queries.md has no search of the index %s", index)
		}
	}
	return cluster.RequireClient().GetEndpoints()[0].URL.String(), string(content), examples
}

func assertSameResult(t *testing.T, example queryExample, response []byte) {
	t.Helper()
	const resultPath = "[count,hits.total.value,hits.hits.#._id,hits.hits.#.sort,aggregations]|@ugly"
	if actual, expected := gjson.GetBytes(response, resultPath).Raw, gjson.GetBytes(example.response, resultPath).Raw; actual != expected {
		t.Errorf("%s: the client returned %s, expected %s", example.body, actual, expected)
	}
}

func getCodeBlock(page, language string) string {
	_, block, _ := strings.Cut(page, "```"+language+"\n")
	block, _, _ = strings.Cut(block, "```")
	return block
}

func TestGoClientRunsTheDocumentedQueries(t *testing.T) {
	url, page, examples := startQueryCluster(t)
	client, err := opensearchapi.NewClient(opensearchapi.Config{Client: opensearch.Config{Addresses: []string{url}}})
	if err != nil {
		t.Fatal(err)
	}
	ctx := t.Context()
	for _, example := range examples {
		var response any
		if example.method == "count" {
			response, err = client.Indices.Count(ctx, &opensearchapi.IndicesCountReq{Indices: []string{example.index}, Body: strings.NewReader(example.body)})
		} else {
			response, err = client.Search(ctx, &opensearchapi.SearchReq{Indices: []string{example.index}, Body: strings.NewReader(example.body)})
		}
		if err != nil {
			t.Fatalf("%s: %v", example.body, err)
		}
		encoded, _ := json.Marshal(response)
		assertSameResult(t, example, bytes.ReplaceAll(bytes.ReplaceAll(encoded, []byte(`,"sort":null`), nil), []byte(`,"aggregations":null`), nil))
	}

	response, err := client.Search(ctx, &opensearchapi.SearchReq{
		Indices: []string{"scans"},
		Body:    strings.NewReader(`{"query": {"term": {"_routing": "P1001"}}, "sort": [{"time": "desc"}, "_id"]}`),
	})
	if err != nil || !slices.EqualFunc(response.Hits.Hits, newestFirst, func(hit opensearchapi.SearchHit, id string) bool { return hit.ID == id }) {
		t.Errorf("the search returned %+v, expected the ids %v; err=%v", response, newestFirst, err)
	}
	source, _ := os.ReadFile("queries_test.go")
	if block := getCodeBlock(page, "go"); block == "" || !strings.Contains(strings.ReplaceAll(string(source), "\n\t", "\n"), block) {
		t.Errorf("the page's Go example is not the search of this test:\n%s", block)
	}
}

func TestJavaScriptClientRunsTheDocumentedQueries(t *testing.T) {
	skipWithoutJavaScript(t)
	url, page, examples := startQueryCluster(t)
	script := `import { Client } from "@opensearch-project/opensearch";
const client = new Client({ node: process.argv[1] });
` + getCodeBlock(page, "js") + `console.log(response.body.hits.hits.map((hit) => hit._id).join(" "));`
	for _, example := range examples {
		script += `console.log(JSON.stringify((await client.` + example.method + `({ index: "` + example.index + `", body: ` + example.body + ` })).body));`
	}
	command := exec.CommandContext(t.Context(), "node", "--input-type=module", "--eval", script+"await client.close();", url)
	command.Dir = "javascript"
	assertScriptResults(t, command, examples)
}

func TestPythonClientRunsTheDocumentedQueries(t *testing.T) {
	interpreter := os.Getenv("SYNCSET_TEST_PYTHON")
	if interpreter == "" {
		t.Skip("set SYNCSET_TEST_PYTHON to a Python interpreter that has opensearch-py to run this test")
	}
	url, page, examples := startQueryCluster(t)
	var input bytes.Buffer
	for _, example := range examples {
		line, _ := json.Marshal(map[string]any{"method": example.method, "index": example.index, "body": json.RawMessage(example.body)})
		input.Write(append(line, '\n'))
	}
	command := exec.CommandContext(t.Context(), interpreter, "python/queries.py", url)
	command.Stdin = &input
	assertScriptResults(t, command, examples)
	source, _ := os.ReadFile("python/queries.py")
	if block := getCodeBlock(page, "python"); block == "" || !strings.Contains(string(source), block) {
		t.Errorf("the page's Python example is not the search of python/queries.py:\n%s", block)
	}
}

// assertScriptResults runs command, which prints the ids of the page's client example and then one line for each of examples.
func assertScriptResults(t *testing.T, command *exec.Cmd, examples []queryExample) {
	t.Helper()
	command.Stderr = t.Output()
	output, err := command.Output()
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	if err != nil || len(lines) != 1+len(examples) || lines[0] != strings.Join(newestFirst, " ") {
		t.Fatalf("the script printed %s, expected the ids %v and %d responses; err=%v", output, newestFirst, len(examples), err)
	}
	for i, example := range examples {
		assertSameResult(t, example, []byte(lines[1+i]))
	}
}
