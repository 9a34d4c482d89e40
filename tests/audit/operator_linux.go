package main

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"syncset/internal/tools/audit"
)

// runDrainCycle drains a node and undrains it, which starts rebalancing. It calls injectFaults right after each change.
func (d *faultDriver) runDrainCycle(injectFaults func() error) error {
	targets := d.selectProcesses(roleNode, 1)
	for _, step := range []struct{ name, method string }{{"drain", http.MethodPut}, {"undrain", http.MethodDelete}} {
		if err := d.waitUntilHealthy(); err != nil {
			return err
		}
		d.recordFault(step.name, targets)
		if err := d.SendOperatorRequest(step.method, "/_syncset/nodes/"+targets[0].Name+"/drain", ""); err != nil {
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
		if err := d.SendOperatorRequest(http.MethodPut, "/"+d.GetRegisterIndex()+"/_settings", body); err != nil {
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
	if err := d.SendOperatorRequest(http.MethodDelete, "/_syncset/controllers/"+target.Name, ""); err != nil {
		return err
	}
	if err := errors.Join(d.runFaultRounds(1, faultPause), target.replaceDisk(false), target.startChild()); err != nil {
		return err
	}
	return d.SendOperatorRequest(http.MethodPost, "/_syncset/controllers?address=127.0.0.1:"+target.getInternalPort(), "")
}

// runRevocation deletes a user while a node is down.
func (d *faultDriver) runRevocation() error {
	d.recordFault("revocation", nil)
	if err := d.RevokeUser(func() error { return d.injectFault(faultKill, d.selectProcesses(roleNode, 1)) }); err != nil {
		return err
	}
	return d.runFaultRounds(1, faultKill, faultPause)
}

// getFaultSource returns rounds of faults that start at any step of a snapshot or a restore.
func (d *faultDriver) getFaultSource() audit.FaultSource {
	return audit.FaultSource{WaitUntilHealthy: d.waitUntilHealthy, InjectFaults: func() error {
		d.sleepLogUniformly()
		return d.runFaultRounds(1, faultKill, faultPause)
	}}
}

func (d *faultDriver) runSnapshotSeries() error {
	d.recordFault("snapshot_series", nil)
	_, err := d.RunSnapshotSeries(audit.FaultSource{InjectFaults: d.runOverlappingFaults, WaitUntilHealthy: d.waitUntilHealthy})
	return err
}

// runAliasChanges swaps an alias and blocks indices during overlapping faults, a drain, or the return of an old disk.
func (d *faultDriver) runAliasChanges() error {
	// Before the upgrade is finalized, the cluster refuses aliases.
	if !d.isFinalized() {
		return nil
	}
	return d.RunAliasLoad(func() error {
		injectors := []func() error{d.runOverlappingFaults, d.runOverlappingFaults, d.runFaultsDuringDrain, func() error { return d.runOldDisk(roleNode) }}
		return errors.Join(injectors[d.random.IntN(len(injectors))](), d.removeFaults())
	})
}

// runIndexedFieldChange injects faults while the nodes build or drop the postings of a secondary index.
func (d *faultDriver) runIndexedFieldChange() error {
	if !d.isFinalized() {
		return nil
	}
	d.recordFault("indexed_fields", nil)
	if err := d.SetIndexedFields(d.random.Int()); err != nil {
		return err
	}
	d.sleepLogUniformly()
	return d.runFaultRounds(2, faultKill, faultStop, faultPause)
}
