package simulation

import (
	"fmt"
	"strings"

	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
)

var (
	outcomeNames = [...]string{
		"unknown", "created", "updated", "deleted", "deleted-absent", "noop", "conflict", "missing", "too-large",
		"overloaded", "unavailable", "index-deleted", "ok", "cursor-expired", "history-changed", "superseded", "blocked", "alias-changed", "wrong-mode",
	}
	actionNames        = [...]string{"index", "create", "delete", "update", "checksum", "force-merge", "await-expiry"}
	appendStatusNames  = [...]string{"accepted", "mismatch", "sealed", "stale-term", "not-ready", "damaged", "diverged"}
	attemptStatusNames = [...]string{"completed", "unavailable", "overloaded", "in-doubt"}
)

// connectionReset is the body of the message that ends a connection.
type connectionReset struct{}

// describeBody returns a message's line in the trace, or "" for a periodic message.
func describeBody(body any) string {
	switch m := body.(type) {
	case *protocol.Append:
		return fmt.Sprintf("append copy=%d term=%d version=%d round=%d previous=%s checkpoint=%d %s",
			m.Copy, m.Term, m.ConfigVersion, m.Round, m.Previous, m.GlobalCheckpoint, describeEntries(m.Entries))
	case *protocol.AppendReply:
		return fmt.Sprintf("append-reply copy=%d term=%d round=%d incarnation=%d %s checkpoint=%d applied=%s busy=%t",
			m.Copy, m.Term, m.Round, m.Incarnation, appendStatusNames[m.Status], m.LocalCheckpoint, m.Applied, m.IsBusy)
	case *protocol.LogFetch:
		return fmt.Sprintf("fetch source=%d target=%d version=%d after=%d is-reply=%t %s", m.Source, m.Target, m.ConfigVersion, m.AfterSeqNo, m.IsReply, describeEntries(m.Entries))
	case *protocol.Attempt:
		return fmt.Sprintf("attempt number=%d request=%v term=%d in-doubt-since=%d %s",
			m.Number, m.Request, m.Term, m.InDoubtSince, describeRequest(m.Shard, m.Writes, m.Read))
	case *protocol.AttemptReply:
		return fmt.Sprintf("attempt-reply number=%d %s fenced=%t", m.Number, attemptStatusNames[m.Status], m.IsFenced)
	case *replication.SnapshotJob:
		return fmt.Sprintf("snapshot copy=%d term=%d", m.Target, m.Term)
	case *protocol.Node:
		return fmt.Sprintf("registration node=%d registration=%d", m.Id, m.RegistrationId)
	case *protocol.NodeMessage, *protocol.ControllerMessage, consensusMessage:
		return fmt.Sprint(m)
	case dataplane.Frame:
		description := fmt.Sprintf("frame kind=%d argument=%d", m.Kind, m.Argument)
		if carriesMessages(&m) {
			for _, single := range listMessages(m.Payload) {
				description += "; " + describeBody(single)
			}
		}
		return description
	case connectionReset:
		return "connection-reset"
	default:
		return ""
	}
}

func describeEntries(entries []protocol.Entry) string {
	if len(entries) == 0 {
		return "entries=none"
	}
	return fmt.Sprintf("entries=%s..%s", entries[0].Position, entries[len(entries)-1].Position)
}

func describeRequest(shard protocol.ShardID, writes []protocol.Write, read *protocol.Read) string {
	description := fmt.Sprintf("shard=%d", shard)
	if read != nil {
		for _, key := range listCoveredKeys(read) {
			description += " read:" + key.GetID()
		}
	}
	for i := range writes {
		if description += " " + actionNames[writes[i].Action]; writes[i].Key != "" {
			description += ":" + writes[i].Key.GetID()
		}
	}
	return description
}

func describeResults(request *protocol.Request) string {
	var parts []string
	for _, result := range request.WriteResults {
		if parts = append(parts, outcomeNames[result.Outcome]); result.SeqNo != 0 {
			parts = append(parts, fmt.Sprint("at ", result.Position))
		}
	}
	if request.Read != nil && request.ReadResult.Outcome != protocol.OutcomeOK {
		return outcomeNames[request.ReadResult.Outcome]
	}
	for _, returned := range request.ReadResult.Documents {
		if returned.IsLive {
			parts = append(parts, fmt.Sprintf("%s at %s", returned.Source, returned.Position))
		} else {
			parts = append(parts, "absent")
		}
	}
	return strings.Join(parts, " ")
}

// describeCopies lists copies by node name, with a suffix for each reason why one is not started.
func (w *world) describeCopies(shard *protocol.Shard, copies []*protocol.Copy) string {
	var names []string
	for _, listed := range copies {
		n := w.nodesByID[listed.NodeId]
		name := n.name
		if w.trace != nil {
			name += fmt.Sprintf("#%d", listed.Id)
		}
		names = append(names, name+describeIf(listed.IsLogCopy, ":log")+describeIf(n.disk.nodeID != listed.NodeId, ":lost")+
			describeIf(shard.FindMember(listed.Id) != nil && !w.checker.state.IsCopyVerified(listed), ":unverified")+
			describeIf(listed.IsFailed, ":failed")+describeIf(listed.IsDamaged, ":damaged"))
	}
	return "(" + strings.Join(names, ",") + ")"
}

func (w *world) describeShard(shard *protocol.Shard) string {
	description := w.checker.state.GetShardHealth(shard).String()
	if primary := shard.GetPrimary(); primary != nil {
		description += fmt.Sprintf(" term=%d primary=%s", shard.PrimaryTerm, w.nodesByID[primary.NodeId].name)
	}
	if successor := shard.FindMember(shard.SuccessorCopyId); successor != nil {
		description += " successor=" + w.nodesByID[successor.NodeId].name
	}
	description += " in-sync=" + w.describeCopies(shard, shard.InSync)
	if len(shard.Recovering) > 0 {
		description += " recovering=" + w.describeCopies(shard, shard.Recovering)
	}
	if len(shard.BaseCopies) > 0 {
		description += " base=" + w.describeCopies(shard, shard.BaseCopies)
	}
	return description
}

func (w *world) traceCommit(entry *consensusEntry) {
	for i, change := range entry.command.GetChanges() {
		w.writeTrace("COMMIT state=%d %v %s", entry.state.Version, change, entry.results[i].ErrorReason)
	}
	for _, shard := range entry.delta.GetShards() {
		w.writeTrace("SHARD %d version=%d min=%d target=%d %s", shard.Id, shard.ConfigVersion, shard.MinInSyncCopies, shard.TargetCopyCount, w.describeShard(shard))
	}
}

func (w *world) traceOptions() {
	described, faultNames := w.options, []string{}
	for _, enabled := range described.faults {
		faultNames = append(faultNames, enabled.name)
	}
	described.faults = nil
	w.writeTrace("OPTIONS %+v faults=%q", described, faultNames)
}
