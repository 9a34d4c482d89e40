package main

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Faults that leave disks intact.
const (
	faultKill              = "kill"
	faultStop              = "stop"
	faultPause             = "pause"
	faultPartition         = "partition"
	faultPartitionOutgoing = "partition_outgoing"
	faultPartitionIncoming = "partition_incoming"
	faultPartitionPartial  = "partition_partial"
	faultPartitionControl  = "partition_from_controllers"
)

// selectTargets returns a node, several nodes, a rack, the leader, controllers, a mixture, or everything.
func (d *faultDriver) selectTargets() []*process {
	switch d.random.IntN(10) {
	case 0:
		return d.selectProcesses(roleNode, 2+d.random.IntN(5))
	case 1:
		return d.getRackNodes(d.selectProcesses(roleNode, 1)[0].Rack)
	case 2:
		return d.selectProcesses(roleController, 1+d.random.IntN(5))
	case 3:
		return append(d.selectProcesses(roleNode, 1+d.random.IntN(3)), d.selectProcesses(roleController, 2)...)
	case 4:
		return append(d.selectProcesses(roleNode, 1), d.findLeader()...)
	case 5:
		return d.processes
	}
	return d.selectProcesses(roleNode, 1)
}

// findLeader returns the controller that a running node names as the leader, or nothing.
func (d *faultDriver) findLeader() []*process {
	leaders := make(chan string, len(d.client.urls))
	for node := range d.client.urls {
		go func() {
			var rows []struct{ Node string }
			if d.getJSON(node, "/_cat/cluster_manager?format=json", &rows) == nil && len(rows) == 1 {
				leaders <- rows[0].Node
			}
		}()
	}
	select {
	case name := <-leaders:
		return slices.DeleteFunc(d.getProcesses(roleController), func(p *process) bool { return p.Name != name })
	case <-time.After(300 * time.Millisecond):
		return nil
	}
}

// injectRandomFault applies one of names, or a partition, to random targets.
func (d *faultDriver) injectRandomFault(names ...string) error {
	targets := d.selectTargets()
	if d.usePartitions && len(targets) < len(d.processes) {
		names = append(names, faultPartition, faultPartitionOutgoing, faultPartitionIncoming, faultPartitionPartial, faultPartitionControl)
	}
	return d.injectFault(names[d.random.IntN(len(names))], targets)
}

func (d *faultDriver) injectFault(name string, targets []*process) error {
	fault := d.recordFault(name, targets)
	defer func() { fault.Return = d.getTime() }()
	var failures []error
	for _, p := range targets {
		failures = append(failures, p.checkRunning())
	}
	switch name {
	case faultStop:
		for _, p := range targets {
			p.sendSignal(syscall.SIGTERM)
		}
		d.sleepUpTo(time.Second) // some shutdowns are interrupted
		killProcesses(targets)
	case faultKill:
		killProcesses(targets)
	case faultPause:
		for _, p := range targets {
			p.sendSignal(syscall.SIGSTOP)
		}
		for _, p := range targets {
			failures = append(failures, p.pauseChild())
		}
	default:
		failures = append(failures, d.partitionProcesses(name, targets))
	}
	return errors.Join(failures...)
}

func (d *faultDriver) partitionProcesses(name string, targets []*process) error {
	for _, target := range targets {
		for _, other := range d.processes {
			if slices.Contains(targets, other) || name == faultPartitionPartial && d.random.IntN(2) == 0 ||
				name == faultPartitionControl && other.Role != roleController {
				continue
			}
			if name != faultPartitionIncoming {
				d.blockedLinks = append(d.blockedLinks, link{target, other})
			}
			if name != faultPartitionOutgoing {
				d.blockedLinks = append(d.blockedLinks, link{other, target})
			}
		}
	}
	return setBlockedLinks(d.processes, d.blockedLinks)
}

// runFaultRounds injects overlapping faults in several rounds, without waiting for recovery between them.
func (d *faultDriver) runFaultRounds(roundCount int, names ...string) error {
	for range roundCount {
		for range 1 + d.random.IntN(3) {
			if err := d.injectRandomFault(names...); err != nil {
				return err
			}
			d.sleepUpTo(1800 * time.Millisecond)
		}
		if err := d.removeFaults(); err != nil {
			return err
		}
		d.sleepUpTo(1500 * time.Millisecond)
	}
	return nil
}

func (d *faultDriver) runOverlappingFaults() error {
	return d.runFaultRounds(3, faultKill, faultKill, faultStop, faultPause)
}

// runOldDisk restores an image from before a failover, and injects other faults while the process catches up.
func (d *faultDriver) runOldDisk(role string) error {
	targets := d.selectProcesses(role, 1)
	if err := targets[0].saveImage(); err != nil {
		return err
	}
	if err := d.runFaultRounds(1, faultKill, faultPause); err != nil {
		return err
	}
	if d.random.IntN(2) == 0 {
		// When all restart together, the old disk competes with other unverified members.
		if err := d.injectFault(faultKill, d.getProcesses(role)); err != nil {
			return err
		}
	}
	d.recordFault("old_disk_"+role, targets)
	if err := errors.Join(targets[0].replaceDisk(true), targets[0].startChild()); err != nil {
		return err
	}
	return d.runFaultRounds(1, faultKill, faultPause)
}

// runEmptyDisk empties a disk. No other process restarts meanwhile, because that can need an operator.
func (d *faultDriver) runEmptyDisk(role string) error {
	targets := d.selectProcesses(role, 1)
	d.recordFault("empty_disk_"+role, targets)
	if err := errors.Join(targets[0].replaceDisk(false), targets[0].startChild()); err != nil {
		return err
	}
	return d.runFaultRounds(1, faultPause)
}

func (d *faultDriver) recordInterval(kind string, duration time.Duration) {
	start := d.getTime()
	time.Sleep(duration)
	d.addOperations(&operation{Kind: kind, Call: start, Return: d.getTime()})
}

// stopMajority kills or pauses at least three controllers, and returns the fault's name.
func (d *faultDriver) stopMajority() (string, error) {
	name := []string{faultKill, faultPause}[d.random.IntN(2)]
	err := d.injectFault(name, d.selectProcesses(roleController, 3+d.random.IntN(3)))
	time.Sleep(500 * time.Millisecond)
	return name, err
}

// runMajorityLoss stops the controller majority, and then a rack that has a member of every shard.
func (d *faultDriver) runMajorityLoss() error {
	name, err := d.stopMajority()
	if err != nil {
		return err
	}
	// A failover can start between the health check and the fault. Its shard is not healthy in the sense of P5.
	var copies []struct{ Index, Shard, State, Node string }
	if err := d.getJSON(0, "/_cat/shards?format=json", &copies); err != nil {
		return err
	}
	rack := d.getRackNodes(d.selectProcesses(roleNode, 1)[0].Rack)
	hasMemberInRack := map[string]bool{}
	for _, row := range copies {
		if strings.Contains(row.Index, lifecycleIndexPart) {
			continue
		}
		if row.State != "STARTED" {
			return nil
		}
		shard := row.Index + "/" + row.Shard
		hasMemberInRack[shard] = hasMemberInRack[shard] || slices.ContainsFunc(rack, func(p *process) bool { return p.Name == row.Node })
	}
	d.recordInterval(kindNoMajority, 3*time.Second)
	if err := d.injectFault(name, rack); err != nil {
		return err
	}
	for _, hasMember := range hasMemberInRack {
		if !hasMember {
			return nil
		}
	}
	d.recordInterval(kindRemovalBlocked, 3*time.Second)
	return nil
}
