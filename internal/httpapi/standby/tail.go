package standby

import (
	"cmp"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/core/cluster"
	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// TailPageResult is an element of the response of POST _tail.
type TailPageResult struct {
	// Error is set if the page may not have been merged. It is safe to repeat.
	Error           string `json:"error,omitempty"`
	AppliedCount    int    `json:"applied"`
	SupersededCount int    `json:"superseded"`
	// RefusedChanges are indices in the page's changes.
	RefusedChanges []int `json:"refused,omitempty"`
}

// handleMergeTail merges each page as one atomic group. The feed does not say which of a routing value's changes were a group.
func (h *handlers) handleMergeTail(call *rest.Call) error {
	if protocol.IsGateway(h.catalog.GetNodeID()) {
		if err := rest.RequireVersion(h.catalog.GetState(), cluster.VersionMergeGroups, "a tail's page through a gateway"); err != nil {
			return err
		}
	}
	_, requests, err := h.executePages(call, checkTailPending, parseTailPage)
	if err != nil {
		return err
	}
	results := make([]TailPageResult, len(requests))
	for i := range requests {
		var failure *rest.Error
		for j, written := range requests[i].WriteResults {
			switch written.Outcome {
			case protocol.OutcomeCreated, protocol.OutcomeUpdated, protocol.OutcomeDeleted, protocol.OutcomeDeletedAbsent:
				results[i].AppliedCount++
			case protocol.OutcomeSuperseded:
				results[i].SupersededCount++
			case protocol.OutcomeConflict, protocol.OutcomeBlocked, protocol.OutcomeTooLarge:
				results[i].RefusedChanges = append(results[i].RefusedChanges, j)
			default:
				failure = cmp.Or(failure, getWriteError(written.Outcome))
			}
		}
		if call.CountItem(failure); failure != nil {
			results[i] = TailPageResult{Error: failure.Reason}
		}
	}
	return call.WriteJSON(map[string]any{"pages": results})
}

func parseTailPage(call *rest.Call, index *protocol.Index, page gjson.Result) (request protocol.Request, err error) {
	var changes gjson.Result
	if err := parseMembers(page, []string{"changes"}, &changes); err != nil {
		return request, err
	}
	if request.Writes, err = parseChanges(call, changes, true); err != nil {
		return request, err
	} else if len(request.Writes) == 0 {
		return request, rest.NewArgumentError("[changes] is empty")
	}
	request.Shard = document.GetShardID(index, request.Writes[0].Key.GetRouting())
	protocol.MarkGroup(request.Writes)
	return request, validateRequest(index, &request)
}

// handleConfirmFence lists the shards of a standby that can commit no further client write. The request that
// sets index.standby waits for all shards instead.
func (h *handlers) handleConfirmFence(call *rest.Call) error {
	index, err := h.findCurrentIndex(call)
	if err != nil {
		return err
	}
	first, last, err := parseShardParameter(call, index)
	if err != nil {
		return err
	} else if !cluster.IsStandby(index) {
		return newNotStandbyError(index)
	}
	requests, stateVersion := make([]protocol.Request, last-first+1), h.catalog.GetState().Version
	for i := range requests {
		requests[i] = protocol.Request{Shard: index.FirstShardId + first + uint64(i), Writes: []protocol.Write{{Action: protocol.ActionAwaitState, Version: stateVersion}}}
	}
	if err := h.catalog.ExecuteRequests(requests, time.Now().Add(min(shardTimeout, call.GetTimeout())), false); err != nil {
		return err
	}
	numbers := []uint64{}
	for i := range requests {
		if requests[i].WriteResults[0].Outcome == protocol.OutcomeOK {
			numbers = append(numbers, first+uint64(i))
		}
	}
	return call.WriteJSON(map[string]any{"index_uuid": index.Uuid, "shards": numbers})
}
