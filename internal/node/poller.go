package node

import (
	"errors"
	"fmt"
	"os"
)

// pollerProbe lets one goroutine wait for the runtime's network poller.
type pollerProbe struct {
	pipeReader, pipeWriter *os.File
}

func newPollerProbe() (probe pollerProbe, err error) {
	if probe.pipeReader, probe.pipeWriter, err = os.Pipe(); err != nil {
		err = fmt.Errorf("create a pipe: %w", err)
	}
	return probe, err
}

func (p *pollerProbe) closePipe() {
	_, _ = p.pipeReader.Close(), p.pipeWriter.Close() // The pipe holds no data.
}

// waitForPoller returns after the runtime has polled the network, which it does when a thread is idle.
// Every socket that was ready earlier has then been reported. runtime.Gosched does not ensure that.
func (p *pollerProbe) waitForPoller() error {
	rawReader, err := p.pipeReader.SyscallConn()
	if err != nil {
		return err
	}
	var message [1]byte
	var writeError error
	isWritten := false
	// The callback writes, because Read discards the readiness events that precede it.
	err = rawReader.Read(func(uintptr) (isDone bool) {
		if isWritten {
			return true
		}
		_, writeError = p.pipeWriter.Write(message[:])
		isWritten = true
		return writeError != nil
	})
	if err = errors.Join(err, writeError); err == nil {
		_, err = p.pipeReader.Read(message[:])
	}
	return err
}
