package background

import "os"

// WritebackSize is the most dirty data that a file accumulates before its writeback starts.
const WritebackSize = 512 << 10

// WritebackWriter writes an empty file from its start, and has the kernel store the data as it arrives. An fsync of
// the whole file at its end would queue the log's writes behind it on the same disk.
type WritebackWriter struct {
	File *os.File

	dirtySize int
}

func (w *WritebackWriter) Write(data []byte) (int, error) {
	size, err := w.File.Write(data)
	w.dirtySize += size
	if w.dirtySize >= WritebackSize {
		w.dirtySize = 0
		startWriteback(w.File)
	}
	return size, err
}
