package jsonvalue

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"
)

const nestedDocument = `{"a":{"b":1.10,"c":[{"d":2,"e":3},4]},"a.f":5,"ab":{}}`

func TestFilters(t *testing.T) {
	for _, testCase := range []struct{ includes, excludes, filterPath, expected string }{
		{includes: "a", expected: `{"a":{"b":1.10,"c":[{"d":2,"e":3},4]},"a.f":5}`},
		{includes: "*d ab", expected: `{"a":{"c":[{"d":2}]},"ab":{}}`},
		{includes: "a", excludes: "*.c *f a.b", expected: `{"a":{}}`},
		{includes: "x (", expected: `{}`},
		{filterPath: "*.d", expected: `{}`},
		{filterPath: "**.d a.b", expected: `{"a":{"b":1.10,"c":[{"d":2}]}}`},
		{filterPath: "-a", expected: `{"a.f":5,"ab":{}}`},
		{filterPath: `a\.f`, expected: `{"a.f":5}`},
	} {
		filter, err := NewSourceFilter(strings.Fields(testCase.includes), strings.Fields(testCase.excludes))
		if testCase.filterPath != "" {
			filter, err = NewResponseFilter(strings.Fields(testCase.filterPath))
		}
		if err != nil {
			t.Fatal(err)
		}
		if actual := filter.AppendFiltered(nil, []byte(nestedDocument), nil); string(actual) != testCase.expected {
			t.Errorf("%+v: result is %s", testCase, actual)
		}
	}
}

// FuzzValidateAndFilter checks that accepted text is valid for encoding/json too, and stays valid
// when filtered.
func FuzzValidateAndFilter(f *testing.F) {
	f.Add([]byte(nestedDocument), "*d", "a.b")
	f.Add([]byte(` { "a" : [ [ ] , "\u007b" ] } `), "a", "x")
	f.Add([]byte("{\"a\":\"\xff\"} 1"), "", "")
	f.Fuzz(func(t *testing.T, text []byte, include, exclude string) {
		filter, err := NewSourceFilter([]string{include}, []string{exclude})
		if err != nil || ValidateObject(text) != nil {
			return
		}
		if !json.Valid(text) || !utf8.Valid(text) {
			t.Fatalf("accepted %q", text)
		}
		if filtered := filter.AppendFiltered(nil, text, nil); ValidateObject(filtered) != nil {
			t.Fatalf("filtering %q gave %q", text, filtered)
		}
	})
}
