package recovery

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	"syncset/internal/background"
	"syncset/internal/core/protocol"
	"syncset/internal/resources"
	"syncset/internal/transport"
)

// frameKind is the first byte of a frame. The values are sent on the wire.
type frameKind byte

const (
	frameHeartbeat frameKind = iota
	frameOffer
	frameAccepted
	frameRefused
	frameChunk
	frameInstalled
	// frameFailed carries an error message.
	frameFailed
)

const (
	formatVersion = 3
	offerSize     = 25
	// maxChunkSize is small, so that a snapshot delays other traffic on the link only briefly.
	maxChunkSize         = 64 << 10
	heartbeatsPerTimeout = 5
)

// offer is the first frame of a transfer.
type offer struct {
	target protocol.CopyID
	term   uint64
	// size estimates the copy's bytes on disk. It is zero if it is unknown.
	size uint64
}

func (o offer) encodePayload() []byte {
	encoded := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64([]byte{formatVersion}, o.target), o.term)
	return binary.LittleEndian.AppendUint64(encoded, o.size)
}

func decodeOffer(encoded []byte) (offer, error) {
	if len(encoded) != offerSize || encoded[0] != formatVersion {
		return offer{}, fmt.Errorf("%w: expected a snapshot offer of version %d", protocol.ErrMalformed, formatVersion)
	}
	return offer{target: binary.LittleEndian.Uint64(encoded[1:]), term: binary.LittleEndian.Uint64(encoded[9:]), size: binary.LittleEndian.Uint64(encoded[17:])}, nil
}

// stream is one side of a transfer. Its Read and Write carry the snapshot in throttled chunks. Both
// sides send heartbeats, so the timeout is independent of the throttle and of queueing.
type stream struct {
	// ctx ends with the transfer, which closes the connection.
	ctx        context.Context
	close      context.CancelFunc
	connection *transport.Conn
	timeout    time.Duration
	// job paces Read and Write.
	job *background.Job
	// classifyJob sets its priority and guarantee, again from urgencyPollTime on.
	classifyJob     func()
	urgencyPollTime time.Time
	bytesSent       *atomic.Uint64
	// checkChunk precedes the delivery of each received chunk, and may end the transfer.
	checkChunk func(size int) error
	// progress counts the starts and the ends of Read and Write, so it is even while their caller runs.
	progress atomic.Uint64
	// unread is the rest of the last received chunk.
	unread []byte
	// chunkFrame holds the chunk that is being received or sent. A new one for each would keep the garbage collector busy.
	chunkFrame []byte
}

func newStream(ctx context.Context, connection *transport.Conn, timeout time.Duration) *stream {
	s := &stream{connection: connection, timeout: timeout, chunkFrame: make([]byte, 1+maxChunkSize)}
	s.ctx, s.close = context.WithCancel(ctx)
	context.AfterFunc(s.ctx, func() { _ = connection.Close() })
	return s
}

func (s *stream) writeFrame(kind frameKind, payload []byte) error {
	return s.connection.WriteFrame(append([]byte{byte(kind)}, payload...))
}

// readFrame skips heartbeats and returns the payload of the next frame, which must be of the
// expected kind.
func (s *stream) readFrame(expected frameKind) ([]byte, error) {
	var buffer []byte
	if expected == frameChunk {
		buffer = s.chunkFrame
	}
	for {
		_ = s.connection.SetReadDeadline(time.Now().Add(s.timeout)) // If it fails, so does ReadFrame.
		frame, err := s.connection.ReadFrameInto(buffer)
		switch {
		case err != nil && s.ctx.Err() != nil:
			return nil, context.Cause(s.ctx)
		case err != nil:
			return nil, fmt.Errorf("read from peer: %w", err)
		case len(frame) == 0 || len(frame) > 1+maxChunkSize:
			return nil, fmt.Errorf("%w: frame of %d bytes", protocol.ErrMalformed, len(frame))
		}
		switch kind := frameKind(frame[0]); kind {
		case expected:
			return frame[1:], nil
		case frameHeartbeat:
		case frameRefused:
			return nil, ErrRefused
		case frameFailed:
			return nil, fmt.Errorf("target failed: %q", frame[1:])
		default:
			return nil, fmt.Errorf("%w: frame kind %d, expected %d", protocol.ErrMalformed, kind, expected)
		}
	}
}

