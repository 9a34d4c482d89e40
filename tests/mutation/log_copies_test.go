package mutation

const (
	logCopyStateSource = "cluster/log_copies.go"
	logCopySource      = "replication/log_copy.go"
)

func init() {
	mutations = append(mutations, []mutation{
		{name: "start a log copy at the last entry", scenario: "log_copy_after_uncommitted_write", patches: []patch{
			{logCopySource, "p.getLineage().TruncateAfter(p.committed).EncodeLogStart()", "p.getLineage().EncodeLogStart()"},
		}},
		{name: "chain log copies", scenario: "log_copy_replaced", patches: []patch{
			{logCopyStateSource, "if !shard.UsesLogCopies() {\n\t\t\tshard.LogStart", "if true {\n\t\t\tshard.LogStart"},
		}},
		{name: "replace a base copy by an empty one", scenario: "log_copy_base_cannot_catch_up", patches: []patch{
			{"cluster/membership.go", "\tmarkFailed(shard, id)\n", "\tmarkFailed(shard, id)\ndeleteBaseCopy(shard, old.NodeId)\n"},
		}},
		{name: "take a base copy for a witness", scenario: "log_copy_with_old_disk", patches: []patch{
			{logCopyStateSource, "if member != nil && IsWitnessFor(", "if member == nil || IsWitnessFor("},
		}},
		{name: "fetch from a lower answer", scenario: "log_copy_with_replaced_entry", patches: []patch{
			{logCopyStateSource, "highest := slices.MaxFunc(", "highest := slices.MinFunc("},
			{logCopySource, "c.log.getLast().Compare(request.Last) >= 0", "c.log.getLast() == request.Last"},
			{logCopySource, "AfterSeqNo: c.committed,", "AfterSeqNo: 0,"},
			{promotionSource, "if reply.GetPosition().Compare(candidateReply.GetPosition()) > 0 {", "if reply.GetPosition() != candidateReply.GetPosition() {"},
		}},
		{name: "add a base copy and then promote it", scenario: "log_copy_restarts_after_seal", patches: []patch{
			{promotionSource, "\tadmitBaseCopy(shard, promotion.CandidateCopyId)\n", `if base := shard.FindBaseCopy(promotion.CandidateCopyId); base != nil {
				admitBaseCopy(shard, base.Id)
				base.VerifiedIncarnation = e.Nodes[base.NodeId].Incarnation
				return nil
			}
			`},
		}},
		{name: "promote a log copy", scenario: "log_copy_survivor_lost", patches: []patch{
			{promotionSource, "if shard.FindMember(candidateID).GetIsLogCopy() {", "if false {"},
		}},
		{name: "let a restarted log copy be the only witness", scenario: "log_copy_with_old_disk", patches: []patch{
			{logCopyStateSource, "member.GetIsLogCopy() && s.IsCopyVerified(member)", "member.GetIsLogCopy()"},
		}},
		{name: "let the operator's copy serve before its fetch", seedStep: 5, patches: []patch{
			{"cluster/log_copy_recovery.go", "\t\tmember.VerifiedIncarnation = 0\n", ""},
		}},
		{name: "drop the log copy on the operator's node", scenario: "log_copy_accept_data_loss_on_one_node", patches: []patch{
			{"cluster/log_copy_recovery.go", "shard.Recovering = []*protocol.Copy{{Id: chosen.Id, NodeId: chosen.NodeId}}", "return"},
		}},
		{name: "keep the operator's other candidates after the promotion", scenario: "log_copy_accept_data_loss_unlists_candidates", patches: []patch{
			{promotionSource, "if followsAttachment {", "if followsAttachment && false {"},
		}},
		{name: "seal a log copy without a candidate", scenario: "log_copy_not_sealed_for_empty_rebuild", patches: []patch{
			{"failover/log_copies.go", "return slices.DeleteFunc(sealable, (*protocol.Copy).GetIsLogCopy)", "return sealable"},
		}},
		{name: "seal an empty rebuild", scenario: "log_copy_not_sealed_for_empty_rebuild", patches: []patch{
			{logCopySource, "!cluster.ReachesLogStart(shard, c.log.getLast())", "false && !cluster.ReachesLogStart(shard, c.log.getLast())"},
		}},
		{name: "wait for the entries of a primary that is cut off", scenario: "log_copy_survivor_cut_off", patches: []patch{
			{"failover/log_copies.go", "reply.GetPosition().Compare(logEnd) > 0", "reply.GetPosition().Compare(logEnd) > 1"},
		}},
		{name: "promote a log that is shorter than a snapshot", scenario: "snapshot_floor_with_two_old_disks", patches: []patch{
			{promotionSource, "Compare(GetSnapshotFloor(shard)) < 0", "Compare(GetSnapshotFloor(shard)) < -1"},
		}},
	}...)
}
