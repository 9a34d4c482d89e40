package mutation

const (
	fenceSource = "protocol/fence.go"
	// fenceSeedStep selects the seeds that change aliases and write blocks.
	fenceSeedStep = 17
)

func init() {
	for _, m := range []mutation{
		{name: "leave the write block to the sender", patches: []patch{{fenceSource, "x.GetSettings().GetBlocksWrites()", "false"}}},
		{name: "accept a write through an outdated alias", patches: []patch{{fenceSource, "case x.IsAliasOutdated(write.AliasVersion):", "case false:"}}},
		{name: "serve a read through an outdated alias", patches: []patch{
			{"replication/read.go", "p.retention.index.IsAliasOutdated(waiting.read.AliasVersion)", "false"},
		}},
		{name: "confirm a fence on a primary that lacks its state", patches: []patch{{retentionSource, "p.manager.state.Version < writes[0].Version || ", ""}}},
		{name: "confirm a fence before the earlier writes commit", patches: []patch{
			{"replication/evaluation.go", "batch.writes, batch.commitSeqNo = nil, p.log.getLast().SeqNo",
				"if batch.writes[0].Action != protocol.ActionAwaitState { batch.commitSeqNo = p.log.getLast().SeqNo }\nbatch.writes = nil"},
		}},
		{name: "skip the fence of a shard whose primary is down", patches: []patch{
			{"cluster/fence.go", "shard.GetPrimaryCopyId() != 0", "shard != nil && s.FindPrimaryNode(shard).GetIsAlive()"},
		}},
	} {
		m.seedStep = fenceSeedStep
		mutations = append(mutations, m)
	}
}
