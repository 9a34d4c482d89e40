package flowcontrol

import "testing"

func TestFullBudgetRefusesLargeOwnersFirst(t *testing.T) {
	const totalSize, largeSize = 64 * smallOwnerSize, 2 * smallOwnerSize
	budget := Budget{TotalSize: totalSize}
	countReservations := func(size int64) (count int) {
		for ; budget.Reserve(size, budget.GetLimit(size)); count++ {
		}
		return count
	}
	if largeCount, smallCount := countReservations(largeSize), countReservations(smallOwnerSize); largeCount != 28 || smallCount != 8 {
		t.Fatalf("largeCount=%d and smallCount=%d, expected 28 and 8", largeCount, smallCount)
	}
	if budget.IsShareExceeded(totalSize, 2, 1) {
		t.Error("a share is exceeded within the budget")
	}
	if budget.Charge(1); !budget.IsShareExceeded(totalSize/8+1, 2, 1) || budget.IsShareExceeded(totalSize/8, 2, 1) || budget.IsShareExceeded(totalSize, 2, 2) {
		t.Errorf("expected only an owner above %d bytes to exceed its share, and only with factor=1", totalSize/8)
	}
}
