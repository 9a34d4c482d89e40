package transfer

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
)

// contentIDSize is the number of hash bytes in an id that is derived from a document.
const contentIDSize = 18

// lineKind says which command wrote a line, if that matters to its import.
type lineKind uint8

const (
	// kindPlain is a document, an export line or a search hit.
	kindPlain lineKind = iota
	// kindRestored is an export line of a document that is unchanged since its index was restored.
	kindRestored
	kindSalvaged
	kindChange
)

// record is one document or deletion to import.
type record struct {
	lineNumber int
	kind       lineKind
	// routing and index are empty if the line has none.
	id, routing, index string
	source             string
	version, seqNo     uint64
	// origin and versionType are the line's _origin and _version_type, or empty.
	origin, versionType string
	hasVersion          bool
	// removalOrigin and keyChecksum are the arguments of documents.AddRemovalProof, on the last line of a salvaged file.
	removalOrigin string
	keyChecksum   uint64
	// checksRecord makes a purge check ask about the record of its key.
	checksRecord bool
	// requiresProof limits that check to a record that the salvaged copy is proven to have had.
	requiresProof bool
	// isDeletion is set for a tombstone, which has no source.
	isDeletion bool
	// wasVersionLowered is set if an earlier record of the key had a higher version.
	wasVersionLowered bool
	// isUnconfirmed is set for a salvaged entry that may never have committed.
	isUnconfirmed bool
	// isMerge is set if package recordmerge decides the line on the primary. isSuperseded is its answer that the shard
	// has or had this record, or a later one.
	isMerge, isSuperseded bool
	// seqNoLimit is above the _seq_no of the record that a forced write may replace. It was raised seqNoLimitCount times.
	seqNoLimit      uint64
	seqNoLimitCount int
	omitsSeqNoLimit bool
	// targetIndex is the index that has answered the line with a conflict. It differs from --index if that is an alias.
	targetIndex string
}

func (r *record) getKey() protocol.Key {
	return protocol.NewKey(cmp.Or(r.routing, r.id), r.id)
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

// parseKeyPart returns an id or a routing value. A number must be an integer, and gives its decimal digits.
func parseKeyPart(fieldName string, value gjson.Result, maxLength int) (string, error) {
	text := value.Str
	if value.Type == gjson.Number {
		var err error
		if text, err = formatInteger(value.Raw); err != nil {
			return "", fmt.Errorf("field %q is %.40s, expected a string or %w", fieldName, value.Raw, err)
		}
	}
	switch {
	case !value.Exists():
		return "", fmt.Errorf("field %q is missing", fieldName)
	case text == "":
		return "", fmt.Errorf("field %q is %.40s, expected an integer or a non-empty string", fieldName, value.Raw)
	case len(text) > maxLength:
		return "", fmt.Errorf("field %q has %d bytes, expected at most %d", fieldName, len(text), maxLength)
	}
	return text, nil
}
