package fields

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/query/plan"
)

var fuzzedPaths = []string{"a", "a.b", "a.b.a", "b", "b.a", `"]`}

// addDecodedValues adds the scalars below value to the lists of their paths.
func addDecodedValues(values map[string][]string, path string, value any) {
	switch value := value.(type) {
	case map[string]any:
		for name, member := range value {
			addDecodedValues(values, path+"."+name, member)
		}
	case []any:
		for _, element := range value {
			addDecodedValues(values, path, element)
		}
	case nil:
	default:
		values[path] = append(values[path], fmt.Sprint(value))
	}
}

// generateJSON consumes choices. Its strings consist of the characters that the scanner looks for.
func generateJSON(output []byte, choices *bytes.Reader, depth int) []byte {
	chooseNumber := func(count int) int {
		choice, _ := choices.ReadByte()
		return int(choice) % count
	}
	chooseText := func(texts ...string) string { return texts[chooseNumber(len(texts))] }
	generateString := func() (text string) {
		for range chooseNumber(4) {
			text += chooseText("a", "b", ".", "{", "}", "[", "]", `\"`, `\\`, `\u0061`, `\u0022`, `\ud83d\ude00`, ",", ":", "é")
		}
		return `"` + text + `"`
	}
	kind := 3
	if depth > 0 {
		kind = chooseNumber(max(2, min(4, 9-depth)))
	}
	switch output = append(output, chooseText("", "", " ", "\r\n\t")...); kind {
	case 0:
		return append(output, chooseText("0", "-1.50", "1e+2", "true", "false", "null")...)
	case 1:
		return append(output, generateString()...)
	}
	output = append(output, "[{"[kind-2])
	for i := range chooseNumber(5) {
		if i > 0 {
			output = append(output, ',')
		}
		if kind == 3 {
			output = append(output, chooseText(`"a"`, `"b"`, `"a.b"`, `"b.a"`, `"\u0062"`, strconv.Quote(fmt.Sprint(i)), generateString())+chooseText(":", " : ")...)
		}
		output = generateJSON(output, choices, depth+1)
	}
	return append(append(output, chooseText("", " ")...), "]}"[kind-2])
}

// FuzzExtractorMatchesDecoder takes its input both as a document and as the choices of generateJSON.
func FuzzExtractorMatchesDecoder(f *testing.F) {
	f.Add([]byte(` {"x":["\\\"]",{"a":"}"}],"a":[{"b":[[],"\"",{"a":true}]},7],"a.b":-1.50,"\"]":"","b":{"c":"{","a":null}} `))
	var planFields []Field
	for _, path := range fuzzedPaths {
		planFields = append(planFields, Field{Field: &plan.Field{Path: path}})
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, source := range [][]byte{input, generateJSON(nil, bytes.NewReader(input), 0)} {
			var decoded any
			decoder := json.NewDecoder(bytes.NewReader(source))
			if decoder.UseNumber(); !document.IsValidObject(source) || decoder.Decode(&decoded) != nil {
				continue
			}
			expected, extractor := map[string][]string{}, NewExtractor(planFields, math.MaxInt)
			addDecodedValues(expected, "", decoded)
			for _, selected := range []uint64{extractor.GetAllFields(), 1, 2, 4, 8, 16, 32} {
				actual := make([][]string, len(fuzzedPaths))
				err := extractor.VisitValues(&protocol.Document{Source: source}, selected, func(fieldIndex int, value []byte) error {
					actual[fieldIndex] = append(actual[fieldIndex], string(value))
					return nil
				})
				for i, path := range fuzzedPaths {
					slices.Sort(actual[i])
					if slices.Sort(expected["."+path]); err != nil || selected&(1<<i) != 0 && !slices.Equal(actual[i], expected["."+path]) {
						t.Fatalf("path %s of %s has the values %q, expected %q; selected=%b err=%v", path, source, actual[i], expected["."+path], selected, err)
					}
				}
			}
		}
	})
}
