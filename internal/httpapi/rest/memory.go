package rest

import "syncset/internal/core/flowcontrol"

// GetAvailableMemory returns how many more bytes the call could reserve on an otherwise idle server.
func (c *Call) GetAvailableMemory() int {
	return int(c.budget.GetLimit(c.budget.TotalSize) - c.reservedSize)
}

// ReserveEstimatedMemory is ReserveMemory for a request that the client cannot split. It charges at most half
// of the available memory, so it never returns 413.
func (c *Call) ReserveEstimatedMemory(size int) error {
	return c.ReserveMemory(min(size, c.GetAvailableMemory()/2))
}

// AllowOverdraft lets a read that the client cannot split exceed the limit of one request by size bytes. Such a
// call is charged at most getMaxGrantSize, so that it runs beside small requests, but not beside another like it.
func (c *Call) AllowOverdraft(size int) {
	chargedSize := c.getChargedSize()
	c.overdraftSize = int64(size)
	c.budget.Charge(c.getChargedSize() - chargedSize)
}

// getMaxGrantSize returns the most memory for which a call waits.
func (c *Call) getMaxGrantSize() int64 {
	return c.budget.GetLimit(c.budget.TotalSize) / 4 * 3
}

// reserveDecodedBody charges for the maps and slices into which an administrative route decodes a large body.
func (c *Call) reserveDecodedBody() error {
	const decodedSizePerByte = 64
	if c.Route.Role != RoleAdmin || c.Route.ServesDocuments || len(c.Body) <= firstReadSize {
		return nil
	}
	return c.ReserveEstimatedMemory(decodedSizePerByte * len(c.Body))
}

// reserveMetadataResponse refuses a large response to a GET of metadata that would overdraw the budget.
func (c *Call) reserveMetadataResponse() error {
	const maxOverdraftSize = 1 << 20
	overdraftSize := len(c.Output) - int(c.reservedSize)
	if overdraftSize <= maxOverdraftSize || c.Route.ServesDocuments || !c.HTTP.IsGet() {
		return nil
	}
	return c.ReserveEstimatedMemory(overdraftSize)
}

// chargePooledBuffers charges the capacity that the call has inherited from earlier requests to pooledBudget, or
// drops the buffers if that is exhausted.
func (c *Call) chargePooledBuffers(pooledBudget *flowcontrol.Budget) {
	size := int64(cap(c.Output) + cap(c.bodyBuffer))
	if size <= firstReadSize {
		return
	}
	isReserved := pooledBudget.Reserve(size, pooledBudget.TotalSize)
	if isReserved {
		c.pooledBudget, c.pooledSize = pooledBudget, size
	} else {
		c.Output, c.bodyBuffer = nil, nil
	}
}
