package fields

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	"syncset/internal/core/protocol"
	"syncset/internal/query/plan"
)

func extractKeywords(source string) (*Extractor, error) {
	extractor := NewExtractor([]Field{{Field: &plan.Field{Path: "a.b"}}, {Field: &plan.Field{Path: "b"}}}, math.MaxInt)
	return extractor, extractor.Extract(&protocol.Document{Key: protocol.NewKey("", "1"), Source: []byte(source)})
}

func TestExtractorFollowsEscapesAndSpaces(t *testing.T) {
	extractor, err := extractKeywords(` { "x\\" : [ "\\\"b\":]" , { "b" : "}" } ] , "\u0061" : [ { "b" : [ [ ] , "\"" , true ] , "c" : { } } , 7 , { "b" : -1.50 } ] ,` + "\n" + ` "b" : "" } `)
	var actual []string
	for _, values := range extractor.Values {
		for _, value := range values {
			actual = append(actual, string(value))
		}
	}
	if err != nil || len(actual) != 4 || [4]string(actual) != [4]string{`"`, "-1.50", "true", ""} {
		t.Errorf("the values are %q; err=%v", actual, err)
	}
}

func TestExtractorEndsOnInvalidText(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		source := "{"
		for _, token := range rapid.SliceOfN(rapid.SampledFrom([]string{`"a":`, `"b":`, `"`, `\`, "{", "}", "[", "]", ",", "1", "t", " "}), 0, 30).Draw(t, "tokens") {
			source += token
		}
		if _, err := extractKeywords(source); err != nil {
			t.Fatal(err)
		}
	})
}
