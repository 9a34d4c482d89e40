package compatibility

import (
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/httpapi/apitest"
)

// examplePattern captures a request line, a body, a status and the expected part of the response.
var examplePattern = regexp.MustCompile("(?s)```http\n([^\n]+)\n(.*?)\n(\\d{3}) (.*?)```")

// curlPattern captures the method, if any, the target and the body of a command.
var curlPattern = regexp.MustCompile(`(?m)^curl (?:-X (\w+) )?'localhost:\d+([^']+)' .*-d '([^']+)'$`)

func TestParcelTrackingExamples(t *testing.T) {
	checkExamples(t, startCluster(t), "../../docs/parcel-tracking.md")
}

// A newcomer runs both pages on one cluster.
func TestQuickStartAndThenParcelTrackingExamples(t *testing.T) {
	client, readme := startCluster(t), readPage(t, "../../README.md")
	commands := curlPattern.FindAllStringSubmatch(readme, -1)
	if commandCount := strings.Count(readme, "\ncurl "); len(commands) != 2 || commandCount != 2 {
		t.Fatalf("parsed %d of %d curl commands, expected a write and a search", len(commands), commandCount)
	}
	write, search := commands[0], commands[1]
	client.RequireStatus(http.StatusCreated, write[1]+" "+write[2], write[3])
	response := client.RequireStatus(http.StatusOK, "POST "+search[2], search[3])
	if !containsValue(gjson.Get(response.Body, "hits.hits.#._source"), gjson.Parse("["+write[3]+"]")) {
		t.Errorf("%s: response %s, expected the document %s", search[2], response.Body, write[3])
	}
	checkExamples(t, client, "../../docs/parcel-tracking.md")
}

func TestBackupExamples(t *testing.T) {
	t.Setenv("SYNCSET_REPOSITORY_PATH", t.TempDir())
	checkExamples(t, startCluster(t), "../../docs/backup.md")
}

func TestAliasExamples(t *testing.T) {
	checkExamples(t, startCluster(t), "../../docs/aliases.md")
}

func readPage(t *testing.T, path string) string {
	page, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(page)
}

func checkExamples(t *testing.T, client *apitest.Client, path string) {
	page := readPage(t, path)
	examples := examplePattern.FindAllStringSubmatch(page, -1)
	if blockCount := strings.Count(page, "```http"); len(examples) == 0 || len(examples) != blockCount {
		t.Fatalf("parsed %d examples in %d blocks", len(examples), blockCount)
	}
	for _, example := range examples {
		expectedStatus, _ := strconv.Atoi(example[3])
		response := client.RequireStatus(expectedStatus, example[1], example[2])
		if !gjson.Valid(example[4]) || !containsValue(gjson.Parse(response.Body), gjson.Parse(example[4])) {
			t.Errorf("%s: response %s, expected %s", example[1], response.Body, example[4])
		}
	}
}

// containsValue reports whether actual equals expected, apart from additional object members.
func containsValue(actual, expected gjson.Result) bool {
	if expected.Type != gjson.JSON {
		return actual.Raw == expected.Raw
	}
	isContained := !expected.IsArray() || len(actual.Array()) == len(expected.Array())
	for key, member := range expected.ForEach {
		isContained = isContained && containsValue(actual.Get(gjson.Escape(key.String())), member)
	}
	return isContained
}
