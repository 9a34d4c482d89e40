package main

import (
	"errors"
	"slices"
)

// runAliasChanges swaps an alias and blocks indices during overlapping faults, or while a node returns with an old disk.
func (d *faultDriver) runAliasChanges() error {
	// Before the upgrade is finalized, the cluster refuses aliases.
	if d.previousBinary != "" && !d.hasFault(faultFinalizeUpgrade) {
		return nil
	}
	return d.recordAliasLoad(func() error {
		if d.random.IntN(4) == 0 {
			return errors.Join(d.runOldDisk(roleNode), d.removeFaults())
		}
		return errors.Join(d.runOverlappingFaults(), d.removeFaults())
	})
}

func (r *recorder) hasFault(name string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.operations, func(o *operation) bool { return o.Kind == kindFault && o.ID == name })
}
