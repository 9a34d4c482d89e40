package documents

import (
	"cmp"
	"encoding/base32"
	"encoding/binary"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/agnivade/levenshtein"
	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

// A document above minCopyChargedSize counts twice toward the memory budget. It exceeds the batches that
// bound the copies in frames and logs, so those copies grow with the number of requests.
const minCopyChargedSize = 1 << 20

// writeOptions are the options that a query string and a _bulk action line have in common.
type writeOptions struct {
	version, ifSeqNo, ifPrimaryTerm optionalNumber
	seqNoLimit                      optionalNumber
	merge                           mergeOptions
	versionType                     string
	isCreate                        bool
	requiresAlias                   bool
}

type optionalNumber struct {
	value uint64
	isSet bool
}

func (n *optionalNumber) parseText(name, text string) (err error) {
	if n.value, err = strconv.ParseUint(text, 10, 63); err != nil {
		return rest.NewArgumentError("[%s] is [%s], expected an integer from 0 to 2^63-1", name, text)
	}
	n.isSet = true
	return nil
}

// setOption reports whether name is one of the options, and whether its value is valid.
func (o *writeOptions) setOption(name, value string) (isKnown bool, err error) {
	switch name {
	case "version":
		err = o.version.parseText(name, value)
	case "if_seq_no":
		err = o.ifSeqNo.parseText(name, value)
	case "if_primary_term":
		err = o.ifPrimaryTerm.parseText(name, value)
	case SeqNoLimitParameter:
		err = o.seqNoLimit.parseText(name, value)
	case "retry_on_conflict": // An update is atomic on the primary, so it never needs a retry.
		err = new(optionalNumber).parseText(name, value)
	case "version_type":
		if o.versionType = value; value != "internal" && value != "external" && value != "external_gt" && value != "external_gte" && value != "force" && value != mergeVersionType {
			err = rest.NewArgumentError("[version_type] is [%s], expected [internal], [external], [external_gte], [force] or [merge]", value)
		}
	case "op_type":
		if o.isCreate = value == "create"; !o.isCreate && value != "index" {
			err = rest.NewArgumentError("[op_type] is [%s], expected [index] or [create]", value)
		}
	case "require_alias":
		o.requiresAlias, err = parseBool(name, cmp.Or(value, "true"))
	default:
		return o.merge.setOption(name, value)
	}
	return true, err
}

func parseBool(name, text string) (bool, error) {
	if text != "true" && text != "false" {
		return false, rest.NewArgumentError("[%s] is [%s], expected [true] or [false]", name, text)
	}
	return text == "true", nil
}

func parseOptionParameters(call *rest.Call) (options writeOptions, err error) {
	for _, parameter := range call.GetParameters() {
		if _, err := options.setOption(parameter.Name, parameter.Value); err != nil {
			return options, err
		}
	}
	call.GetChoice("refresh", "true", "false", "wait_for")
	return options, call.GetParameterError()
}

// prepareWrite completes item.write from options and body. An error that it returns fails the whole
// request. As in OpenSearch, an invalid document fails only its item.
func prepareWrite(call *rest.Call, item *item, options *writeOptions, body []byte) error {
	write := &item.write
	if options.isCreate && write.Action == protocol.ActionIndex {
		write.Action = protocol.ActionCreate
	}
	if item.routing != "" {
		write.Flags |= protocol.FlagHasRouting
	}
	if write.Action == protocol.ActionUpdate {
		if err := parseUpdateBody(call, item, options, body); err != nil {
			return err
		}
	}
	if err := cmp.Or(item.validateKey(), setCondition(write, options, item.isBulkItem()), applySeqNoLimit(write, options.seqNoLimit)); err != nil {
		return err
	}
	storesBody := write.Action == protocol.ActionIndex || write.Action == protocol.ActionCreate
	if item.id == "" && (!storesBody || write.Condition != protocol.ConditionNone) {
		return rest.NewValidationError("id is missing")
	}
	if item.id == "" && !item.isDone {
		item.id, write.Action = generateID(), protocol.ActionCreate
	}
	if len(body) > minCopyChargedSize && len(body) <= protocol.MaxSourceSize {
		if err := call.ReserveMemory(len(body)); err != nil {
			return err
		}
	}
	if len(body) > protocol.MaxSourceSize {
		item.setError(newDocumentTooLargeError())
	} else if storesBody {
		write.Source = body
		if err := jsonvalue.ValidateObject(body); err != nil {
			item.setError(rest.NewError(http.StatusBadRequest, "mapper_parsing_exception", "failed to parse the document: %v", err))
		}
	}
	item.requiresAlias = options.requiresAlias
	return nil
}

func newDocumentTooLargeError() *rest.Error {
	return rest.NewError(http.StatusRequestEntityTooLarge, "content_too_long_exception", "document exceeds the limit of %d bytes", protocol.MaxSourceSize)
}

func setCondition(write *protocol.Write, options *writeOptions, isBulkItem bool) error {
	isExternal := options.versionType != "" && options.versionType != "internal"
	hasVersion, hasPosition := isExternal || options.version.isSet, options.ifSeqNo.isSet || options.ifPrimaryTerm.value != 0
	switch {
	case options.merge != mergeOptions{} && options.versionType != mergeVersionType:
		return rest.NewValidationError("the parameters %v require [version_type] to be [merge]", mergeParameters)
	case !hasVersion && !hasPosition:
	case write.Action == protocol.ActionCreate && options.versionType == "force" && options.version.isSet && !hasPosition:
		write.Condition, write.Version = protocol.ConditionForce, options.version.value
	case write.Action == protocol.ActionCreate && isExternal:
		return rest.NewValidationError("create operations only support internal versioning. use index instead")
	case write.Action == protocol.ActionCreate:
		return rest.NewValidationError("create operations take no [version], [if_seq_no] or [if_primary_term]. use index instead")
	case hasVersion && write.Action == protocol.ActionUpdate:
		const reason = "update operations take no [version] or [version_type]. use [if_seq_no] and [if_primary_term]"
		if isBulkItem {
			return rest.NewArgumentError(reason)
		}
		return rest.NewValidationError(reason)
	case hasVersion && hasPosition:
		return rest.NewValidationError("[if_seq_no] and [if_primary_term] cannot be combined with [version] or [version_type]")
	case hasVersion && (!isExternal || !options.version.isSet):
		return rest.NewValidationError("[version] and an external [version_type] require each other. to compare and set, use [if_seq_no] and [if_primary_term]")
	case hasVersion:
		write.Condition, write.Version = protocol.ConditionExternal, options.version.value
		switch options.versionType {
		case "external_gte":
			write.Condition = protocol.ConditionExternalGTE
		case "force":
			write.Condition = protocol.ConditionForce
		case mergeVersionType:
			options.merge.applyTo(write, options.version.value)
		}
	case !options.ifSeqNo.isSet || options.ifPrimaryTerm.value == 0:
		return rest.NewValidationError("[if_seq_no] and a positive [if_primary_term] require each other")
	case write.Upsert != nil || write.Flags&protocol.FlagDocAsUpsert != 0:
		return rest.NewValidationError("[if_seq_no] and [if_primary_term] cannot be combined with [upsert] or [doc_as_upsert]")
	default:
		write.Condition = protocol.ConditionPosition
		write.IfPosition = protocol.Position{Term: options.ifPrimaryTerm.value, SeqNo: options.ifSeqNo.value + protocol.FirstWriteSeqNo}
	}
	return nil
}

func parseUpdateBody(call *rest.Call, item *item, options *writeOptions, body []byte) (err error) {
	if err := jsonvalue.ValidateObject(body); err != nil {
		return newUpdateParseError("%v", err)
	}
	write, detectsNoop, isDocUpsert := &item.write, true, call.GetBool("doc_as_upsert", false)
	for key, value := range jsonvalue.View(body).ForEach {
		switch name := key.Str; {
		case (name == "doc" || name == "upsert") && !value.IsObject():
			err = newUpdateParseError("[%s] must be a JSON object", name)
		case name == "doc":
			write.Source = jsonvalue.ViewBytes(value)
		case name == "upsert":
			write.Upsert = jsonvalue.ViewBytes(value)
		case name == "doc_as_upsert":
			isDocUpsert, err = parseBool(name, value.String())
		case name == "detect_noop":
			detectsNoop, err = parseBool(name, value.String())
		case name == "_source":
			item.selection, err = item.selection.applyMember(call, name, value)
		case name == "if_seq_no" || name == "if_primary_term":
			_, err = options.setOption(name, value.String())
		case name == "scripted_upsert" && value.Type == gjson.False:
		case name == "script" || name == "scripted_upsert":
			err = rest.NewUnsupportedError("[%s] in an update", name)
		default:
			err = newUpdateParseError("unknown field [%s]%s", name, suggestUpdateField(name))
		}
		if err != nil {
			return err
		}
	}
	if write.Source == nil {
		return rest.NewValidationError("doc is missing")
	}
	if detectsNoop {
		write.Flags |= protocol.FlagDetectNoop
	}
	if isDocUpsert {
		write.Flags |= protocol.FlagDocAsUpsert
	}
	if item.selection != nil && item.selection.includesSource() {
		write.Flags |= protocol.FlagReturnSource
	}
	return nil
}

func newUpdateParseError(format string, arguments ...any) error {
	return rest.NewError(http.StatusBadRequest, "x_content_parse_exception", "[UpdateRequest] "+format, arguments...)
}

func suggestUpdateField(name string) string {
	for _, candidate := range []string{"doc", "upsert", "doc_as_upsert", "detect_noop", "_source"} {
		if len(name) <= 2*len(candidate) && levenshtein.ComputeDistance(name, candidate) <= len(candidate)/3 {
			return " did you mean [" + candidate + "]?"
		}
	}
	return ""
}

// generateID returns 48 bits of time and 72 random bits. Ids sort by millisecond, so a history
// written without ids is in arrival order.
func generateID() string {
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16|rand.Uint64N(1<<16))
	binary.BigEndian.PutUint64(id[8:], rand.Uint64())
	return base32.HexEncoding.EncodeToString(id[:15])
}
