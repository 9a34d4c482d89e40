package monitoring

import (
	"fmt"
	"slices"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

type verifyResponse struct {
	ShardCount int `json:"shard_count"`
	CopyCount  int `json:"copy_count"`
	// UncomparedCount is the number of copies that the indices ask for and CopyCount lacks.
	UncomparedCount int           `json:"uncompared_copy_count"`
	Differences     []shardResult `json:"differences"`
	Errors          []string      `json:"errors"`
}

// handleVerify compares all in-sync copies of each shard at one log position.
func (h *handlers) handleVerify(call *rest.Call) error {
	write := protocol.Write{Action: protocol.ActionChecksum, Version: protocol.ChecksumSum}
	comparisons, err := h.runOnAllCopies(call, copyOperation{name: service.OperationVerification, write: write, query: h.catalog.GetChecksum})
	if err != nil {
		return err
	}
	response := verifyResponse{ShardCount: len(comparisons), Differences: []shardResult{}, Errors: []string{}}
	for _, comparison := range comparisons {
		// A moving shard briefly has a further member. It is compared, but not counted.
		comparedCount := min(len(comparison.Copies), comparison.targetCopyCount)
		response.CopyCount += comparedCount
		response.UncomparedCount += comparison.targetCopyCount - comparedCount
		if comparison.err != nil {
			response.Errors = append(response.Errors, fmt.Sprintf("[%s][%d]: %v", comparison.Index, comparison.Shard, comparison.err))
		}
		if slices.ContainsFunc(comparison.Copies, func(other copyChecksum) bool { return other.Checksum != comparison.Copies[0].Checksum }) {
			response.Differences = append(response.Differences, *comparison)
		}
	}
	return call.WriteJSON(response)
}
