package transfer

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/core/recordmerge"
	"syncset/internal/httpapi/documents"
)

// envelope has the members of a line that `syncset export`, `salvage` or `changes` wrote, or of a search hit.
type envelope struct {
	id, routing, version, versionType, source, sourceText, origin gjson.Result
	// salvagedDeletion is _deleted, and changedDeletion is deleted.
	salvagedDeletion, changedDeletion gjson.Result
	unknownName                       string
}

// readMember sets the parts of parsed that need no validation.
func (e *envelope) readMember(name string, value gjson.Result, parsed *record) {
	switch name {
	case "_id":
		e.id = value
	case "_routing", "routing":
		e.routing = value
	case "fields": // elasticdump puts the routing value here.
		if nested := value.Get("_routing"); nested.Exists() {
			e.routing = nested
		}
		parsed.removalOrigin, parsed.keyChecksum = value.Get("_removal_origin").Str, value.Get("_key_checksum").Uint()
		if origin := value.Get("_origin"); origin.Exists() || value.Get("_restored_from").Exists() {
			e.origin, e.versionType, parsed.kind = origin, value.Get("_version_type"), kindRestored
		}
	case "_origin":
		e.origin, parsed.kind = value, kindSalvaged
	case "_max_primary_term", "_max_seq_no": // Release 0.4.0 wrote these instead of an origin.
		parsed.kind = kindSalvaged
	case "_unconfirmed":
		parsed.kind, parsed.isUnconfirmed = kindSalvaged, value.Type != gjson.False
	case "_shard":
		if value.Type == gjson.Number { // A search hit can have a string here.
			parsed.kind = kindChange
		}
	case "_index":
		parsed.index = value.Str
	case "_seq_no":
		parsed.seqNo = value.Uint()
	case "_primary_term", "_type", "_score", "_ignored", "found", "sort": // A hit or a get result has these.
	case "_version":
		e.version = value
	case "_version_type":
		e.versionType = value
	case "_version_was_lowered":
		parsed.wasVersionLowered = value.Type == gjson.True
	case "_deleted":
		e.salvagedDeletion = value
	case "deleted":
		e.changedDeletion = value
	case "_source":
		e.source = value
	case "_source_text":
		e.sourceText = value
	default:
		e.unknownName = name
	}
}

// isDeletion sets unknownName for a member that only looks like a deletion. Other stores have documents with _id and _deleted.
func (e *envelope) isDeletion(kind lineKind) bool {
	isMarked := kind == kindSalvaged && e.salvagedDeletion.Type == gjson.True || kind == kindChange && e.changedDeletion.Type == gjson.True
	if isMarked && e.unknownName == "" && e.version.Type != gjson.Null && !e.source.Exists() {
		return true
	}
	if e.salvagedDeletion.Exists() {
		e.unknownName = "_deleted"
	} else if e.changedDeletion.Exists() && (kind != kindChange || e.changedDeletion.Type != gjson.False) {
		e.unknownName = "deleted"
	}
	return false
}

// parseEnvelope returns the zero record if object is a plain document.
func parseEnvelope(object gjson.Result) (parsed record, err error) {
	var e envelope
	for name, value := range object.ForEach {
		e.readMember(name.Str, value, &parsed)
	}
	if !e.id.Exists() && !e.source.Exists() {
		return record{}, nil
	}
	if parsed.isDeletion = e.isDeletion(parsed.kind); !e.source.IsObject() && !parsed.isDeletion {
		return parsed, errors.New(`field "_source" is missing or not an object; if the whole line is the document, pass --id-field`)
	}
	if e.unknownName != "" {
		return parsed, fmt.Errorf(`field %q beside "_source" would be lost; if the whole line is the document, pass --id-field`, e.unknownName)
	}
	if parsed.id, err = parseKeyPart("_id", e.id, protocol.MaxIDLength); err != nil {
		return parsed, err
	}
	if e.routing.Type != gjson.Null {
		if parsed.routing, err = parseKeyPart("_routing", e.routing, protocol.MaxRoutingLength); err != nil {
			return parsed, err
		}
	}
	if parsed.hasVersion = e.version.Type != gjson.Null; parsed.hasVersion {
		digits, _ := formatInteger(e.version.Raw)
		if parsed.version, err = strconv.ParseUint(digits, 10, 63); err != nil {
			return parsed, fmt.Errorf(`field "_version" is %.40s, expected an integer from 0 to 2^63-1`, e.version.Raw)
		}
	}
	if e.origin.Type != gjson.Null {
		if _, err := recordmerge.ParseOriginText(e.origin.Str); err != nil {
			return parsed, fmt.Errorf(`field "_origin": %w`, err)
		}
		parsed.origin = e.origin.Str
	}
	if parsed.versionType = e.versionType.Str; e.versionType.Exists() && parsed.versionType != documents.InternalVersionType && parsed.versionType != documents.ExternalVersionType {
		return parsed, fmt.Errorf(`field "_version_type" is %.40s, expected "internal" or "external"`, e.versionType.Raw)
	}
	parsed.source = e.source.Raw
	if e.sourceText.Type != gjson.Null {
		if !isEquivalentJSON(e.source.Raw, e.sourceText.Str) {
			return parsed, errors.New(`fields "_source" and "_source_text" differ; after editing "_source", remove "_source_text"`)
		}
		parsed.source = e.sourceText.Str
	}
	return parsed, nil
}
