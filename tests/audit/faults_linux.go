package main

import (
	"cmp"
	"errors"
	"slices"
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
	faultPacketLoss        = "packet_loss"
	faultResets            = "connection_resets"
)

// selectTargets returns a node, several nodes, a rack, the leader, controllers, a mixture, a node and a gateway, or everything.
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
	case 6:
		return append(d.selectProcesses(roleNode, 1), d.selectProcesses(roleGateway, 1)...)
	}
	return d.selectProcesses(roleNode, 1)
}

// findLeader returns the controller that a running node names as the leader, or nothing.
func (d *faultDriver) findLeader() []*process {
	leaders := make(chan string, len(d.client.URLs))
	for node := range d.client.URLs {
		go func() {
			var rows []struct{ Node string }
			if d.client.GetJSON(node, "/_cat/cluster_manager?format=json", &rows) == nil && len(rows) == 1 {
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
		names = append(names, faultPartition, faultPartitionOutgoing, faultPartitionIncoming, faultPartitionPartial, faultPartitionControl,
			faultPacketLoss, faultResets)
	}
	return d.injectFault(names[d.random.IntN(len(names))], targets)
}

func (d *faultDriver) injectFault(name string, targets []*process) error {
	defer d.recordFault(name, targets)()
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
	action := cmp.Or(map[string]string{faultPacketLoss: actionDropSome, faultResets: actionReset}[name], actionDrop)
	for _, target := range targets {
		for _, other := range d.processes {
			if slices.Contains(targets, other) || name == faultPartitionPartial && d.random.IntN(2) == 0 ||
				name == faultPartitionControl && other.Role != roleController {
				continue
			}
			if name != faultPartitionIncoming {
				d.blockedLinks = append(d.blockedLinks, link{target, other, action})
			}
			if name != faultPartitionOutgoing {
				d.blockedLinks = append(d.blockedLinks, link{other, target, action})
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
