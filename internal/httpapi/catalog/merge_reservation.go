package catalog

import (
	"syncset/internal/core/cluster"
	"syncset/internal/httpapi/rest"
	"syncset/internal/query/mapping"
)

// MergeReservation has the memory for merging the mappings in a call's body into others, one at a time. It keeps
// that of the largest merge. The client cannot split a merge, so it never gets a 413.
type MergeReservation struct {
	Call *rest.Call
	size int
}

// ReserveMerge precedes a merge into base, or with nil the parsing of the body.
func (r *MergeReservation) ReserveMerge(base []byte) error {
	size := max(r.size, mapping.EstimateUpdateSize(r.Call.Body)+mapping.EstimateUpdateSize(base))
	r.Call.AllowOverdraft(size)
	if err := r.Call.ReserveMemory(size - r.size); err != nil {
		return err
	}
	r.size = size
	return nil
}

// ReserveCreation precedes BuildCreation with the same arguments.
func (r *MergeReservation) ReserveCreation(state *cluster.State, name string, overrides Definition) error {
	if overrides.Mappings == nil {
		return nil
	}
	return r.ReserveMerge(findTemplate(state, name).GetBody())
}
