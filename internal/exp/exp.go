// Package exp is throw-away instrumentation.
package exp

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	LoopWake = iota
	Iteration
	LogWait
	Pwrite
	Fsync
	InNode
	Hop
	Send
	Done
	Execute
	Fork
	SendDelay
	count
)

var sums, counts [count]atomic.Int64

func Get(name string) int { value, _ := strconv.Atoi(os.Getenv(name)); return value }

var Inline, NoFork, Disk = Get("EXP_INLINE"), Get("EXP_NOFORK"), Get("EXP_DISK")

func Observe(kind int, d time.Duration) {
	sums[kind].Add(int64(min(d, 5*time.Millisecond)))
	counts[kind].Add(1)
}

func init() {
	if os.Getenv("EXP_TRACE") == "" {
		return
	}
	go func() {
		for busyCount := 0; ; {
			time.Sleep(time.Second)
			line, n := "", counts[InNode].Load()+counts[SendDelay].Load()
			for i, name := range []string{"wake", "it", "lw", "pw", "fs", "node", "hop", "send", "done", "exec", "fork", "gen"} {
				if c := counts[i].Swap(0); c > 0 {
					line += fmt.Sprintf(" %s=%.1fx%d", name, float64(c)/1000, sums[i].Swap(0)/c/1000)
				}
			}
			if n > 300 {
				if busyCount++; busyCount == 3 {
					os.WriteFile(os.Getenv("EXP_TRACE")+"/"+os.Args[1]+strconv.Itoa(os.Getpid()), []byte(line+"\n"), 0o600)
				}
			}
		}
	}()
}

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:nosplit
func blockingWrite(fd, p, n, offset uintptr) (e unix.Errno) {
	entersyscallblock()
	_, _, e = unix.RawSyscall6(unix.SYS_PWRITE64, fd, p, n, offset, 0, 0)
	if e == 0 {
		_, _, e = unix.RawSyscall6(unix.SYS_FDATASYNC, fd, 0, 0, 0, 0, 0)
	}
	exitsyscall()
	return e
}

type iocb struct {
	data          uint64
	key, rwFlags  uint32
	opcode, prio  uint16
	fd            uint32
	buf, n, off   uint64
	reserved      uint64
	flags, result uint32
}

var (
	aioContext uintptr
	eventFD    int
	eventFile  *os.File
	block      iocb
	blocks     = [1]*iocb{&block}
	event      [4]int64
)

func WriteDurably(fd uintptr, data []byte, offset int) error {
	p := uintptr(unsafe.Pointer(&data[0]))
	switch Disk {
	case 1:
		if e := blockingWrite(fd, p, uintptr(len(data)), uintptr(offset)); e != 0 {
			return e
		}
		return nil
	case 3:
		_, err := unix.Pwritev2(int(fd), [][]byte{data}, int64(offset), unix.RWF_DSYNC)
		return err
	}
	if eventFile == nil {
		if _, _, e := unix.Syscall(unix.SYS_IO_SETUP, 2, uintptr(unsafe.Pointer(&aioContext)), 0); e != 0 {
			return e
		}
		eventFD, _ = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
		eventFile = os.NewFile(uintptr(eventFD), "eventfd")
	}
	block = iocb{rwFlags: unix.RWF_DSYNC, opcode: 1, fd: uint32(fd), buf: uint64(p), n: uint64(len(data)), off: uint64(offset), flags: 1, result: uint32(eventFD)}
	if _, _, e := unix.RawSyscall(unix.SYS_IO_SUBMIT, aioContext, 1, uintptr(unsafe.Pointer(&blocks))); e != 0 {
		return e
	}
	raw, _ := eventFile.SyscallConn()
	raw.Read(func(uintptr) bool {
		n, _, _ := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, aioContext, 0, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
		return n == 1
	})
	if event[2] != int64(len(data)) {
		return fmt.Errorf("result %d", event[2])
	}
	return nil
}

// init lowers the timer slack of the threads that run goroutines, but not that of the runtime's monitor thread.
func init() {
	if Get("EXP_SLACK") == 0 {
		return
	}
	var group sync.WaitGroup
	group.Add(16)
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1000, 0, 0, 0)
	for range 16 {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1000, 0, 0, 0)
			group.Done()
			group.Wait()
		}()
	}
	group.Wait()
}
