package transport

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"syncset/internal/core/protocol"
)

func TestOutdatedGatewayGetsAnEarlierKeepAlive(t *testing.T) {
	node := startNode(t, 1, nil)
	for wireVersion, expectedDelay := range map[uint16]time.Duration{MaxWireVersion - 1: 45 * time.Second, MaxWireVersion: meshKeepAliveDelay} {
		gatewayID := protocol.GatewayIDFlag | protocol.NodeID(wireVersion)
		requireNoError(t, dialAsGateway(t, node, gatewayID, wireVersion).WriteFrame([]byte("frame")))
		node.expectFrame(t, []byte("frame"))
		p := node.findPeer(gatewayID)
		p.mutex.Lock()
		rawConn := p.conn.socket.rawConn
		p.mutex.Unlock()
		var seconds int
		var optionError error
		err := rawConn.Control(func(descriptor uintptr) {
			seconds, optionError = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
		})
		requireNoError(t, errors.Join(err, optionError))
		if delay := time.Duration(seconds) * time.Second; delay != expectedDelay {
			t.Errorf("wireVersion=%d: delay=%v, expected %v", wireVersion, delay, expectedDelay)
		}
	}
}
