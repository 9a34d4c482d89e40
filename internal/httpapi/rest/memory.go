package rest

// GetAvailableMemory returns how many more bytes the call could reserve on an otherwise idle server.
func (c *Call) GetAvailableMemory() int {
	return int(c.budget.GetLimit(c.budget.TotalSize) - c.reservedSize)
}
