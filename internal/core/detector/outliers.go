package detector

import (
	"cmp"
	"slices"
	"time"

	"syncset/internal/core/detector/linkmonitor"
	"syncset/internal/core/protocol"
)

const (
	// A node's share of late reports must be contrastFactor times that of the rest of the cluster.
	contrastFactor = 4
	// A slow node's stalls extend its probation only at probationContrastFactor times the rest's share.
	probationContrastFactor = 2
	// A node with hotLoadFactor times the median load, and minHotLoad more, is slow because of its clients.
	hotLoadFactor = 1.5
	minHotLoad    = 2 << 20
	// A delay of longDelayFactor times the limit is a stall, or a queue that no handoff would end.
	longDelayFactor = 4
	// Late reports that are less than stallSpacing apart belong to one stall.
	stallSpacing = linkmonitor.LatencyReportInterval * 11 / 10
	// Evidence needs a late report within maxEvidenceAge, so that the last node to recover from a common overload is no outlier.
	maxEvidenceAge = 2 * linkmonitor.LatencyReportInterval
)

// latencyRule holds if at least minShare of the last reportCount reports of a node's links exceed factor times the
// limit, in at least minStallCount separate stalls. One pause makes at most two reports late, which starts no verdict.
type latencyRule struct {
	reportCount, minStallCount int
	minShare, factor           float64
	// isInbound omits the node's reports about its peers.
	isInbound bool
}

var (
	// severeRule acts before a queue behind a saturated link or disk grows to a second.
	severeRule = latencyRule{reportCount: 3, minShare: 0.8, factor: 2}
	// steadyRule finds a constant delay, and intermittentRule one that comes and goes.
	steadyRule       = latencyRule{reportCount: 6, minShare: 0.7, factor: 1}
	intermittentRule = latencyRule{reportCount: 16, minShare: 0.4, factor: 1}
	// stutterRule finds short pauses at a low load. They delay few of the node's own measurements, which begin while it runs.
	stutterRule = latencyRule{reportCount: 12, minStallCount: 4, minShare: 0.2, factor: 1, isInbound: true}
	// stallRule finds packet loss, which stops one link at a time for a retransmission timeout.
	stallRule = latencyRule{reportCount: seriesLength, minStallCount: 3, minShare: 0.01, factor: longDelayFactor}

	// exclusionRule finds that writes still wait for a slow node after its handoffs.
	exclusionRule = latencyRule{reportCount: 2, minShare: 0.25, factor: 1}
	// keepUpRule finds that a node cannot take more load.
	keepUpRule = latencyRule{reportCount: 8, minShare: 0.3, factor: 1}
	// busyRule finds that a node is not late, but clearly slower than the baseline.
	busyRule = latencyRule{reportCount: 8, minShare: 0.3, factor: 0.5}
	// probationRules find that a slow node does not keep up yet.
	probationRules = []latencyRule{
		keepUpRule, stutterRule,
		{reportCount: seriesLength, minStallCount: 2, factor: longDelayFactor},
	}
)

// lateReports is the result of applying a rule to some series.
type lateReports struct {
	samples []latencySample
	// examinedCount includes the reports that were not late.
	examinedCount int
}

// findLateReports applies rule to the selected series that have recent traffic. Both the earlier and the current
// limit apply to a report, so that neither the start nor the end of an overload makes it late.
func (d *Detector) findLateReports(list []*latencySeries, rule latencyRule, isSelected func(*latencySeries) bool) (late lateReports) {
	for _, s := range list {
		if d.now-s.samples[0].arrivalTime > time.Duration(rule.reportCount)*linkmonitor.LatencyReportInterval || !isSelected(s) {
			continue
		}
		late.examinedCount += rule.reportCount
		for _, sample := range s.samples[:rule.reportCount] {
			if float64(sample.latency) > rule.factor*float64(max(d.latencies.limit, sample.limit)) && d.now-sample.arrivalTime <= seriesLifetime {
				late.samples = append(late.samples, sample)
			}
		}
	}
	return late
}

func (l lateReports) getShare() float64 {
	return float64(len(l.samples)) / float64(max(1, l.examinedCount))
}

