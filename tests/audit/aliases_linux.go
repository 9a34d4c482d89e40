package main

import (
	"errors"
	"slices"
)

// runAliasChanges swaps an alias and blocks indices during overlapping faults, a drain, or the return of an old disk.
func (d *faultDriver) runAliasChanges() error {
	// Before the upgrade is finalized, the cluster refuses aliases.
	if d.previousBinary != "" && !d.hasFault(faultFinalizeUpgrade) {
		return nil
	}
	return d.recordAliasLoad(func() error {
		injectors := []func() error{d.runOverlappingFaults, d.runOverlappingFaults, d.runFaultsDuringDrain, func() error { return d.runOldDisk(roleNode) }}
		return errors.Join(injectors[d.random.IntN(len(injectors))](), d.removeFaults())
	})
}

func (r *recorder) hasFault(name string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.operations, func(o *operation) bool { return o.Kind == kindFault && o.ID == name })
}
