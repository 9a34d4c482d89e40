package simulation

import (
	"math"
	"time"

	"syncset/internal/core/dataplane"
	"syncset/internal/core/failover"
)

// options is everything that differs between runs before the first event.
type options struct {
	nodeCount, rackCount, controllerCount, gatewayCount int
	shardCount, replicaCount                            int
	minReplicaCount, minInSyncCopies                    int
	retention                                           time.Duration
	// startsUnfinalized starts the cluster at the previous cluster version.
	startsUnfinalized bool

	plane  dataplane.Options
	leader failover.Options
	// allowsRelays is false if partitions also separate the nodes that a third one could connect.
	allowsRelays bool
	// leaderLease is how long a controller leads without a quorum. A long one keeps deposed leaders active.
	leaderLease time.Duration
	// changesMembership makes leaders add, promote and remove controllers.
	changesMembership bool
	// batchRate is the probability that a node delays a flush.
	batchRate float64

	latency             time.Duration
	maxDiskDelay        time.Duration
	maxSnapshotDuration time.Duration
	// maxRestoreDuration is zero unless the operator creates each index by a restore.
	maxRestoreDuration time.Duration
	// hasSlowSnapshots makes every transfer during the faults take at least half of maxSnapshotDuration.
	hasSlowSnapshots    bool
	flushInterval       time.Duration
	retainedEntryCount  int
	maxLookupLength     int
	keepsUnsyncedPrefix bool
	reportsDiskStalls   bool
	// postingsReportInterval is zero unless the nodes report copies without postings.
	postingsReportInterval time.Duration

	burstInterval  time.Duration
	maxBurstLength int
	readRate       float64

	fork                               forkKind
	networkFaults                      networkFaults
	faults                             []fault
	faultPeriod, faultInterval         time.Duration
	shortFaultRate                     float64
	triggerRate, controllerTriggerRate float64
}

// newDefaultOptions returns a fault-free cluster with the production timeouts and limits.
func newDefaultOptions() options {
	plane := dataplane.NewDefaultOptions()
	plane.MaxClockStep = time.Hour // The machines see a clock jump in full.
	return options{
		nodeCount: 3, rackCount: 3, controllerCount: 3, shardCount: 1, replicaCount: 2, minInSyncCopies: 2,
		plane: plane, leader: failover.GetDefaultOptions(),
		latency: 200 * time.Microsecond, maxDiskDelay: 100 * time.Microsecond,
		flushInterval: time.Hour, leaderLease: time.Minute, maxLookupLength: math.MaxInt,
	}
}

