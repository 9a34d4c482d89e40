package documents

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"strconv"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

const defaultExportPageSize = 1000

// handleExport returns one page of one shard as JSON Lines. A page without the X-Syncset-After
// header is empty and the shard's last.
func (h *handlers) handleExport(call *rest.Call) error {
	name, shardNumber, pageSize := call.GetVariable("index"), call.GetCount("shard", 0), call.GetCount("size", defaultExportPageSize)
	if err := cmp.Or(call.Authorize(name), call.GetParameterError()); err != nil {
		return err
	}
	after, err := base64.RawURLEncoding.DecodeString(call.GetParameter("after"))
	if err != nil || (len(after) > 0 && !protocol.ViewKey(after).IsValid()) {
		return rest.NewArgumentError("parameter [after] is [%s], expected the value of an X-Syncset-After header", call.GetParameter("after"))
	}
	if pageSize < 1 || pageSize > maxHitCount {
		return rest.NewArgumentError("parameter [size] is [%d], expected 1 to %d", pageSize, maxHitCount)
	}
	if known := h.catalog.GetOpenIndex(name); known != nil && shardNumber >= int(known.Settings.ShardCount) {
		// An index with more shards may have taken the name.
		if _, err := h.catalog.ConfirmIndexList(call.GetDeadline()); err != nil {
			return err
		}
	}
	index, err := h.catalog.FindIndex(name, call.GetDeadline())
	if err != nil {
		return err
	}
	if catalog.IsSourceDisabled(index) {
		return rest.NewArgumentError("index [%s] has the mapping option _source.enabled=false; enable it with PUT /%[1]s/_mapping first", name)
	}
	shardCount := int(index.Settings.ShardCount)
	if shardNumber >= shardCount {
		return rest.NewArgumentError("parameter [shard] is [%d], but index [%s] has %d shards", shardNumber, name, shardCount)
	}
	budget := resultBudget{call: call}
	requests := []protocol.Request{{
		Shard: index.FirstShardId + uint64(shardNumber),
		Read:  &protocol.Read{Kind: protocol.ReadExport, After: string(after), Limit: uint32(pageSize)}, ResultBudget: &budget,
	}}
	err = h.catalog.ExecuteRequests(requests, call.GetDeadline(), false)
	if err = cmp.Or(err, budget.err, reserveOutput(call, budget.reservedSize, 0)); err != nil {
		return err
	}
	if requests[0].ReadResult.Outcome != protocol.OutcomeOK {
		return newReadError(&requests[0], index)
	}
	documents := requests[0].ReadResult.Documents
	for i := range documents {
		stored := documents[i]
		stored.Source = catalog.FilterStoredSource(index, stored.Source)
		call.Output = AppendExportLine(call.Output, &stored)
	}
	call.ContentType = "application/x-ndjson"
	header := &call.HTTP.Response.Header
	header.Set("X-Syncset-Shard-Count", strconv.Itoa(shardCount))
	header.Set("X-Syncset-Index-Uuid", index.Uuid)
	if len(documents) > 0 {
		header.Set("X-Syncset-After", base64.RawURLEncoding.EncodeToString([]byte(documents[len(documents)-1].Key)))
	}
	return nil
}

// AppendExportLine encodes a document for import. It adds _source_text, the exact bytes, if _source cannot hold them on one line.
func AppendExportLine(output []byte, stored *protocol.Document) []byte {
	output = jsonvalue.AppendString(output, `{"_id":`, stored.Key.GetID())
	if stored.HasRouting {
		output = jsonvalue.AppendString(output, `,"_routing":`, stored.Key.GetRouting())
	}
	output = append(jsonvalue.AppendUint(output, `,"_version":`, stored.Version), `,"_source":`...)
	if trimmed := bytes.TrimSpace(stored.Source); len(trimmed) == len(stored.Source) && !bytes.ContainsAny(trimmed, "\r\n") {
		output = append(output, trimmed...)
	} else {
		// In valid JSON, a line break can only be whitespace between tokens.
		output = append(output, bytes.Join(bytes.FieldsFunc(trimmed, func(character rune) bool { return character == '\r' || character == '\n' }), nil)...)
		output = jsonvalue.AppendString(output, `,"_source_text":`, string(stored.Source))
	}
	return append(output, "}\n"...)
}
