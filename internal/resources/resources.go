// Package resources reports the limits that the operating system sets for this process, and sets its thread count.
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

// GetDefaultMemoryBudget returns 1 GiB, or three quarters of the cgroup's memory limit if that is less.
// The last quarter is for socket buffers and dirty pages, which the cgroup also counts.
func GetDefaultMemoryBudget() int64 {
	return computeDefaultMemoryBudget(memlimit.FromCgroup)
}

func computeDefaultMemoryBudget(getLimit memlimit.Provider) int64 {
	const maxDefault = 1 << 30
	limit, err := getLimit()
	if err != nil { // There is no cgroup, or it has no limit.
		return maxDefault
	}
	return int64(min(limit/4*3, maxDefault))
}
