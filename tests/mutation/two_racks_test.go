package mutation

const (
	twoRackStateSource = "cluster/two_racks.go"
	// twoRackSeedStep is the simulator's twoRackSeedInterval.
	twoRackSeedStep = 23
)

func init() {
	for _, m := range []mutation{
		{name: "remove the last member of a second rack", patches: []patch{{twoRackStateSource, " || s.violatesRackInvariant(shard, retained) {", " {"}}},
		{name: "hold down the last node of a second rack", testName: "TestNodeInItsBackoffIsReadmittedForItsRack", patches: []patch{
			{"detector/status.go", " || !status.IsDegraded && d.needsRackOf(monitor)", ""},
		}},
		{name: "readmit the last node of a second rack one scan late", testName: "TestNodeInItsBackoffIsReadmittedForItsRack", patches: []patch{
			{"detector/sessions.go", "!monitor.Status.IsUp && d.needsRackOf(monitor) {", "false {"},
		}},
		{name: "release the log copy of a second rack", patches: []patch{
			{twoRackStateSource, "|| s.lacksSecondRack(shard, complete) &&", "|| false &&"},
		}},
		{name: "commit without the failed member of a second rack", patches: []patch{
			{"replication/two_racks.go", "f.primary.racks.isInOneRack && f.isInOtherRack && f.member.IsPendingLogCopy()",
				"f.isInOtherRack && f.member.IsFailed && f.primary.hasMinHealthyMembers()"},
		}},
	} {
		m.seedStep = twoRackSeedStep
		mutations = append(mutations, m)
	}
}
