package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"sync"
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
		if err := d.sendOperatorRequest(step.method, "/_syncset/nodes/"+targets[0].Name+"/drain", ""); err != nil {
			return err
		}
		if err := errors.Join(injectFaults(), d.removeFaults()); err != nil {
			return err
		}
	}
	return nil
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
		return d.checkServiceWithoutMajority()
	})
}

func (d *faultDriver) runFaultsDuringDrain() error {
	return d.runDrainCycle(func() error {
		d.sleepLogUniformly()
		return d.runFaultRounds(1, faultKill, faultStop, faultPause)
	})
}

// runReplicaCountChange gives an index one or three replicas and then two again, with faults right after each change.
func (d *faultDriver) runReplicaCountChange() error {
	for _, replicaCount := range []int{1 + 2*d.random.IntN(2), 2} {
		d.recordFault("replica_count", nil)
		body := fmt.Sprintf(`{"number_of_replicas":%d}`, replicaCount)
		if err := d.sendOperatorRequest(http.MethodPut, "/"+d.getRegisterIndex()+"/_settings", body); err != nil {
			return err
		}
		d.sleepLogUniformly()
		if err := d.runFaultRounds(1, faultKill, faultPause); err != nil {
			return err
		}
	}
	return nil
}

// runControllerReplacement removes a controller, which keeps running through a round of faults, and adds it again with an empty disk.
func (d *faultDriver) runControllerReplacement() error {
	targets := d.selectProcesses(roleController, 1)
	target := targets[0]
	d.recordFault("controller_replacement", targets)
	if err := d.sendOperatorRequest(http.MethodDelete, "/_syncset/controllers/"+target.Name, ""); err != nil {
		return err
	}
	if err := errors.Join(d.runFaultRounds(1, faultPause), target.replaceDisk(false), target.startChild()); err != nil {
		return err
	}
	return d.sendOperatorRequest(http.MethodPost, "/_syncset/controllers?address=127.0.0.1:"+target.getInternalPort(), "")
}

// runRevocation deletes a user while a node is down. The user has open connections, and uses them right afterwards.
// All clients then send some of their requests as that user, until the next revocation.
func (d *faultDriver) runRevocation() error {
	d.recordFault("revocation", nil)
	revoked := *d.client
	revoked.user, revoked.password = fmt.Sprint(d.prefix, "-revoked-", d.lastValue.Add(1)), rand.Text()
	path := "/_syncset/users/" + revoked.user
	if err := d.sendOperatorRequest(http.MethodPut, path, fmt.Sprintf(`{"password":%q,"grants":["write:*"]}`, revoked.password)); err != nil {
		return err
	}
	for node := range d.client.urls {
		if err := d.retryUntilSettled(func(int) error { return revoked.getJSON(node, "/", &struct{}{}) }); err != nil {
			return err
		}
	}
	if err := errors.Join(d.injectFault(faultKill, d.selectProcesses(roleNode, 1)), d.deleteResource(path)); err != nil {
		return err
	}
	d.revokedClient.Store(&revoked)
	var group sync.WaitGroup
	for node := range d.client.urls {
		request := d.newWorkloadClient(d.random.Int()).newRevokedRequest()
		group.Go(func() { d.executeRequest(node, "1s", request) })
	}
	group.Wait()
	return d.runFaultRounds(1, faultKill, faultPause)
}
