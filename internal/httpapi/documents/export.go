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

// handleExport returns one page of one shard as JSON Lines. A page without the X-Syncset-After
// header is empty and the shard's last.
func (h *handlers) handleExport(call *rest.Call) error {
	name, shardNumber := call.GetVariable("index"), call.GetCount("shard", 0)
	pageSize, err := parsePageSize(call)
	if err := cmp.Or(h.catalog.AuthorizeIndexVariable(call), err); err != nil {
		return err
	}
	after, err := base64.RawURLEncoding.DecodeString(call.GetParameter("after"))
	if err != nil || (len(after) > 0 && !protocol.ViewKey(after).IsValid()) {
		return rest.NewArgumentError("parameter [after] is [%s], expected the value of an X-Syncset-After header", call.GetParameter("after"))
	}
	index, err := h.findReadableIndex(call, name, func(known *protocol.Index) bool { return shardNumber < int(known.Settings.ShardCount) })
	if err != nil {
		return err
	}
	if err := checkSourceEnabled(index); err != nil {
		return err
	}
	shardCount := int(index.Settings.ShardCount)
	if shardNumber >= shardCount {
		return rest.NewArgumentError("parameter [shard] is [%d], but index [%s] has %d shards", shardNumber, name, shardCount)
	}
	state := h.catalog.GetState()
	restoredTerm := state.GetRestoredTerm(index)
	call.HTTP.Response.Header.Set("X-Syncset-Restored-Term", strconv.FormatUint(restoredTerm, 10))
	if call.HTTP.IsHead() { // It needs no available shard.
		setIndexHeaders(call, index)
		return nil
	}
	budget := newPageBudget(call)
	requests := []protocol.Request{h.newKeyOrderRequest(&budget, index.FirstShardId+uint64(shardNumber), protocol.Key(after), pageSize)}
	requests[0].Read.RequestsLineage = restoredTerm != 0
	if err := h.executeFirstRead(&budget, requests); err != nil {
		return err
	}
	if requests[0].ReadResult.Outcome != protocol.OutcomeOK {
		return newReadError(&requests[0], index)
	}
	documents, _ := (&pageSpace{documentCount: pageSize, size: budget.maxSize}).takeInKeyOrder(&requests[0])
	budget.releaseOutputShare()
	restoredLineage, outputSize := decodeRestoredLineage(requests[0].ReadResult.Lineage, restoredTerm), sumResultSizes(documents)
	if restoredTerm != 0 {
		outputSize += len(documents) * len(addRestoredOrigin(nil, restoredLineage, &protocol.Document{Position: restoredLineage.Last, VersionFlags: protocol.VersionTypeInverted}))
	}
	if err := reserveOutput(call, outputSize, 0); err != nil {
		return err
	}
	for i := range documents {
		stored := documents[i]
		stored.Source = catalog.FilterStoredSource(call, index, stored.Source)
		call.Output = AppendExportLine(call.Output, &stored)
		if stored.Term <= restoredTerm {
			call.Output = addRestoredOrigin(call.Output, restoredLineage, &stored)
		}
	}
	call.ContentType = "application/x-ndjson"
	if setIndexHeaders(call, index); len(documents) > 0 {
		call.HTTP.Response.Header.Set("X-Syncset-After", base64.RawURLEncoding.EncodeToString([]byte(documents[len(documents)-1].Key)))
	}
	return nil
}

// AppendExportLine encodes a document for import. It adds _source_text, the exact bytes, if _source cannot hold them on one line.
func AppendExportLine(output []byte, stored *protocol.Document) []byte {
	output, isExact := appendSourceOnOneLine(jsonvalue.AppendUint(appendKey(output, stored), `,"_version":`, stored.Version), stored.Source)
	if !isExact {
		output = jsonvalue.AppendString(output, `,"_source_text":`, string(stored.Source))
	}
	return append(output, "}\n"...)
}

// appendKey opens an object with the document's _id, and its _routing if it has one.
func appendKey(output []byte, stored *protocol.Document) []byte {
	output = jsonvalue.AppendString(output, `{"_id":`, stored.Key.GetID())
	if stored.HasRouting {
		return jsonvalue.AppendString(output, `,"_routing":`, stored.Key.GetRouting())
	}
	return output
}

// appendSourceOnOneLine appends the _source member, and reports whether it has the exact bytes of source.
func appendSourceOnOneLine(output, source []byte) (_ []byte, isExact bool) {
	output, trimmed := append(output, `,"_source":`...), bytes.TrimSpace(source)
	if bytes.IndexByte(trimmed, '\n') < 0 && bytes.IndexByte(trimmed, '\r') < 0 {
		return append(output, trimmed...), len(trimmed) == len(source)
	}
	// In valid JSON, a line break can only be whitespace between tokens.
	return append(output, bytes.Join(bytes.FieldsFunc(trimmed, func(character rune) bool { return character == '\r' || character == '\n' }), nil)...), false
}

func setIndexHeaders(call *rest.Call, index *protocol.Index) {
	call.HTTP.Response.Header.Set("X-Syncset-Shard-Count", strconv.Itoa(int(index.Settings.ShardCount)))
	call.HTTP.Response.Header.Set("X-Syncset-Index-Uuid", index.Uuid)
}
