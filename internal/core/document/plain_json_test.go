package document

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

var plainObjects = []string{
	`{}`,
	" {\t\"a\" :\r\n[ ] , \"b\" : { } } ",
	`{"a":{"a":1,"b":[{"a":2},{"a":3}]},"b":[true,false,null,-0,0.5,-12e3,1E+2,1e-07],"":""}`,
	`{"città":"Zürich 日本語 🙂 \ufffd �","escapes":"\"\\\/\b\f\n\r\t\u00e9\uFFFF","long":"0123456789abcdefghijklmnopqrstuvwxyz"}`,
}

func requireNoFalseAcceptance(t *testing.T, text []byte) {
	t.Helper()
	if isPlainObject(text) && !isValidByDecoder(text) {
		t.Fatalf("isPlainObject accepts the invalid text %q", text)
	}
}

func TestCommonDocumentsArePlain(t *testing.T) {
	for _, text := range plainObjects {
		if !isPlainObject([]byte(text)) {
			t.Errorf("isPlainObject refuses %q", text)
		}
	}
}

func TestNoSingleEditMakesAnInvalidObjectPlain(t *testing.T) {
	for _, original := range plainObjects {
		for offset := range len(original) + 1 {
			prefix, suffix := []byte(original[:offset]), []byte(original[offset:])
			rest := suffix[min(1, len(suffix)):]
			requireNoFalseAcceptance(t, prefix)
			requireNoFalseAcceptance(t, slices.Concat(prefix, rest))
			for inserted := range 256 {
				requireNoFalseAcceptance(t, slices.Concat(prefix, []byte{byte(inserted)}, suffix))
				requireNoFalseAcceptance(t, slices.Concat(prefix, []byte{byte(inserted)}, rest))
			}
		}
	}
}

func buildWideObject(memberCount int, lastName string) string {
	var text strings.Builder
	for index := range memberCount - 1 {
		fmt.Fprintf(&text, `"name%d":{"name0":0},`, index)
	}
	return fmt.Sprintf(`{%s%q:0}`, text.String(), lastName)
}

func TestObjectsOutsideThePlainSubsetAreStillValidated(t *testing.T) {
	buildNestedArrays := func(depth int) string {
		return `{"a":` + strings.Repeat("[", depth-1) + strings.Repeat("]", depth-1) + "}"
	}
	for text, expected := range map[string]bool{
		`{"\u0061":1,"b":2}`: true, `{"\u0061":1,"a":2}`: false, `{"a":{"b":1},"a":2}`: false,
		`{"a":"\ud83d\ude42"}`: true, `{"a":"\ud83d"}`: false, `{"a":"\uDE42"}`: false, "{\"a\":\"\xed\xa0\x80\"}": false,
		buildWideObject(maxPlainNameCount, "last"): true, buildWideObject(maxPlainNameCount, "name0"): false,
		buildWideObject(2*maxPlainNameCount, "last"): true, buildWideObject(2*maxPlainNameCount, "name0"): false,
		buildNestedArrays(MaxDepth): true, buildNestedArrays(MaxDepth + 1): false,
	} {
		if isValid := IsValidObject([]byte(text)); isValid != expected {
			t.Errorf("IsValidObject(%q)=%t, expected %t", text, isValid, expected)
		}
	}
}

func FuzzPlainObject(f *testing.F) {
	for _, text := range plainObjects {
		f.Add([]byte(text))
	}
	f.Fuzz(requireNoFalseAcceptance)
}

func BenchmarkObjectValidation(b *testing.B) {
	for shape, text := range map[string]string{
		"fields": buildWideObject(20, "last"),
		"text":   `{"parcel":"P0123456789","weight":12.5,"note":"` + strings.Repeat("left at the door ", 60) + `"}`,
	} {
		for name, isValid := range map[string]func([]byte) bool{"plain": isPlainObject, "decoder": func(text []byte) bool { return isValidByDecoder(text) }} {
			b.Run(shape+"/"+name, func(b *testing.B) {
				encoded := []byte(text)
				b.SetBytes(int64(len(encoded)))
				for b.Loop() {
					isValid(encoded)
				}
			})
		}
	}
}
