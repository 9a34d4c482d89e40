package standby

import (
	"net/http"
	"strings"

	"github.com/tidwall/gjson"

	"syncset/internal/core/cluster"
	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

func checkTailPending(index *protocol.Index) error {
	if cluster.IsTailPending(index) {
		return nil
	}
	return rest.NewError(http.StatusConflict, "tail_not_pending_exception", "index [%s] is no promoted standby, or its tail was already recovered or abandoned", index.Name)
}

// conflictBudget charges the source of a conflict, and its copy in the response.
type conflictBudget struct{ call *rest.Call }

// ReserveResult implements protocol.ResultBudget.
func (b conflictBudget) ReserveResult(size int) bool {
	return b.call.ReserveMemory(2*size) == nil
}

func (h *handlers) handleTail(call *rest.Call) error {
	var uuid, prefix, changes gjson.Result
	if err := parseBody(call, []string{"index_uuid", "external_version_prefix", "changes"}, &uuid, &prefix, &changes); err != nil {
		return err
	}
	if prefix.Type != gjson.String && prefix.Type != gjson.Null {
		return rest.NewArgumentError("[external_version_prefix] is [%.60s], expected a string", prefix.Raw)
	}
	writes, err := parseChanges(call, changes)
	if err != nil {
		return err
	}
	if err := document.ValidateWrites(writes); err != nil {
		return rest.NewArgumentError("%v", err)
	}
	index, err := h.findWritableIndex(call, uuid.Str, checkTailPending)
	if err != nil {
		return err
	}
	var requests []protocol.Request
	requestIndices, shardIDs := map[protocol.ShardID]int{}, make([]protocol.ShardID, len(writes))
	for i, write := range writes {
		write.Condition, shardIDs[i] = protocol.ConditionTail, document.GetShardID(index, write.Key.GetRouting())
		if prefix.Str != "" && strings.HasPrefix(write.Key.GetID(), prefix.Str) {
			write.Condition = protocol.ConditionExternalTail
		}
		if _, exists := requestIndices[shardIDs[i]]; !exists {
			requestIndices[shardIDs[i]] = len(requests)
			requests = append(requests, protocol.Request{Shard: shardIDs[i], ResultBudget: conflictBudget{call}})
		}
		request := &requests[requestIndices[shardIDs[i]]]
		request.Writes = append(request.Writes, write)
	}
	if err := h.catalog.ExecuteRequests(requests, call.GetDeadline(), false); err != nil {
		return err
	}
	output := append(call.Output, `{"items":[`...)
	for _, shardID := range shardIDs {
		request := &requests[requestIndices[shardID]]
		output = appendTailResult(jsonvalue.AppendSeparator(output), &request.WriteResults[0])
		request.WriteResults = request.WriteResults[1:]
	}
	call.Output = append(output, "]}"...)
	return nil
}

func appendTailResult(output []byte, result *protocol.WriteResult) []byte {
	const conflictPrefix = `{"result":"conflict","status":409,"current":{"_version":`
	switch result.Outcome {
	case protocol.OutcomeCreated, protocol.OutcomeUpdated, protocol.OutcomeDeleted, protocol.OutcomeDeletedAbsent:
		return append(output, `{"result":"applied","status":200}`...)
	case protocol.OutcomeNoop:
		return append(output, `{"result":"identical","status":200}`...)
	case protocol.OutcomeSuperseded:
		return append(output, `{"result":"superseded","status":200}`...)
	case protocol.OutcomeMissing:
		return append(jsonvalue.AppendUint(output, conflictPrefix, result.Version), `,"deleted":true}}`...)
	case protocol.OutcomeConflict:
		if len(result.Source) == 0 {
			return appendStatus(append(output, `{"result":"failed"`...), rest.NewOverloadedError("the conflicting document does not fit this response; send fewer changes"))
		}
		output = append(jsonvalue.AppendUint(output, conflictPrefix, result.Version), `,"deleted":false,"_source":`...)
		return append(append(output, result.Source...), "}}"...)
	default:
		return appendStatus(append(output, `{"result":"failed"`...), getWriteError(result.Outcome))
	}
}
