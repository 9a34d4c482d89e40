package mutation

// substitutionSeedStep is the simulator's substitutionSeedInterval.
const substitutionSeedStep = 19

func init() {
	mutations = append(mutations, []mutation{
		{name: "commit without a slow member before its removal", seedStep: substitutionSeedStep, patches: []patch{
			{"replication/follower.go", "return f.isRequiredMember() || f.addition.stage >= stageRequired",
				"return f.isRequiredMember() && !f.primary.manager.state.IsCopySubstituted(f.primary.config, f.node) || f.addition.stage >= stageRequired"},
		}},
		{name: "remove a slow member before its log copy is verified", seedStep: substitutionSeedStep, patches: []patch{
			{logCopyStateSource, "added.IsLogCopy, added.IsFailed = true, true", `added.IsLogCopy, added.IsFailed = true, true
			if len(change.Removals) == 1 && e.IsCopySubstituted(shard, shard.FindCopy(change.Removals[0]).GetNodeId()) {
				added.IsFailed, added.VerifiedIncarnation = false, e.Nodes[node].Incarnation
			}`},
		}},
		{name: "keep no base copy of a slow member", seedStep: substitutionSeedStep, patches: []patch{
			{"cluster/membership.go", "\te.removeFailedMembers(shard)\n\te.raiseMinInSyncCopies(shard)\n", `e.removeFailedMembers(shard)
			shard.BaseCopies = slices.DeleteFunc(shard.BaseCopies, func(base *protocol.Copy) bool { return e.IsCopySubstituted(shard, base.NodeId) })
			e.raiseMinInSyncCopies(shard)
			`},
		}},
	}...)
}
