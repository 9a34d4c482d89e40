package node

import (
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
	"syncset/internal/datadir"
)

// peerStampsRecordName names the Record with the disk stamps of other nodes, by which a recovery finds their old disks.
const peerStampsRecordName = "peer-stamps"

// peerStampStore saves the latest stamps on a best-effort basis. Older ones are still true as lower bounds.
type peerStampStore struct {
	latest atomic.Pointer[protocol.NodeStamps]
	// record is nil if it is unreadable.
	record *datadir.Record
	saved  *protocol.NodeStamps
}

func (s *storage) loadPeerStamps() {
	record, encoded, err := datadir.OpenRecord(s.directory.path, peerStampsRecordName)
	stamps := &protocol.NodeStamps{}
	if err != nil {
		s.options.Logger.Warn("the saved disk stamps of other nodes are unreadable", "error", err)
	} else if s.peerStamps.record = record; proto.Unmarshal(encoded, stamps) == nil {
		s.peerStamps.saved = stamps
		s.peerStamps.latest.Store(stamps)
	}
}

// savePeerStampsPeriodically leaves an error to the next attempt.
func (s *storage) savePeerStampsPeriodically() {
	for store := &s.peerStamps; store.record != nil && s.tasks.sleepUnlessClosed(stateSaveInterval); {
		if stamps := store.latest.Load(); stamps != store.saved {
			if encoded, err := proto.Marshal(stamps); err == nil && store.record.Save(encoded) == nil {
				store.saved = stamps
			}
		}
	}
}
