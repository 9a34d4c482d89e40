package compatibility

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

// examplePattern captures a request line, a body, a status and the expected part of the response.
var examplePattern = regexp.MustCompile("(?s)```http\n([^\n]+)\n(.*?)\n(\\d{3}) (.*?)```")

func TestParcelTrackingExamples(t *testing.T) { checkExamples(t, "../../docs/parcel-tracking.md") }

func TestBackupExamples(t *testing.T) {
	t.Setenv("SYNCSET_REPOSITORY_PATH", t.TempDir())
	checkExamples(t, "../../docs/backup.md")
}

func checkExamples(t *testing.T, path string) {
	page, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	examples := examplePattern.FindAllStringSubmatch(string(page), -1)
	if blockCount := strings.Count(string(page), "```http"); len(examples) == 0 || len(examples) != blockCount {
		t.Fatalf("parsed %d examples in %d blocks", len(examples), blockCount)
	}
	client := startCluster(t)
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
