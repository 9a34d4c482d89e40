package main

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"syncset/internal/tools/audit"
)

// failoverTimeout is the time after a fault from which the other nodes must serve every shard.
const failoverTimeout = 3 * time.Second

// recordInterval records the next duration as an interval of kind. Requests to faulty processes need no answer in it.
func (d *faultDriver) recordInterval(kind string, duration time.Duration, faulty ...*process) {
	d.RecordInterval(kind, duration, d.getNodeIndices(faulty))
}

func (d *faultDriver) recordFailover(faulty ...*process) {
	time.Sleep(failoverTimeout)
	d.recordInterval(audit.KindFailedOver, 2*time.Second, faulty...)
}

// runOutage fails a node or a rack, half of the time with the leader, for longer than --rebuild-delay.
func (d *faultDriver) runOutage() error {
	targets := d.selectProcesses(roleNode, 1)
	if d.random.IntN(2) == 0 {
		targets = d.getRackNodes(targets[0].Rack)
	}
	if d.random.IntN(2) == 0 {
		targets = append(targets, d.findLeader()...)
	}
	return d.failForRebuildDelay(targets)
}

// runZoneOutage fails the nodes and controllers of one rack.
func (d *faultDriver) runZoneOutage() error {
	return d.failForRebuildDelay(d.getZoneProcesses(d.selectProcesses(roleNode, 1)[0].Rack))
}

func (d *faultDriver) selectOutageFault() string {
	names := []string{faultKill, faultPause}
	if d.usePartitions {
		names = append(names, faultPartition)
	}
	return names[d.random.IntN(len(names))]
}

func (d *faultDriver) failForRebuildDelay(targets []*process) error {
	if err := d.injectFault(d.selectOutageFault(), targets); err != nil {
		return err
	}
	d.recordFailover(targets...)
	d.sleepUpTo(2 * time.Second)
	return d.runFaultRounds(1, faultKill, faultPause)
}

// runBadLinks cuts one or two nodes off from two others, and then pauses two possible relays, one at a time.
func (d *faultDriver) runBadLinks() error {
	nodes := d.selectProcesses(roleNode, 5+d.random.IntN(2))
	relays, ends := nodes[:2], nodes[2:]
	d.recordFault("bad_links", ends)
	for _, first := range ends[:2] {
		for _, second := range ends[2:] {
			d.blockedLinks = append(d.blockedLinks, link{first, second, actionDrop}, link{second, first, actionDrop})
		}
	}
	if err := setBlockedLinks(d.processes, d.blockedLinks); err != nil {
		return err
	}
	d.recordFailover()
	for _, relay := range relays {
		if err := d.waitUntilHealthy(); err != nil {
			return err
		}
		if err := d.injectFault(faultPause, []*process{relay}); err != nil {
			return err
		}
		d.recordFailover(relay)
		relay.sendSignal(syscall.SIGCONT)
	}
	return nil
}

// stopMajority kills or pauses at least three controllers, and returns the fault's name.
func (d *faultDriver) stopMajority() (string, error) {
	name := []string{faultKill, faultPause}[d.random.IntN(2)]
	err := d.injectFault(name, d.selectProcesses(roleController, 3+d.random.IntN(3)))
	time.Sleep(500 * time.Millisecond)
	return name, err
}

// checkServiceWithoutMajority records an interval in which no request may wait long. With --untimed it instead waits until
// every node and gateway has written to and read from every shard, which a slow machine cannot make fail.
func (d *faultDriver) checkServiceWithoutMajority() error {
	if !d.isUntimed {
		d.recordInterval(audit.KindNoMajority, 3*time.Second)
		return nil
	}
	if err := d.ProbeAllShards(); err != nil {
		return fmt.Errorf("no service without a controller majority (P5): %w", err)
	}
	return nil
}

// runMajorityLoss stops the controller majority, and then a rack that has a member of every shard.
func (d *faultDriver) runMajorityLoss() error {
	name, err := d.stopMajority()
	if err != nil {
		return err
	}
	// A failover can start between the health check and the fault. Its shard is not healthy in the sense of P5.
	var copies []struct{ Index, Shard, State, Node string }
	if err := d.client.GetJSON(0, "/_cat/shards?format=json", &copies); err != nil {
		return err
	}
	rack := d.getRackNodes(d.selectProcesses(roleNode, 1)[0].Rack)
	hasMemberInRack := map[string]bool{}
	for _, row := range copies {
		if audit.IsTemporaryIndex(row.Index) {
			continue
		}
		if row.State != "STARTED" {
			return nil
		}
		shard := row.Index + "/" + row.Shard
		hasMemberInRack[shard] = hasMemberInRack[shard] || slices.ContainsFunc(rack, func(p *process) bool { return p.Name == row.Node })
	}
	if err := d.checkServiceWithoutMajority(); err != nil {
		return err
	}
	if err := d.injectFault(name, rack); err != nil {
		return err
	}
	for _, hasMember := range hasMemberInRack {
		if !hasMember {
			return nil
		}
	}
	d.recordInterval(audit.KindRemovalBlocked, 3*time.Second)
	return nil
}
