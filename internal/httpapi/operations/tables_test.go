package operations_test

import (
	"fmt"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

func TestStatusReportsNodesThatAreTooSmallForTheirTables(t *testing.T) {
	backend, _ := startServer(t)
	fitting := service.TableReport{Count: 10, MaxOpenCount: 10, RoutingFilterBytes: 100, MaxRoutingFilterBytes: 100}
	exceeding := service.TableReport{
		Count: 11, MaxOpenCount: 10, NeededDescriptorLimit: 88, RoutingFilterBytes: 101, MaxRoutingFilterBytes: 100, NeededMemoryBudget: 400 << 20,
	}
	reports := map[protocol.NodeID]*service.NodeReport{1: {Tables: fitting}, 2: {Tables: exceeding}}
	problems := collectStatus(backend, nil, reports).Problems
	const expected = "[{The routing filters of node node2 do not fit into memory, so writes and reads wait for the disk. Restart with --memory-budget=501MiB, or add nodes.} " +
		"{The tables of node node2 cannot all stay open, so reads are slower. Restart with a limit of 110 file descriptors (LimitNOFILE), or add nodes.}]"
	if actual := fmt.Sprint(problems[max(len(problems)-2, 0):]); actual != expected {
		t.Errorf("the last problems are %s, expected %s", actual, expected)
	}
}
