package resources

import (
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestDefaultMemoryBudgetRespectsCgroupLimit(t *testing.T) {
	for limit, expected := range map[uint64]int64{512 << 20: 384 << 20, 1 << 30: 768 << 20, 64 << 30: 1 << 30} {
		if budget := computeDefaultMemoryBudget(memlimit.Limit(limit)); budget != expected {
			t.Errorf("limit=%d: budget is %d, expected %d", limit, budget, expected)
		}
	}
	if budget := computeDefaultMemoryBudget(func() (uint64, error) { return 0, memlimit.ErrNoLimit }); budget != 1<<30 {
		t.Errorf("budget without a limit is %d, expected 1 GiB", budget)
	}
}
