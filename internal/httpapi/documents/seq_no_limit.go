package documents

import (
	"net/http"
	"strconv"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// SeqNoLimitParameter makes a write with version_type=force replace only a document or tombstone with a lower _seq_no.
const SeqNoLimitParameter = "if_seq_no_below"

// applySeqNoLimit follows setCondition.
func applySeqNoLimit(write *protocol.Write, limit optionalNumber) error {
	if !limit.isSet {
		return nil
	} else if write.Condition != protocol.ConditionForce {
		return rest.NewValidationError("[%s] requires [version_type] to be [force]", SeqNoLimitParameter)
	}
	write.SetSeqNoLimit(limit.value + protocol.FirstWriteSeqNo)
	return nil
}

// newSupersededError answers a merge, or a forced write with a limit.
func newSupersededError(item *item) *rest.Error {
	if item.write.IsMerge() {
		return item.newShardError(http.StatusConflict, SupersededErrorType, "[%s]: the shard has or had this record, or a later one of the same history", item.id)
	}
	err := item.newShardError(http.StatusConflict, SupersededErrorType, "[%s]: the stored document or tombstone is not below [%s]", item.id, SeqNoLimitParameter)
	if seqNo := item.writeResult.SeqNo; seqNo != 0 { // A retry after a failover may know only the outcome.
		return err.AddDetail("seq_no", strconv.FormatUint(seqNo-protocol.FirstWriteSeqNo, 10))
	}
	return err
}
