package transfer

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"

	"syncset/internal/httpapi/jsonvalue"
)

func compressText(text string) string {
	var buffer bytes.Buffer
	compressor := gzip.NewWriter(&buffer)
	_, _ = compressor.Write([]byte(text))
	_ = compressor.Close()
	return buffer.String()
}

// readAllLines returns the lines before the first error, with "TOO LONG" for each oversized one.
func readAllLines(input string) (lines []string, err error) {
	reader, err := newLineReader(strings.NewReader(input))
	for err == nil {
		var line []byte
		if line, err = reader.readLine(); errors.Is(err, errLineTooLong) {
			line, err = []byte("TOO LONG"), nil
		}
		if err == nil {
			lines = append(lines, string(line))
		}
	}
	return lines, err
}

func TestFileVariantsGiveTheSameLines(t *testing.T) {
	const clean = "{\"a\":\"é\"}\n{\"b\":2}\n"
	utf16Text, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	for name, input := range map[string]string{
		"byte-order marks": "\uFEFF" + strings.ReplaceAll(clean, "\n", "\n\uFEFF"),
		"CRLF":             strings.ReplaceAll(clean, "\n", "\r\n"),
		"blank lines":      "\n" + strings.ReplaceAll(clean, "\n", "\n \t\n\n"),
		"no final newline": strings.TrimSpace(clean),
		"gzip":             compressText("\uFEFF" + clean),
		"UTF-16":           utf16Text,
	} {
		if lines, err := readAllLines(input); !errors.Is(err, io.EOF) || !slices.Equal(lines, strings.Fields(clean)) {
			t.Errorf("%s: lines are %q, error is %v", name, lines, err)
		}
	}
}

func TestTruncatedGzipIsAnError(t *testing.T) {
	compressed := compressText("{}\n{}\n")
	for size := len(gzipMagic); size < len(compressed); size++ {
		if _, err := readAllLines(compressed[:size]); errors.Is(err, io.EOF) {
			t.Errorf("the first %d of %d bytes were read without an error", size, len(compressed))
		}
	}
}

func TestReadingContinuesAfterAnOversizedLine(t *testing.T) {
	if lines, _ := readAllLines(strings.Repeat("x", maxLineSize+1) + "\n{}"); !slices.Equal(lines, []string{"TOO LONG", "{}"}) {
		t.Errorf("lines are %.20q", lines)
	}
}

var parseCases = []struct {
	fields        Fields
	line          string
	expected      record
	expectedError string
}{
	{line: `{"_id":"a","_routing":"r","_version":0,"_source":{"n": 1.50}}`, expected: record{id: "a", routing: "r", hasVersion: true, source: `{"n": 1.50}`}},
	{line: `{"_id":"a","_source":{},"_source_text":"{\n}\n"}`, expected: record{id: "a", source: "{\n}\n"}},
	{line: `{}`, expected: record{id: "RBNvo1WzZ4oRRq0W9-hknpT7", source: `{}`}},
	{fields: Fields{"s.id", "a.*"}, line: `{"s":{"id":9007199254740993},"a.*":"r"}`,
		expected: record{id: "9007199254740993", routing: "r", source: `{"s":{"id":9007199254740993},"a.*":"r"}`}},
	{line: `{"_id":1001.0,"_routing":1.001E3,"_version":3.0,"_source":{}}`, expected: record{id: "1001", routing: "1001", version: 3, hasVersion: true, source: `{}`}},
	{line: `{"_id":-0.0,"_routing":9007199254740993.0,"_source":{}}`, expected: record{id: "0", routing: "9007199254740993", source: `{}`}},
	{fields: Fields{Routing: "parcel"}, line: `{"parcel":1001.5}`, expectedError: "expected a string or an integer"},
	{fields: Fields{ID: "id"}, line: `{"id":3.4012345123456787e+17}`, expectedError: "rounded"},
	{fields: Fields{ID: "id"}, line: `{"id":1e999999999}`, expectedError: "shorter"},
	{line: `{"_id":"a","_version":1.5,"_source":{}}`, expectedError: `"_version" is 1.5`},
	{line: `{"_id":"a","_source":{},"_origin":"x"}`, expectedError: "malformed"},
	{line: `{"_id":"a","_version":1,"deleted":true}`, expectedError: `"_source" is missing`},
	{line: `{"_id":"a","_version":1,"_shard":0,"deleted":true,"_source":{}}`, expectedError: `"deleted" beside`},
	{line: `[]`, expectedError: "expected a JSON object"},
	{line: `{"a":1}{"a":2}`, expectedError: "unexpected data"},
	{line: "{\"a\":\"\xff\"}", expectedError: "UTF-8"},
	{line: `{"_id":"a"}`, expectedError: "--id-field"},
	{line: `{"_source":{}}`, expectedError: `"_id" is missing`},
	{line: `{"_id":"a","_version":-1,"_source":{}}`, expectedError: `"_version" is -1`},
	{line: `{"_id":"a","_source":{"n":2},"_source_text":"{\"n\":1}"}`, expectedError: "differ"},
	{line: `{"_id":"a","_source":{"n":9007199254740992},"_source_text":"{\"n\":9007199254740993}"}`, expectedError: "differ"},
	{line: `{"_id":"a","_source":{"n":1},"_source_text":" {\"n\":1.0}"}`, expected: record{id: "a", source: ` {"n":1.0}`}},
	{line: incompleteMarker, expectedError: "repeat the export"},
	{fields: Fields{Routing: "parcel"}, line: `{"parcel":null}`, expectedError: `"parcel" is null`},
	{fields: Fields{ID: "id"}, line: `{"id":"` + strings.Repeat("x", 513) + `"}`, expectedError: "513 bytes"},
}

func TestParseLine(t *testing.T) {
	for _, c := range parseCases {
		parsed, err := c.fields.parseLine([]byte(c.line))
		if c.expectedError == "" && (err != nil || parsed != c.expected) {
			t.Errorf("%s: result is %+v, %v, expected %+v", c.line, parsed, err, c.expected)
		} else if c.expectedError != "" && (err == nil || !strings.Contains(err.Error(), c.expectedError)) {
			t.Errorf("%s: error is %v, expected %q", c.line, err, c.expectedError)
		}
	}
}

func FuzzParseInput(f *testing.F) {
	for _, c := range parseCases {
		f.Add(c.line, c.fields.ID, c.fields.Routing)
	}
	f.Add(compressText("{}\n"), "", "")
	f.Fuzz(func(t *testing.T, input, idField, routingField string) {
		lines, _ := readAllLines(input)
		for _, line := range lines {
			parsed, err := Fields{idField, routingField}.parseLine([]byte(line))
			if err == nil && (parsed.id == "" || (parsed.source == "") != parsed.isDeletion || jsonvalue.ValidateObject(append(parsed.appendIdentity(nil), '}')) != nil) {
				t.Errorf("line %q gives the invalid record %+v", line, parsed)
			}
		}
	})
}
