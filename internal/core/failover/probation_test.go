package failover_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// reportCPUShortage reports for duration that all nodes are short of CPU time. In each report, half of the nodes
// add a random delay with a mean of 25 ms to their links. The links of late take extraDelay more.
func (h *harness) reportCPUShortage(random *rand.Rand, duration time.Duration, late *modelNode, extraDelay time.Duration) {
	for endTime := h.now + duration; h.now < endTime; h.runFor(200 * time.Millisecond) {
		delaysUs := map[*modelNode]uint32{}
		for _, node := range h.nodeList {
			node.health = &protocol.NodeHealth{IsShortOfCpu: true}
			delaysUs[node] = uint32(random.IntN(2)) * uint32(25_000*random.ExpFloat64())
		}
		delaysUs[late] += uint32(extraDelay.Microseconds())
		h.reportLinks(func(node, peer *modelNode) uint32 { return 1000 + delaysUs[node] + delaysUs[peer] })
	}
}

func TestSlowNodeReturnsDuringACPUShortageOnceItMatchesTheOthers(t *testing.T) {
	options := defaultOptions
	options.RebuildDelay = time.Hour
	for seed := range uint64(5) {
		h, random := newHarness(t, options, 8, 4, 24), rand.New(rand.NewPCG(seed, 0))
		late := h.nodeList[0]
		h.reportDelay(late, 500*time.Millisecond)
		h.reportCPUShortage(random, 20*time.Second, late, 500*time.Millisecond)
		if !h.state.Nodes[late.id].Slowness.GetExcludesCopies() {
			t.Fatalf("seed=%d: the node that is 500 ms later than the others is not excluded", seed)
		}
		h.reportCPUShortage(random, 15*time.Second, late, 0)
		for range 20 {
			for _, node := range h.nodeList {
				if verdict := h.state.Nodes[node.id].Slowness; verdict != nil {
					t.Fatalf("seed=%d: node %d has the verdict %v, expected none while all nodes are equally late", seed, node.id, verdict)
				}
			}
			h.reportCPUShortage(random, time.Second, late, 0)
		}
	}
}
