package mapping

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/core/document"
)

func TestUpdateDefinesEachFieldOnce(t *testing.T) {
	const nested = `{"properties":{"a":{"properties":{"b":{"type":"keyword","ignore_above":256}}}}}`
	for _, test := range []struct{ stored, update, expected string }{
		// Release 0.5.0 stored both spellings.
		{`{"properties":{"a":{"properties":{"b":{"type":"keyword","ignore_above":4}}},"a.b":{"type":"keyword","ignore_above":6}}}`, nested, nested},
		{nested, `{"properties":{"a.b":{"type":"keyword"}}}`, `{"properties":{"a":{"properties":{"b":{"type":"keyword"}}}}}`},
		{
			`{"_meta":{"x":1},"properties":{"a":{"type":"nested"},"t":{"type":"text","copy_to":"u","fields":{"k":{"type":"keyword"}}}}}`,
			`{"dynamic":false,"properties":{"a.b":{"type":"long"},"t":{"type":"text"}}}`,
			`{"_meta":{"x":1},"dynamic":false,"properties":{"a":{"type":"nested","properties":{"b":{"type":"long"}}},"t":{"type":"text","copy_to":"u","fields":{"k":{"type":"keyword"}}}}}`,
		},
		{`{"properties":{"t":{"type":"text","copy_to":"u"}}}`, `{"properties":{"t":{"type":"text","copy_to":[]}}}`, `{"properties":{"t":{"type":"text","copy_to":[]}}}`},
		{`{"properties":{"x":5,"y":{"type":"long"},"y.z":{}}}`, `{"properties":{"n":{"type":"long"}}}`, `{"properties":{"x":5,"y":{"type":"long"},"y.z":{},"n":{"type":"long"}}}`},
		{`{"properties":{"a.b":{"type":"long"}}}`, `{"properties":{"a":{"properties":{"b":{"type":"long"}}}}}`, `{"properties":{"a.b":{"type":"long"}}}`},
	} {
		if actual := string(Update([]byte(test.stored), []byte(test.update))); actual != test.expected {
			t.Errorf("the update of %s by %s is\n%s, expected\n%s", test.stored, test.update, actual, test.expected)
		}
	}
}

func TestUpdateOfADeepNameStaysAValidBody(t *testing.T) {
	name := strings.Repeat("a.", maxPathDepth-1) + "b"
	merged := Update([]byte("{}"), []byte(`{"properties":{"`+name+`":{"type":"keyword","ignore_above":4}}}`))
	merged = Update(merged, []byte(`{"properties":{"a":{"properties":{"`+name[2:]+`":{"type":"keyword","ignore_above":6}}}}}`))
	mappings, err := Parse(gjson.ParseBytes(merged))
	field, _ := mappings.FindField(name)
	if depth := strings.Count(string(merged), "{"); err != nil || depth > document.MaxDepth || field.Definition.Get("ignore_above").Int() != 6 {
		t.Errorf("the mappings are %s with depth=%d and err=%v, expected one definition within the depth of a body", merged, depth, err)
	}
}

func TestUpdateCannotOmitParametersOfStoredValues(t *testing.T) {
	parseField := func(parameters string) *Mappings {
		mappings, _ := Parse(gjson.Parse(`{"properties":{"day":{"type":"date"` + parameters + `}}}`))
		return mappings
	}
	for _, test := range []struct {
		stored, update string
		isAccepted     bool
	}{
		{`,"locale":"de"`, "", false},
		{`,"print_format":"date"`, "", false},
		{`,"store":true`, `,"ignore_malformed":true`, false},
		{`,"format":"week_date"`, "", false},
		{`,"format":"week_date"`, `,"format":"date"`, true},
		{`,"locale":"en"`, `,"locale":null`, true},
		{`,"store":true`, `,"store":true,"ignore_malformed":true`, true},
		{`,"store":false,"locale":null`, "", true},
	} {
		if err := parseField(test.stored).CheckUpdate(parseField(test.update)); (err == nil) != test.isAccepted {
			t.Errorf("%+v gave err=%v", test, err)
		}
	}
}
