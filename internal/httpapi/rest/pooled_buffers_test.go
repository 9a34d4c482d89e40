package rest

import "testing"

func TestInheritedBuffersAreBounded(t *testing.T) {
	server := NewServer(Options{MemoryBudget: 16 << 20})
	for range 2 { // The second round requires that Close has released the charges.
		calls, retainedSize := make([]*Call, 16), 0
		for i := range calls {
			calls[i] = &Call{budget: &server.budget, Output: make([]byte, 0, 1<<20)}
			calls[i].chargePooledBuffers(&server.pooledBudget)
			retainedSize += cap(calls[i].Output)
		}
		if retainedSize != 4<<20 {
			t.Errorf("retainedSize=%d, expected a quarter of the budget", retainedSize)
		}
		for _, call := range calls {
			_ = (*callReleaser)(call).Close()
		}
	}
}
