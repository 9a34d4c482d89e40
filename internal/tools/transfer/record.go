package transfer

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
)

// contentIDSize is the number of hash bytes in an id that is derived from a document.
const contentIDSize = 18

// record is one document to import.
type record struct {
	lineNumber int
	id         string
	// routing and version are empty if the line has none. version is a decimal number.
	routing, version string
	source           string
	// index is the line's _index, or empty.
	index string
	// restoredFrom is empty except on a line from a restored index. It names the indices, separated by commas,
	// whose writes after seqNo and primaryTerm are later than the document.
	restoredFrom       string
	seqNo, primaryTerm uint64
	// maxPrimaryTerm is zero except on a line of `syncset salvage`, which replaces no write of a later term.
	maxPrimaryTerm uint64
	// maxSeqNo, if not nil, also protects the writes of maxPrimaryTerm with a higher _seq_no.
	maxSeqNo *int64
	// isDeletion is set for a tombstone from `syncset salvage`, which has no source.
	isDeletion bool
}

func (r *record) isRestoredFrom(index string) bool {
	return r.restoredFrom != "" && slices.Contains(strings.Split(r.restoredFrom, ","), index)
}

// Fields names the document fields that hold the id and the routing value. If either is set, every
// line is a plain document.
type Fields struct {
	ID, Routing string
}

// parseLine parses a line that has no surrounding whitespace. The record shares its memory.
func (f Fields) parseLine(line []byte) (parsed record, err error) {
	if string(line) == incompleteMarker {
		return parsed, errors.New("the export that wrote this input failed here, so documents are missing; repeat the export")
	}
	if bytes.HasPrefix(line, []byte("[")) || string(line) == "{" {
		return parsed, errMultipleLines
	}
	// The server checks the nesting depth, which an export line's envelope would increase by one.
	if value := jsontext.Value(line); value.Kind() != '{' || !value.IsValid() {
		return parsed, jsonvalue.ValidateObject(line)
	}
	object := jsonvalue.View(line)
	if isBulkAction(object) {
		return parsed, errBulkFormat
	}
	if f == (Fields{}) {
		parsed, err = parseEnvelope(object)
	}
	if err == nil && parsed.source == "" && !parsed.isDeletion {
		parsed, err = f.parseDocument(object)
	}
	if err == nil && len(parsed.source) > protocol.MaxSourceSize {
		err = fmt.Errorf("the document has %d bytes, expected at most %d", len(parsed.source), protocol.MaxSourceSize)
	}
	return parsed, err
}

func (f Fields) parseDocument(object gjson.Result) (parsed record, err error) {
	parsed.source = object.Raw
	if f.ID == "" {
		hash := sha256.Sum256([]byte(parsed.source))
		parsed.id = base64.RawURLEncoding.EncodeToString(hash[:contentIDSize])
	} else {
		parsed.id, err = parseKeyPart(f.ID, findField(object, f.ID), protocol.MaxIDLength)
	}
	if err == nil && f.Routing != "" {
		parsed.routing, err = parseKeyPart(f.Routing, findField(object, f.Routing), protocol.MaxRoutingLength)
	}
	return parsed, err
}