// drawOptions gives each run its own small subset of the faults and its own limits (swarm testing). A
// mix of everything would rarely let one kind of fault repeat often enough to matter.
func drawOptions(s *scheduler) options {
	const ms = time.Millisecond
	o := newDefaultOptions()
	host, forwarder := &o.plane.Replication, &o.plane.Forwarding
	o.nodeCount, o.controllerCount = drawElement(s, 3, 3, 4, 4, 5), drawElement(s, 1, 1, 3, 3, 3, 5)
	o.rackCount, o.shardCount = drawElement(s, 1, 3, o.nodeCount, o.nodeCount), drawElement(s, 1, 1, 1, 2, 3)
	o.minReplicaCount, o.minInSyncCopies = drawElement(s, 0, 1, 1, 1, 2, 2, 2, 2), drawElement(s, 2, 2, 2, 2, 2, 2, 2, 3)
	o.replicaCount, o.startsUnfinalized = o.drawReplicaCount(s), s.drawBool(0.25)
	if s.drawBool(0.3) {
		o.retention = drawRetention(s)
	}
	if o.shardCount == 2 {
		host.MaxInlineMergeSize = 0
	}
	switch o.nodeCount {
	case 4:
		host.MaxMergeSize = 1 // Each update ends a lookup.
	case 5:
		o.maxLookupLength = 2 // The engine returns a prefix, as it does for large documents.
	}

	host.FailureTimeout = drawElement(s, 150*ms, 300*ms, host.FailureTimeout)
	host.SealTimeout = drawElement(s, 20*ms, 200*ms, host.SealTimeout)
	host.CheckpointDelay = drawElement(s, 0, host.CheckpointDelay, 300*ms)
	host.TombstoneRetention = drawElement(s, 400*ms, host.TombstoneRetention)
	if s.drawBool(0.5) {
		host.MaxAppendSize, host.WindowSize = drawElement(s, 1, 300, 2000), drawElement(s, 300, 1000, 4000)
	}
	if s.drawBool(0.2) {
		host.MaxShardPendingSize, host.MaxPendingSize = drawElement(s, 200, 2000), drawElement(s, 400, 4000)
	}
	if s.drawBool(0.3) {
		host.HistoryLength, host.HistoryAge = drawElement(s, 1, 4), drawElement(s, 0, 100*ms)
	}
	forwarder.AttemptTimeout = drawElement(s, 20*ms, 200*ms, forwarder.AttemptTimeout)
	forwarder.MaxBatchSize = drawElement(s, 1, 200, forwarder.MaxBatchSize)
	if forwarder.MaxBatchSize == 200 {
		o.plane.FlowControl.WindowSize = 400 // All calls wait for credit, and bulk calls are split.
	}
	o.plane.FlowControl.MaxQueueLength = drawElement(s, 4, 16, o.plane.FlowControl.MaxQueueLength)
	o.leader.FailureTimeout = drawElement(s, 300*ms, o.leader.FailureTimeout)
	o.leader.RebuildDelay = drawElement(s, 200*ms, time.Second, o.leader.RebuildDelay)
	o.leader.MaxRecoveriesPerNode = drawElement(s, 1, 4)
	o.leaderLease = drawElement(s, minElectionTimeout, o.leaderLease)
	o.plane.TickInterval, o.batchRate = drawElement(s, 10*ms, 25*ms, 25*ms), drawElement(s, 0, 0.2, 0.9)
	o.plane.MaxClockStep, o.allowsRelays = drawElement(s, 100*ms, o.plane.MaxClockStep), s.drawBool(0.5)
	o.plane.MaxLiveOperationCount = 1

	o.latency, o.maxDiskDelay = drawElement(s, ms/10, ms, 4*ms), drawElement(s, ms, 10*ms, 40*ms)
	o.maxSnapshotDuration, o.flushInterval = drawElement(s, 10*ms, time.Second), drawElement(s, 100*ms, time.Second, time.Hour)
	o.retainedEntryCount = drawElement(s, 0, 5, 1000)
	o.keepsUnsyncedPrefix, o.reportsDiskStalls = s.drawBool(0.5), s.drawBool(0.5)
	o.burstInterval, o.maxBurstLength = drawElement(s, 30*ms, 80*ms, 400*ms), drawElement(s, 1, 3, 6)
	o.readRate = drawElement(s, 0.1, 0.3, 0.6)

	o.networkFaults = networkFaults{
		lossRate: drawElement(s, 0, 0, 0.01, 0.1), duplicationRate: drawElement(s, 0, 0, 0.02, 0.1),
		lateRate: drawElement(s, 0, 0.02, 0.2), jitter: drawElement(s, 0, ms, 10*ms),
	}
	for range drawElement(s, 1, 2, 3, 4, 6, len(allFaults)) {
		o.faults = append(o.faults, drawElement(s, allFaults...))
	}
	if s.drawBool(0.25) {
		o.faults = append(o.faults, restartFaults...)
	}
	o.faultPeriod, o.faultInterval = drawElement(s, 1500*ms, 3000*ms, 5000*ms), drawElement(s, 150*ms, 400*ms, 1000*ms)
	o.shortFaultRate, o.triggerRate = drawElement(s, 0.1, 0.5, 0.9), drawElement(s, 0, 0.05, 0.3)
	o.controllerTriggerRate = drawElement(s, 0, 0, 0, 0, 0.05, 0.3)
	return o
}

// drawGateways adds gateways and their faults.
func (o *options) drawGateways(s *scheduler) {
	o.gatewayCount = drawElement(s, 1, 2)
	for range drawElement(s, 0, 1, 1+len(o.faults)/2) {
		o.faults = append(o.faults, fault{"gateway fault", (*world).injectGatewayFault})
	}
}

func (o *options) drawReplicaCount(s *scheduler) int {
	return min(o.nodeCount-1, max(o.minReplicaCount, drawElement(s, 0, 1, 2, 2, 2, 3)))
}
