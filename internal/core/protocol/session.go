package protocol

// IsPeriodicReport reports whether m is a report that no failover waits for. Those are sent alone.
func (m *NodeMessage) IsPeriodicReport() bool {
	return m.GetDiskReport() != nil || m.GetLatencyReport() != nil
}
