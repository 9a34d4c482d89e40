package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

const (
	uploadDocumentSize = 2000
	// saturatedByteTime lets a node receive 250 of those documents a second.
	saturatedByteTime = 2 * time.Microsecond
	// loadScale turns that into the 100 MB/s of a real machine in the latency reports.
	loadScale = 100
)

// saturationTest has three nodes with 120 shards, and clients that keep the nodes' links full.
type saturationTest struct {
	*slowNodeTest
	uploads        []*operation
	maxFailedCount int
	// removalCount counts the copies that have left an in-sync set. The other two count writes.
	removalCount, acknowledgedCount, failedCount int
	memberCounts                                 map[protocol.ShardID]int
}

func runSaturationTest(t *testing.T, connectionCount int, run func(*saturationTest)) {
	t.Helper()
	runSlowNodeTest(t, func(o *options) {
		o.nodeCount, o.shardCount = 3, 120
		o.plane.Replication.WindowSize, o.plane.Replication.MaxAppendSize = 40<<10, 10<<10
		o.plane.FlowControl.WindowSize /= loadScale
	}, func(slow *slowNodeTest) {
		s := &saturationTest{slowNodeTest: slow, uploads: make([]*operation, connectionCount), memberCounts: map[protocol.ShardID]int{}}
		s.intercept = func(m *message) bool {
			if body, _ := m.body.(*protocol.NodeMessage); body.GetLatencyReport() != nil {
				body.LatencyReport.Load *= loadScale
			}
			return false
		}
		for _, n := range s.nodes {
			n.frameByteTime = saturatedByteTime
		}
		run(s)
		if s.acknowledgedCount < connectionCount || s.failedCount > s.maxFailedCount {
			t.Errorf("acknowledgedCount=%d and failedCount=%d, expected at least %d and at most %d", s.acknowledgedCount, s.failedCount, connectionCount, s.maxFailedCount)
		}
	})
}

// uploadFor keeps one write in flight on each connection.
func (s *saturationTest) uploadFor(duration time.Duration) {
	for endTime := s.now + duration; s.now < endTime; s.runFor(5 * time.Millisecond) {
		for index, upload := range s.uploads {
			if upload != nil && !upload.isComplete {
				continue
			}
			if upload != nil && isAcknowledgement(upload.request.WriteResults[0].Outcome) {
				s.acknowledgedCount++
			} else if upload != nil {
				s.failedCount++
			}
			s.writeCount++
			source := fmt.Sprintf(`{"v":%d%s}`, s.allocateID(), strings.Repeat(" ", uploadDocumentSize))
			s.uploads[index] = s.startWrite(s.gateways[0], s.writeCount, []byte(source))
		}
		for shard := range s.checker.state.IterateShards {
			s.removalCount += max(0, s.memberCounts[shard.Id]-len(shard.InSync))
			s.memberCounts[shard.Id] = len(shard.InSync)
		}
	}
}

func (s *saturationTest) requireCounts(maxRemovalCount, expectedVerdictCount int) {
	s.t.Helper()
	if verdictCount := s.eventCounts["node slow"]; s.removalCount > maxRemovalCount || verdictCount != expectedVerdictCount {
		s.t.Errorf("removalCount=%d and verdictCount=%d, expected at most %d and %d", s.removalCount, verdictCount, maxRemovalCount, expectedVerdictCount)
	}
}

func TestQueuesAboveTheFailureTimeoutRemoveNoCopy(t *testing.T) {
	runSaturationTest(t, 300, func(s *saturationTest) {
		s.nodes[0].frameByteTime = 2 * saturatedByteTime
		s.uploadFor(10 * time.Second)
		s.maxFailedCount = s.acknowledgedCount / 3 // Some writes wait in the queue until their timeout.
		s.requireCounts(0, 0)
	})
}

func TestNodeThatSaturatesFirstIsNotSlow(t *testing.T) {
	runSaturationTest(t, 120, func(s *saturationTest) {
		s.nodes[0].frameByteTime = saturatedByteTime * 5 / 4
		s.uploadFor(10 * time.Second)
		s.requireCounts(0, 0)
	})
}

func TestNodeThatSlowsDownDuringUploadsIsSlow(t *testing.T) {
	runSaturationTest(t, 30, func(s *saturationTest) {
		s.uploadFor(2 * time.Second)
		s.nodes[0].frameByteTime = 5 * saturatedByteTime
		s.uploadFor(4 * time.Second)
		s.requireSlowNodes("a")

		s.nodes[0].frameByteTime = saturatedByteTime
		s.uploadFor(40 * time.Second)
		s.requireCounts(s.options.shardCount, 1)
		s.requireGreen()
	})
}

func TestCopiesReturnOnceAfterAPauseDuringUploads(t *testing.T) {
	runSaturationTest(t, 120, func(s *saturationTest) {
		s.uploadFor(2 * time.Second)
		paused := s.nodes[0].process
		paused.isPaused = true
		s.uploadFor(700 * time.Millisecond)
		paused.resumeEvents()
		s.uploadFor(25 * time.Second)
		s.requireCounts(s.options.shardCount, 0)
		s.requireGreen()
	})
}
