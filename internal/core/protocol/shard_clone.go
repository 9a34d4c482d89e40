package protocol

import (
	"bytes"

	"google.golang.org/protobuf/proto"
)

// Clone returns a deep copy. A rack loss copies thousands of shards twice, and proto.Clone takes several
// times as long. A test fails if a field is missing here.
func (s *Shard) Clone() *Shard {
	return &Shard{
		Id: s.Id, ConfigVersion: s.ConfigVersion, PrimaryTerm: s.PrimaryTerm, PrimaryCopyId: s.PrimaryCopyId, PrimaryIncarnation: s.PrimaryIncarnation,
		InSync: cloneCopies(s.InSync), Recovering: cloneCopies(s.Recovering), MinInSyncCopies: s.MinInSyncCopies, TargetCopyCount: s.TargetCopyCount,
		SuccessorCopyId: s.SuccessorCopyId, LastKeptCopyId: s.LastKeptCopyId, HistoryId: s.HistoryId, IsRestoring: s.IsRestoring, DiscardCount: s.DiscardCount,
		UnverifiedTerm: s.UnverifiedTerm, Departures: cloneMessages(s.Departures), SnapshotTerm: s.SnapshotTerm, SnapshotSeqNo: s.SnapshotSeqNo,
		LogStart: bytes.Clone(s.LogStart), BaseCopies: cloneCopies(s.BaseCopies), EarlierTermRanges: cloneMessages(s.EarlierTermRanges),
		RestoredTerm: s.RestoredTerm, RestoredSeqNo: s.RestoredSeqNo, RestoredHistoryNumber: s.RestoredHistoryNumber, unknownFields: bytes.Clone(s.unknownFields),
	}
}

func cloneMessages[M proto.Message](messages []M) (clones []M) {
	for _, message := range messages {
		clones = append(clones, proto.CloneOf(message))
	}
	return clones
}

func cloneCopies(copies []*Copy) []*Copy {
	if len(copies) == 0 {
		return nil
	}
	clones, records := make([]*Copy, len(copies)), make([]Copy, len(copies))
	for index, c := range copies {
		records[index] = Copy{
			Id: c.Id, NodeId: c.NodeId, VerifiedIncarnation: c.VerifiedIncarnation, IsFailed: c.IsFailed, IsDamaged: c.IsDamaged, IsLogCopy: c.IsLogCopy,
			MinCandidateTerm: c.MinCandidateTerm, MinCandidateSeqNo: c.MinCandidateSeqNo, unknownFields: bytes.Clone(c.unknownFields),
		}
		clones[index] = &records[index]
	}
	return clones
}

// IsEqual is a faster proto.Equal.
func (c *Copy) IsEqual(other *Copy) bool {
	return c.Id == other.Id && c.NodeId == other.NodeId && c.VerifiedIncarnation == other.VerifiedIncarnation &&
		c.IsFailed == other.IsFailed && c.IsDamaged == other.IsDamaged && c.IsLogCopy == other.IsLogCopy &&
		c.MinCandidateTerm == other.MinCandidateTerm && c.MinCandidateSeqNo == other.MinCandidateSeqNo && bytes.Equal(c.unknownFields, other.unknownFields)
}
