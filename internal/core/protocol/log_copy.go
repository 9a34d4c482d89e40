package protocol

import (
	"cmp"
	"slices"
)

// LogFetch asks a log copy for the entries that a candidate for promotion lacks, or carries them. A reply echoes the request's fields.
type LogFetch struct {
	IsReply bool
	// Source is the log copy, and Target the candidate.
	Source, Target CopyID
	// ConfigVersion is that of the candidate's seal.
	ConfigVersion uint64
	// Last is the position in the source's seal reply. A source whose log ends elsewhere does not answer.
	Last Position
	// AfterSeqNo is the last entry that the candidate knows to be in the source's log.
	AfterSeqNo uint64

	// In a reply, Previous precedes Entries, and PreviousTerm is its term. It is after AfterSeqNo if the source begins later.
	Previous     Position
	PreviousTerm LineageElement
	// CommittedSeqNo is the highest that the source knows to be committed.
	CommittedSeqNo uint64
	Entries        []Entry
}

// AppendTo appends the message's encoding to a frame.
func (m *LogFetch) AppendTo(frame []byte) []byte {
	frame = AppendUvarints(append(frame, tagLogFetch, encodeBool(m.IsReply)), m.Source, m.Target, m.ConfigVersion,
		m.Last.Term, m.Last.SeqNo, m.AfterSeqNo, m.Previous.Term, m.Previous.SeqNo, m.CommittedSeqNo)
	return AppendEntries(AppendLineageElement(frame, m.PreviousTerm), m.Entries)
}

func (d *Decoder) readLogFetch() LogFetch {
	return LogFetch{
		IsReply: d.readBool(), Source: d.ReadUvarint(), Target: d.ReadUvarint(), ConfigVersion: d.ReadUvarint(), Last: d.ReadPosition(),
		AfterSeqNo: d.ReadUvarint(), Previous: d.ReadPosition(), CommittedSeqNo: d.ReadUvarint(),
		PreviousTerm: d.ReadLineageElement(), Entries: d.readEntries(nil),
	}
}

// IsPendingLogCopy reports whether the copy is a log copy that was never verified. The primary may not know it yet,
// so it neither fences that primary nor proves anything about its writes.
func (c *Copy) IsPendingLogCopy() bool {
	return c.GetIsLogCopy() && c.VerifiedIncarnation == 0
}

// UsesLogCopies reports whether the shard depends on log copies, or is about to.
func (s *Shard) UsesLogCopies() bool {
	return len(s.GetLogStart()) > 0
}

// FindBaseCopy returns the base copy with this id, or nil.
func (s *Shard) FindBaseCopy(id CopyID) *Copy {
	return findCopyByID(s.GetBaseCopies(), id)
}

// ListRecoveringCandidates returns the recovering copies that may continue from a log copy as a base copy does. Such a copy has
// the entry at log_start if it left in_sync just before that was set, or if it has caught up since.
func (s *Shard) ListRecoveringCandidates() []*Copy {
	if !s.UsesLogCopies() {
		return nil
	}
	others := slices.Concat(s.InSync, s.BaseCopies)
	return slices.DeleteFunc(slices.Clone(s.Recovering), func(recovering *Copy) bool {
		return slices.ContainsFunc(others, func(other *Copy) bool { return other.NodeId == recovering.NodeId && !other.IsLogCopy })
	})
}

// FindSealableCopy returns the member, base copy or recovering candidate with this id, or nil.
func (s *Shard) FindSealableCopy(id CopyID) *Copy {
	if member := s.FindMember(id); member != nil {
		return member
	}
	return cmp.Or(s.FindBaseCopy(id), findCopyByID(s.ListRecoveringCandidates(), id))
}

// OmitLogCopies returns the shard as it would be without its log copies and base copies. That is s itself, which may be nil, if it has none.
func (s *Shard) OmitLogCopies() *Shard {
	if !s.UsesLogCopies() {
		return s
	}
	s = s.Clone()
	s.InSync, s.LogStart, s.BaseCopies = slices.DeleteFunc(s.InSync, (*Copy).GetIsLogCopy), nil, nil
	return s
}