// parseEnvelope parses an export line. It returns the zero record if object is a plain document.
func parseEnvelope(object gjson.Result) (parsed record, err error) {
	var id, routing, version, source, sourceText, deleted gjson.Result
	var unknownName string
	for name, value := range object.ForEach {
		switch name.Str {
		case "_id":
			id = value
		case "_routing", "routing":
			routing = value
		case "fields": // elasticdump puts the routing value here.
			if nested := value.Get("_routing"); nested.Exists() {
				routing = nested
			}
			parsed.restoredFrom = value.Get("_restored_from").Str
		case "_index":
			parsed.index = value.Str
		case "_seq_no":
			parsed.seqNo = value.Uint()
		case "_primary_term":
			parsed.primaryTerm = value.Uint()
		case "_type", "_score", "_ignored", "found", "sort": // A hit or a get result has these.
		case "_version":
			version = value
		case "_max_primary_term":
			parsed.maxPrimaryTerm, err = strconv.ParseUint(value.Raw, 10, 63)
			if err != nil || parsed.maxPrimaryTerm == 0 {
				return parsed, fmt.Errorf(`field "_max_primary_term" is %.40s, expected an integer from 1 to 2^63-1`, value.Raw)
			}
		case "_max_seq_no":
			maxSeqNo, err := strconv.ParseInt(value.Raw, 10, 64)
			if err != nil || maxSeqNo < -1 {
				return parsed, fmt.Errorf(`field "_max_seq_no" is %.40s, expected an integer from -1 to 2^63-1`, value.Raw)
			}
			parsed.maxSeqNo = &maxSeqNo
		case "_deleted":
			deleted = value
		case "_source":
			source = value
		case "_source_text":
			sourceText = value
		default:
			unknownName = name.Str
		}
	}
	if !id.Exists() && !source.Exists() {
		return parsed, nil
	}
	// Other stores have documents with the fields _id and _deleted.
	parsed.isDeletion = unknownName == "" && deleted.Type == gjson.True && parsed.maxPrimaryTerm != 0 && version.Type != gjson.Null && !source.Exists()
	if deleted.Exists() && !parsed.isDeletion {
		unknownName = "_deleted"
	}
	if !source.IsObject() && !parsed.isDeletion {
		return parsed, errors.New(`field "_source" is missing or not an object; if the whole line is the document, pass --id-field`)
	}
	if unknownName != "" {
		return parsed, fmt.Errorf(`field %q beside "_source" would be lost; if the whole line is the document, pass --id-field`, unknownName)
	}
	if parsed.id, err = parseKeyPart("_id", id, protocol.MaxIDLength); err != nil {
		return parsed, err
	}
	if routing.Type != gjson.Null {
		if parsed.routing, err = parseKeyPart("_routing", routing, protocol.MaxRoutingLength); err != nil {
			return parsed, err
		}
	}
	if version.Type != gjson.Null {
		number, err := strconv.ParseUint(version.Raw, 10, 63)
		if err != nil {
			return parsed, fmt.Errorf(`field "_version" is %.40s, expected an integer from 0 to 2^63-1`, version.Raw)
		}
		parsed.version = strconv.FormatUint(number, 10)
	}
	parsed.source = source.Raw
	if sourceText.Type != gjson.Null {
		if !isEquivalentJSON(source.Raw, sourceText.Str) {
			return parsed, errors.New(`fields "_source" and "_source_text" differ; after editing "_source", remove "_source_text"`)
		}
		parsed.source = sourceText.Str
	}
	return parsed, nil
}

// isEquivalentJSON ignores whitespace, member order, and the spelling of strings and numbers.
func isEquivalentJSON(left, right string) bool {
	leftValue, rightValue := jsontext.Value(left), jsontext.Value(right)
	exactIntegers := jsontext.CanonicalizeRawInts(false) // The default rounds them to float64.
	return leftValue.Canonicalize(exactIntegers) == nil && rightValue.Canonicalize(exactIntegers) == nil && bytes.Equal(leftValue, rightValue)
}

// haveSameTokens ignores only the whitespace between tokens.
func haveSameTokens(left, right string) bool {
	leftValue, rightValue := jsontext.Value(left), jsontext.Value(right)
	return leftValue.Compact() == nil && rightValue.Compact() == nil && bytes.Equal(leftValue, rightValue)
}

// findField returns the member with exactly this name, or else follows its dots into nested objects.
func findField(object gjson.Result, name string) gjson.Result {
	value := object.Get(gjson.Escape(name))
	if parent, child, isNested := strings.Cut(name, "."); isNested && !value.Exists() {
		return findField(object.Get(gjson.Escape(parent)), child)
	}
	return value
}

// parseKeyPart returns an id or a routing value. A number keeps its exact text.
func parseKeyPart(fieldName string, value gjson.Result, maxLength int) (string, error) {
	text := value.Str
	if value.Type == gjson.Number {
		text = value.Raw
	}
	switch {
	case !value.Exists():
		return "", fmt.Errorf("field %q is missing", fieldName)
	case text == "":
		return "", fmt.Errorf("field %q is %.40s, expected a number or a non-empty string", fieldName, value.Raw)
	case len(text) > maxLength:
		return "", fmt.Errorf("field %q has %d bytes, expected at most %d", fieldName, len(text), maxLength)
	}
	return text, nil
}
