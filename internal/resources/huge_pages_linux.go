package resources

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	hugePageSize = 2 << 20
	// collapseBatchSize bounds the memory of one system call, which copies it in about 10 ms.
	collapseBatchSize = 16 * hugePageSize
	// A pass follows the previous one after collapseInterval, or after collapseDelayFactor times its duration if that is longer.
	collapseInterval    = time.Second
	collapseDelayFactor = 20
	// A process that uses fewer cores than minCollapseCoreUsage would gain less than a pass costs.
	minCollapseCoreUsage = 0.25
)

// CollapseHugePages moves the memory of a busy process to huge pages until ctx ends, which saves it about a tenth of its CPU time.
// It acts only if the system provides them on request. Unlike MADV_HUGEPAGE, it adds no resident memory, and no page fault
// waits for the kernel's compaction. See journal/cpu-time.md.
func CollapseHugePages(ctx context.Context) {
	if !areHugePagesOptional() {
		return
	}
	for delay := collapseInterval; ; {
		previousCPUTime := getCPUTime()
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if (getCPUTime() - previousCPUTime).Seconds() < minCollapseCoreUsage*delay.Seconds() {
			continue
		}
		startTime := time.Now()
		collapseAnonymousMappings(ctx)
		delay = min(max(collapseInterval, collapseDelayFactor*time.Since(startTime)), time.Minute)
	}
}

// areHugePagesOptional is false if the kernel uses them by itself, if the operator has disabled them, and if it lacks MADV_COLLAPSE.
func areHugePagesOptional() bool {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	size, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/hpage_pmd_size")
	return bytes.Contains(mode, []byte("[madvise]")) && string(size) == "2097152\n" && collapseRange(0, 0) == nil
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// collapseAnonymousMappings ends early if the kernel has no huge page left.
func collapseAnonymousMappings(ctx context.Context) {
	process, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := process.ProcMaps() // Without them there is nothing to collapse.
	defer ReserveThread()()
	for _, mapping := range mappings {
		if mapping.Inode != 0 || !mapping.Perms.Write {
			continue
		}
		start, end := (mapping.StartAddr+hugePageSize-1)&^(hugePageSize-1), mapping.EndAddr&^(hugePageSize-1)
		for ; start < end; start += collapseBatchSize {
			if ctx.Err() != nil || errors.Is(collapseResidentRanges(start, min(end-start, collapseBatchSize)), unix.ENOMEM) {
				return
			}
		}
	}
}

// collapseResidentRanges skips each huge page of which a part is not resident. start and size are multiples of hugePageSize.
func collapseResidentRanges(start, size uintptr) (err error) {
	states := make([]byte, int(size)/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, start, size, uintptr(unsafe.Pointer(&states[0]))); errno != 0 {
		return nil // The range has been unmapped.
	}
	end := start
	for pageStates := range slices.Chunk(states, hugePageSize/os.Getpagesize()) {
		if slices.ContainsFunc(pageStates, func(state byte) bool { return state&1 == 0 }) {
			if end > start {
				err = errors.Join(err, collapseRange(start, end-start))
			}
			start = end + hugePageSize
		}
		end += hugePageSize
	}
	return errors.Join(err, collapseRange(start, end-start))
}

// collapseRange changes no byte of the range, and costs little for the parts that are huge pages already.
func collapseRange(start, size uintptr) error {
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, size, unix.MADV_COLLAPSE); errno != 0 {
		return errno
	}
	return nil
}
