package indices

import (
	"cmp"
	"net/http"
	"slices"
	"sync"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
	"syncset/internal/query/mapping"
)

// handlePutMapping merges the body into each index's mappings. As in OpenSearch, _meta is replaced whole.
func (h *handlers) handlePutMapping(call *rest.Call) error {
	reservation := catalog.MergeReservation{Call: call}
	if err := reservation.ReserveMerge(nil); err != nil {
		return err
	}
	body, err := call.ParseBody()
	if err = cmp.Or(err, catalog.ValidateMappings(body)); err != nil {
		return err
	}
	// Each step scans large mappings once for each of their levels.
	checkDeadline := func() error {
		if time.Now().After(call.GetDeadline()) {
			return rest.NewError(http.StatusServiceUnavailable, "timeout_exception", "the mappings were not merged within the timeout of %s", call.GetTimeout())
		}
		return nil
	}
	parseUpdate := sync.OnceValues(func() (*mapping.Mappings, error) { return mapping.Parse(body) })
	isRedefined := map[string]bool{}
	indices, err := h.updateIndices(call, func(index *protocol.Index) (*protocol.AdminRequest, error) {
		if len(call.Body) == 0 {
			return nil, rest.NewValidationError("mapping source is missing")
		} else if err := cmp.Or(checkDeadline(), reservation.ReserveMerge(index.Settings.Mappings)); err != nil {
			return nil, err
		}
		update, _ := parseUpdate()
		redefinesFields, err := catalog.CheckMappingUpdate(index, update)
		if err = cmp.Or(err, checkDeadline()); err != nil {
			return nil, err
		}
		mappings := []byte(cmp.Or(string(index.Settings.Mappings), "{}"))
		if body.Get("_meta").Exists() {
			mappings, _ = document.Merge(mappings, []byte(`{"_meta":null}`))
		}
		mappings = mapping.Update(mappings, call.Body)
		if err := checkDeadline(); err != nil {
			return nil, err
		}
		definition := catalog.Definition{Settings: catalog.FormatIndexSettings(index.Settings), Mappings: mappings}
		settings, err := definition.Resolve(h.catalog.GetState())
		if err == nil && settings.IsRoutingRequired != index.Settings.IsRoutingRequired {
			return nil, rest.NewArgumentError("mapping option [_routing.required] of index [%s] cannot change after its creation", index.Name)
		}
		request := newUpdateRequest(index, settings)
		request.RedefinesFields, isRedefined[index.Uuid] = redefinesFields, redefinesFields
		return request, err
	})
	if err != nil {
		return err
	}
	redefinedIndices := slices.DeleteFunc(slices.Clone(indices), func(index *protocol.Index) bool { return !isRedefined[index.Uuid] })
	return call.WriteJSON(map[string]bool{"acknowledged": h.waitForMappings(redefinedIndices, call.GetDeadline())})
}

// waitForMappings reports whether, by the deadline, no search is answered or refused by earlier mappings than this
// process has. It also runs if they are unchanged, because the request that changed them may have timed out.
func (h *handlers) waitForMappings(redefinedIndices []*protocol.Index, deadline time.Time) bool {
	if !h.catalog.GetState().HasVersion(cluster.VersionMappingFences) {
		return true
	}
	_, isFenced := h.catalog.FenceIndices(redefinedIndices, deadline)
	return isFenced && h.catalog.WaitForWitnesses(deadline)
}
