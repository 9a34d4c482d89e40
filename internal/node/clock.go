package node

// IsClockSkewed implements service.Backend.
func (n *Node) IsClockSkewed() bool {
	return n.control.IsClockSkewed()
}
