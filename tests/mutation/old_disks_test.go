package mutation

const oldDiskSource = "cluster/old_disks.go"

// oldDiskMutations concern the detection of old disks. The rules that only block a shard are mutated in spec/old_disks.pml.
var oldDiskMutations = []mutation{
	{name: "promote with only marked witnesses", seedStep: 7, patches: []patch{
		{oldDiskSource, " && !s.IsCopyMarked(member)", ""},
	}},
	{name: "clear a mark at a restart", seedStep: 7, patches: []patch{
		{oldDiskSource, "return pruneOldDisk(previous, verified)", "return nil"},
	}},
	{name: "take every image for the displaced directory", seedStep: 7, patches: []patch{
		{oldDiskSource, "CompareStamps(stamp, directory.Stamp) >= 0 && ", ""},
	}},
	{name: "judge a damaged log by its position", patches: []patch{
		{oldDiskSource, "\tif stamp == nil {", "if stamp.GetLogPosition() == UnknownLogPosition { stamp = &protocol.DiskStamp{Incarnation: stamp.Incarnation} }\nif stamp == nil {"},
	}},
	{name: "record a stamp at the registration", patches: []patch{
		{oldDiskSource, "Incarnation: max(", "Incarnation: max(s.Nodes[node.Id].Incarnation, "},
	}},
	{name: "register without a compare-and-set", patches: []patch{
		{"cluster/disk_stamps.go", "previous.Incarnation == request.ExpectedIncarnation", "true"},
	}},
}

func init() {
	mutations = append(mutations, oldDiskMutations...)
}
