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
				s.requireStableMembers(2 * time.Second)
				if s.eventCounts["slow member substituted"] == 0 {
					t.Error("no member was substituted")
				}
				s.measureLongestWait(8 * time.Second)
				s.requireGreen()
			})
		})
	}
}

func (s *slowNodeTest) requireStableMembers(duration time.Duration) {
	s.t.Helper()
	previous := s.checker.state
	longestWait := s.measureLongestWait(duration)
	for shard := range s.checker.state.IterateShards {
		if changeCount := shard.ConfigVersion - previous.GetShard(shard.Id).ConfigVersion; changeCount > 0 {
			s.t.Fatalf("changeCount=%d within %s, expected 0: {%v}", changeCount, duration, shard)
		}
	}
	if longestWait > fastWriteLatency {
		s.t.Fatalf("longestWait=%s, expected at most %s", longestWait, fastWriteLatency)
	}
}
