package mutation

const (
	agePauseSource        = "cluster/age_pause.go"
	historyTransferSource = "replication/history_transfer.go"
	copySelectionSource   = "cluster/copy_selection.go"
	lineageSource         = "replication/lineage.go"
	copySource            = "replication/copy.go"
	evaluationSource      = "replication/evaluation.go"
	followerSource        = "replication/follower.go"
	lookupSource          = "replication/lookup.go"
	retentionSource       = "replication/retention.go"
	membershipSource      = "replication/membership.go"
	primarySource         = "replication/primary.go"
	readSource            = "replication/read.go"
	replicaSource         = "replication/replica.go"
	writeSource           = "replication/write.go"
	promotionSource       = "cluster/promotion.go"
	rejoinSource          = "rejoin/rejoin.go"
	floorSource           = "rejoin/floor.go"

	// forkSeedStep is the simulator's forkSeedInterval.
	forkSeedStep = 11
	// feedSeedStep is the simulator's feedSeedInterval.
	feedSeedStep = 3
	// slowNodeSeedStep is the simulator's slowNodeSeedInterval.
	slowNodeSeedStep = 7
	// floorSeedStep is the simulator's floorSeedInterval.
	floorSeedStep = 13
)

// mutations lists simpler rules that look correct. Each must lead to a safety violation.
var mutations = []mutation{
	{name: "salvage uncommitted entries", seedStep: forkSeedStep, patches: []patch{mergeMutations["offer uncommitted entries"]}},
	{name: "merge records by seq_no alone", seedStep: forkSeedStep, patches: []patch{mergeMutations["order records by seq_no alone"]}},
	{name: "salvage only the highest seq_no", seedStep: forkSeedStep, patches: []patch{mergeMutations["select the highest seq_no of all"]}},
	{name: "acknowledge on a removal timeout", patches: []patch{
		{followerSource, "return f.isRequiredMember() || f.addition.stage", "return (f.isRequiredMember() && !f.hasFailed) || f.addition.stage"},
	}},
	{name: "acknowledge around a member on a slow node", seedStep: slowNodeSeedStep, patches: []patch{
		{followerSource, "return f.isRequiredMember() || f.addition.stage", "return (f.isRequiredMember() && !f.primary.manager.state.IsCopyExcluded(f.primary.config, f.node)) || f.addition.stage"},
	}},
	{name: "withdraw the requested addition of a slow copy", scenario: "slow_copy_addition_in_doubt", patches: []patch{
		{membershipSource, "\t\ta.cancelUnlessRequested()\n\t\treturn", "\t\ta.cancelUnlessRequested()\nif m.state.IsCopyExcluded(p.config, f.node) { a.stage = stageNone }\nreturn"},
	}},
	{name: "remove a slow member below min_in_sync_copies", seedStep: slowNodeSeedStep, patches: []patch{
		{"cluster/slowness.go", "return remainingCount >= shard.MinInSyncCopies &&", "return"},
		{"cluster/placement.go", "\te.removeFailedMembers(shard)\n", "\te.removeFailedMembers(shard)\n" +
			"shard.InSync = slices.DeleteFunc(shard.InSync, func(member *protocol.Copy) bool { return member.IsFailed && e.IsCopyExcluded(shard, member.NodeId) })\n"},
	}},
	{name: "serve a shard whose primary has loaded its snapshot", patches: []patch{
		{writeSource, " || p.config.IsRestoring", ""},
	}},
	{name: "end a restore before all members have loaded the snapshot", patches: []patch{
		{"replication/backup.go", " && c.primary.isNoopCommitted()", ""},
	}},
	{name: "let an empty copy of a restoring shard take a role", patches: []patch{
		{"replication/backup.go", "c != nil && c.needsRestore() &&", "c != nil && c.config.GetIsRestoring() &&"},
		{"replication/configuration.go", " && !c.needsRestore()", ""},
	}},
	{name: "age documents during a restore", scenario: "restore_does_not_age_documents", patches: []patch{
		{agePauseSource, "min(stamp+pause.EndNs-pause.StartNs, pause.EndNs)", "stamp"},
	}},
	{name: "keep ages when a retention is set again", scenario: "retention_set_again", patches: []patch{
		{agePauseSource, "return time.Duration(pause.EndNs)", "return time.Duration(stamp)"},
	}},
	{name: "give a batch in doubt a new number", patches: []patch{
		{"forwarding/call.go", "call.Request.Read == nil && call.inDoubtSince == 0 {", "call.Request.Read == nil {"},
	}},
	{name: "number a batch before it waits for credit", scenario: "retry_after_backlog", patches: []patch{
		{"forwarding/call.go", " || call.Request.Read == nil && call.inDoubtSince == 0 {", " {"},
		{"forwarding/call.go", "f.selectBatch(call)\n", "f.selectBatch(call)\nf.lastNumber++\ncall.requestNumber = f.lastNumber\n"},
	}},
	{name: "shrink an idle history without a leader", scenario: "retry_after_long_failover", patches: []patch{
		{"replication/idle_history.go", "if hasLeader &&", "if (hasLeader || true) &&"},
	}},
	{name: "forget the writes of a silent sender by age", scenario: "retry_after_partition", patches: []patch{
		{"replication/silent_senders.go", "if isActive {", "if isActive || true {"},
	}},
	{name: "drop the writes of a silent sender without marking them forgotten", patches: []patch{
		{"replication/silent_senders.go", "r.markForgotten(excess.decodeFrom(0))", "_ = excess"},
	}},
	{name: "ignore the writes of a silent sender in a retry", scenario: "retry_after_partition", patches: []patch{
		{"replication/history.go", "{c.history.silent, ", "{"},
	}},
	{name: "transfer a request history without its writes", scenario: "handoff_to_added_copy", patches: []patch{
		{historyTransferSource, "concatWrites(newWriteList(prefix.Writes), r.previous)", "r.previous"},
	}},
	{name: "transfer a request history without its forgotten requests", patches: []patch{
		{historyTransferSource, "r.raiseForgottenNumber(request)", "_ = request"},
	}},
	{name: "feed uncommitted entries", scenario: "feed_returns_only_committed_groups", patches: []patch{
		{"replication/feed.go", "feed.ReadLog(job.Read, p.applied.SeqNo,", "feed.ReadLog(job.Read, p.log.getLast().SeqNo,"},
	}},
	{name: "end a feed page inside an atomic group", scenario: "feed_returns_only_committed_groups", patches: []patch{
		{"feed/page.go", "if !entry.ContinuesGroup {", "if true {"},
	}},
	{name: "serve the feed before the no-op commits", scenario: "feed_waits_for_noop", patches: []patch{
		{readSource, "return !p.isNoopCommitted()", "return false"},
	}},
	{name: "continue after a window at the current position", scenario: "feed_window_and_purge", patches: []patch{
		{"feed/page.go", "AfterSeqNo: next.ThroughSeqNo,", "AfterSeqNo: summary.Applied.SeqNo,"},
	}},
	{name: "accept a cursor that a purge has overtaken", scenario: "feed_window_and_purge", patches: []patch{
		{"feed/page.go", "return summary.RemovedSeqNo >", "return false && summary.RemovedSeqNo >"},
	}},
	{name: "keep cursors valid after accepting data loss", scenario: "feed_after_data_loss_without_term", patches: []patch{
		{promotionSource, "shard.HistoryId = shard.PrimaryTerm", ""},
	}},
	{name: "promote without a seal", patches: []patch{
		{replicaSource, "case message.ConfigVersion <= c.sealedVersion:", "case false:"},
		{primarySource, "max(p.sealedVersion, p.followerSealVersion) >= p.configVersion", "false"},
	}},
	{name: "hand off to an unverified member", patches: []patch{
		{"cluster/handoff.go", "!e.IsCopyStarted(successor)", "successor == nil"},
		{"cluster/handoff.go", "shard.SuccessorCopyId = successorID",
			"shard.SuccessorCopyId, shard.FindMember(successorID).VerifiedIncarnation = successorID, e.Nodes[successor.NodeId].Incarnation"},
		{"failover/promotion.go", "!p.state.IsCopyStarted(member) ||", ""},
	}},
	{name: "record the term of a successor before it has started", patches: []patch{
		{"cluster/handoff.go", "shard.SuccessorCopyId = successorID", "shard.StartTerm(successor)"},
	}},
	{name: "seal for a planned handoff", patches: []patch{
		{"failover/promotion.go", "case p.chooseSuccessor(shard) != nil:", "case false:"},
	}},
	{name: "take states only from the control plane", patches: []patch{
		{"stateexchange/exchange.go", "e.effects.InstallPeerState(message.State)", ""},
	}},
	{name: "remove a deleted index before its shards are fenced", patches: []patch{
		{"cluster/admin.go", "e.deleteIndex(operation.DeleteIndex, true)", "e.deleteIndex(operation.DeleteIndex, false)"},
	}},
	{name: "place an index before the witnesses know it", patches: []patch{
		{"failover/witnesses.go", "return id > c.publishedShardID &&", "return false &&"},
	}},
	{name: "count the answer of a witness to an earlier round", patches: []patch{
		{"witness/verifier.go", "if p.round == v.round && p.catalogVersion", "if p.round != 0 && p.catalogVersion"},
	}},
	{name: "add a copy before requiring it", patches: []patch{
		{followerSource, "f.isRequiredMember() || f.addition.stage >= stageRequired", "f.isRequiredMember()"},
	}},
	{name: "promote an unverified member alone", patches: []patch{
		{logCopyStateSource, "witnessCount >= min(2, len(shard.InSync))", "witnessCount > 0"},
		{"failover/promotion.go", "len(members) >= min(2, len(shard.InSync))", "true"},
	}},
	{name: "check only the incarnation of the candidate", scenario: "seal_forgotten_by_restart", patches: []patch{
		{promotionSource, "&& reply.Incarnation == node.Incarnation", ""},
		{promotionSource, "if candidateReply == nil {",
			"if candidateReply == nil || candidateReply.Incarnation != s.Nodes[shard.FindMember(candidateID).GetNodeId()].GetIncarnation() {"},
	}},
	{name: "verify a copy without the no-op of the term", patches: []patch{
		{membershipSource, "max(p.committed, p.noopSeqNo)", "p.committed"},
	}},
	{name: "let a promotion shrink in_sync to one", patches: []patch{
		{"cluster/two_racks.go", "len(retained) < int(shard.MinInSyncCopies)", "len(retained) < 1"},
	}},
	// The promotion entry records the survivor's position, so its whole log counts as committed.
	{name: "commit the tail of a lone survivor by its recorded position", patches: []patch{
		{primarySource, "c.primary, c.manager.primaries[c.shardID] = p, p", "c.primary, c.manager.primaries[c.shardID], c.committed = p, p, last.SeqNo"},
	}},
	{name: "refuse a retry without fencing the first attempt", patches: []patch{
		{"forwarding/call.go", "if reply.IsFenced {", "if reply.Status != protocol.AttemptInDoubt {"},
	}},
	// A storage node knows only committed entries, so the model's witnesses report no term and no log.
	{name: "use storage nodes as witnesses of a restarted controller", patches: []patch{
		{rejoinSource, "Round: round, Report: local}", "Round: round, Report: Report{Voters: local.Voters}}"},
	}},
	{name: "use peer reports without generations", scenario: "controller_forgets_acknowledgement", patches: []patch{
		{rejoinSource, "return isChanged", "return isChanged && false"},
		{rejoinSource, "return received[sender] >= m.generations[sender]", "return true"},
	}},
	{name: "vote for a log below the floor", seedStep: floorSeedStep, patches: []patch{
		{rejoinSource, " && !m.IsBelowFloor(last)", ""},
	}},
	{name: "compare only the term of the floor", seedStep: floorSeedStep, patches: []patch{
		{floorSource, "== nil && last.Compare(m.floor) < 0", "== nil && last.Term < m.floor.Term"},
	}},
	{name: "let an older report lower the floor", seedStep: floorSeedStep, patches: []patch{
		{floorSource, "reported.Position.Compare(m.floor) <= 0 ||", "reported.Position.Compare(m.floor) == 0 ||"},
	}},
	{name: "recover from the voters of the newest log alone", patches: []patch{
		{rejoinSource, "uncertain := m.ListUncertainVoters(voters)", "uncertain := []string{}"},
	}},
	{name: "acknowledge before the fsync of a replica", patches: []patch{
		{replicaSource, "min(r.matched, c.persisted)", "r.matched"},
	}},
	{name: "acknowledge before the fsync of the primary", patches: []patch{
		{copySource, "m.effects.AppendLog(", "if c.primary != nil { c.persisted = c.log.getLast().SeqNo }; m.effects.AppendLog("},
	}},
	{name: "report a conflict before its cause commits", patches: []patch{
		{readSource, " && p.isReleasable(&waiting.batch)", ""},
		{"replication/invariants.go", "batch.commitSeqNo > p.applied.SeqNo || ", ""},
	}},
	{name: "read without confirmation", patches: []patch{
		{readSource, "if waiting.round > confirmedRound &&", "if false && waiting.round > confirmedRound &&"},
	}},
	{name: "read without waiting for inherited entries", patches: []patch{
		{readSource, "case len(p.inheritedRouting) == 0:", "case true:"},
	}},
	{name: "answer a barrier without a quorum", scenario: "hazard_04_false_confirmation", patches: []patch{
		{"failover/quorum.go", "next.quorumRound > q.confirmedRound ||", ""},
	}},
	{name: "report a conflict without confirmation", scenario: "hazard_19_stale_read_around_handover", patches: []patch{
		{evaluationSource, "if e.hasLogged {", "if true {"},
	}},
	{name: "refuse a partly logged batch as not executed", patches: []patch{
		{evaluationSource, "i == 0 && p.evaluation.hasLogged", "false"},
	}},
	{name: "let a retry pass a batch that waits for its confirmation", patches: []patch{
		{writeSource, "batch.getRequestID() == request {", "false {"},
	}},
	{name: "execute an attempt that a later one has overtaken", patches: []patch{
		{"replication/stripe_inputs.go", "cmp.Compare(sender.number, latest.number)) <= 0", "cmp.Compare(sender.number, latest.number)) == 0"},
	}},
	{name: "execute a retry whose request may be forgotten", patches: []patch{
		{"replication/request_origin.go", "p.history.isCompleteFor(request, batch.inDoubtSince)", "true"},
	}},
	{name: "fence a retry before the no-op commits", scenario: "retry_refused_before_noop_commits", patches: []patch{
		{evaluationSource, "isComplete && p.isNoopCommitted()", "isComplete"},
	}},
	{name: "refuse an attempt for an earlier process as not executed", scenario: "duplicate_attempt_after_restart", patches: []patch{
		{writeSource, "case m.state == nil || attempt.PrimaryIncarnation < m.firstIncarnation:", "case false:"},
	}},
	{name: "accept a reply of an earlier incarnation", scenario: "reply_of_earlier_incarnation", patches: []patch{
		{followerSource, "f != nil && reply.Incarnation >= f.incarnation", "f != nil"},
	}},
	{name: "add a copy under an earlier incarnation", scenario: "hazard_08_delayed_addition", patches: []patch{
		{"cluster/membership.go", "node.Incarnation != addition.Incarnation ||", ""},
	}},
	{name: "send an atomic group in several attempts", scenario: "group_with_partial_lookups", patches: []patch{
		{"forwarding/call.go", "writes[call.batchEnd-1].ContinuesGroup()", "false"},
		{lookupSource, "if !write.ContinuesGroup() {", "if !write.ContinuesGroup() || i == len(job.Writes)-1 {"},
	}},
	{name: "evaluate an atomic group in parts", scenario: "group_with_partial_lookups", patches: []patch{
		{lookupSource, "if !write.ContinuesGroup() {", "if true {"},
		{evaluationSource, ".ContinuesGroup = true", ".ContinuesGroup = false"},
	}},
	{name: "end an append inside an atomic group", patches: []patch{
		{evaluationSource, ".ContinuesGroup = true", ".ContinuesGroup = false"},
	}},
	{name: "age partitions by a jump of the leader's clock", scenario: "retention_bounds_with_clock_jumps", patches: []patch{
		{"failover/retention_clock.go", "step <= detector.MaxClockStep", "(true || step <= detector.MaxClockStep)"},
	}},
	{name: "count a replaced document of a closed partition twice", scenario: "retention_bounds_with_clock_jumps", patches: []patch{
		{evaluationSource, "entry.TargetSeqNo = current.SeqNo", ""},
	}},
	{name: "stamp a partition with the tick that closes it", scenario: "retention_stamp_before_commit", patches: []patch{
		{retentionSource, "protocol.OperationClosePartition})", `protocol.OperationClosePartition})
			p.logEntry(protocol.Entry{Operation: protocol.OperationStampPartitions, TargetSeqNo: p.log.getLast().SeqNo, Version: uint64(p.manager.state.RetentionClock)})`},
	}},
	{name: "stamp a partition before its close commits", scenario: "retention_stamp_before_commit", patches: []patch{
		{retentionSource, " && closeSeqNo <= p.applied.SeqNo", ""},
	}},
	{name: "evaluate a write without the uncommitted expiry", scenario: "retention_write_beside_uncommitted_expiry", patches: []patch{
		{lookupSource, "stored.IsLive && stored.SeqNo <= p.retention.logged.ExpiryHorizon", "false"},
	}},
	{name: "read without waiting for an inherited expiry", scenario: "retention_read_of_inherited_expiry", patches: []patch{
		{readSource, "case p.retention.hasInheritedExpiry:", "case false:"},
	}},
	{name: "recover a shard from its lowest copy", scenario: "recovery_from_highest_copy", patches: []patch{
		{copySelectionSource, "b.GetPosition().Compare(a.GetPosition())", "a.GetPosition().Compare(b.GetPosition())"},
		{copySelectionSource, "if c.LastTerm < shard.HistoryId {", "if true {"}, // The commit records would reveal the loss.
	}},
	{name: "recover without naming a higher damaged copy", scenario: "recovery_names_damaged_copy", patches: []patch{
		{copySelectionSource, "c.IsDamaged && c.GetPosition().Compare(position) > 0", "false"},
	}},
	{name: "give every term the same id", seedStep: forkSeedStep, patches: []patch{
		{primarySource, "p.manager.effects.GenerateTermID()", "protocol.TermID{1}"},
	}},
	{name: "catch up by positions alone", seedStep: forkSeedStep, patches: []patch{
		{lineageSource, "f.localCheckpoint < p.noopSeqNo {", "false && f.localCheckpoint < p.noopSeqNo {"},
	}},
	{name: "skip a logged no-op without comparing its id", seedStep: forkSeedStep, patches: []patch{
		{lineageSource, "entry.Operation == protocol.OperationNoop &&", "false &&"},
	}},
	{name: "delete an unlisted copy without asking the primary", seedStep: forkSeedStep, patches: []patch{
		{"replication/configuration.go", " || c.mayHoldLostWrites()", ""},
	}},
	{name: "recover without comparing the lineages", seedStep: forkSeedStep, patches: []patch{
		{copySelectionSource, "if !reported.IsValid() {", "if true {"},
	}},
	{name: "list every copy of the primary's term number after a recovery", seedStep: forkSeedStep, patches: []patch{
		{copySelectionSource, "return lineage.CountMissingEntries(c.lineage, c.LastSeqNo, primary.lineage) == 0", "return true"},
	}},
	{name: "name a copy for a lost no-op", seedStep: forkSeedStep, patches: []patch{
		{copySelectionSource, "if c.CommittedWriteSeqNo == nil {", "if true {"},
	}},
	{name: "accept a feed cursor by its term number", seedStep: forkSeedStep * feedSeedStep, patches: []patch{
		{"feed/lineage.go", "fingerprint != cursor.TermFingerprint", "false"},
	}},
	{name: "evaluate writes without the uncommitted entries after a recovery with data loss", seedStep: forkSeedStep, patches: []patch{
		{primarySource, "p.documentSizes.addEntry(&entry)", "p.documentSizes.addEntry(&entry)\n" +
			"if p.manager.state.GetRecoveryID() != 0 && p.config.HistoryId != 0 { defer delete(p.latestSeqNos, entry.Key) }"},
	}},
	{name: "commit without a member after an accepted data loss", seedStep: forkSeedStep, patches: []patch{
		{followerSource, "return f.isRequiredMember() || f.addition.stage", "return f.isRequiredMember() && (f.primary.config.HistoryId == 0 || !f.hasFailed) || f.addition.stage"},
	}},
	{name: "keep serving after a recovery report", scenario: "recovery_stops_nodes", patches: []patch{
		{"replication/recovery_report.go", "m.incarnation, isDurable = 0, true", "isDurable = true"},
		{"replication/recovery_report.go", "c.stepDown()", ""},
	}},
	{name: "report a position that is not fsynced", scenario: "recovery_waits_for_fsync", patches: []patch{
		{"replication/recovery_report.go", "c.persisted == last.SeqNo", "true"},
	}},
	{name: "create a copy before its index is saved", scenario: "recovery_from_highest_copy", patches: []patch{
		{"cluster/saved_state.go", "listed.NodeId == node", "listed.NodeId == 0"},
	}},
	{name: "acknowledge a deletion before it is saved", scenario: "recovery_after_deletion", patches: []patch{
		{"cluster/saved_state.go", "saved.Version < index.Deletion.StateVersion", "false"},
	}},
	{name: "use a reserved term on a gateway without a probe", scenario: "gateway_alone_knows_handoff", patches: []patch{
		{"forwarding/handoff.go", "if pending.isStarted {", "if true {"},
	}},
	{name: "ignore a gateway's newer state version", scenario: "gateway_after_handoff_known_to_old_primary", patches: []patch{
		{"stateexchange/exchange.go", "e.searchForState(now)", ""},
		{"dataplane/plane.go", "p.exchange.Tick(p.now)", ""}, // Polling finds the state too, but later.
	}},
	{name: "give two gateway processes one incarnation", scenario: "gateway_restart_with_late_attempt", patches: []patch{
		{"cluster/nodes.go", "e.lastIncarnation++\n\t\treturn &protocol.ChangeResult{Incarnation: e.lastIncarnation}", "return &protocol.ChangeResult{Incarnation: 1000}"},
		// The gateway id in the entries would also separate the two processes' requests.
		{evaluationSource, "entry.Gateway = batch.caller.node", ""},
	}},
}
