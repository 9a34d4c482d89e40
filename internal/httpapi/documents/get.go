package documents

import (
	"cmp"
	"net/http"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

func parseReadParameters(call *rest.Call) (*fieldSelection, error) {
	call.GetBool("refresh", false)
	call.GetBool("realtime", true)
	selection, err := parseSelectionParameters(call)
	return selection, cmp.Or(err, validateCopyPreference(call.GetParameter("preference")), call.GetParameterError())
}

// setExpectedVersion makes a read fail with a 409 unless the document has the version in options.
func (i *item) setExpectedVersion(options *writeOptions) error {
	if options.versionType == "force" || options.versionType == mergeVersionType {
		return rest.NewArgumentError("[version_type] is [%s], which applies only to a write", options.versionType)
	}
	if options.version.isSet {
		i.write.Condition, i.write.Version = protocol.ConditionExternal, options.version.value
	}
	return nil
}

func (h *handlers) executeGet(call *rest.Call, writeResponse func(*rest.Call, *item) error) error {
	b := acquireBatch()
	defer releaseBatch(b)
	item := b.addItem(call.GetVariable("index"), call.GetVariable("id"), call.GetParameter("routing"))
	options, optionError := parseOptionParameters(call)
	selection, selectionError := parseReadParameters(call)
	if err := cmp.Or(optionError, selectionError, item.validateKey(), item.setExpectedVersion(&options)); err != nil {
		return err
	}
	item.selection = selection
	allowLargestDocument(call)
	if err := h.executeItems(call, b, readOperation{}); err != nil {
		return err
	}
	if item.err != nil {
		return item.err
	}
	if err := reserveOutput(call, len(item.document.Source), 1); err != nil {
		return err
	}
	return writeResponse(call, item)
}

func (h *handlers) handleGet(call *rest.Call) error {
	return h.executeGet(call, writeGetResponse)
}

func writeGetResponse(call *rest.Call, item *item) error {
	if !item.document.IsLive {
		call.Status = http.StatusNotFound
	}
	call.Output = appendGetResult(call.Output, call, item)
	return nil
}

func (h *handlers) handleGetSource(call *rest.Call) error {
	if call.GetParameter("_source") == "false" {
		return rest.NewValidationError("[_source] cannot be false for the _source endpoint")
	}
	return h.executeGet(call, writeSourceResponse)
}

func writeSourceResponse(call *rest.Call, item *item) error {
	if !item.document.IsLive {
		return rest.NewError(http.StatusNotFound, "resource_not_found_exception", "Document not found [%s]/[%s]", item.indexName, item.id)
	}
	call.Output = item.selection.appendSource(call.Output, call, item.index, item.document.Source)
	return nil
}

func appendGetResult(output []byte, call *rest.Call, item *item) []byte {
	output = appendIdentity(output, item.indexName, item.id)
	stored := &item.document
	if item.err != nil {
		return append(item.err.AppendWithRootCause(append(output, `,"error":`...)), '}')
	}
	if !stored.IsLive {
		return append(output, `,"found":false}`...)
	}
	output = appendPosition(jsonvalue.AppendUint(output, `,"_version":`, stored.Version), `,"_seq_no":`, stored.Position)
	if stored.HasRouting {
		output = jsonvalue.AppendString(output, `,"_routing":`, item.write.Key.GetRouting())
	}
	return append(item.selection.appendMembers(append(output, `,"found":true`...), call, item.index, stored.Source), '}')
}

func (readOperation) requiresAllItems() bool {
	return false
}

func (readOperation) checkItems(*batch) error {
	return nil
}
