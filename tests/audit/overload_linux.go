package main

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"syncset/internal/tools/audit"
)

// runOverload adds unpaced clients while a rack runs for only a few percent of the time, so that its nodes refuse requests.
// Other faults follow while those clients still send.
func (d *faultDriver) runOverload() error {
	const clientCount, operationLimit = 600, 30_000
	targets := d.getRackNodes(d.selectProcesses(roleNode, 1)[0].Rack)
	d.recordFault("overload", targets)
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { d.RunUnpacedLoad(ctx, clientCount, min(operationLimit, d.options.operationLimit)) })
	for range 20 {
		for _, p := range targets {
			p.sendSignal(syscall.SIGSTOP)
		}
		time.Sleep(120 * time.Millisecond)
		for _, p := range targets {
			p.sendSignal(syscall.SIGCONT)
		}
		time.Sleep(3 * time.Millisecond)
	}
	return d.runFaultRounds(1, faultKill, faultPause)
}

func (d *faultDriver) runLargeUpdates() error {
	return d.RunLargeUpdates(func() error {
		d.sleepUpTo(time.Second)
		return d.runFaultRounds(2, faultKill, faultStop, faultPause)
	})
}

// runSlowNode pauses a node for 20 to 100 ms at a time, which is below the failure timeout. Meanwhile other processes
// fail, and another node may return with an old or empty disk.
func (d *faultDriver) runSlowNode() error {
	nodes := d.selectProcesses(roleNode, 2)
	slow, other := nodes[0].child.Process, nodes[1]
	if err := other.saveImage(); err != nil {
		return err
	}
	d.recordFault("slow_node", nodes[:1])
	pauseDuration := time.Duration(20+d.random.IntN(80)) * time.Millisecond
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	group.Go(func() {
		// The signals fail once another fault has killed the node, which ends its slowness.
		for audit.SleepFor(ctx, pauseDuration/8) && slow.Signal(syscall.SIGSTOP) == nil {
			time.Sleep(pauseDuration)
			_ = slow.Signal(syscall.SIGCONT)
		}
	})
	d.waitForSlownessVerdict(slices.Index(d.getProcesses(roleNode), other))
	d.sleepUpTo(2 * time.Second)
	switch d.random.IntN(3) {
	case 0:
		return d.runEmptyDisk(roleNode)
	case 1:
		d.recordFault("old_disk_node", nodes[1:])
		if err := errors.Join(other.replaceDisk(true), other.startChild()); err != nil {
			return err
		}
	}
	return d.runFaultRounds(2, faultKill, faultStop, faultPause)
}

// waitForSlownessVerdict records when the status of node names a slow node. A busy machine can prevent that, so it
// returns after a timeout too.
func (d *faultDriver) waitForSlownessVerdict(node int) {
	ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
	defer cancel()
	for audit.SleepFor(ctx, 100*time.Millisecond) {
		if _, content := d.client.SendRequest(node, http.MethodGet, "/_syncset/status", ""); bytes.Contains(content, []byte(" is slow: ")) {
			d.recordFault("slowness_verdict", nil)
			return
		}
	}
}
