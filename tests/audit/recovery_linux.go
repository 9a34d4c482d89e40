package main

import (
	"regexp"
	"strings"

	"syncset/internal/tools/audit"
)

var missingCopyPattern = regexp.MustCompile(`\* (\S+)/\d+: the in-sync copy on node \S+ is missing`)

// runClusterRecovery requires that recover-cluster needs no --accept-data-loss. The clients create no index from
// the comparison of the copies until the loss of the controllers, so every member has created its copy.
func (d *faultDriver) runClusterRecovery() error {
	if err := d.eraseControllersBetweenCreations(); err != nil {
		return err
	}
	return d.recoverCluster()
}

func (d *faultDriver) eraseControllersBetweenCreations() error {
	defer d.SuspendIndexCreation()()
	if err := d.waitUntilHealthy(); err != nil {
		return err
	}
	if err := d.CompareCopies(); err != nil {
		return err
	}
	return d.eraseControllers()
}

// runClusterRecoveryDuringCreation can stop a member before it has created its copy. The command cannot distinguish
// that from an old disk, so it may need --accept-data-loss for an index without an acknowledged write, and for nothing else.
func (d *faultDriver) runClusterRecoveryDuringCreation() error {
	if err := d.eraseControllers(); err != nil {
		return err
	}
	err := d.recoverCluster()
	if err == nil {
		return nil
	}
	risks := missingCopyPattern.FindAllStringSubmatch(err.Error(), -1)
	if len(risks) == 0 || len(risks) != strings.Count(err.Error(), "* ") {
		return err
	}
	for _, risk := range risks {
		if d.HasAcknowledgedWrite(risk[1]) {
			return err
		}
	}
	d.recordFault("accept_data_loss", nil)
	return d.recoverCluster("--accept-data-loss")
}

// eraseControllers empties the disks of all controllers, right after another fault.
func (d *faultDriver) eraseControllers() error {
	if err := d.injectRandomFault(faultKill, faultPause); err != nil {
		return err
	}
	d.sleepLogUniformly()
	controllers := d.getProcesses(roleController)
	d.recordFault(audit.FaultRecoverCluster, controllers)
	killProcesses(controllers)
	for _, p := range controllers {
		if err := p.replaceDisk(false); err != nil {
			return err
		}
	}
	return d.removeFaults()
}

func (d *faultDriver) recoverCluster(flags ...string) error {
	node := d.getProcesses(roleNode)[0]
	return runProgram("", d.binary, append([]string{"recover-cluster", "--controllers", node.getFlag("--controllers"), "--tls-dir", node.getFlag("--tls-dir"),
		"--timeout", d.options.SettleTimeout.String()}, flags...)...)
}
