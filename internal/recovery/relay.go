package recovery

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/transport"
)

// Route names the node that receives a snapshot, and the node that relays it, or zero.
type Route struct {
	Node, Relay protocol.NodeID
}

func (s *Service) dialRoute(ctx context.Context, route Route) (*transport.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, s.options.PeerTimeout)
	defer cancel()
	if route.Relay == 0 {
		return s.options.Endpoint.Dial(ctx, s.options.ResolveAddress(route.Node), transport.ServiceSnapshot)
	}
	connection, err := s.options.Endpoint.Dial(ctx, s.options.ResolveAddress(route.Relay), transport.ServiceSnapshotRelay)
	if err != nil {
		return nil, err
	}
	if err := connection.WriteFrame(binary.LittleEndian.AppendUint64(nil, route.Node)); err != nil {
		connection.Close()
		return nil, err
	}
	return connection, nil
}

// relaySnapshot connects source to the node that its first frame names. It takes no transfer slot and is
// not throttled, because both ends are. They also report its failures.
func (s *Service) relaySnapshot(ctx context.Context, source *transport.Conn) error {
	defer context.AfterFunc(ctx, func() { source.Close() })()
	_ = source.SetReadDeadline(time.Now().Add(s.options.PeerTimeout)) // It fails only on a closed connection.
	frame, err := source.ReadFrame()
	if err != nil {
		return err
	}
	var route Route
	if _, err := binary.Decode(frame, binary.LittleEndian, &route.Node); err != nil {
		return fmt.Errorf("decode the node id of a relayed snapshot: %w", err)
	}
	target, err := s.dialRoute(ctx, route)
	if err != nil {
		return fmt.Errorf("relay a snapshot to node %d: %w", route.Node, err)
	}
	// Only the target sends heartbeats from the start.
	go copyFrames(target, source, func() time.Time { return time.Time{} })
	copyFrames(source, target, func() time.Time { return time.Now().Add(s.options.PeerTimeout) })
	return nil
}

// copyFrames closes both connections when either ends.
func copyFrames(to, from *transport.Conn, getDeadline func() time.Time) {
	defer to.Close()
	defer from.Close()
	for from.SetReadDeadline(getDeadline()) == nil {
		frame, err := from.ReadFrame()
		if err != nil || to.SetWriteDeadline(getDeadline()) != nil || to.WriteFrame(frame) != nil {
			return
		}
	}
}
