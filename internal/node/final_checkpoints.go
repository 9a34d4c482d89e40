package node

import (
	"encoding/json"

	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/datadir"
)

// finalCheckpointsRecordName names the record with what the primaries of the last orderly stop had acknowledged. An outdated
// record is still true, and a missing one only makes some quarantined suffixes unproven, so its errors are only logged.
const finalCheckpointsRecordName = "final-checkpoints"

// saveFinalCheckpoints requires that the event loop has ended.
func (n *Node) saveFinalCheckpoints() {
	checkpoints := n.loop.plane.Copies.ListFinalCheckpoints()
	if len(checkpoints) == 0 {
		return
	}
	encoded, _ := json.Marshal(checkpoints) // It has only integers.
	record, _, err := datadir.OpenRecord(n.options.DataDirectory, finalCheckpointsRecordName)
	if err == nil {
		err = record.Save(encoded)
	}
	if err != nil {
		n.options.Logger.Warn("cannot save the final checkpoints of the primaries", "error", err)
	}
}

// loadFinalCheckpoints sets FinalCheckpoint in the elements of recovered.
func loadFinalCheckpoints(options *Options, recovered []replication.RecoveredCopy) {
	var checkpoints map[protocol.CopyID]protocol.Position
	encoded, err := datadir.ReadRecord(options.DataDirectory, finalCheckpointsRecordName)
	if encoded != nil {
		err = json.Unmarshal(encoded, &checkpoints)
	}
	if err != nil {
		options.Logger.Warn("cannot read the final checkpoints of the primaries", "error", err)
		return
	}
	for i := range recovered {
		recovered[i].FinalCheckpoint = checkpoints[recovered[i].Copy]
	}
}
