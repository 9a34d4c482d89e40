package simulation

import (
	"testing"
	"time"
)

// All racks are up. The first node is excluded, and keeps up during its probation, so its copies could release each log copy
// that replaces the second node within milliseconds.
func TestTwoSlowCopiesOfAShardDoNotReplaceEachOther(t *testing.T) {
	for name, indices := range map[string][2]int{"a first": {0, 1}, "b first": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSlowNodeTest(t, func(o *options) { o.nodeCount, o.shardCount, o.latency = 9, 54, time.Millisecond }, func(s *slowNodeTest) {
				first, second := s.nodes[indices[0]], s.nodes[indices[1]]
				first.syncDelay = slowTestDelay
				s.measureLongestWait(3 * time.Second)
				second.syncDelay = slowTestDelay
				s.measureLongestWait(3 * time.Second)
				first.syncDelay, second.syncDelay = 0, 0
				s.stallDisk(second, 0, 300*time.Millisecond)
				s.measureLongestWait(1500 * time.Millisecond)
				s.requireSlowNodes("a", "b")
				s.requireStableMembers(2*time.Second, fastWriteLatency)
				if s.eventCounts["slow member substituted"] == 0 {
					t.Error("no member was substituted")
				}
				s.measureLongestWait(8 * time.Second)
				s.requireGreen()
			})
		})
	}
}

func (s *slowNodeTest) requireStableMembers(duration, maxWait time.Duration) {
	s.t.Helper()
	previous := s.checker.state
	s.requireLongestWait(duration, maxWait)
	for shard := range s.checker.state.IterateShards {
		if changeCount := shard.ConfigVersion - previous.GetShard(shard.Id).ConfigVersion; changeCount > 0 {
			s.t.Fatalf("changeCount=%d within %s, expected 0: {%v}", changeCount, duration, shard)
		}
	}
}

// Node c is alone in its rack. A rebuild in another rack would be dropped again, once the copy on c has restored the third rack.
func TestSlowCopyThatIsAloneInItsRackIsNotRebuiltRepeatedly(t *testing.T) {
	runSlowNodeTest(t, func(o *options) { o.nodeCount, o.replicaCount, o.leader.RebuildDelay = 5, 3, 2*time.Second }, func(s *slowNodeTest) {
		s.nodes[2].syncDelay = slowTestDelay
		s.measureLongestWait(6 * time.Second)
		s.requireSlowNodes("c")
		s.requireStableMembers(3*time.Second, time.Second)
	})
}
