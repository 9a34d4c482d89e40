// Package resources reports the limits that the operating system sets for this process, and controls its threads and heap.
package resources

import (
	"math"
	"slices"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// GetDescriptorLimit returns RLIMIT_NOFILE.
func GetDescriptorLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// SharedMemoryBudget is the default for a process that shares its machine, such as a gateway.
const SharedMemoryBudget = 1 << 30

// GetDefaultMemoryBudget returns half of the memory of the machine or, if that is less, of the cgroup. The other half
// is for the page cache. Below 2 GiB it returns up to three quarters, and leaves the rest to socket buffers and dirty pages.
func GetDefaultMemoryBudget() int64 {
	return computeDefaultMemoryBudget(memlimit.FromCgroup, memlimit.FromSystem)
}

func computeDefaultMemoryBudget(providers ...memlimit.Provider) int64 {
	var limits []uint64
	for _, getLimit := range providers {
		if limit, err := getLimit(); err == nil { // Otherwise there is no cgroup, or it has no limit.
			limits = append(limits, limit)
		}
	}
	if len(limits) == 0 {
		return SharedMemoryBudget
	}
	const mebibyte = 1 << 20
	limit := slices.Min(limits)
	return int64(max(min(limit/4*3, SharedMemoryBudget), limit/2) / mebibyte * mebibyte)
}
