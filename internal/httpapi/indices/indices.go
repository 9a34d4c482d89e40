package indices

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

func (h *handlers) handleCreate(call *rest.Call) error {
	name, requestedCount := call.GetVariable("index"), call.GetActiveCopyCount(1)
	if err := call.Authorize(name); err != nil {
		return err
	}
	body, bodyError := call.ParseBody()
	definition, definitionError := catalog.ParseNewDefinition(body)
	if err := cmp.Or(catalog.ValidateIndexName(name), call.GetParameterError(), bodyError, definitionError); err != nil {
		return err
	}
	isAcknowledged, err := h.createIndex(call, name, definition)
	if err != nil {
		return err
	}
	_, areShardsActive := h.catalog.WaitForState(call.GetDeadline(), func(state *cluster.State) bool {
		index := state.Indices[name]
		if index == nil || requestedCount == 0 {
			return true
		}
		for _, shard := range catalog.IterateShards(state, index) {
			health := state.GetShardHealth(shard)
			if health == cluster.HealthRed || state.CountStartedCopies(shard) < requestedCount || (requestedCount == rest.AllCopies && health != cluster.HealthGreen) {
				return false
			}
		}
		return true
	})
	return call.WriteJSON(struct {
		Acknowledged       bool   `json:"acknowledged"`
		ShardsAcknowledged bool   `json:"shards_acknowledged"`
		Index              string `json:"index"`
	}{isAcknowledged, isAcknowledged && areShardsActive && h.catalog.GetOpenIndex(name) != nil, name})
}

// createIndex authorizes each attempt in the state on which it is conditional. If the index exists, the request may repeat
// one that has timed out, so its refusal follows the same wait as an acknowledgement.
func (h *handlers) createIndex(call *rest.Call, name string, definition catalog.Definition) (isAcknowledged bool, err error) {
	if _, err := h.catalog.RefreshAfterDeletion(name, call.GetDeadline()); err != nil {
		return false, err
	}
	var request *protocol.AdminRequest
	reservation := catalog.MergeReservation{Call: call}
	err = h.catalog.RepeatAfterConflicts(call, func(state *cluster.State) (_ *protocol.AdminRequest, err error) {
		if err := reservation.ReserveCreation(state, name, definition); err != nil {
			return nil, err
		}
		if state.Indices[name] == nil { // Otherwise BuildCreation refuses.
			if err := catalog.AuthorizeAliases(call, state, &protocol.Index{Name: name, Aliases: definition.Aliases}); err != nil {
				return nil, err
			}
		}
		if request, err = catalog.BuildCreation(state, name, definition); err == nil && len(definition.Aliases) > 0 {
			request.MaxAliasVersion = state.Version
		}
		return request, err
	})
	isExisting := catalog.IsRefusal(err, protocol.AdminError_ADMIN_ERROR_ALREADY_EXISTS)
	if err != nil && !isExisting {
		return false, err
	}
	aliases := catalog.ListAliasNames(request.GetCreateIndex().GetAliases())
	isAcknowledged = h.catalog.FenceAliases(append(aliases, name), call.GetDeadline()) && (len(aliases) == 0 || h.catalog.WaitForWitnesses(call.GetDeadline()))
	switch {
	case !isExisting:
		return isAcknowledged, nil
	case !isAcknowledged:
		return false, catalog.NewPendingFenceError(err)
	default:
		return false, rest.ToError(err).AddDetail("index", name).AddDetail("index_uuid", h.catalog.GetState().Indices[name].GetUuid())
	}
}

// expandCurrentIndices expands the call's index expression in the control plane's current state.
func (h *handlers) expandCurrentIndices(call *rest.Call) ([]*protocol.Index, error) {
	state, err := h.catalog.RefreshState(call.GetDeadline())
	if err != nil {
		return nil, err
	}
	return catalog.ExpandIndices(call, state)
}

