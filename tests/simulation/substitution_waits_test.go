package simulation

import (
	"strings"
	"testing"
	"time"
)

func TestSubstitutedShardSaysWhenItsRebuildStarts(t *testing.T) {
	runSubstitutionTest(t, time.Minute, func(s *substitutionTest) {
		s.nodes[0].syncDelay = slowSyncDelay
		s.measureLongestWait(5 * time.Second)
		s.requireNoRebuild()
		controller, substitutedCount := s.findLeader(), 0
		for _, wait := range controller.leader.ListWaits(controller.getTime()) {
			if !strings.Contains(wait.Reason, "beside a log copy") {
				continue
			}
			if substitutedCount++; !strings.Contains(wait.Reason, "a rebuild on another node starts in") {
				s.t.Errorf("the reason is %q, expected the time until the rebuild", wait.Reason)
			}
		}
		if substitutedCount == 0 {
			s.t.Error("no shard has a log copy")
		}
	})
}