func (l lateReports) getMedianMicroseconds() uint32 {
	return uint32(getQuantile(listLatencies(l.samples), 0.5).Microseconds())
}

// countStalls also returns when the last stall began.
func (l lateReports) countStalls() (stallCount int, lastTime time.Duration) {
	slices.SortFunc(l.samples, func(a, b latencySample) int { return cmp.Compare(a.arrivalTime, b.arrivalTime) })
	for _, sample := range l.samples {
		if stallCount == 0 || sample.arrivalTime-lastTime >= stallSpacing {
			stallCount, lastTime = stallCount+1, sample.arrivalTime
		}
	}
	return stallCount, lastTime
}

func (l lateReports) satisfiesRule(rule latencyRule) bool {
	stallCount, _ := l.countStalls()
	return l.getShare() >= rule.minShare && stallCount >= rule.minStallCount
}

// findCurrentLateReports omits the reports from before a returning node last shed primaries.
func (d *Detector) findCurrentLateReports(monitor *NodeMonitor, list []*latencySeries, rule latencyRule, isSelected func(*latencySeries) bool) lateReports {
	late := d.findLateReports(list, rule, isSelected)
	late.samples = slices.DeleteFunc(late.samples, func(sample latencySample) bool {
		return sample.arrivalTime < monitor.slowness.shedding.getEvidenceStartTime()
	})
	return late
}

// selectLinks accepts the links that are evidence about the node. A link counts whichever end has reported it, so a node that finds
// all of its peers slow is the suspect itself. It counts only for the end with more late reports, so a saturated node incriminates no peer.
func selectLinks(monitor *NodeMonitor, rule latencyRule) func(*latencySeries) bool {
	return func(s *latencySeries) bool {
		return s.isComparableLink() && (!rule.isInbound || s.peer == monitor) && s.getOtherEnd(monitor).slowness.lateShare <= monitor.slowness.lateShare
	}
}

func (d *Detector) findLateLinks(monitor *NodeMonitor, rule latencyRule) lateReports {
	return d.findCurrentLateReports(monitor, monitor.slowness.series, rule, selectLinks(monitor, rule))
}

// findLateAcknowledgements examines only the reports about the node by primaries that are not late themselves.
func (d *Detector) findLateAcknowledgements(monitor *NodeMonitor, rule latencyRule) lateReports {
	return d.findLateReports(monitor.slowness.series, rule, func(s *latencySeries) bool {
		return s.observer != monitor && s.observer.slowness.verdict == nil && s.observer.slowness.lateShare < steadyRule.minShare
	})
}

// reportCounts is a lateReports without its samples.
type reportCounts struct {
	lateCount, examinedCount int
}

func (c reportCounts) addReports(late lateReports) reportCounts {
	return reportCounts{c.lateCount + len(late.samples), c.examinedCount + late.examinedCount}
}

// backgroundKey selects a rule, and either the disks or the links.
type backgroundKey struct {
	rule   latencyRule
	isDisk bool
}

// backgroundCounts covers all nodes that are up and not slow. A link counts for both of its ends.
type backgroundCounts struct {
	total  reportCounts
	byRack map[string]reportCounts
	byNode map[*NodeMonitor]reportCounts
}

// getBackground counts once per review, because a lossy network makes every node a suspect.
func (d *Detector) getBackground(key backgroundKey) *backgroundCounts {
	if cached := d.latencies.backgrounds[key]; cached != nil {
		return cached
	}
	b := &backgroundCounts{byRack: map[string]reportCounts{}, byNode: map[*NodeMonitor]reportCounts{}}
	for index, s := range d.latencies.list {
		late := d.findLateReports(d.latencies.list[index:index+1], key.rule, func(s *latencySeries) bool {
			return s.isDisk() == key.isDisk && !s.hasSlowEnd() && s.observer.Status.IsUp && s.peer.Status.IsUp
		})
		b.total = b.total.addReports(late)
		for _, end := range slices.Compact([]*NodeMonitor{s.observer, s.peer}) {
			b.byNode[end] = b.byNode[end].addReports(late)
		}
		for _, rack := range slices.Compact([]string{s.observer.Record.Rack, s.peer.Record.Rack}) {
			b.byRack[rack] = b.byRack[rack].addReports(late)
		}
	}
	d.latencies.backgrounds[key] = b
	return b
}

