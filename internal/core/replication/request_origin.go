package replication

import (
	"cmp"
	"slices"

	"syncset/internal/core/protocol"
)

// A request id starts with the first incarnation of its sender's process, which keeps running through recover-cluster. Two
// diverged histories of the control plane issue the same incarnations, so after a recovery such an id can belong to two requests.

// needsSender reports whether the batch's entries must name their sender, because its request id may not be unique.
func (p *primary) needsSender(batch *writeBatch) bool {
	return protocol.IsGateway(batch.caller.node) || batch.caller.origin < p.manager.state.GetRecoveryID()
}

// findEarlierAttempts returns what the earlier attempts of a retry have logged. isComplete means that they have logged nothing else.
func (p *primary) findEarlierAttempts(batch *writeBatch) (logged []protocol.LoggedWrite, isComplete bool) {
	request, recoveryID := batch.getRequestID(), p.manager.state.GetRecoveryID()
	logged, isComplete = p.findLoggedWrites(batch.caller.node, request), p.history.isCompleteFor(request, batch.inDoubtSince)
	if request.Origin >= recoveryID || p.shardID >= recoveryID {
		return logged, isComplete
	}
	previousID, nextID := p.manager.state.FindRecoveriesAround(batch.inDoubtSince)
	if nextID != 0 && p.config.HistoryId >= nextID { // The request may have begun in a history that a recovery has rejected.
		return nil, false
	}
	own := p.getLineage()
	// The request began after the recovery previousID, so every earlier entry is another's.
	return slices.DeleteFunc(logged, func(write protocol.LoggedWrite) bool {
		return own.FindTerm(cmp.Or(write.CarrierSeqNo, write.Position.SeqNo)).Term < previousID
	}), isComplete
}
