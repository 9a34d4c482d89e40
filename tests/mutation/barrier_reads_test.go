package mutation

const (
	barrierReadSource = "replication/barrier_reads.go"
	// barrierReadSeedStep selects the seeds that read several shards after one barrier.
	barrierReadSeedStep = 29
)

func init() {
	for _, m := range []mutation{
		{name: "read several shards without a barrier", patches: []patch{{barrierReadSource, "m.barriers.confirmedID < barrierID", "false"}}},
		{name: "read several shards after an earlier barrier", patches: []patch{{barrierReadSource, "m.barriers.confirmedID < barrierID", "m.barriers.confirmedID+1 < barrierID"}}},
		{name: "read a restoring primary among several shards", patches: []patch{{barrierReadSource, " && !p.config.IsRestoring", ""}}},
		{name: "read several shards before inherited writes commit", patches: []patch{{barrierReadSource, " && !p.touchesInheritedEntries(wholeShardRead)", ""}}},
	} {
		m.seedStep = barrierReadSeedStep
		mutations = append(mutations, m)
	}
}
