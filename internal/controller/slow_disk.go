package controller

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/controller/wire"
	"syncset/internal/timeutil"
)

const (
	// The probe has a file of its own, because a write to the database would delay the log's.
	syncProbeFileName = "sync-probe"
	syncProbeInterval = time.Second
	// syncSampleCount consecutive syncs must be slow, so that one pause of the process does not count.
	syncSampleCount = 3
	// A successor's syncs must be minSyncSpeedup times as fast as the leader's.
	minSyncSpeedup = 4
	// slowDiskTransferInterval follows a transfer, which transferIfUnreachable may undo. slowDiskRetryInterval follows a failed one.
	slowDiskTransferInterval, slowDiskRetryInterval = 10 * time.Minute, 10 * time.Second
)

// syncMonitor measures the controller's disk, to which an idle leader writes nothing before a failover.
type syncMonitor struct {
	// injectedDelay is zero, except in tests.
	injectedDelay atomic.Int64

	mutex sync.Mutex
	// samples are the latest latencies. pendingStartTime is zero unless a probe is running.
	samples          [syncSampleCount]time.Duration
	pendingStartTime time.Time
	// nextTransferTime is zero until a transfer has been attempted.
	nextTransferTime time.Time
}

// runProbes returns when ctx ends. A failed probe makes the latency unknown; the database reports its own errors.
func (s *syncMonitor) runProbes(ctx context.Context, directory string) {
	for index := 0; timeutil.SleepFor(ctx, syncProbeInterval); index = (index + 1) % syncSampleCount {
		startTime := time.Now()
		s.mutex.Lock()
		s.pendingStartTime = startTime
		s.mutex.Unlock()
		err := s.writeProbe(directory)
		s.mutex.Lock()
		s.samples[index], s.pendingStartTime = max(time.Since(startTime), time.Microsecond), time.Time{}
		if err != nil {
			s.samples[index] = 0
		}
		s.mutex.Unlock()
	}
}

func (s *syncMonitor) writeProbe(directory string) error {
	file, err := os.OpenFile(filepath.Join(directory, syncProbeFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.Write([]byte{0}); err != nil {
		return err
	}
	time.Sleep(time.Duration(s.injectedDelay.Load()))
	return file.Sync()
}

// getLatency returns the lowest recent latency. It is zero if that is unknown, or low although the running probe is slow.
func (s *syncMonitor) getLatency() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	latency := slices.Min(s.samples[:])
	if latency < wire.SlowSyncLatency && !s.pendingStartTime.IsZero() && time.Since(s.pendingStartTime) >= wire.SlowSyncLatency {
		return 0
	}
	return latency
}

func (s *syncMonitor) getNextTransferTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.nextTransferTime
}

func (s *syncMonitor) delayTransfers(delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nextTransferTime = time.Now().Add(delay)
}

// transferIfDiskIsSlow hands the leadership to the fastest voter that the nodes reach, if a majority has much faster disks.
// Raft writes each entry to the leader's log before it replicates it, so a slow leader delays every failover.
func (l *leadership) transferIfDiskIsSlow(probes []memberProbe) {
	monitor := &l.member.syncs
	latency := monitor.getLatency()
	if latency < wire.SlowSyncLatency || time.Now().Before(monitor.getNextTransferTime()) {
		return
	}
	voters, _ := l.member.getMembers()
	fastProbes := slices.DeleteFunc(slices.Clone(probes), func(probe memberProbe) bool {
		otherLatency := probe.Status.GetSyncLatency()
		return !probe.isVoter || !probe.isPresent() || probe.Status.Problem != "" || otherLatency == 0 || otherLatency*minSyncSpeedup > latency
	})
	if len(fastProbes) <= len(voters)/2 {
		return
	}
	// A controller with a slow disk loses elections, so transferIfUnreachable could not undo the transfer.
	sessionCount, _ := l.countActiveSessions()
	nodeCount := max(sessionCount, l.controller.countSearchingNodes()) // A new leader has no sessions yet.
	fastProbes = slices.DeleteFunc(fastProbes, func(probe memberProbe) bool { return int(probe.Status.ConnectedNodeCount) < nodeCount })
	if len(fastProbes) == 0 {
		return
	}
	successor := slices.MinFunc(fastProbes, func(a, b memberProbe) int { return cmp.Compare(a.Status.SyncLatencyUs, b.Status.SyncLatencyUs) }).member
	monitor.delayTransfers(slowDiskTransferInterval)
	err := waitForFuture(l.ctx, l.member.raft.LeadershipTransferToServer(raft.ServerID(successor.Id), formatRaftAddress(successor)))
	if err != nil && l.member.raft.State() == raft.Leader {
		monitor.delayTransfers(slowDiskRetryInterval)
	}
	l.controller.options.Logger.Warn("transferring the leadership, because this controller's disk is slow",
		"successor", successor.GetName(), "sync_latency", latency, "error", err)
}
