package main

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"syncset/internal/tools/audit"
)

// runUpgrade upgrades every process, rolls all of them back, upgrades them again and finalizes, each time in
// a random order. Faults follow every third process, and the scenarios run in turn among them.
func (d *faultDriver) runUpgrade() error {
	// recover-cluster needs controllers of one release.
	scenarios := slices.DeleteFunc(slices.Clone(d.scenarios), func(s scenario) bool { return strings.HasPrefix(s.name, "recover-cluster") })
	d.random.Shuffle(len(scenarios), func(i, j int) { scenarios[i], scenarios[j] = scenarios[j], scenarios[i] })
	for _, phase := range []struct{ name, binary string }{{"upgrade", d.binary}, {"rollback", d.previousBinary}, {"upgrade", d.binary}} {
		for step, i := range d.random.Perm(len(d.processes)) {
			d.recordFault(phase.name, d.processes[i:i+1])
			d.processes[i].Command[0] = phase.binary
			if err := errors.Join(d.injectFault(faultStop, d.processes[i:i+1]), d.removeFaults()); err != nil {
				return err
			}
			if step%3 != 0 {
				continue
			}
			if err := errors.Join(d.runFaultRounds(1, faultKill, faultPause), d.waitUntilHealthy()); err != nil {
				return err
			}
			if len(scenarios) > 0 {
				if err := d.runScenario(scenarios[0]); err != nil {
					return fmt.Errorf("scenario %s: %w", scenarios[0].name, err)
				}
				scenarios = append(scenarios[1:], scenarios[0])
			}
		}
	}
	d.recordFault(audit.FaultFinalizeUpgrade, nil)
	go d.client.SendRequest(0, http.MethodPost, "/_syncset/finalize_upgrade", "")
	d.sleepLogUniformly()
	return errors.Join(d.runFaultRounds(1, faultKill, faultPause), d.SendOperatorRequest(http.MethodPost, "/_syncset/finalize_upgrade", ""))
}
