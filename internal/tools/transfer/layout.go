package transfer

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"syncset/internal/httpapi/jsonvalue"
)

var errBulkFormat = errors.New("this is an action line of the _bulk format, not a document; " +
	"send such a file with curl -H 'Content-Type: application/x-ndjson' --data-binary @FILE URL/INDEX/_bulk")

var errMultipleLines = errors.New("expected a JSON object on one line; convert indented objects with " +
	`awk '{printf "%s", $0} /^}/ {print ""}' <FILE, and an array with ` + formatConversion("d"))

// formatConversion returns a command that prints one element per line of arrayExpression, in which d is the input.
// jq and Python both round numbers, so each is parsed as a string between random markers, which the output omits with the quotes.
func formatConversion(arrayExpression string) string {
	return `python3 -c 'import json,sys,uuid; m=uuid.uuid4().hex; n=lambda s:m+s+m; d=json.load(sys.stdin.buffer,parse_int=n,parse_float=n); ` +
		`[print(json.dumps(e).replace(chr(34)+m,"").replace(m+chr(34),"")) for e in ` + arrayExpression + `]' <FILE`
}

var bulkMetadataNames = []string{
	"_index", "_id", "_type", "routing", "_routing", "version", "_version", "version_type", "_version_type", "if_seq_no", "if_primary_term",
	"op_type", "pipeline", "require_alias", "retry_on_conflict", "_source", "dynamic_templates", "require_data_stream", "list_executed_pipelines",
}

// checkLayout refuses an input whose first line shows that it is not JSON Lines. Some of its lines could
// be valid by themselves, and would be stored as wrong documents.
func (f Fields) checkLayout(firstLine []byte, lines *lineReader) error {
	if firstLine[0] == '[' || string(firstLine) == "{" {
		return errMultipleLines
	}
	if !gjson.ValidBytes(firstLine) {
		return checkContinuation(firstLine, lines)
	}
	object := jsonvalue.View(firstLine)
	_, metadata := getBulkMetadata(object)
	switch _, value, isSingle := jsonvalue.GetOnlyMember(object); {
	case isBulkAction(object), f.ID == "" && (metadata.Get("_id").Exists() || metadata.Get("_index").Exists()):
		return errBulkFormat
	case object.Get("hits.hits").IsArray():
		return errors.New("this is a search response; convert it with " + formatConversion(`d["hits"]["hits"]`))
	case f.ID == "" && isSingle && value.IsArray() && value.Get("0").IsObject():
		return errors.New("the object holds only an array of objects; to import its elements, convert it with " +
			formatConversion("d.popitem()[1]") + ", and to import it as one document, pass --id-field")
	}
	return nil
}

// checkContinuation refuses an object that continues after firstLine. One complete line can continue a truncated
// line, but two cannot, because no comma separates them.
func checkContinuation(firstLine []byte, lines *lineReader) error {
	following, err := lines.peekLines(2)
	if err != nil || len(following) == 0 || firstLine[0] != '{' {
		return err
	}
	text := bytes.NewReader(slices.Concat(firstLine, []byte("\n"), following))
	value, err := jsontext.NewDecoder(text, jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true)).ReadValue()
	secondLine, _, _ := bytes.Cut(following, []byte("\n"))
	hasInvalidElement := bytes.ContainsAny(firstLine[len(firstLine)-1:], "{[,") && !gjson.ValidBytes(secondLine)
	if len(value) > len(firstLine) || errors.Is(err, io.ErrUnexpectedEOF) || hasInvalidElement {
		return errMultipleLines
	}
	return nil
}

// getBulkMetadata returns the object's only member if that has the name of a _bulk action.
func getBulkMetadata(object gjson.Result) (action string, metadata gjson.Result) {
	action, metadata, isSingle := jsonvalue.GetOnlyMember(object)
	if !isSingle || !slices.Contains([]string{"index", "create", "update", "delete"}, action) {
		return "", gjson.Result{}
	}
	return action, metadata
}

func isBulkAction(object gjson.Result) bool {
	action, metadata := getBulkMetadata(object)
	needsID := action == "update" || action == "delete" || metadata.Get("version").Exists()
	if !metadata.IsObject() || needsID && !metadata.Get("_id").Exists() {
		return false
	}
	for key := range metadata.ForEach {
		if !slices.Contains(bulkMetadataNames, key.Str) {
			return false
		}
	}
	return true
}
