package storage

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/rowcache"
)

// A search opens a view of each primary, so it would wait for thousands of passes of the merge scheduler.
func TestOpenViewDoesNotWaitForTheStoreMutex(t *testing.T) {
	s, current := &Store{rowCache: rowcache.New(1<<20, 1)}, &version{}
	current.appendRun(1)
	s.copies = map[protocol.CopyID]*storedCopy{1: s.newStoredCopy(current)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	runCounts := make(chan int, 1)
	go func() {
		v := s.OpenView(1)
		runCount := v.GetRunCount()
		v.Close()
		runCounts <- runCount
	}()
	select {
	case runCount := <-runCounts:
		if runCount != 1 {
			t.Errorf("runCount=%d, expected 1", runCount)
		}
	case <-time.After(time.Minute):
		t.Fatal("OpenView or Close waits for Store.mutex")
	}
}
