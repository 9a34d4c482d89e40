package resources

import (
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestDefaultMemoryBudgetFollowsTheDiskWithinTheMemory(t *testing.T) {
	machine, noLimit := memlimit.Limit(32<<30), func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	for _, c := range []struct {
		diskSize uint64
		cgroup   memlimit.Provider
		expected int64
	}{
		{0, memlimit.Limit(512 << 20), 384 << 20},
		{0, memlimit.Limit(1 << 30), 768 << 20},
		{0, memlimit.Limit(64 << 30), 1 << 30},
		{16 << 40, memlimit.Limit(2 << 30), 1 << 30},
		{256 << 30, noLimit, 1 << 30},
		{2 << 40, noLimit, 8 << 30},
		{16 << 40, noLimit, 16 << 30},
		{16 << 40, memlimit.Limit(16 << 30), 8 << 30},
		{16 << 40, memlimit.Limit(1 << 30), 768 << 20},
	} {
		if budget := computeDefaultMemoryBudget(c.diskSize, c.cgroup, machine); budget != c.expected {
			t.Errorf("diskSize=%d: budget is %d, expected %d", c.diskSize, budget, c.expected)
		}
	}
	if budget := computeDefaultMemoryBudget(0, noLimit, noLimit); budget != 1<<30 {
		t.Errorf("budget without any limit is %d, expected 1 GiB", budget)
	}
}
