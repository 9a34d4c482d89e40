package node

import (
	"container/list"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxMonitoredReadSize divides a large read, so that its duration on a working disk does not depend on its size.
const maxMonitoredReadSize = 1 << 20

// readMonitor tracks the running opens and reads of files. A scan or a large lookup has no bounded duration, but each of these has.
type readMonitor struct {
	mutex sync.Mutex
	// startTimes has getUptime at the start of each running call, oldest first.
	startTimes list.List
}

func (m *readMonitor) beginRead() *list.Element {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.startTimes.PushBack(getUptime(time.Now()))
}

func (m *readMonitor) endRead(read *list.Element) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.startTimes.Remove(read)
}

// hasReadSince reports whether a running call started before uptime.
func (m *readMonitor) hasReadSince(uptime int64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	oldest := m.startTimes.Front()
	return oldest != nil && oldest.Value.(int64) < uptime
}

// monitoredFS reports Open, and ReadAt of its files, to monitor.
type monitoredFS struct {
	vfs.FS
	monitor *readMonitor
}

func (f monitoredFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	defer f.monitor.endRead(f.monitor.beginRead())
	file, err := f.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return &monitoredFile{File: file, monitor: f.monitor}, nil
}

type monitoredFile struct {
	vfs.File
	monitor *readMonitor
}

func (f *monitoredFile) ReadAt(data []byte, offset int64) (totalSize int, _ error) {
	for chunk := range slices.Chunk(data, maxMonitoredReadSize) {
		read := f.monitor.beginRead()
		size, err := f.File.ReadAt(chunk, offset+int64(totalSize))
		f.monitor.endRead(read)
		if totalSize += size; err != nil {
			return totalSize, err
		}
	}
	return totalSize, nil
}
