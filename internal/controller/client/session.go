package client

import (
	"context"
	"time"

	"syncset/internal/channels"
	"syncset/internal/controller/wire"
	"syncset/internal/core/detector"
)

const maxQueuedFrameCount = 1024

// session is the node's exchange with the leader of one term. Heartbeats have their own goroutine, so
// that they continue during a slow OnState.
type session struct {
	stopWriter context.CancelFunc
	connection *connection
	greeting   *wire.LeaderGreeting
	frames     chan *wire.NodeFrame
	// The remaining fields belong to the goroutine of Client.runSessions.
	partialDelta []byte
	// floorMemberIDs are those of the leader's previous floor.
	floorMemberIDs []string
}

func (c *Client) startSession(connection *connection, greeting *wire.LeaderGreeting, hello *wire.Hello) *session {
	ctx, cancel := context.WithCancel(connection.ctx)
	s := &session{stopWriter: cancel, connection: connection, greeting: greeting, frames: make(chan *wire.NodeFrame, maxQueuedFrameCount)}
	connection.hasSession = true
	go c.writeFrames(ctx, s, hello)
	return s
}

// sendFrame drops frame if s is nil or its queue is full.
func (s *session) sendFrame(frame *wire.NodeFrame) {
	if s == nil {
		return
	}
	channels.SendOrDrop(s.frames, frame)
}

func (c *Client) writeFrames(ctx context.Context, s *session, hello *wire.Hello) {
	interval := detector.HeartbeatInterval
	if c.isGateway() {
		interval = wire.GatewayHeartbeatInterval
	}
	conn, ticker := s.connection.conn, time.NewTicker(interval)
	defer ticker.Stop()
	hello.Health = c.buildHeartbeat().Health
	for frame := (&wire.NodeFrame{Hello: hello}); conn.WriteMessage(frame) == nil; {
		select {
		case <-ctx.Done():
			return
		case tickTime := <-ticker.C:
			c.evidence.recordSchedulingDelay(time.Since(tickTime))
			frame = c.buildHeartbeat()
		case frame = <-s.frames:
		}
	}
	conn.Close()
}

// buildHeartbeat may run on any goroutine.
func (c *Client) buildHeartbeat() *wire.NodeFrame {
	frame := &wire.NodeFrame{Health: c.options.GetHealth()}
	if frame.Health != nil {
		frame.Health.ClockSkewMs = c.getClockSkew().Milliseconds()
	}
	if applied := c.applied.Load(); applied != nil {
		frame.StateVersion, frame.StateAgeMs = applied.state.Version, time.Since(applied.time).Milliseconds()
		if frame.Health != nil {
			c.evidence.addSchedulingDelay(frame.Health)
		}
	}
	return frame
}
