// Package resources reports the limits that the operating system sets for this process, and controls its threads and heap.
package resources

import (
	"math"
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

const (
	// baseMemoryBudget suffices for a process with little or no data.
	baseMemoryBudget = 1 << 30
	// With a budget of 1/diskSizeDivisor of its disk, a full node keeps its routing filters in memory, even with small documents. See journal/memory-budget.md.
	diskSizeDivisor = 256
)

// GetDefaultMemoryBudget returns the budget of a process whose disk has diskSize bytes. It rises above 1 GiB with the disk, up to half of the memory
// of the machine or its cgroup; the other half is for the page cache. It leaves a quarter of a smaller memory to socket buffers and dirty pages.
func GetDefaultMemoryBudget(diskSize uint64) int64 {
	return computeDefaultMemoryBudget(diskSize, memlimit.FromCgroup, memlimit.FromSystem)
}

func computeDefaultMemoryBudget(diskSize uint64, providers ...memlimit.Provider) int64 {
	const mebibyte = 1 << 20
	budget := max(diskSize/diskSizeDivisor, baseMemoryBudget)
	for _, getLimit := range providers {
		if limit, err := getLimit(); err == nil { // Otherwise there is no cgroup, or it has no limit.
			budget = min(budget, max(min(limit/4*3, baseMemoryBudget), limit/2))
		}
	}
	return int64(budget / mebibyte * mebibyte)
}
