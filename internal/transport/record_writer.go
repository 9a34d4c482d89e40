package transport

import (
	"errors"
	"slices"
)

// maxCollectedSize bounds the plaintext of one system call, so that its records stay in the CPU's cache.
const maxCollectedSize = 256 << 10

// recordWriter writes to a mesh connection. Package tls writes each record of 16 KiB by itself, which costs a system
// call and at least one packet, so the records of a larger write are collected first. It allows one caller at a time.
type recordWriter struct{ *Conn }

func (w recordWriter) Write(data []byte) (int, error) {
	if len(data) <= batchBufferSize || w.stream == w.socket {
		return w.stream.Write(data)
	}
	records := writeBufferPool.Get().(*[]byte)
	defer writeBufferPool.Put(records)
	for part := range slices.Chunk(data, maxCollectedSize) {
		w.socket.startCollecting(records)
		_, err := w.stream.Write(part)
		if err = errors.Join(err, w.socket.writeCollected()); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (s *socket) startCollecting(buffer *[]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.collected, *buffer = buffer, (*buffer)[:0]
}

func (s *socket) writeCollected() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records := *s.collected
	s.collected = nil
	_, err := s.writeOrQueue(records)
	return err
}
