package simulation

// startBackup lets each primary of target record the position at which it would upload its shard.
func (w *world) startBackup(target *node) {
	p := target.running
	if p == nil || p.state == nil || w.findLeader() == nil {
		return
	}
	for _, status := range p.plane.Copies.ListCopies() {
		if p.plane.Copies.GetCommittedConfigVersion(status.Copy) == 0 {
			continue
		}
		if request := p.state.BuildSnapshotFloorRequest(status.Shard, status.Applied); request != nil {
			w.countEvent("snapshot floor requested")
			w.submitAdmin(request)
		}
	}
}
