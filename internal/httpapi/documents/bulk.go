package documents

import (
	"bytes"
	"cmp"
	"runtime"
	"slices"
	"strconv"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

// itemsPerYield items take about 0.1 ms to parse.
const itemsPerYield = 64

// yieldPeriodically lets other goroutines run during a large request. It also wakes an idle thread: the
// one that received the request may have been the only one that polled the network.
func yieldPeriodically(itemIndex int) {
	if itemIndex%itemsPerYield == itemsPerYield-1 {
		runtime.Gosched()
	}
}

func (h *handlers) handleBulk(call *rest.Call) error {
	b := acquireBatch()
	defer releaseBatch(b)
	if err := parseBulkBody(call, b); err != nil {
		return err
	}
	writes, err := h.checkAtomicGroup(call, b.items)
	if err != nil {
		return err
	}
	if err := h.executeItems(call, b, writes); err != nil {
		return err
	}

	hasErrors := slices.ContainsFunc(b.items, func(item item) bool { return item.err != nil })
	output := jsonvalue.AppendUint(call.Output, `{"took":`, call.GetElapsedMilliseconds())
	output = append(strconv.AppendBool(append(output, `,"errors":`...), hasErrors), `,"items":[`...)
	isRefreshForced := isRefreshRequested(call)
	for i := range b.items {
		yieldPeriodically(i)
		item := &b.items[i]
		output = append(append(append(jsonvalue.AppendSeparator(output), `{"`...), item.actionName...), `":`...)
		if item.err == nil {
			output = appendWriteResult(output, call, item, isRefreshForced)
			output = jsonvalue.AppendUint(output, `,"status":`, uint64(getWriteStatus(item.writeResult.Outcome)))
		} else {
			output = jsonvalue.AppendUint(appendIdentity(output, item.indexName, item.id), `,"status":`, uint64(item.err.Status))
			output = item.err.AppendCause(append(output, `,"error":`...))
		}
		output = append(output, "}}"...)
	}
	call.Output = append(output, "]}"...)
	return nil
}

// lineReader yields the lines of a body that are not blank, without their terminators.
type lineReader struct {
	remainder  []byte
	lineNumber int
}

// readLine returns nil at the end.
func (r *lineReader) readLine() (line []byte) {
	for len(r.remainder) > 0 {
		line, r.remainder, _ = bytes.Cut(r.remainder, []byte{'\n'})
		if r.lineNumber++; len(bytes.TrimLeft(line, " \t\r")) > 0 {
			return bytes.TrimSuffix(line, []byte{'\r'})
		}
	}
	return nil
}

func parseBulkBody(call *rest.Call, b *batch) error {
	defaultOptions, err := parseOptionParameters(call)
	if err != nil {
		return err
	}
	defaultSelection, err := parseSelectionParameters(call)
	if err != nil {
		return err
	}
	if len(call.Body) == 0 {
		return newMissingBodyError()
	}
	if !bytes.HasSuffix(bytes.TrimRight(call.Body, " \t"), []byte{'\n'}) {
		return rest.NewArgumentError(`the bulk request must be terminated by a newline [\n]`)
	}
	defaultIndex, defaultRouting := call.GetVariable("index"), call.GetParameter("routing")
	var validationError error // As in OpenSearch, a parse error in any line takes precedence.
	lines := lineReader{remainder: call.Body}
	for line := lines.readLine(); line != nil; line = lines.readLine() {
		if err := b.reserveItemMemory(call); err != nil {
			return err
		}
		yieldPeriodically(len(b.items))
		item, options, actionLineNumber := b.addItem(defaultIndex, "", defaultRouting), defaultOptions, lines.lineNumber
		item.selection = defaultSelection
		if err := parseActionLine(call, item, &options, line); err != nil {
			failure := rest.ToError(err)
			failure.Reason = "Malformed action/metadata line [" + strconv.Itoa(actionLineNumber) + "], " + failure.Reason
			return failure
		}
		var body []byte
		if item.write.Action != protocol.ActionDelete {
			if body = lines.readLine(); body == nil {
				return rest.NewArgumentError("the action in line [%d] has no document line", actionLineNumber)
			}
			// The blank line may be an empty document. The next action must not be stored in its place.
			if lines.lineNumber > actionLineNumber+1 && isActionLine(call, body) {
				return rest.NewArgumentError("the action in line [%d] is followed by a blank line and another action, expected a document", actionLineNumber)
			}
		}
		if err := prepareWrite(call, item, &options, body); err != nil {
			failure := rest.ToError(err)
			if failure.Reason += " (action in line [" + strconv.Itoa(actionLineNumber) + "])"; failure.Type != rest.ValidationErrorType {
				return failure
			}
			validationError = cmp.Or(validationError, error(failure))
		}
	}
	if len(b.items) == 0 {
		return rest.NewValidationError("no requests added")
	}
	return validationError
}

func isActionLine(call *rest.Call, line []byte) bool {
	return parseActionLine(call, &item{}, &writeOptions{}, line) == nil
}

func parseActionLine(call *rest.Call, item *item, options *writeOptions, line []byte) error {
	if err := jsonvalue.ValidateObject(line); err != nil {
		return rest.NewArgumentError("%v", err)
	}
	for key, metadata := range jsonvalue.View(line).ForEach {
		if item.actionName != "" || !metadata.IsObject() {
			return rest.NewArgumentError("expected one action with an object as its value, found [%s]", key.Str)
		}
		switch item.actionName = key.Str; key.Str {
		case "index":
			item.write.Action = protocol.ActionIndex
		case "create":
			item.write.Action = protocol.ActionCreate
		case "delete":
			item.write.Action = protocol.ActionDelete
		case "update":
			item.write.Action = protocol.ActionUpdate
		default:
			return rest.NewArgumentError("expected one of [create, delete, index, update] but found [%s]", key.Str)
		}
		for name, value := range metadata.ForEach {
			if err := setActionField(call, item, options, name.Str, value); err != nil {
				return err
			}
		}
	}
	if item.actionName == "" {
		return rest.NewArgumentError("expected FIELD_NAME but found [END_OBJECT]")
	}
	if item.actionName == "index" && options.isCreate {
		item.actionName = "create"
	}
	return nil
}

func setActionField(call *rest.Call, item *item, options *writeOptions, name string, value gjson.Result) (err error) {
	switch text, isScalar := jsonvalue.GetScalarText(value); {
	case value.Type == gjson.Null:
	case name == "_source":
		item.selection, err = item.selection.applyMember(call, name, value)
	case !isScalar:
		err = rest.NewArgumentError("expected a scalar for [%s]", name)
	case name == "_index":
		item.indexName = text
	case name == "_id":
		if item.id = text; text == "" {
			item.setError(rest.NewArgumentError("if _id is specified it must not be empty"))
		}
	case name == "routing":
		item.routing = text
	case name == "_type" && text == "_doc": // Fluent Bit sends it by default.
	case name == "pipeline":
		if text != "_none" {
			item.setError(rest.NewArgumentError("pipeline with id [%s] does not exist", text))
		}
	default:
		var isKnown bool
		if isKnown, err = options.setOption(name, text); !isKnown {
			err = rest.NewArgumentError("unknown parameter [%s]", name)
		}
	}
	return err
}
