package fields

import (
	"encoding/json"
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

func drawJSON(t *rapid.T, depth int) any {
	text := rapid.StringOfN(rapid.RuneFrom([]rune(`"\{}[]a`)), 0, 3, -1)
	child := rapid.Custom(func(t *rapid.T) any { return drawJSON(t, depth-1) })
	switch rapid.IntRange(0, min(1+2*depth, 3)).Draw(t, "kind") {
	case 0:
		return -1.5
	case 1:
		return text.Draw(t, "string")
	case 2:
		return rapid.SliceOfN(child, 0, 4).Draw(t, "array")
	}
	return rapid.MapOfN(text, child, 0, 4).Draw(t, "object")
}

func TestSkipValueFindsTheEndOfAnyValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		encoded, _ := json.Marshal(drawJSON(t, 4))
		if end := skipValue("["+string(encoded)+`,"]}",{}]`, 1); end != 1+len(encoded) {
			t.Fatalf("end=%d, expected %d for %s", end, 1+len(encoded), encoded)
		}
	})
}
