package documents

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

const (
	maxMultiGetBodySize = 16 << 20
	// maxResultSize bounds the sources of one _mget or _search response.
	maxResultSize = 2 * protocol.MaxReadResultSize
)

func parseReadParameters(call *rest.Call) (*fieldSelection, error) {
	call.GetBool("refresh", false)
	call.GetBool("realtime", true)
	selection, err := parseSelectionParameters(call)
	return selection, cmp.Or(err, call.GetParameterError())
}

// setExpectedVersion makes a read fail with a 409 unless the document has the version in options.
func (i *item) setExpectedVersion(options *writeOptions) {
	if options.version.isSet {
		i.write.Condition, i.write.Version = protocol.ConditionExternal, options.version.value
	}
}

func (h *handlers) executeGet(call *rest.Call, writeResponse func(*rest.Call, *item) error) error {
	b := acquireBatch()
	defer releaseBatch(b)
	item := b.addItem(call.GetVariable("index"), call.GetVariable("id"), call.GetParameter("routing"))
	options, optionError := parseOptionParameters(call)
	selection, selectionError := parseReadParameters(call)
	if err := cmp.Or(optionError, selectionError, item.validateKey()); err != nil {
		return err
	}
	item.selection = selection
	item.setExpectedVersion(&options)
	if err := h.executeItems(call, b, readOperation{}); err != nil {
		return err
	}
	if item.err != nil {
		return item.err
	}
	if err := call.ReserveMemory(len(item.document.Source)); err != nil {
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
	call.Output = appendGetResult(call.Output, item)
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
	call.Output = item.selection.appendSource(call.Output, item.document.Source)
	return nil
}

func appendGetResult(output []byte, item *item) []byte {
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
	return append(item.selection.appendMembers(append(output, `,"found":true`...), item.index, stored.Source), '}')
}

type readOperation struct{}

func (readOperation) createsIndex(*item) bool {
	return false
}

func (readOperation) executePending(indexCatalog *catalog.Catalog, _ *rest.Call, b *batch, deadline time.Time) error {
	// The requests point into these slices, so they must not be reallocated.
	b.keys, b.reads = slices.Grow(b.keys, len(b.pending)), slices.Grow(b.reads, len(b.pending))
	for start, end := range b.iterateShardRanges {
		needsSource := false
		for _, pending := range b.pending[start:end] {
			item := &b.items[pending.itemIndex]
			b.keys, needsSource = append(b.keys, item.write.Key), needsSource || item.selection.needsSource()
		}
		b.reads = append(b.reads, protocol.Read{Kind: protocol.ReadKeys, Keys: b.keys[start:end:end], OmitsSource: !needsSource})
		b.requests = append(b.requests, protocol.Request{Shard: b.pending[start].shard, Read: &b.reads[len(b.reads)-1]})
	}
	if err := indexCatalog.ExecuteRequests(b.requests, deadline, false); err != nil {
		return err
	}
	pending := b.pending
	for i := range b.requests {
		request := &b.requests[i]
		for j := range request.Read.Keys {
			switch item := &b.items[pending[j].itemIndex]; request.ReadResult.Outcome {
			case protocol.OutcomeIndexDeleted:
			case protocol.OutcomeOK:
				item.isDone, item.document = true, request.ReadResult.Documents[j]
				if item.write.Condition != protocol.ConditionNone && item.document.IsLive && item.document.Version != item.write.Version {
					item.err = item.newVersionConflictError("current version [%d] differs from the provided version [%d]", item.document.Version, item.write.Version)
				}
			default:
				item.setError(newReadError(request, item.index))
			}
		}
		pending = pending[len(request.Read.Keys):]
	}
	return nil
}

// newReadError describes a read whose outcome is not OutcomeOK.
func newReadError(request *protocol.Request, index *protocol.Index) error {
	shardNumber := request.Shard - index.FirstShardId
	switch request.ReadResult.Outcome {
	case protocol.OutcomeIndexDeleted:
		return catalog.NewDeletionPendingError(index.Name)
	case protocol.OutcomeTooLarge:
		return newResultTooLargeError()
	case protocol.OutcomeOverloaded:
		return rest.NewOverloadedError("shard [%s][%d] is overloaded", index.Name, shardNumber)
	default:
		return rest.NewError(http.StatusServiceUnavailable, "no_shard_available_action_exception",
			"shard [%s][%d] did not become readable within the timeout", index.Name, shardNumber)
	}
}

func newResultTooLargeError() error {
	return rest.NewArgumentError("result exceeds the limit of %d bytes per shard or %d bytes in total; request fewer documents",
		protocol.MaxReadResultSize, maxResultSize)
}

// reserveResultMemory charges a result of size bytes to the memory budget.
func reserveResultMemory(call *rest.Call, size int) error {
	if size > maxResultSize {
		return newResultTooLargeError()
	}
	return call.ReserveMemory(size)
}

func (h *handlers) handleMultiGet(call *rest.Call) error {
	b := acquireBatch()
	defer releaseBatch(b)
	if err := parseMultiGetBody(call, b); err != nil {
		return err
	}
	if err := h.executeItems(call, b, readOperation{}); err != nil {
		return err
	}
	resultSize := 0
	for i := range b.items {
		resultSize += len(b.items[i].document.Source)
	}
	if err := reserveResultMemory(call, resultSize); err != nil {
		return err
	}
	output := append(call.Output, `{"docs":[`...)
	for i := range b.items {
		output = appendGetResult(jsonvalue.AppendSeparator(output), &b.items[i])
	}
	call.Output = append(output, "]}"...)
	return nil
}

func parseMultiGetBody(call *rest.Call, b *batch) error {
	selection, selectionError := parseReadParameters(call)
	body, bodyError := call.ParseBody()
	if err := cmp.Or(selectionError, bodyError); err != nil {
		return err
	}
	for key, elements := range body.ForEach {
		if (key.Str != "docs" && key.Str != "ids") || !elements.IsArray() {
			return newParsingError("unexpected member [%s], expected the array [docs] or [ids]", key.Str)
		}
		for _, element := range elements.ForEach {
			if err := b.reserveItemMemory(call); err != nil {
				return err
			}
			item := b.addItem(call.GetVariable("index"), "", call.GetParameter("routing"))
			if item.selection = selection; key.Str == "ids" {
				item.id, _ = jsonvalue.GetScalarText(element)
			} else if err := parseMultiGetDocument(call, item, element); err != nil {
				return err
			}
			if item.id == "" {
				return rest.NewValidationError("id is missing for doc %d", len(b.items)-1)
			}
			if err := item.validateKey(); err != nil {
				return err
			}
		}
	}
	if len(b.items) == 0 {
		return rest.NewValidationError("no documents to get")
	}
	return nil
}

func parseMultiGetDocument(call *rest.Call, item *item, object gjson.Result) (err error) {
	var options writeOptions
	for key, value := range object.ForEach {
		switch text, isScalar := jsonvalue.GetScalarText(value); {
		case key.Str == "_source" || key.Str == "stored_fields":
			item.selection, err = item.selection.applyMember(call, key.Str, value)
		case isScalar && key.Str == "_index":
			item.indexName = text
		case isScalar && key.Str == "_id":
			item.id = text
		case isScalar && key.Str == "routing":
			item.routing = text
		case key.Str == "version" || key.Str == "version_type":
			_, err = options.setOption(key.Str, text)
		default:
			err = rest.NewError(http.StatusBadRequest, "parse_exception", "unknown or invalid field [%s] in an element of [docs]", key.Str)
		}
		if err != nil {
			return err
		}
	}
	item.setExpectedVersion(&options)
	return nil
}
