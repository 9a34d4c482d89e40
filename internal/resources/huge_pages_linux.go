package resources

import (
	"bytes"
	"context"
	"errors"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"syncset/internal/timeutil"
)

const (
	hugePageSize = 2 << 20
	// collapseInterval separates the searches for ranges to collapse.
	collapseInterval = time.Second
	// The kernel blocks the process's page faults while it copies a huge page, so each is followed by a delay of
	// collapseDelayFactor times its duration.
	collapseDelayFactor = 15
	// A process that uses fewer cores than minCollapseCoreUsage would gain less than the copies cost.
	minCollapseCoreUsage = 0.25
)

// CollapseHugePages moves the memory of a busy process to huge pages until ctx ends, which saves address translations.
// It acts only if the system provides them on request, and needs Linux 6.7. Unlike MADV_HUGEPAGE, it adds no resident memory,
// and no page fault waits for the kernel's compaction. See journal/cpu-time.md.
func CollapseHugePages(ctx context.Context) {
	if !areHugePagesOptional() {
		return
	}
	for cpuTime := getCPUTime(); timeutil.SleepFor(ctx, collapseInterval); cpuTime = getCPUTime() {
		if (getCPUTime() - cpuTime).Seconds() < minCollapseCoreUsage*collapseInterval.Seconds() {
			continue
		}
		startTime := time.Now()
		addresses, err := listCollapsibleAddresses()
		if errors.Is(err, unix.ENOTTY) {
			return
		}
		timeutil.SleepFor(ctx, collapseDelayFactor*time.Since(startTime))
		collapseAddresses(ctx, addresses)
	}
}

// collapseAddresses ends after collapseInterval, because the runtime may have released pages since the search.
func collapseAddresses(ctx context.Context, addresses []uintptr) {
	ctx, cancel := context.WithTimeout(ctx, collapseInterval)
	defer cancel()
	for _, address := range addresses {
		startTime := time.Now()
		_ = collapseHugePage(address) // The small pages stay valid.
		if !timeutil.SleepFor(ctx, collapseDelayFactor*time.Since(startTime)) {
			return
		}
	}
}

// areHugePagesOptional is false if the kernel uses them by itself, or if the operator has disabled them.
func areHugePagesOptional() bool {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	size, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/hpage_pmd_size")
	return bytes.Contains(mode, []byte("[madvise]")) && string(size) == "2097152\n"
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// collapseHugePage changes no byte of the memory.
func collapseHugePage(address uintptr) error {
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, address, hugePageSize, unix.MADV_COLLAPSE); errno != 0 {
		return errno
	}
	return nil
}

// listCollapsibleAddresses returns the start of each aligned range of hugePageSize that consists of resident small anonymous pages.
func listCollapsibleAddresses() (addresses []uintptr, err error) {
	process, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	mappings, err := process.ProcMaps()
	if err != nil {
		return nil, err
	}
	pageMap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return nil, err
	}
	defer pageMap.Close()
	for _, mapping := range mappings {
		if mapping.Inode == 0 && mapping.Perms.Write && mapping.EndAddr-mapping.StartAddr >= hugePageSize {
			if addresses, err = appendCollapsibleAddresses(addresses, pageMap, uint64(mapping.StartAddr), uint64(mapping.EndAddr)); err != nil {
				return nil, err
			}
		}
	}
	return addresses, nil
}

// These are from linux/fs.h.
const (
	pagemapScan   = 0xc0606610
	pageIsPresent = 1 << 3
	pageIsZero    = 1 << 5
	pageIsHuge    = 1 << 6
)

// pageScan is struct pm_scan_arg.
type pageScan struct {
	size, flags, start, end, walkEnd, regions, regionCount, maxPageCount uint64
	invertedMask, requiredMask, anyOfMask, returnMask                    uint64
}

// pageRegion is struct page_region.
type pageRegion struct{ start, end, categories uint64 }

func appendCollapsibleAddresses(addresses []uintptr, pageMap *os.File, start, end uint64) ([]uintptr, error) {
	// maxScanSize bounds the time for which one system call holds the lock of the address space.
	const maxScanSize = 32 * hugePageSize
	regions := new([256]pageRegion)
	var pinner runtime.Pinner
	pinner.Pin(regions) // The kernel gets its address as a number.
	defer pinner.Unpin()
	for start < end {
		scan := pageScan{
			size: uint64(unsafe.Sizeof(pageScan{})), start: start, end: min(end, start&^(hugePageSize-1)+maxScanSize),
			regions: uint64(uintptr(unsafe.Pointer(regions))), regionCount: uint64(len(regions)),
			invertedMask: pageIsZero | pageIsHuge, requiredMask: pageIsPresent | pageIsZero | pageIsHuge,
		}
		regionCount, _, errno := unix.Syscall(unix.SYS_IOCTL, pageMap.Fd(), pagemapScan, uintptr(unsafe.Pointer(&scan)))
		if errno != 0 {
			return nil, errno
		}
		for _, region := range regions[:regionCount] {
			for address := (region.start + hugePageSize - 1) &^ (hugePageSize - 1); address+hugePageSize <= region.end; address += hugePageSize {
				addresses = append(addresses, uintptr(address))
			}
		}
		start = scan.walkEnd
	}
	return addresses, nil
}
