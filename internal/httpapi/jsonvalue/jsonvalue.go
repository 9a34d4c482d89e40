// Package jsonvalue validates, reads, appends and filters JSON text without decoding it into Go
// values, so that documents keep their exact bytes.
package jsonvalue

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"
	"unsafe"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"syncset/internal/core/document"
)

// ValidateObject returns why text does not satisfy document.IsValidObject, or nil.
func ValidateObject(text []byte) error {
	if document.IsValidObject(text) {
		return nil
	}
	return describeInvalidObject(text)
}

func describeInvalidObject(text []byte) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text))
	for isFirst := true; isFirst || decoder.StackDepth() > 0; isFirst = false {
		token, err := decoder.ReadToken()
		switch {
		case errors.Is(err, io.EOF):
			return errors.New("expected a JSON object, found no value")
		case err != nil:
			return fmt.Errorf("invalid JSON: %w", err)
		case isFirst && token.Kind() != '{':
			return fmt.Errorf("expected a JSON object, found %s", token.Kind())
		case decoder.StackDepth() > document.MaxDepth:
			return fmt.Errorf("JSON nesting depth exceeds the limit of %d", document.MaxDepth)
		}
	}
	objectEnd := decoder.InputOffset()
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("unexpected data after the JSON object that ends at offset %d", objectEnd)
	}
	return nil
}

// View parses valid JSON lazily. The result and all strings derived from it share text's memory.
func View(text []byte) gjson.Result {
	return gjson.Parse(unsafe.String(unsafe.SliceData(text), len(text)))
}

// ViewBytes returns value's text without copying. The caller must not modify it.
func ViewBytes(value gjson.Result) []byte {
	return unsafe.Slice(unsafe.StringData(value.Raw), len(value.Raw))
}

// GetScalarText returns the contents of a string, or the text of a number or boolean.
func GetScalarText(value gjson.Result) (text string, isScalar bool) {
	switch value.Type {
	case gjson.String:
		return value.Str, true
	case gjson.Number, gjson.True, gjson.False:
		return value.Raw, true
	default:
		return "", false
	}
}

// IterateElements yields the elements of value.Array() without allocating them.
func IterateElements(value gjson.Result) iter.Seq[gjson.Result] {
	return func(yield func(gjson.Result) bool) {
		if value.IsArray() {
			value.ForEach(func(_, element gjson.Result) bool { return yield(element) })
		} else if value.Type != gjson.Null {
			yield(value)
		}
	}
}

// IsEmpty reports whether container, an object or an array, has no contents.
func IsEmpty(container gjson.Result) bool {
	return len(strings.TrimSpace(container.Raw[1:])) == 1
}

// MaxScalarCount bounds the result of GetScalarTexts, which takes 16 bytes for an element of 2.
const MaxScalarCount = 20_000

// GetScalarTexts applies GetScalarText to a scalar or to each element of an array of at most MaxScalarCount.
func GetScalarTexts(value gjson.Result) (texts []string, areScalars bool) {
	if !value.IsArray() {
		text, isScalar := GetScalarText(value)
		return []string{text}, isScalar
	}
	texts = []string{}
	for _, element := range value.ForEach {
		text, isScalar := GetScalarText(element)
		if !isScalar || len(texts) == MaxScalarCount {
			return nil, false
		}
		texts = append(texts, text)
	}
	return texts, true
}

// AppendString appends prefix verbatim, then value as a JSON string. Invalid UTF-8 becomes U+FFFD.
func AppendString(output []byte, prefix, value string) []byte {
	output, _ = jsontext.AppendQuote(append(output, prefix...), value)
	return output
}

// AppendUint appends prefix verbatim, then value.
func AppendUint(output []byte, prefix string, value uint64) []byte {
	return strconv.AppendUint(append(output, prefix...), value, 10)
}

// AppendSeparator appends a comma unless output ends at the start of an object or array.
func AppendSeparator(output []byte) []byte {
	if last := output[len(output)-1]; last == '{' || last == '[' {
		return output
	}
	return append(output, ',')
}

// GetOnlyMember returns the member of an object that has exactly one.
func GetOnlyMember(object gjson.Result) (name string, value gjson.Result, isSingle bool) {
	memberCount := 0
	for key, member := range object.ForEach {
		name, value, memberCount = key.Str, member, memberCount+1
	}
	return name, value, memberCount == 1 && object.IsObject()
}
