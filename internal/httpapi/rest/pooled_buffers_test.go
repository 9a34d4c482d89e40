package rest

import (
	"testing"

	"github.com/valyala/fasthttp"

	"syncset/internal/testutil"
)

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

func TestServerChargesInheritedBuffers(t *testing.T) {
	isCharged := false
	server := NewServer(Options{Routes: []Route{{Methods: []string{"GET"}, Paths: []string{"/_large"}, Role: RoleNone, Handle: func(call *Call) error {
		isCharged, call.Output = call.pooledSize > 0, make([]byte, 0, 1<<20)
		return nil
	}}}})
	// callPool may drop any call, so the requests are repeated.
	testutil.WaitUntil(t, "a request is charged for the buffer of its predecessor", func() bool {
		for range 2 {
			var request fasthttp.RequestCtx
			request.Request.SetRequestURI("/_large")
			server.HandleRequest(&request)
			request.ResetUserValues()
		}
		return isCharged
	})
}
