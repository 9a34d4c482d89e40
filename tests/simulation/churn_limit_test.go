package simulation

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// The member on node 2 fails and returns once in each period.
func TestChurnCheckExemptsOnlyRealTimeouts(t *testing.T) {
	const ms, failureTimeout = time.Millisecond, 150 * time.Millisecond
	buildShard := func(isFailed bool) *protocol.Shard {
		return &protocol.Shard{Id: 1, PrimaryCopyId: 1, InSync: []*protocol.Copy{{Id: 1, NodeId: 1}, {Id: 2, NodeId: 2, IsFailed: isFailed}, {Id: 3, NodeId: 3}}}
	}
	for name, test := range map[string]struct {
		delayedNodeID                   protocol.NodeID
		syncDelay, messageDelay, period time.Duration
		expectsViolation                bool
	}{
		"syncs above the timeout":         {delayedNodeID: 2, syncDelay: 160 * ms, period: 160 * ms},
		"messages above the timeout":      {delayedNodeID: 2, messageDelay: 160 * ms, period: 160 * ms},
		"no delay":                        {delayedNodeID: 2, period: 160 * ms, expectsViolation: true},
		"a delay below the timeout":       {delayedNodeID: 2, syncDelay: 30 * ms, period: 160 * ms, expectsViolation: true},
		"a delay of another member":       {delayedNodeID: 3, syncDelay: 160 * ms, period: 160 * ms, expectsViolation: true},
		"a cycle faster than the timeout": {delayedNodeID: 2, syncDelay: 160 * ms, period: 80 * ms, expectsViolation: true},
	} {
		w := &world{network: &network{scheduler: newScheduler(0, nil)}, nodesByID: map[protocol.NodeID]*node{1: {machine: &machine{}}, 2: {machine: &machine{}}, 3: {machine: &machine{}}}}
		w.options.plane.Replication.FailureTimeout = failureTimeout
		delayed := w.nodesByID[test.delayedNodeID]
		delayed.syncDelay, delayed.extraDelay, delayed.slowTargets = test.syncDelay, test.messageDelay, ^uint32(0)
		c := &checker{world: w, shards: map[protocol.ShardID]*shardHistory{}}
		err := w.catchViolation(func() {
			for isFailed := true; w.now < 2*churnWindow; isFailed = !isFailed {
				c.checkChurn(buildShard(!isFailed), buildShard(isFailed))
				w.now += test.period / 2
			}
		})
		if (err != nil) != test.expectsViolation {
			t.Errorf("%s: err=%v, expectsViolation=%t", name, err, test.expectsViolation)
		}
	}
}