// isOutlier compares late with the disks or links of the rest of the cluster.
func (d *Detector) isOutlier(monitor *NodeMonitor, late lateReports, rule latencyRule, isDisk bool) bool {
	if !late.satisfiesRule(rule) {
		return false
	}
	if rule == severeRule {
		rule.factor = 1 // A node that is only the worst of many late ones is no outlier.
	}
	share, exists := d.getBackgroundShare(monitor, backgroundKey{rule, isDisk})
	return exists && late.getShare() >= contrastFactor*share
}

// getBackgroundShare returns the share of late reports in the rest of the cluster. It leaves out the node's rack,
// which may be slow as a whole, unless no other series exists.
func (d *Detector) getBackgroundShare(monitor *NodeMonitor, key backgroundKey) (share float64, exists bool) {
	b := d.getBackground(key)
	own := b.byRack[monitor.Record.Rack]
	if own.examinedCount == b.total.examinedCount {
		own = b.byNode[monitor]
	}
	examinedCount := b.total.examinedCount - own.examinedCount
	return float64(b.total.lateCount-own.lateCount) / float64(max(1, examinedCount)), examinedCount > 0
}

// findEvidence returns the evidence that the node is late by rule, or nil. It justifies a verdict only if isConclusive: the node
// stands out from the rest, and the reports of its links come from several locations. Its disk has one observer, so a higher share of those reports must be late.
func (d *Detector) findEvidence(monitor *NodeMonitor, rule latencyRule) (_ *protocol.Slowness, isConclusive bool) {
	links, syncs := d.findLateLinks(monitor, rule), d.findCurrentLateReports(monitor, monitor.slowness.series, rule, (*latencySeries).isDisk)
	hasSlowDisk := syncs.getShare() >= (1+rule.minShare)/2 && d.isOutlier(monitor, syncs, rule, true)
	isRecent := func(sample latencySample) bool { return d.now-sample.arrivalTime <= maxEvidenceAge }
	if !hasSlowDisk && !links.satisfiesRule(rule) || !slices.ContainsFunc(links.samples, isRecent) && !slices.ContainsFunc(syncs.samples, isRecent) {
		return nil, false
	}
	peers, locations := map[*NodeMonitor]bool{}, map[string]bool{}
	for index, s := range monitor.slowness.series {
		late := d.findCurrentLateReports(monitor, monitor.slowness.series[index:index+1], rule, selectLinks(monitor, rule))
		if peer := s.getOtherEnd(monitor); late.getShare() >= rule.minShare {
			peers[peer], locations[getLocation(peer, monitor)] = true, true
		}
	}
	// Beside a lost rack, all peers may be in one. The links of the node's own rack then show that it is the outlier.
	hasEnoughLocations := len(locations) >= requiredLocationCount || d.planner.HasLostRack() && len(peers) >= requiredLocationCount && rule.factor > 1
	isConclusive = hasSlowDisk || hasEnoughLocations && d.isOutlier(monitor, links, rule, false)
	// Fewer primaries cure neither one bad link nor occasional stalls.
	if !isConclusive && (len(peers) < requiredLocationCount || rule.minStallCount > 0) {
		return nil, false
	}
	evidence := &protocol.Slowness{
		PeerCount: uint32(len(peers)), ReplicationLatencyUs: links.getMedianMicroseconds(), BaselineLatencyUs: uint32(d.latencies.baseline.Microseconds()),
	}
	if syncs.getShare() >= max(rule.minShare, 0.5) {
		evidence.SyncLatencyUs = syncs.getMedianMicroseconds()
	}
	return evidence, isConclusive
}

// isHot reports whether the node carries much more load than the others, as the nodes of a hot shard do.
func (d *Detector) isHot(monitor *NodeMonitor) bool {
	var loads []float64
	for _, other := range d.monitorList {
		if other != monitor && len(other.slowness.series) > 0 && other.slowness.verdict == nil {
			loads = append(loads, other.slowness.load)
		}
	}
	return monitor.slowness.load > hotLoadFactor*getQuantile(loads, 0.5)+minHotLoad
}
