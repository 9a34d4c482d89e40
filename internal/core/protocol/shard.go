package protocol

import "google.golang.org/protobuf/proto"

// FindMember returns the in-sync copy with this id, or nil.
func (s *Shard) FindMember(id CopyID) *Copy {
	return findCopyByID(s.GetInSync(), id)
}

// FindCopy returns the in-sync or recovering copy with this id, or nil.
func (s *Shard) FindCopy(id CopyID) *Copy {
	if member := s.FindMember(id); member != nil {
		return member
	}
	return findCopyByID(s.GetRecovering(), id)
}

// GetPrimary returns the primary copy, or nil if the shard has none.
func (s *Shard) GetPrimary() *Copy {
	return s.FindMember(s.GetPrimaryCopyId())
}

// FindIntactCopy returns the node's first listed copy that is not marked as damaged, or nil.
func (s *Shard) FindIntactCopy(node NodeID) *Copy {
	for listed := range s.IterateCopies {
		if listed.NodeId == node && !listed.IsDamaged {
			return listed
		}
	}
	return nil
}

// FindMemberOnNode is FindMember for a copy that a node stores. Two diverged histories can issue one id to copies on different nodes.
func (s *Shard) FindMemberOnNode(id CopyID, node NodeID) *Copy {
	if member := s.FindMember(id); member.GetNodeId() == node {
		return member
	}
	return nil
}

// IsCopyListed reports whether the copy that node stores under id is in sync or recovering.
func (s *Shard) IsCopyListed(id CopyID, node NodeID) bool {
	listed := s.FindCopy(id)
	return listed != nil && listed.NodeId == node
}

// IsCopyKept reports whether node stores under id an unlisted copy from before an acceptance of data loss.
func (s *Shard) IsCopyKept(id CopyID, node NodeID) bool {
	return s.GetLastKeptCopyId() >= max(id, 1) && !s.IsCopyListed(id, node)
}

// ResolveHandoff returns the configuration on which nodes act: during a planned handoff, a copy of s in
// which the successor is the primary of the next term, and otherwise s, which may be nil.
func (s *Shard) ResolveHandoff() *Shard {
	if s.GetSuccessorCopyId() == 0 || s.SuccessorCopyId == s.PrimaryCopyId {
		return s
	}
	resolved := proto.CloneOf(s)
	resolved.StartTerm(s.FindMember(s.SuccessorCopyId))
	return resolved
}

// StartTerm gives the next term to the verified incarnation of member. s must not be published.
func (s *Shard) StartTerm(member *Copy) {
	s.PrimaryTerm++
	s.PrimaryCopyId, s.PrimaryIncarnation = member.Id, member.VerifiedIncarnation
}

func findCopyByID(copies []*Copy, id CopyID) *Copy {
	for _, candidate := range copies {
		if candidate.Id == id {
			return candidate
		}
	}
	return nil
}

// IterateCopies yields the in-sync copies, then the recovering ones.
func (s *Shard) IterateCopies(yield func(*Copy) bool) {
	for _, copies := range [...][]*Copy{s.GetInSync(), s.GetRecovering()} {
		for _, listed := range copies {
			if !yield(listed) {
				return
			}
		}
	}
}

// GetPosition returns the last log position that the sealed copy reported.
func (r *SealReply) GetPosition() Position {
	return Position{Term: r.GetLastTerm(), SeqNo: r.GetLastSeqNo()}
}
