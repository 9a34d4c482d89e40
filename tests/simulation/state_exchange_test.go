package simulation

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

func TestNodeThatMissedPlacementServesWithoutMajority(t *testing.T) {
	o := newDefaultOptions()
	o.nodeCount, o.rackCount = 4, 4
	s := &scenario{t: t, world: newWorld(newScheduler(0, nil), o)}
	err := s.catchViolation(func() {
		s.createCluster()
		outdated := s.nodes[3]
		outdated.drainNode()
		s.runFor(time.Second)
		index := s.buildIndex()
		index.Name, index.Uuid = "newer", "newer"
		s.submitAdmin(&protocol.AdminRequest{Operation: &protocol.AdminRequest_CreateIndex{CreateIndex: index}})
		for outdated.running.state.GetShard(2) == nil {
			s.runFor(100 * time.Microsecond)
		}
		s.blockLinks(s.machines[4:], []*machine{outdated.machine}, time.Hour)
		s.runFor(50 * time.Millisecond)
		for _, c := range s.controllers {
			s.stopMachine(c.machine, false)
		}
		s.runFor(2 * time.Second)
		for _, n := range s.nodes {
			if problem := s.probeCatalog([]*node{n}) + s.probeShards([]*node{n}); problem != "" {
				reportViolation("P5", "via %s: %s; %s", n.name, problem, s.describeShard(s.checker.state.GetShard(2)))
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
