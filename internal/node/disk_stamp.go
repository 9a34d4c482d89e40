package node

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/datadir"
)

// stampRecordName names the Record with the stamp of the directory at the first start under its saved incarnation.
const stampRecordName = "start-stamp"

// loadStartStamp implements wal.Options.SavePosition. It sets s.startStamp, and makes it durable. A start closes the log's
// newest segment and repairs its damage, so a second start before the registration would find another position.
func (s *storage) loadStartStamp(position uint64, isKnown bool) error {
	s.startIncarnation = s.getSavedIncarnation()
	if s.startIncarnation == 0 || s.savedStates.record.MayHaveLostValue() {
		return nil
	}
	record, encoded, err := datadir.OpenRecord(s.directory.path, stampRecordName)
	if err != nil {
		s.options.Logger.Warn("the control plane cannot check whether this disk is old", "error", err)
		return nil
	}
	s.startStamp = &protocol.DiskStamp{}
	if proto.Unmarshal(encoded, s.startStamp) == nil && s.startStamp.Incarnation == s.startIncarnation {
		return nil
	}
	if !isKnown {
		position = cluster.UnknownLogPosition
	}
	s.startStamp = &protocol.DiskStamp{Incarnation: s.startIncarnation, LogPosition: position}
	if encoded, err = proto.Marshal(s.startStamp); err == nil {
		err = record.Save(encoded)
	}
	// A node with a full disk must still start. Without the record, its next start can only miss that its disk is old.
	if err != nil && !datadir.IsDiskFull(err) {
		return fmt.Errorf("save the disk stamp: %w", err)
	}
	return nil
}

// endInstall raises the stamp, because a transferred copy can become a member without any log record. An image from before
// the transfer would otherwise stay unmarked, and be a witness with an empty copy.
func (s *storage) endInstall(id protocol.CopyID, applied protocol.Position) {
	if applied.SeqNo > 0 {
		s.log.AdvancePosition()
	}
	hostClient{s.inbox}.EndInstall(id, applied)
}

func (s *storage) getSavedIncarnation() uint64 {
	if saved := s.savedStates.saved.Load(); saved != nil {
		return saved.Nodes[s.directory.identity.NodeID].GetIncarnation()
	}
	return 0
}

// getCurrentStamp returns the stamp for a heartbeat, or nil until this process has saved an incarnation of its own.
func (s *storage) getCurrentStamp() *protocol.DiskStamp {
	incarnation := s.getSavedIncarnation()
	if incarnation == s.startIncarnation {
		return nil
	}
	return &protocol.DiskStamp{Incarnation: incarnation, LogPosition: s.log.GetSyncedPosition()}
}

// getRegistrationStamp implements client.Options.GetStamp.
func (s *storage) getRegistrationStamp() *protocol.DiskStamp {
	if current := s.getCurrentStamp(); current != nil {
		return current
	}
	return s.startStamp
}
