package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"syncset/internal/service"
	"syncset/internal/tools/bench"
	"syncset/internal/tools/devcluster"
)

const (
	// primaryLead is how many operations the old primary has beyond the replica that is promoted, and
	// survivorGap is the distance between the two replicas.
	primaryLead = 10_000
	survivorGap = 3000
	bulkSize    = 1000
	// probeRate is the rate of single writes to the bulk-loaded shard.
	probeRate            = 200
	probeConnectionCount = 400
	// lagToleranceFlag keeps the shard's nodes from removing each other, or relaying around the blocked
	// links, while the lag builds up. The controllers' timeout is unchanged.
	lagToleranceFlag = "--failure-timeout=1m"
)

func init() {
	definitions = append(definitions,
		&Definition{Name: "resync-behind", Description: "A rack crashes; one promoted replica is 10,000 operations behind, and the other survivor 3,000 more",
			IsProxied: isController, Execute: func(ctx context.Context, s *Session) error { return executeResync(ctx, s, false) }},
		&Definition{Name: "resync-ahead", Description: "As resync-behind, but the other survivor is 3,000 operations ahead and answers the seal late",
			IsProxied: isController, Execute: func(ctx context.Context, s *Session) error { return executeResync(ctx, s, true) }},
	)
}

// bulkShard is one shard that receives bulk loads and a steady rate of single writes.
type bulkShard struct {
	*Session
	ShardLayout
	routingKey []byte
	// bulkNode receives the bulks and nothing else. A node that also serves single requests paces its
	// bulk writes, so they would wait there instead of in the primary's log.
	bulkNode            *devcluster.Process
	bulkLoad, probeLoad *Load

	mutex sync.Mutex
	// probes lists the single writes that were acknowledged.
	probes []probe
}

type probe struct{ sendTime, acknowledgementTime time.Time }

func executeResync(ctx context.Context, s *Session, isOtherAhead bool) error {
	shard, err := s.prepareBulkShard(ctx)
	if err != nil {
		return err
	}
	fault, err := s.newRackFault(ctx, shard.Primary.Rack)
	if err != nil {
		return err
	}
	fault.clientNodes = slices.DeleteFunc(s.Cluster.GetNodes(), func(node *devcluster.Process) bool { return node == shard.bulkNode })
	if err := fault.startLoad(ctx, nil); err != nil {
		return err
	}
	probeRun, err := shard.probeLoad.Start(ctx, bench.Load{Mix: bench.Mix{bench.OperationScan: 1}, Rate: probeRate, ConnectionCount: probeConnectionCount, Duration: UntilStopped})
	if err != nil {
		return err
	}
	s.AddAnnotation("lag builds up")
	lagging, leading, secondCount := shard.Replicas[0], shard.Replicas[1], primaryLead
	if isOtherAhead {
		secondCount -= survivorGap
	}
	healLagging := s.Network.BlockOneWay(processes{shard.Primary}, processes{lagging})
	if err := shard.sendBulks(ctx, survivorGap, leading); err != nil {
		return err
	}
	healLeading := s.Network.BlockOneWay(processes{shard.Primary}, processes{leading})
	if err := shard.sendBulks(ctx, secondCount, shard.Primary); err != nil {
		return err
	}
	lastSeqNos := map[*devcluster.Process]uint64{}
	for _, node := range []*devcluster.Process{lagging, leading, shard.Primary} {
		report, err := shard.getCopyReport(ctx, node)
		if err != nil {
			return err
		}
		lastSeqNos[node] = report.LastSeqNo
	}
	healSealReply := func() {}
	if isOtherAhead {
		healSealReply = s.Network.BlockOneWay(processes{leading}, s.Cluster.GetControllers())
	}
	fault.killNodes()
	promoted, other, err := shard.waitForPromotion(ctx)
	if err != nil {
		return err
	}
	promotionTime := time.Now()
	healSealReply()
	// The first entry beyond the inherited ones is the new term's, so a copy that has applied it matches.
	if err := shard.waitForCopy(ctx, other, func(report service.CopyReport) bool { return report.AppliedSeqNo > lastSeqNos[promoted] }); err != nil {
		return err
	}
	s.RecordDuration("resync_ms", s.AddAnnotation("survivors match").Sub(promotionTime))
	s.RecordDuration("promotion_ms", promotionTime.Sub(fault.faultTime))
	s.RecordMetric("promoted_behind_primary", float64(lastSeqNos[shard.Primary])-float64(lastSeqNos[promoted]))
	s.RecordMetric("other_ahead_of_promoted", float64(lastSeqNos[other])-float64(lastSeqNos[promoted]))
	if _, err := fault.waitForFailover(ctx); err != nil {
		return err
	}
	healLagging() // The dead primary's messages arrive now, and must be refused.
	healLeading()
	if err := fault.finishWithoutRack(ctx); err != nil {
		return err
	}
	s.RecordMetric("new_write_errors", float64(probeRun.Wait().Sum(bench.AllSeries...).ErrorCount))
	shard.recordLoads(promotionTime)
	return nil
}

