package transport

import "sync"

// maxDeferredSize bounds the frames that wait for one deferredWriter's goroutine, and so their buffers.
const maxDeferredSize = 256 << 10

// deferredWriter moves the encryption and the system calls of a mesh connection to a goroutine, which exists only
// while frames wait. Its callers hold the peer's mutex. See journal/cpu-time.md.
type deferredWriter struct {
	mutex sync.Mutex
	// frames is nil, or holds encoded frames that the goroutine has not taken.
	frames    *[]byte
	isRunning bool
	running   sync.WaitGroup
}

// writeMeshFrame keeps the order of frames. It defers a small one if prefersDeferral is set or an earlier one is still
// deferred. If a deferred write fails, owner logs it and the socket is closed, which its reader observes.
func (c *Conn) writeMeshFrame(frame []byte, prefersDeferral bool, owner *peer) error {
	if c.deferFrame(frame, prefersDeferral, owner) {
		return nil
	}
	c.deferred.running.Wait() // The socket's writes never block.
	return writeFrame(recordWriter{c}, frame)
}

func (c *Conn) deferFrame(frame []byte, prefersDeferral bool, owner *peer) (isDeferred bool) {
	w := &c.deferred
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !prefersDeferral && !w.isRunning || len(frame) > maxDeferredSize || w.frames != nil && len(*w.frames)+len(frame) > maxDeferredSize {
		return false
	}
	if w.frames == nil {
		w.frames = writeBufferPool.Get().(*[]byte)
		*w.frames = (*w.frames)[:0]
	}
	*w.frames = append(appendFrameHeader(*w.frames, frame), frame...)
	if !w.isRunning {
		w.isRunning = true
		w.running.Go(func() { c.writeDeferredFrames(owner) })
	}
	return true
}

func (c *Conn) writeDeferredFrames(owner *peer) {
	for frames := c.deferred.takeFrames(); frames != nil; frames = c.deferred.takeFrames() {
		if _, err := (recordWriter{c}).Write(*frames); err != nil {
			owner.logSendFailure(err)
			_ = c.socket.Close() // No later frame may follow the gap.
		}
		writeBufferPool.Put(frames)
	}
}

// takeFrames returns nil if the goroutine must end.
func (w *deferredWriter) takeFrames() (frames *[]byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	frames, w.frames, w.isRunning = w.frames, nil, w.frames != nil
	return frames
}
