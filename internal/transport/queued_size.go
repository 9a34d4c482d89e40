package transport

import "syncset/internal/core/protocol"

// GetQueuedSize returns the bytes for the node that the kernel has not accepted yet.
func (m *Mesh) GetQueuedSize(id protocol.NodeID) int {
	p := m.findPeer(id)
	if p == nil {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.conn == nil {
		return p.pendingSize
	}
	p.conn.socket.mutex.Lock()
	defer p.conn.socket.mutex.Unlock()
	return len(p.batch.frames) + p.batch.writingSize + p.conn.socket.queuedSize
}
