package rest

import (
	"cmp"
	"net/http"

	"syncset/internal/httpapi/jsonvalue"
)

// GetFilterDeadline returns the deadline of the filters that build the response. If it expires, a read gets a 503.
func (c *Call) GetFilterDeadline() *jsonvalue.Deadline {
	if c.filterDeadline.Time.IsZero() {
		c.filterDeadline.Time = c.GetDeadline()
	}
	return &c.filterDeadline
}

// ReserveFilteredOutput is ReserveMemory for the filters that build the response. A refusal makes their deadline expire, and becomes a read's response.
func (c *Call) ReserveFilteredOutput(size int) (isReserved bool) {
	if err := c.ReserveMemory(size); err != nil {
		c.filterError = err
		c.filterDeadline.Expire()
	}
	return c.filterError == nil
}

// filterResponse applies filter_path, unless filter is nil. After a timeout, the response of a change stays unfiltered,
// because an error would hide what was applied.
func (c *Call) filterResponse(filter *jsonvalue.Filter) error {
	if filter != nil && c.ContentType == ContentTypeJSON && len(c.Output) > 0 {
		if filtered := filter.AppendFiltered(nil, c.Output, c.GetFilterDeadline()); !c.filterDeadline.IsExpired() {
			c.Output = filtered
		}
	}
	if c.filterDeadline.IsExpired() && (c.Route.Role == RoleRead || c.HTTP.IsGet()) {
		return cmp.Or[error](c.filterError, NewError(http.StatusServiceUnavailable, "timeout_exception", "the response was not filtered within the timeout; use fewer wildcards or fields"))
	}
	return nil
}