// sendHeartbeats runs until the stream is closed, and closes it if the connection fails.
func (s *stream) sendHeartbeats() {
	ticker := time.NewTicker(s.timeout / heartbeatsPerTimeout)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
			if s.writeFrame(frameHeartbeat, nil) != nil {
				s.close()
			}
		}
	}
}

// waitForStall returns true once the caller of Read or Write has not called again for the timeout, and false
// when finished is closed. That caller waits for its disk, which the peer cannot tell: heartbeats continue.
func (s *stream) waitForStall(finished <-chan struct{}) bool {
	ticker := time.NewTicker(s.timeout / heartbeatsPerTimeout)
	defer ticker.Stop()
	for previous, idleCount := s.progress.Load(), 0; idleCount < heartbeatsPerTimeout; idleCount++ {
		select {
		case <-finished:
			return false
		case <-ticker.C:
		}
		if current := s.progress.Load(); current != previous || current%2 == 1 {
			previous, idleCount = current, -1
		}
	}
	return true
}

// sendResult sends the receiver's last frame and returns cause. It then reads until the sender
// closes the connection, because closing with unread data could discard that frame.
func (s *stream) sendResult(kind frameKind, cause error) error {
	var message string
	if cause != nil {
		message = cause.Error()
	}
	_ = s.connection.SetDeadline(time.Now().Add(s.timeout)) // If it fails, so does the write.
	err := s.writeFrame(kind, []byte(message[:min(len(message), maxChunkSize)]))
	for err == nil {
		_, err = s.connection.ReadFrame()
	}
	return cause
}

func (s *stream) takeStep(size int) error {
	s.updatePriority()
	return s.job.TakeStep(size)
}

// updatePriority follows the urgency, because the shard can lose another copy during a transfer of hours.
func (s *stream) updatePriority() {
	if now := time.Now(); !now.Before(s.urgencyPollTime) {
		s.urgencyPollTime = now.Add(urgencyPollInterval)
		s.classifyJob()
	}
}

// recordLocalRead is a step of the transfer that needs no network, and so does not count toward its rate.
func (s *stream) recordLocalRead(size int) error {
	s.progress.Add(1)
	defer s.progress.Add(1)
	s.updatePriority()
	resources.IORebuildRead.CountBytes(size)
	return s.job.TakeLocalStep(size)
}

// Write implements io.Writer.
func (s *stream) Write(data []byte) (int, error) {
	s.progress.Add(1)
	defer s.progress.Add(1)
	writtenSize := 0
	for writtenSize < len(data) {
		chunk := data[writtenSize:min(len(data), writtenSize+maxChunkSize)]
		if err := s.takeStep(len(chunk)); err != nil {
			return writtenSize, err
		}
		if err := s.connection.WriteFrame(append(append(s.chunkFrame[:0], byte(frameChunk)), chunk...)); err != nil {
			return writtenSize, err
		}
		resources.IORebuildSend.CountBytes(len(chunk))
		s.bytesSent.Add(uint64(len(chunk)))
		writtenSize += len(chunk)
	}
	return writtenSize, nil
}

// Read implements io.Reader. The snapshot's own trailer marks its end.
func (s *stream) Read(buffer []byte) (int, error) {
	s.progress.Add(1)
	defer s.progress.Add(1)
	for len(s.unread) == 0 {
		chunk, err := s.readFrame(frameChunk)
		if err == nil {
			err = s.checkChunk(len(chunk))
		}
		if err == nil {
			err = s.takeStep(len(chunk))
		}
		if err != nil {
			return 0, err
		}
		s.unread = chunk
	}
	size := copy(buffer, s.unread)
	s.unread = s.unread[size:]
	return size, nil
}
