package indices

import (
	"cmp"
	"net/http"
	"sync"
	"time"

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
	_, err = h.updateIndices(call, func(index *protocol.Index) (*protocol.IndexSettings, error) {
		if len(call.Body) == 0 {
			return nil, rest.NewValidationError("mapping source is missing")
		} else if err := cmp.Or(checkDeadline(), reservation.ReserveMerge(index.Settings.Mappings)); err != nil {
			return nil, err
		}
		update, _ := parseUpdate()
		if err := cmp.Or(catalog.CheckMappingUpdate(index, update), checkDeadline()); err != nil {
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
		return settings, err
	})
	return cmp.Or(err, call.WriteAcknowledged())
}
