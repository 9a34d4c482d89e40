package suffix

import (
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
)

// MayHoldLostWrites reports whether a primary that was chosen on the evidence of restarted disks has followed term.
// Every other primary has all entries that were acknowledged before its term.
func MayHoldLostWrites(shard *protocol.Shard, term uint64) bool {
	return shard.GetUnverifiedTerm() > term
}

// Classify returns the header with its class and stamp, or unchanged if it has them or state is too old to decide.
// state must be from after the start of the node's process.
func (h Header) Classify(state *cluster.State) Header {
	shard := state.GetShard(h.Shard).ResolveHandoff()
	if h.Class != Pending || shard == nil || shard.PrimaryTerm < h.ReplacingTerm {
		return h
	}
	if h.isTorn() && shard.TargetCopyCount == 1 {
		return h.SetClass(Routine, state) // Its writes wait for the sync marker, which a torn batch lacks.
	}
	// Until the copy of a torn batch is verified or unlisted, the promotion that follows its restart may be still to come,
	// and the copy may yet receive the entries again.
	if member := shard.FindMember(h.Copy); h.isTorn() && shard.FindCopy(h.Copy) != nil && (member == nil || !state.IsCopyVerified(member)) {
		return h
	}
	if MayHoldLostWrites(shard, h.First.Term) {
		return h.SetClass(Unproven, state)
	}
	return h.SetClass(Routine, state)
}

func (h Header) isTorn() bool {
	return h.ReplacingTerm == 0
}

// Reclassify makes the unproven suffix of a torn batch routine if its copy has received all of its writes again, usually
// because another copy had synced them. A later loss of them saves a new suffix. getLineage returns the lineage of a copy's log.
func (s *Suffix) Reclassify(getLineage func(protocol.CopyID) lineage.Lineage) {
	if s.Class != Unproven || !s.isTorn() {
		return
	}
	current := getLineage(s.Copy)
	if !slices.ContainsFunc(s.Entries, func(entry protocol.Entry) bool {
		return entry.Operation.HasKey() && current.FindTerm(entry.SeqNo).Term != entry.Term
	}) {
		s.Class = Routine
	}
}

// SetClass returns the header with class, and with a stamp that is not before its entries were acknowledged.
func (h Header) SetClass(class Class, state *cluster.State) Header {
	index := state.FindIndexByShard(h.Shard)
	tickInterval := index.GetRetention() / cluster.RetentionTickCount // The clock in a state is behind by up to one tick.
	h.Class, h.Stamp = class, cluster.RaiseAboveWatermark(index, int64(state.RetentionClock+tickInterval))
	return h
}

// IsObsolete reports whether the entries' index is deleted, or their documents have expired.
func (h Header) IsObsolete(state *cluster.State) bool {
	if state.GetShard(h.Shard) == nil {
		return state.HasIssuedCopy(h.Shard, h.Copy) // Otherwise the control plane has lost the index's creation.
	}
	return h.Class != Pending && h.Stamp <= state.GetMaxExpiredStamp(state.FindIndexByShard(h.Shard))
}

// IsEvictable reports whether the node may delete the entries to save space.
func (h Header) IsEvictable() bool {
	return h.Class == Routine
}