// prepareBulkShard puts the nodes of shard 0 behind proxies, and creates a key space in that shard.
func (s *Session) prepareBulkShard(ctx context.Context) (*bulkShard, error) {
	layouts, err := s.ListShardLayouts(ctx)
	if err != nil {
		return nil, err
	}
	nodes := append(processes{layouts[0].Primary}, layouts[0].Replicas...)
	for _, node := range nodes {
		if err := s.RestartBehindProxy(ctx, node, lagToleranceFlag); err != nil {
			return nil, err
		}
	}
	// Balancing starts a second after the last restart, and would move the primary.
	if err := errors.Join(SleepFor(ctx, 2*time.Second), s.waitForBalance(ctx)); err != nil {
		return nil, err
	}
	if layouts, err = s.ListShardLayouts(ctx); err != nil {
		return nil, err
	}
	shard := &bulkShard{Session: s, ShardLayout: layouts[0]}
	if len(shard.Replicas) != ReplicaCount || slices.ContainsFunc(nodes, func(node *devcluster.Process) bool { return !shard.HasCopyOn(processes{node}) }) {
		return nil, errors.New("the copies of shard 0 changed while its nodes were restarted")
	}
	for candidate := 0; shard.routingKey == nil; candidate++ {
		if key := []byte(strconv.Itoa(candidate)); s.GetShardNumber(key) == 0 {
			shard.routingKey = key
		}
	}
	coordinators := s.Cluster.SelectProcesses(func(process *devcluster.Process) bool {
		return process.Role == devcluster.RoleNode && process.Rack != shard.Primary.Rack && !slices.Contains(nodes, process)
	})
	workload, err := bench.GetWorkload("bulk")
	if err != nil {
		return nil, err
	} else if len(coordinators) < 2 {
		return nil, errors.New("fewer than 2 nodes outside the shard and its primary's rack are left for the clients; raise --nodes")
	}
	workload.BulkSize = bulkSize
	shard.bulkNode = coordinators[0]
	if shard.bulkLoad, err = s.NewLoad(ctx, workload, coordinators[:1], shard.interceptRequest); err != nil {
		return nil, err
	}
	shard.probeLoad, err = s.NewLoad(ctx, workload, coordinators[1:], shard.interceptRequest)
	return shard, err
}

// interceptRequest routes every document to the shard.
func (b *bulkShard) interceptRequest(session bench.Session, request *bench.Request, deadline time.Time) error {
	for index := range request.Items {
		request.Items[index].Routing = b.routingKey
	}
	sendTime := time.Now()
	err := session.Execute(request, deadline)
	if err == nil && !request.IsBatch && request.Items[0].Outcome == bench.OutcomeOK {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.probes = append(b.probes, probe{sendTime, time.Now()})
	}
	return err
}

func (b *bulkShard) getCopyReport(ctx context.Context, node *devcluster.Process) (service.CopyReport, error) {
	const shardID = 1 // The first shard of a cluster's first index.
	report, err := b.GetLocalReport(ctx, node)
	if err != nil {
		return service.CopyReport{}, err
	}
	index := slices.IndexFunc(report.Copies, func(copyReport service.CopyReport) bool { return copyReport.Shard == shardID })
	if index < 0 {
		return service.CopyReport{}, fmt.Errorf("%s has no copy of the shard with id %d", node.Name, shardID)
	}
	return report.Copies[index], nil
}

func (b *bulkShard) waitForCopy(ctx context.Context, node *devcluster.Process, isSatisfied func(service.CopyReport) bool) error {
	return WaitUntil(ctx, "the log position of "+node.Name, reportPollInterval, func(ctx context.Context) (bool, error) {
		report, err := b.getCopyReport(ctx, node)
		return isSatisfied(report), err
	})
}

// sendBulks starts operationCount writes, and waits until they are in the log of node.
func (b *bulkShard) sendBulks(ctx context.Context, operationCount int, node *devcluster.Process) error {
	before, err := b.getCopyReport(ctx, b.Primary)
	if err != nil {
		return err
	} else if !before.IsPrimary {
		return fmt.Errorf("%s lost the primary role before the fault", b.Primary.Name)
	}
	requestCount := operationCount / bulkSize
	load := bench.Load{ConnectionCount: requestCount, RequestLimit: int64(requestCount), Duration: UntilStopped, RetryPolicy: bench.RetryPolicy{RequestTimeout: time.Minute}}
	if _, err := b.bulkLoad.Start(ctx, load); err != nil {
		return err
	}
	return b.waitForCopy(ctx, node, func(report service.CopyReport) bool {
		return report.LastSeqNo >= before.LastSeqNo+uint64(operationCount)
	})
}

func (b *bulkShard) waitForPromotion(ctx context.Context) (promoted, other *devcluster.Process, err error) {
	promoted, other = b.Replicas[0], b.Replicas[1]
	err = WaitUntil(ctx, "the promotion", reportPollInterval, func(ctx context.Context) (bool, error) {
		promoted, other = other, promoted
		report, err := b.getCopyReport(ctx, promoted)
		return report.IsPrimary, err
	})
	return promoted, other, err
}

// recordLoads records what the shard's clients saw after the promotion. The loads must be stopped.
func (b *bulkShard) recordLoads(promotionTime time.Time) {
	var longestWait, lastBulk time.Duration
	for _, acknowledged := range b.probes {
		// A write that was sent earlier counts from the promotion.
		longestWait = max(longestWait, acknowledged.acknowledgementTime.Sub(promotionTime)-max(0, acknowledged.sendTime.Sub(promotionTime)))
	}
	bulkErrorCount := uint64(0)
	for _, run := range b.bulkLoad.runs {
		result := run.Wait()
		lastBulk = max(lastBulk, run.GetStartTime().Add(result.Duration).Sub(promotionTime))
		bulkErrorCount += result.Sum(bench.AllSeries...).ErrorCount
	}
	b.RecordDuration("new_write_longest_wait_ms", longestWait)
	b.RecordDuration("bulks_acknowledged_ms", lastBulk)
	b.RecordMetric("bulk_errors", float64(bulkErrorCount))
}
