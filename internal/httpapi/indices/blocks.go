package indices

import (
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

type blockResult struct {
	Name      string `json:"name"`
	IsBlocked bool   `json:"blocked"`
}

func (h *handlers) handleAddBlock(call *rest.Call) error {
	if err := h.catalog.AuthorizeExpression(call); err != nil {
		return err
	}
	if block := call.GetVariable("block"); block != "write" {
		return rest.NewUnsupportedError("the block [%s]", block)
	}
	if err := catalog.RequireNames(h.catalog.GetRecentState(call), call.GetVariable("index"), "index"); err != nil {
		return err
	}
	changes := catalog.Settings{catalog.SettingWriteBlock: "true"}
	indices, err := h.updateIndices(call, func(index *protocol.Index) (*protocol.AdminRequest, error) {
		return h.mergeSettings(index, changes, false)
	})
	if err != nil {
		return err
	}
	call.DescribeChange("settings", changes)
	isAcknowledged, results := h.waitForBlocks(call, indices), []blockResult{}
	for _, index := range indices {
		results = append(results, blockResult{index.Name, isAcknowledged})
	}
	return call.WriteJSON(struct {
		Acknowledged       bool          `json:"acknowledged"`
		ShardsAcknowledged bool          `json:"shards_acknowledged"`
		Indices            []blockResult `json:"indices"`
	}{isAcknowledged, isAcknowledged && len(indices) > 0, results})
}

// waitForBlocks reports whether every shard of indices follows its index.blocks.write by the deadline. It also runs if the
// value is unchanged, because the request that changed it may have timed out.
func (h *handlers) waitForBlocks(call *rest.Call, indices []*protocol.Index) bool {
	_, isFenced := h.catalog.FenceIndices(indices, call.GetDeadline())
	return isFenced
}
