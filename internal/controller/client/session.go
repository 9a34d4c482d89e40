package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/channels"
	"syncset/internal/controller/wire"
	"syncset/internal/core/detector"
	"syncset/internal/core/protocol"
	"syncset/internal/transport"
)

const (
	maxQueuedFrameCount = 1024
	maxHeldReportCount  = 16
)

// session is the node's exchange with the leader of one term. Heartbeats have their own goroutine, so
// that they continue during a slow OnState.
type session struct {
	stopWriter context.CancelFunc
	connection *connection
	greeting   *wire.LeaderGreeting
	frames     chan *wire.NodeFrame
	// heldReports share the packet of the next aligned heartbeat.
	heldReports chan heldReport
	// partialDelta belongs to the goroutine of Client.runSessions.
	partialDelta []byte
}

type heldReport struct {
	message *protocol.NodeMessage
	time    time.Time
}

func (c *Client) startSession(connection *connection, greeting *wire.LeaderGreeting, hello *wire.Hello) *session {
	ctx, cancel := context.WithCancel(connection.ctx)
	s := &session{stopWriter: cancel, connection: connection, greeting: greeting, frames: make(chan *wire.NodeFrame, maxQueuedFrameCount)}
	s.heldReports = make(chan heldReport, maxHeldReportCount)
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
	heartbeatTime := time.Now().Add(c.getHeartbeatDelay())
	conn, timer := s.connection.conn, time.NewTimer(c.getCheckDelay(heartbeatTime))
	defer timer.Stop()
	hello.Health = c.buildHeartbeat().Health
	sentHealth := hello.Health
	for frames := []*wire.NodeFrame{{Hello: hello}}; writeBatch(conn, frames) == nil; {
		select {
		case <-ctx.Done():
			return
		case dueTime := <-timer.C:
			c.evidence.recordSchedulingDelay(time.Since(dueTime))
			heartbeat, isDue := c.buildHeartbeat(), !time.Now().Before(heartbeatTime)
			frames = nil
			if isDue || hasUrgentChange(sentHealth, heartbeat.Health) {
				frames, sentHealth = append(s.takeHeldReports(), heartbeat), heartbeat.Health
				heartbeatTime = time.Now().Add(c.getHeartbeatDelay())
			}
			timer.Reset(c.getCheckDelay(heartbeatTime))
		case frame := <-s.frames:
			frames = []*wire.NodeFrame{frame}
			for range len(s.frames) {
				frames = append(frames, <-s.frames)
			}
		}
	}
	conn.Close()
}

// getCheckDelay makes a node sample its health and its scheduling delay between aligned heartbeats too.
func (c *Client) getCheckDelay(heartbeatTime time.Time) time.Duration {
	if delay := time.Until(heartbeatTime); c.isGateway() || delay < detector.HeartbeatInterval*3/2 {
		return delay
	}
	return detector.HeartbeatInterval
}

func (s *session) takeHeldReports() (frames []*wire.NodeFrame) {
	for range len(s.heldReports) {
		held := <-s.heldReports
		if report := held.message.LatencyReport; report != nil {
			report.AgeMs = uint32(time.Since(held.time).Milliseconds())
		}
		frames = append(frames, &wire.NodeFrame{Message: held.message})
	}
	return frames
}

// writeBatch sends frames in one packet if they are small.
func writeBatch(conn *transport.Conn, frames []*wire.NodeFrame) (err error) {
	encoded := make([][]byte, len(frames))
	for index, frame := range frames {
		if encoded[index], err = proto.Marshal(frame); err != nil {
			return err
		}
	}
	return conn.WriteFrames(encoded)
}
