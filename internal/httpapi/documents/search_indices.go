package documents

import (
	"errors"
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

var errIndicesChanged = errors.New("an index was created or deleted during the search")

// executeSearch starts again if its indices change meanwhile, so that retention never fails a search
// over a pattern. The call's deadline ends the repetitions.
func (h *handlers) executeSearch(call *rest.Call, s *search) (searchResult, error) {
	if s.size == 1 {
		allowLargestDocument(call)
	}
	for isListConfirmed := false; ; isListConfirmed = true {
		result, err := h.searchIndices(call, s, isListConfirmed)
		if errors.Is(err, catalog.ErrAliasChanged) {
			if err := h.catalog.WaitForAliasChange(s.aliasVersion, call.GetDeadline()); err != nil {
				return searchResult{}, err
			}
		} else if !errors.Is(err, errIndicesChanged) {
			return result, err
		}
		if _, err := h.catalog.ConfirmIndexList(call.GetDeadline()); err != nil {
			return searchResult{}, err
		}
	}
}

// searchIndices searches the indices of this node's state. Unless isListConfirmed, a result that rests
// on the absence of an index needs a catalog check, which runs beside the reads.
func (h *handlers) searchIndices(call *rest.Call, s *search, isListConfirmed bool) (searchResult, error) {
	var (
		state   *cluster.State
		indices []*protocol.Index
		reads   []shardRead
	)
	// This process may lag behind an acknowledged change of an alias, of the mappings or of the cluster version.
	err := h.catalog.ConfirmRefusal(call, func() (err error) {
		if state, indices, err = h.catalog.ResolveUsableIndices(call); err == nil {
			reads, err = h.planSearch(call, s, state, indices)
		}
		return err
	})
	if err != nil {
		return searchResult{}, err
	}
	// A successful read proves that its index has not been replaced under the same name.
	// It proves nothing about a new index that has got the same alias from a template.
	s.aliasVersion = catalog.GetAliasVersion(call, state)
	needsCheck := !isListConfirmed && (s.aliasVersion != 0 || catalog.AllowsMissingIndices(call) || countIndices(reads) < len(indices))
	if s.fieldQuery != nil { // A shard refuses a plan from before a redefinition of a field.
		s.aliasVersion = state.Version
	}
	result, err := h.executeReads(call, s, reads, needsCheck)
	if confirmed := h.catalog.GetState(); err == nil && needsCheck && confirmed.GetIndexListVersion() != state.GetIndexListVersion() {
		if current, expansionError := catalog.ExpandIndices(call, confirmed); expansionError != nil || !slices.Equal(current, indices) {
			err = errIndicesChanged
		}
	}
	result.indices = indices
	return result, err
}

// planSearch authorizes and compiles the search for indices, and returns its reads.
func (h *handlers) planSearch(call *rest.Call, s *search, state *cluster.State, indices []*protocol.Index) ([]shardRead, error) {
	if err := authorizeExpansion(call, state, indices); err != nil {
		return nil, err
	}
	if s.fieldQuery != nil {
		if err := s.fieldQuery.compilePlans(call, state, indices, s); err != nil {
			return nil, err
		}
	}
	return h.planCallReads(call, s, state, indices)
}

// authorizeExpansion refuses a search of all indices if a gateway's certificate has excluded one that the user may read.
func authorizeExpansion(call *rest.Call, state *cluster.State, indices []*protocol.Index) error {
	principal := call.Principal
	limited, isLimited := principal.(interface{ GetUser() rest.Principal })
	if !isLimited {
		return nil
	}
	call.Principal = limited.GetUser()
	userIndices, err := catalog.ExpandIndices(call, state)
	if call.Principal = principal; err == nil && len(userIndices) > len(indices) {
		return call.NewForbiddenError("*")
	}
	return err
}

// planCallReads is planReads with the call's routing and preference parameters, and without empty shards.
func (h *handlers) planCallReads(call *rest.Call, s *search, state *cluster.State, indices []*protocol.Index) ([]shardRead, error) {
	shardNumbers, err := parseShardPreference(call.GetParameter("preference"))
	if err != nil {
		return nil, err
	}
	reads, err := s.planReads(indices, s.splitRoutingParameter(call.GetParameter("routing")), shardNumbers)
	if err != nil {
		return nil, err
	}
	return h.omitEmptyShards(call, state, reads)
}

// countIndices requires reads in shard order.
func countIndices(reads []shardRead) (indexCount int) {
	for i := range reads {
		if i == 0 || reads[i].index != reads[i-1].index {
			indexCount++
		}
	}
	return indexCount
}

// omitEmptyShards removes the reads of shards that are deleted and fenced, or were never placed, so that
// a creation or deletion that waits for nodes fails no search that can do without them. A shard that is being
// restored is not empty, even before its placement, so its read waits for the data.
func (h *handlers) omitEmptyShards(call *rest.Call, state *cluster.State, reads []shardRead) (_ []shardRead, err error) {
	var refreshed *cluster.State
	remaining := reads[:0]
	for _, read := range reads {
		switch index := read.index; {
		case state.GetShard(read.shard).GetPrimaryCopyId() != 0:
		case index.Deletion != nil:
			if err := h.catalog.WaitUntilFenced(index, read.shard, call.GetDeadline()); err != nil {
				return nil, err
			}
			continue
		case index.Restore == nil && h.catalog.GetLeaderName() != "":
			// Only the control plane can confirm that the shard is still unplaced. If the leader fails
			// meanwhile, the read is sent, since other nodes may know the placement.
			if refreshed == nil {
				if refreshed, err = h.catalog.RefreshState(call.GetDeadline()); err != nil {
					refreshed = &cluster.State{}
				}
			}
			if shard := refreshed.GetShard(read.shard); shard != nil && shard.PrimaryCopyId == 0 {
				continue
			}
		}
		remaining = append(remaining, read)
	}
	return remaining, nil
}
