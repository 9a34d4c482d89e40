package transfer

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tidwall/gjson"

	"syncset/internal/httpapi/jsonvalue"
)

var errBulkFormat = errors.New("this is an action line of the _bulk format, not a document; " +
	"send such a file with curl -H 'Content-Type: application/x-ndjson' --data-binary @FILE URL/INDEX/_bulk")

var bulkMetadataNames = []string{
	"_index", "_id", "_type", "routing", "_routing", "version", "_version", "version_type", "_version_type", "if_seq_no", "if_primary_term",
	"op_type", "pipeline", "require_alias", "retry_on_conflict", "_source",
}

// checkLayout refuses an input whose first line shows that it is not JSON Lines. Some of its lines could
// be valid by themselves, and would be stored as wrong documents.
func (f Fields) checkLayout(firstLine []byte) error {
	if firstLine[0] == '[' || firstLine[0] == '{' && bytes.ContainsAny(firstLine[len(firstLine)-1:], "{[,") {
		return errMultipleLines
	}
	if !gjson.ValidBytes(firstLine) {
		return nil
	}
	object := jsonvalue.View(firstLine)
	switch name, value, isSingle := jsonvalue.GetOnlyMember(object); {
	case isBulkAction(object):
		return errBulkFormat
	case object.Get("hits.hits").IsArray():
		return errors.New("this is a search response; convert it with jq -c '.hits.hits[]'")
	case f.ID == "" && isSingle && value.IsArray() && value.Get("0").IsObject():
		return errors.New("the object holds only an array of objects; to import its elements, convert it with jq -c '.[\"" + name +
			"\"][]', and to import it as one document, pass --id-field")
	}
	return nil
}

func isBulkAction(object gjson.Result) bool {
	name, metadata, isSingle := jsonvalue.GetOnlyMember(object)
	if !isSingle || !metadata.IsObject() || !slices.Contains([]string{"index", "create", "update", "delete"}, name) {
		return false
	}
	for key := range metadata.ForEach {
		if !slices.Contains(bulkMetadataNames, key.Str) {
			return false
		}
	}
	return true
}