// commitChanges sends the requests concurrently, so that they share Raft entries. It skips one whose
// index or template was deleted meanwhile.
func (h *handlers) commitChanges(call *rest.Call, requests []*protocol.AdminRequest) error {
	const maxConcurrentChanges = 64
	var group errgroup.Group
	group.SetLimit(maxConcurrentChanges)
	var changedCount atomic.Int64
	deadline := call.GetDeadline()
	for _, request := range requests {
		request.Requester = call.GetRequester()
		group.Go(func() error {
			_, err := h.catalog.SendAdminRequest(deadline, request)
			if err == nil {
				changedCount.Add(1)
			} else if catalog.IsRefusal(err, protocol.AdminError_ADMIN_ERROR_NOT_FOUND) {
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	return describePartialChange(int(changedCount.Load()), err)
}

// describePartialChange replaces an error that would mean "not applied" if the request has changed other indices.
func describePartialChange(changedCount int, err error) error {
	if err == nil || changedCount == 0 {
		return err
	}
	return rest.NewUnknownOutcomeError("the request was applied in part, with %d changes, and then failed: %s", changedCount, rest.ToError(err).Reason)
}

// handleRefresh has no work to do, because every read sees all acknowledged writes.
func (h *handlers) handleRefresh(call *rest.Call) error {
	if err := h.catalog.ConfirmIndices(call.GetDeadline()); err != nil {
		return err
	}
	state, indices, err := h.catalog.ResolveUsableIndices(call)
	if err != nil {
		return err
	}
	var counts struct {
		Total      int `json:"total"`
		Successful int `json:"successful"`
		Failed     int `json:"failed"`
	}
	for _, index := range indices {
		for _, shard := range catalog.IterateShards(state, index) {
			counts.Total += int(shard.TargetCopyCount)
			counts.Successful += min(state.CountStartedCopies(shard), int(shard.TargetCopyCount))
		}
	}
	return call.WriteJSON(map[string]any{"_shards": counts})
}

// indexDescription is one index in the response of a get, _mapping or _settings request.
type indexDescription struct {
	Aliases  any             `json:"aliases,omitempty"`
	Mappings json.RawMessage `json:"mappings,omitempty"`
	Settings map[string]any  `json:"settings,omitempty"`
	// Defaults is always empty, because Settings has every setting that has an effect.
	Defaults json.RawMessage `json:"defaults,omitempty"`
}

func (h *handlers) newDescriptionHandler(describe func(*rest.Call, *cluster.State, *protocol.Index) indexDescription) func(*rest.Call) error {
	return func(call *rest.Call) error {
		state, err := h.catalog.GetRequestedState(call)
		if err != nil {
			return err
		}
		indices, err := catalog.ExpandIndices(call, state)
		if err != nil {
			return err
		}
		if expression := call.GetVariable("index"); len(indices) == 0 && call.HTTP.IsHead() && strings.Contains(expression, "*") {
			call.Status = http.StatusNotFound
		}
		if err := reserveDescriptions(call, indices); err != nil {
			return err
		}
		descriptions := map[string]indexDescription{}
		for _, index := range indices {
			if description := describe(call, state, index); description.Mappings != nil || len(description.Settings) > 0 {
				if description.Settings != nil && call.GetBool("include_defaults", false) {
					description.Defaults = json.RawMessage("{}")
				}
				descriptions[index.Name] = description
			}
		}
		return cmp.Or(call.GetParameterError(), call.WriteJSON(descriptions))
	}
}

// reserveDescriptions charges the memory for encoding the mappings and settings of indices.
func reserveDescriptions(call *rest.Call, indices []*protocol.Index) error {
	const copyCount, nestedObjectSize = 4, 400
	size := 0
	for _, index := range indices {
		textSize, dotCount := len(index.Settings.Mappings), 0
		for name, value := range index.Settings.OtherSettings {
			textSize += len(name) + len(value)
			dotCount += strings.Count(name, ".")
		}
		for _, alias := range index.Aliases {
			size += aliasResponseSize + copyCount*len(alias.Name)
		}
		size += copyCount*textSize + nestedObjectSize*min(dotCount, maxNestedObjectCount)
	}
	return call.ReserveEstimatedMemory(size)
}

func describeIndex(call *rest.Call, state *cluster.State, index *protocol.Index) indexDescription {
	return indexDescription{
		Aliases: catalog.FormatAliases(index.Aliases), Mappings: describeMappings(call, state, index).Mappings, Settings: describeSettings(call, state, index).Settings,
	}
}

func describeMappings(_ *rest.Call, _ *cluster.State, index *protocol.Index) indexDescription {
	return indexDescription{Mappings: json.RawMessage(cmp.Or(string(index.Settings.Mappings), "{}"))}
}
