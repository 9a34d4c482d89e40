package main

import (
	"context"
	"sync"
	"syscall"
	"time"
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
	finalCount := d.operationCount.Load() + int64(min(operationLimit, d.options.operationLimit))
	for range clientCount {
		client := d.newWorkloadClient(d.random.Int())
		group.Go(func() {
			for ctx.Err() == nil && d.operationCount.Load() < finalCount {
				client.sendOperations(client.newRequest()...)
			}
		})
	}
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
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for range 3 {
		client := d.newWorkloadClient(d.random.Int())
		group.Go(func() { client.runLargeUpdateLoad(ctx) })
	}
	d.sleepUpTo(time.Second)
	return d.runFaultRounds(2, faultKill, faultStop, faultPause)
}
