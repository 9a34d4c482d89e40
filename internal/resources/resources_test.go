package resources

import (
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestDefaultMemoryBudgetFollowsTheMachineAndTheCgroup(t *testing.T) {
	machine, noLimit := memlimit.Limit(32<<30), func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	for limit, expected := range map[uint64]int64{512 << 20: 384 << 20, 1 << 30: 768 << 20, 2 << 30: 1 << 30, 16 << 30: 8 << 30, 64 << 30: 16 << 30} {
		if budget := computeDefaultMemoryBudget(memlimit.Limit(limit), machine); budget != expected {
			t.Errorf("limit=%d: budget is %d, expected %d", limit, budget, expected)
		}
	}
	if budget := computeDefaultMemoryBudget(noLimit, machine); budget != 16<<30 {
		t.Errorf("budget without a cgroup is %d, expected 16 GiB", budget)
	}
	if budget := computeDefaultMemoryBudget(noLimit, noLimit); budget != 1<<30 {
		t.Errorf("budget without any limit is %d, expected 1 GiB", budget)
	}
}
