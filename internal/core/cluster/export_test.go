package cluster

import "slices"

// ResetIdentifiers returns the state that `reset-controllers` of the previous release made of base. Clusters can still have one.
func ResetIdentifiers(base *State, unixSeconds uint64) *State {
	e := newEditor(base)
	e.skipIdentifiers(unixSeconds)
	for _, shard := range slices.Collect(e.IterateShards) {
		e.startHistory(e.editShard(shard))
	}
	return e.State
}
