package node

import (
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
	"syncset/internal/core/dataplane"
)

func (l *eventLoop) runPaced(v string) {
	interval, _ := time.ParseDuration(v)
	s := &l.poller
	mode := os.Getenv("MODE")
	next := time.Now()
	for l.node.ctx.Err() == nil {
		if d := time.Until(next); d > 0 {
			ts := unix.NsecToTimespec(int64(d))
			if mode == "timer" {
				time.Sleep(d)
			} else if _, _, e := unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&ts)), 0, 0); e != 0 {
				runtime.Gosched()
				continue
			}
		} else {
			next = time.Now()
		}
		next = next.Add(interval)
		s.waitForPoller()
		runtime.Gosched()
		dataplane.Hold = mode == "hold"
		l.runIteration()
		runtime.Gosched()
		dataplane.Hold = false
		if mode != "once" {
			for len(l.syncs) > 0 && time.Now().Before(next) {
				l.mutex.Lock()
				done := l.pending.SyncedBatch != 0
				l.mutex.Unlock()
				if done {
					break
				}
				select {
				case <-l.wakeup:
				case <-time.After(time.Millisecond):
				}
			}
			l.runIteration()
			runtime.Gosched()
		}
	}
}
