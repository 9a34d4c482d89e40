package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// runDrainCycle drains a node and undrains it, which starts rebalancing. It calls injectFaults right after each change.
func (d *faultDriver) runDrainCycle(injectFaults func() error) error {
	targets := d.selectProcesses(roleNode, 1)
	for _, step := range []struct{ name, method string }{{"drain", http.MethodPut}, {"undrain", http.MethodDelete}} {
		if err := d.waitUntilHealthy(); err != nil {
			return err
		}
		d.recordFault(step.name, targets)
		if err := d.sendOperatorRequest(step.method, "/_syncset/nodes/"+targets[0].Name+"/drain"); err != nil {
			return err
		}
		if err := errors.Join(injectFaults(), d.removeFaults()); err != nil {
			return err
		}
	}
	return nil
}

func (d *faultDriver) sendOperatorRequest(method, path string) error {
	ctx, cancel := context.WithTimeout(context.Background(), d.options.settleTimeout)
	defer cancel()
	return d.retryOnNodes(ctx, func(node int) error {
		if status, content := d.client.sendRequest(node, method, path, ""); status != http.StatusOK {
			return fmt.Errorf("%s %s: status %d: %s", method, path, status, content)
		}
		return nil
	})
}

// sleepLogUniformly sleeps for up to 0.5 to 256 ms, because the steps of a drain take from under a millisecond to seconds.
func (d *faultDriver) sleepLogUniformly() {
	d.sleepUpTo(500 * time.Microsecond << d.random.IntN(10))
}

// runMajorityLossDuringDrain stops the controller majority among handoffs and moves. No node fails, so P5 covers every shard.
func (d *faultDriver) runMajorityLossDuringDrain() error {
	return d.runDrainCycle(func() error {
		d.sleepLogUniformly()
		if _, err := d.stopMajority(); err != nil {
			return err
		}
		d.recordInterval(kindNoMajority, 3*time.Second)
		return nil
	})
}

func (d *faultDriver) runFaultsDuringDrain() error {
	return d.runDrainCycle(func() error {
		d.sleepLogUniformly()
		return d.runFaultRounds(1, faultKill, faultStop, faultPause)
	})
}
